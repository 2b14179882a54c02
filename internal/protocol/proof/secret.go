package proof

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Draft is what a sender draws for a segment, before it may know the recipient's card.
// It erases the draft once the header is sealed.
type Draft [16]byte

// A Secret is a segment's. The recipient keeps it. The sender keeps only the Key, so that
// its thief cannot acknowledge, and so recall, mail.
type Secret [16]byte

// A Key seals a segment's letters.
type Key [16]byte

// A MessageID is what users call a message, at both ends.
type MessageID [8]byte

func expand(secret []byte, purpose string, length int) []byte {
	out, err := hkdf.Expand(sha256.New, secret, "driftwood/1 "+purpose, length)
	if err != nil {
		panic(err) // only for a length that we never ask for
	}
	return out
}

// ephemeral is HPKE's one-time key. A sender that is restored may seal one draft for a phone and
// again for its replacement, and the two must share nothing.
func (d Draft) ephemeral(to wire.KeyID) [32]byte {
	return [32]byte(expand(d[:], "for "+string(to[:]), 32))
}

// Key names the messages that are sent before the draft is sealed. It seals nothing.
func (d Draft) Key() Key { return Key(expand(d[:], "names", len(Key{}))) }

// Key derives the key of the letters.
func (s Secret) Key() Key { return Key(expand(s[:], "key", len(Key{}))) }

// Token proves that the letters up to seq are acknowledged. Tokens are a Lamport hash chain:
// each is the hash of the next, so showing one gives away only the earlier ones.
func (s Secret) Token(seq int) wire.Token {
	return Rewind(wire.Token(expand(s[:], "tokens", len(wire.Token{}))), wire.MaxSeq, seq)
}

// A Chain is every eighth of a secret's tokens, for a recipient that will need many.
type Chain [wire.MaxSeq / chainStride]wire.Token

const chainStride = 8

// Chain costs as much as the dearest Token.
func (s Secret) Chain() *Chain {
	c := new(Chain)
	c[len(c)-1] = s.Token(wire.MaxSeq)
	for i := len(c) - 1; i > 0; i-- {
		c[i-1] = Rewind(c[i], (i+1)*chainStride, i*chainStride)
	}
	return c
}

// Token is the secret's.
func (c *Chain) Token(seq int) wire.Token {
	i := max(seq-1, 0) / chainStride
	return Rewind(c[i], (i+1)*chainStride, seq)
}

// Rewind turns the token of one letter into that of an earlier one. Token 0 is the anchor.
func Rewind(token wire.Token, from, to int) wire.Token {
	var text [len(chainLabel) + 1 + len(token)]byte
	copy(text[:], chainLabel)
	for seq := from; seq > to; seq-- {
		text[len(chainLabel)] = byte(seq)
		copy(text[len(chainLabel)+1:], token[:])
		sum := sha256.Sum256(text[:])
		token = wire.Token(sum[:])
	}
	return token
}

// Advances reports whether next is a true acknowledgement beyond known, whose token is the
// anchor if nothing is acknowledged yet.
func Advances(known, next wire.Ack) bool {
	return next.Acked > known.Acked && Rewind(next.Token, next.Acked, known.Acked) == known.Token
}

// MessageID names the message that starts with a letter.
func (k Key) MessageID(seq int) MessageID {
	sum := sha256.Sum256(append(append([]byte("driftwood/1 message\x00"), k[:]...), byte(seq)))
	return MessageID(sum[:])
}

// A Cipher seals and opens one segment's letters. The nonce is the letter's number, which is
// stored with its text before it is used. Only a copy of a running process uses one again: see Synthetic.
type Cipher struct{ aead cipher.AEAD }

// Cipher expands the key.
func (k Key) Cipher() Cipher {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // the length is fixed
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return Cipher{aead}
}

// Seal encrypts a letter's text.
func (c Cipher) Seal(seq int, text []byte) []byte {
	return c.aead.Seal(nil, nonce(seq), text, nil)
}

// Open decrypts a letter's body.
func (c Cipher) Open(seq int, body []byte) ([]byte, error) {
	return c.aead.Open(nil, nonce(seq), body, nil)
}

func nonce(seq int) []byte { return []byte{11: byte(seq)} }
