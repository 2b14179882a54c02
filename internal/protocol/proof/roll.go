package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"hash/maphash"
	"sync"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	rollLabel    = "driftwood/2 roll\x00"
	currentLabel = "driftwood/5 current\x00"
)

// Roll is a relay's word that it holds no roster newer than the version.
//
// The XOR of several relays' tags proves each of them, since nobody can make it without them all.
// That is the aggregate MAC of Katz and Lindell.
func (p *Pair) Roll(nonce [12]byte, version uint64) wire.Tag {
	return p.tag(rollLabel, nonce[:], number(version))
}

// Current stands in for Roll, and says more: the relay has caught up, holds exactly that version, and finds that it has not
// expired. Only this tag counts towards a freshness proof.
func (p *Pair) Current(nonce [12]byte, version uint64) wire.Tag {
	return p.tag(currentLabel, nonce[:], number(version))
}

// A RollSigner makes a relay's tags. A relay needs a key for every device of the network, so it keeps the bare keys, in
// three fifths of the memory of Pairs. It is for one goroutine, but any may call Known.
type RollSigner struct {
	pairs *Pairs
	// Devices are known by a hash with a secret seed. Two that shared one would get false tags, and visit this relay.
	seed maphash.Seed

	mu   sync.Mutex
	keys *recent.Map[uint64, [sha256.Size]byte]
}

// NewRollSigner remembers about the given number of devices.
func NewRollSigner(key ed25519.PrivateKey, remember int) *RollSigner {
	return &RollSigner{pairs: NewPairs(key, 0), seed: maphash.MakeSeed(), keys: recent.New[uint64, [sha256.Size]byte](remember)}
}

// Tag is Pair.Current or Pair.Roll, or zero for a key that is not sound. It also reports whether it had to derive the pair, which is slow.
func (s *RollSigner) Tag(asker wire.Asker, version uint64, current bool) (tag wire.Tag, derived bool) {
	key, known := s.Known(asker.Device)
	if !known {
		pair := s.pairs.derive(asker.Device)
		if pair == nil {
			return wire.Tag{}, true
		}
		key.Shared = pair.key
		s.Remember(key)
	}
	pair := &Pair{key: key.Shared, pairs: s.pairs}
	if current {
		return pair.Current(asker.Nonce, version), !known
	}
	return pair.Roll(asker.Nonce, version), !known
}

// A RollKey is what a signer has derived for one device. It is as secret as the relay's own key.
type RollKey struct {
	Device roster.Key
	Shared [sha256.Size]byte
}

// Known returns the key of a device that the signer remembers.
func (s *RollSigner) Known(device roster.Key) (RollKey, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shared, known := s.keys.Get(maphash.Bytes(s.seed, device[:]))
	return RollKey{device, shared}, known
}

// Remember takes a key that an earlier run of this relay derived.
func (s *RollSigner) Remember(key RollKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys.Put(maphash.Bytes(s.seed, key.Device[:]), key.Shared)
}

// SumRoll is what a wire.Roll carries for the tags of the relays that are present.
func SumRoll(tags []wire.Tag, itemised bool) []byte {
	if itemised {
		items := make([]byte, 0, wire.ShortTag*len(tags))
		for _, tag := range tags {
			items = append(items, tag[:wire.ShortTag]...)
		}
		return items
	}
	sum := make([]byte, len(wire.Tag{}))
	for i := range tags {
		subtle.XORBytes(sum, sum, tags[i][:])
	}
	return sum
}

// CheckRoll reports which of the tags a wire.Roll proves. A false sum proves none.
func CheckRoll(tags []wire.Tag, itemised bool, shown []byte) []bool {
	proved, want := make([]bool, len(tags)), SumRoll(tags, itemised)
	if len(shown) != len(want) {
		return proved
	}
	for i := range proved {
		from, to := 0, len(want)
		if itemised {
			from, to = i*wire.ShortTag, (i+1)*wire.ShortTag
		}
		proved[i] = subtle.ConstantTimeCompare(want[from:to], shown[from:to]) == 1
	}
	return proved
}
