package pouch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	signedPrefix = "driftwood/3 pouch signed\x00"
	infoPrefix   = "driftwood/3 pouch\x00"
	replyContext = "driftwood/3 pouch reply"

	leastPadded = 4 << 10
	lengthSize  = 4
	// maxSealed allows for an encapsulation or a nonce, and a tag.
	maxSealed = MaxSize + curve.EncSize + 16
)

var (
	// ErrFalse reports a pouch or a reply that was altered, or is for somebody else.
	ErrFalse = errors.New("it does not open")
	// ErrTooLarge reports contents of more than MaxSize.
	ErrTooLarge = errors.New("it does not fit in a pouch")
)

// A ReplyKey seals one relay's replies to one pouch. Only that relay and the pouch's maker know it.
type ReplyKey [32]byte

// signedText covers the relay and the encapsulation, so that whoever has opened a pouch cannot seal it again, and read the reply.
func signedText(id ID, relay roster.Key, enc, body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat([]byte(signedPrefix), relay[:], id[:], enc, sum[:])
}

func info(id ID, relay roster.Key) []byte { return slices.Concat([]byte(infoPrefix), relay[:], id[:]) }

// Seal signs a pouch with the key on its card, and seals it to a relay.
func Seal(p *Pouch, key ed25519.PrivateKey, id ID, relay roster.Key) ([]byte, ReplyKey, error) {
	point, ok := curve.PublicOf(relay)
	if !ok {
		return nil, ReplyKey{}, errors.New("the relay's key is not sound")
	}
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(point[:])
	if err != nil {
		return nil, ReplyKey{}, err
	}
	enc, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.AES256GCM(), info(id, relay))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	body := wire.Marshal(nil, p)
	sig := curve.Sign(key, signedText(id, relay, enc, body))
	padded, err := pad(append(sig[:], body...))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	sealed, err := sender.Seal(nil, padded)
	if err != nil {
		return nil, ReplyKey{}, err
	}
	secret, err := sender.Export(replyContext, len(ReplyKey{}))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	return slices.Concat(enc, sealed), ReplyKey(secret), nil
}

// Opened is a pouch that the key on its card has signed. Nobody has checked the card yet.
type Opened struct {
	Pouch
	Signer   roster.Key
	ReplyKey ReplyKey
}

// Open is the relay's side of Seal.
func Open(sealed []byte, key ed25519.PrivateKey, id ID) (*Opened, error) {
	relay, scalar := roster.KeyOf(key), curve.PrivateOf(key)
	private, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(scalar[:])
	if err != nil || len(sealed) < curve.EncSize {
		return nil, ErrFalse
	}
	enc := sealed[:curve.EncSize:curve.EncSize]
	recipient, err := hpke.NewRecipient(enc, private, hpke.HKDFSHA256(), hpke.AES256GCM(), info(id, relay))
	if err != nil {
		return nil, ErrFalse
	}
	padded, err := recipient.Open(nil, sealed[curve.EncSize:])
	signed := unpad(padded)
	if err != nil || len(signed) < ed25519.SignatureSize {
		return nil, ErrFalse
	}
	o, sig, body := new(Opened), signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	if wire.Unmarshal(body, &o.Pouch) != nil {
		return nil, ErrFalse
	}
	signer, err := card.Parse(o.Hello.Card)
	if err != nil || !curve.Verify(signer.Key, signedText(id, relay, enc, body), sig) {
		return nil, ErrFalse
	}
	secret, err := recipient.Export(replyContext, len(ReplyKey{}))
	if err != nil {
		return nil, err
	}
	o.Signer, o.ReplyKey = signer.Key, ReplyKey(secret)
	return o, nil
}

// aead draws a nonce for each seal, since a pouch that is given twice has two replies under one key.
func (k ReplyKey) aead() cipher.AEAD {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // the key's length is fixed
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err)
	}
	return aead
}

// Seal seals a reply.
func (k ReplyKey) Seal(r *Reply) ([]byte, error) {
	padded, err := pad(wire.Marshal(nil, r))
	if err != nil {
		return nil, err
	}
	return k.aead().Seal(nil, nil, padded, nil), nil
}

// Open is the device's side of Seal.
func (k ReplyKey) Open(sealed []byte) (*Reply, error) {
	r := new(Reply)
	padded, err := k.aead().Open(nil, nil, sealed, nil)
	if err != nil || wire.Unmarshal(unpad(padded), r) != nil {
		return nil, ErrFalse
	}
	return r, nil
}

// pad puts the length in front, and zeros behind up to a power of two.
func pad(data []byte) ([]byte, error) {
	if lengthSize+len(data) > MaxSize {
		return nil, ErrTooLarge
	}
	padded := make([]byte, max(leastPadded, 1<<bits.Len(uint(lengthSize+len(data)-1))))
	binary.BigEndian.PutUint32(padded, uint32(len(data)))
	copy(padded[lengthSize:], data)
	return padded, nil
}

// unpad returns nil if the length is false.
func unpad(padded []byte) []byte {
	if len(padded) < lengthSize || int64(binary.BigEndian.Uint32(padded)) > int64(len(padded)-lengthSize) {
		return nil
	}
	return padded[lengthSize:][:binary.BigEndian.Uint32(padded)]
}
