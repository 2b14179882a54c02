// Package proof makes and checks the MACs that pass between one device and one relay: tags, receipts, and proofs of
// freshness. It does no I/O.
package proof

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every text that is tagged or hashed starts with a prefix of its own, so that none can stand for another.
const (
	freshnessLabel = "driftwood/1 word\x00"
	expiryLabel    = "driftwood/2 expiry\x00"
	pairLabel      = "driftwood/1 pair\x00"
)

// Pairs holds the keys that one party shares with others: a device with relays, or a relay
// with devices. Each comes from X25519 on the two Ed25519 keys, so it takes no exchange.
// It and its pairs are for one goroutine.
type Pairs struct {
	key       ed25519.PrivateKey
	private   [32]byte
	known     *recent.Map[roster.Key, *Pair]
	keyed     []*Pair // those that keep their HMAC, the oldest first
	mostKeyed int
	lender    func(roster.Key) (RollKey, bool) // may be nil
	text      [160]byte                        // what is being tagged
}

// NewPairs remembers about the given number of pairs.
func NewPairs(key ed25519.PrivateKey, remember int) *Pairs {
	return &Pairs{
		key:       key,
		private:   curve.PrivateOf(key),
		known:     recent.New[roster.Key, *Pair](remember),
		mostKeyed: 1 + min(remember/16, 2048),
	}
}

// DevicePairs has room for every relay, since each roll needs them all.
func DevicePairs(key ed25519.PrivateKey) *Pairs {
	p := NewPairs(key, 2*3*roster.MaxCells)
	p.mostKeyed = 16
	return p
}

// BorrowFrom names a source of keys that were derived under the same key already.
func (p *Pairs) BorrowFrom(lender func(peer roster.Key) (RollKey, bool)) { p.lender = lender }

// With returns nil for a key that is not sound.
func (p *Pairs) With(peer roster.Key) *Pair {
	pair, ok := p.known.Get(peer)
	if !ok {
		pair = p.derive(peer)
		p.known.Put(peer, pair)
	}
	return pair
}

func (p *Pairs) derive(peer roster.Key) *Pair {
	if p.lender != nil {
		if lent, ok := p.lender(peer); ok {
			return &Pair{key: lent.Shared, pairs: p}
		}
	}
	public, ok := curve.PublicOf(peer)
	if !ok {
		return nil
	}
	shared, ok := curve.X25519(p.private, public)
	if !ok {
		return nil
	}
	own := roster.KeyOf(p.key)
	first, second := string(own[:]), string(peer[:])
	key, err := hkdf.Key(sha256.New, shared[:], nil, pairLabel+min(first, second)+max(first, second), 32)
	if err != nil {
		return nil
	}
	return &Pair{key: [sha256.Size]byte(key), pairs: p}
}

// A Pair makes and checks the proofs that pass between one device and one relay.
type Pair struct {
	key   [sha256.Size]byte
	pairs *Pairs
	mac   hash.Hash // a keyed one is quick but large, so only the latest pairs keep theirs
}

// macOf returns a pair's HMAC, ready for a text.
func (p *Pairs) macOf(pair *Pair) hash.Hash {
	if pair.mac != nil {
		pair.mac.Reset()
		return pair.mac
	}
	if len(p.keyed) == p.mostKeyed {
		p.keyed[0].mac, p.keyed = nil, p.keyed[1:]
	}
	pair.mac, p.keyed = hmac.New(sha256.New, pair.key[:]), append(p.keyed, pair)
	return pair.mac
}

// tag is the HMAC of a label and some parts.
func (p *Pair) tag(label string, parts ...[]byte) wire.Tag {
	mac := p.pairs.macOf(p)
	text := append(p.pairs.text[:0], label...)
	for _, part := range parts {
		text = append(text, part...)
	}
	mac.Write(text)
	return wire.Tag(mac.Sum(text[:0]))
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), n) }

func same(tag wire.Tag, proof []byte) bool { return hmac.Equal(tag[:], proof) }

// Freshness binds a relay's roster version to a device's request (rule 6).
func (p *Pair) Freshness(nonce [12]byte, version uint64) []byte {
	return new(p.tag(freshnessLabel, nonce[:], number(version)))[:]
}

// CheckFreshness is the device's check of a Freshness.
func (p *Pair) CheckFreshness(nonce [12]byte, version uint64, proof []byte) bool {
	return hmac.Equal(p.Freshness(nonce, version), proof)
}

// Expiry stands in for a Freshness when the roster has expired by the relay's clock.
func (p *Pair) Expiry(nonce [12]byte, version uint64) []byte {
	return new(p.tag(expiryLabel, nonce[:], number(version)))[:]
}

// CheckExpiry is the device's check of an Expiry.
func (p *Pair) CheckExpiry(nonce [12]byte, version uint64, proof []byte) bool {
	return hmac.Equal(p.Expiry(nonce, version), proof)
}
