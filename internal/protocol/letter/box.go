package letter

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"hash"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// LettersInABox is how many letters a sender seals under one box before it draws another.
const LettersInABox = 64

// ErrFalse reports a letter whose seal or id is false. If its sender signed it, its recipient refuses it.
var ErrFalse = errors.New("the letter does not open")

// A Box holds the secret that seals or opens some letters on one route. It is never stored, and is for one goroutine.
type Box struct {
	route        wire.Route
	sender       roster.Key
	encapsulated [32]byte
	keys         hash.Hash // an HMAC under the secret
}

func newBox(route wire.Route, sender roster.Key, encapsulated [32]byte, secret curve.Shared) *Box {
	return &Box{route, sender, encapsulated, hmac.New(sha256.New, secret[:])}
}

// boxInfo binds the secret to both ends, so that nobody can pass off another's box as his own.
func boxInfo(route wire.Route, sender roster.Key) []byte {
	return wire.Marshal(append([]byte(boxPrefix), sender[:]...), &route)
}

// NewBox is the sender's. The ephemeral key must be fresh random bytes.
func NewBox(from *card.Identity, to *card.Card, ephemeral [32]byte) (*Box, error) {
	sealKey, err := to.SealPublicKey()
	if err != nil {
		return nil, err
	}
	route, sender := wire.Route{From: from.Name, FromKey: from.KeyID(), To: to.Name, ToKey: to.KeyID()}, roster.KeyOf(from.Key)
	encapsulated, secret, err := curve.Encapsulate(ephemeral, sealKey, boxInfo(route, sender))
	if err != nil {
		return nil, err
	}
	return newBox(route, sender, encapsulated, secret), nil
}

// OpenBox is the recipient's, for a letter from the key on the card. It costs one X25519, so keep the box while Fits says that it serves.
func OpenBox(l *wire.Letter, from *card.Card, to *card.Identity) (*Box, error) {
	route := wire.Route{From: from.Name, FromKey: from.KeyID(), To: to.Name, ToKey: to.KeyID()}
	if l.Route != route {
		return nil, ErrFalse
	}
	secret, err := to.Decapsulate(l.Box[:], boxInfo(route, from.Key))
	if err != nil {
		return nil, ErrFalse
	}
	return newBox(route, from.Key, l.Box, secret), nil
}

// Route is who may write to whom with the box.
func (b *Box) Route() wire.Route { return b.route }

// Fits reports whether the box is the letter's.
func (b *Box) Fits(l *wire.Letter) bool { return l.Box == b.encapsulated && l.Route == b.route }

// Seal takes a letter that has its flags, its Date and its After, and fills in all but the signature. It works
// out the id itself, since the zero nonce is safe only if the id is true.
func (b *Box) Seal(l *wire.Letter, salt Salt, label []byte) {
	b.seal(l, lock{form: wire.Boxed}, salt, label)
}

// Open returns what a letter seals, once it has checked the id. It does not check the signature.
func (b *Box) Open(l *wire.Letter) (salt Salt, label []byte, err error) {
	return b.OpenUnder(MessageKey{}, l)
}

// A lock is what a form adds to the box's secret.
type lock struct {
	form   wire.Form
	hint   []byte // by which the recipient finds the secret; it starts the letter's Seal, in clear
	secret []byte
}

func (b *Box) seal(l *wire.Letter, with lock, salt Salt, label []byte) {
	l.Form, l.Route, l.Box, l.ID = with.form, b.route, b.encapsulated, IDOf(b.sender, b.route.To, salt, label)
	aead, start := b.cipherFor(l, with), len(with.hint)
	text := append(make([]byte, 0, start+len(salt)+len(label)+aead.Overhead()), with.hint...)
	text = append(append(text, salt[:]...), label...)
	l.Seal = aead.Seal(text[:start], zeroNonce[:], text[start:], nil)
}

func (b *Box) open(l *wire.Letter, with lock) (salt Salt, label []byte, err error) {
	sealed, hinted := bytes.CutPrefix(l.Seal, with.hint)
	if l.Form != with.form || !hinted || !b.Fits(l) {
		return Salt{}, nil, ErrFalse
	}
	text, err := b.cipherFor(l, with).Open(nil, zeroNonce[:], sealed, nil)
	return b.split(l, text, err == nil)
}

// split parts a text that has opened, and checks it against the letter's id.
func (b *Box) split(l *wire.Letter, text []byte, opened bool) (salt Salt, label []byte, err error) {
	if !opened || len(text) < len(salt) {
		return Salt{}, nil, ErrFalse
	}
	salt, label = Salt(text), text[len(salt):]
	if IDOf(b.sender, b.route.To, salt, label) != l.ID {
		return Salt{}, nil, ErrFalse
	}
	return salt, label, nil
}

var zeroNonce [12]byte

func (b *Box) cipherFor(l *wire.Letter, with lock) cipher.AEAD { return gcmUnder(b.keyFor(l, with)) }

func (b *Box) keyFor(l *wire.Letter, with lock) []byte {
	text := wire.Marshal(make([]byte, 0, 256), (*header)(l))
	b.keys.Reset()
	b.keys.Write(text)
	b.keys.Write(with.hint)
	key := b.keys.Sum(text[:0])
	if with.secret != nil {
		extract := hmac.New(sha256.New, key) // HKDF-Extract, as TLS 1.3 joins two secrets
		extract.Write(with.secret)
		key = extract.Sum(key[:0])
	}
	return key
}

func aesUnder(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // the key's length is fixed
	}
	return block
}

func gcmUnder(key []byte) cipher.AEAD {
	aead, err := cipher.NewGCM(aesUnder(key))
	if err != nil {
		panic(err)
	}
	return aead
}
