package card

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"io"

	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

// An Identity is a device's name and private keys, which never leave it.
type Identity struct {
	Name string
	Key  ed25519.PrivateKey
	Seal hpke.PrivateKey

	seeds seeds
}

// seeds is an identity as it is stored.
type seeds struct {
	name       string
	sign, seal [32]byte
}

func (s *seeds) Code(c *wire.Coder) {
	codeFormat(c)
	c.Name(&s.name)
	c.Fixed(s.sign[:])
	c.Fixed(s.seal[:])
}

func (s seeds) grow() (*Identity, error) {
	if err := roster.CheckName(s.name); err != nil {
		return nil, err
	}
	seal, err := KEM().DeriveKeyPair(s.seal[:])
	if err != nil {
		return nil, err
	}
	return &Identity{Name: s.name, Key: ed25519.NewKeyFromSeed(s.sign[:]), Seal: seal, seeds: s}, nil
}

// NewIdentity makes keys from the next 64 bytes of rand.
func NewIdentity(name string, rand io.Reader) (*Identity, error) {
	var random [64]byte
	if _, err := io.ReadFull(rand, random[:]); err != nil {
		return nil, err
	}
	return seeds{name, [32]byte(random[:32]), [32]byte(random[32:])}.grow()
}

// Marshal encodes the identity, private keys included. It ends in a checksum, because damaged
// seeds would otherwise make other keys that look just as good.
func (id *Identity) Marshal() []byte {
	data := wire.Marshal(nil, &id.seeds)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// ParseIdentity reads what Marshal wrote.
func ParseIdentity(data []byte) (*Identity, error) {
	var s seeds
	body := data[:max(len(data)-sha256.Size, 0)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) || !decodeExactly(body, &s) {
		return nil, errors.New("the device's keys are damaged: restore its folder, or enrol it again")
	}
	return s.grow()
}

// KeyID is what the KeyID of the identity's card will be.
func (id *Identity) KeyID() wire.KeyID { return id.Public().KeyID() }

// Owns reports whether the card bears this identity's name and keys.
func (id *Identity) Owns(c *Card) bool { return id.Public().Matches(c) }

// Public is the identity's name and public keys, as ParseRequest would return them.
func (id *Identity) Public() *Request {
	return &Request{Name: id.Name, Key: roster.KeyOf(id.Key), Suite: Suite, SealKey: id.Seal.PublicKey().Bytes()}
}

// Request is the text that asks an enroller for a card.
func (id *Identity) Request() []byte {
	r := signedRequest{Request: *id.Public()}
	r.sig = wire.Signature(ed25519.Sign(id.Key, r.signed()))
	return armor(requestLabel, wire.Marshal(nil, &r))
}
