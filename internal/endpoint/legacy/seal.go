package legacy

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A sealForm is how a segment's letters were sealed. Its header's box says which.
type sealForm uint8

const (
	bare      sealForm = iota // by 1.0.0 and 2.0.0: the label alone, with the letter's number as nonce
	guarded                   // by 2.1.0: the label, a salt and a guard
	synthetic                 // by 2.1.0: the label and a salt, with the guard as nonce, and then the guard
)

func formOf(box []byte) sealForm {
	switch {
	case len(box) == curve.EncSize+1 && sealForm(box[curve.EncSize]) == synthetic:
		return synthetic
	case len(box) == curve.EncSize && curve.Marked([curve.EncSize]byte(box)):
		return guarded
	}
	return bare
}

type (
	// A secret opens all the letters of a segment.
	secret [16]byte
	// A letterKey follows from the secret. The sender kept only this.
	letterKey [16]byte
	// A messageID is what both ends showed to their users.
	messageID = [8]byte
	// A salt is zero for a message of 2.0.0 or earlier.
	salt = [8]byte
)

// guardSize is that of a MAC under a key that the sender had erased, which a thief of its phone cannot make.
const guardSize = 12

func boxTerms(h *old.Header, from old.Sender) []byte {
	return h.Terms([]byte("driftwood/1 box\x00"), from.Name, from.Key)
}

// openBox derives a segment's secret. The sender has signed the box, so a wrong secret just opens no letter.
func openBox(h *old.Header, from old.Sender, own *card.Identity) (secret, error) {
	enc, info := h.Box, boxTerms(h, from)
	if formOf(h.Box) == synthetic {
		enc, info = enc[:curve.EncSize], append(info, byte(synthetic))
	}
	shared, err := own.Decapsulate(enc, info)
	return secret(shared), err
}

func (s secret) expand(purpose string, length int) []byte {
	out, err := hkdf.Expand(sha256.New, s[:], "driftwood/1 "+purpose, length)
	if err != nil {
		panic(err) // only for a length that we never ask for
	}
	return out
}

func (s secret) key() letterKey { return letterKey(s.expand("key", len(letterKey{}))) }

func (s secret) guard(number int, text []byte) []byte {
	key := s.expand("guards", sha256.Size)
	for range number - 1 {
		next := sha256.Sum256(append([]byte("driftwood/3 ratchet\x00"), key...))
		key = next[:]
	}
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return mac.Sum(nil)[:guardSize]
}

func (k letterKey) cipher() cipher.AEAD {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // the length is fixed
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return aead
}

// messageID is the id of a message whose label gives none.
func (k letterKey) messageID(form sealForm, number int, s salt) messageID {
	text := slices.Concat([]byte("driftwood/1 message\x00"), k[:], []byte{byte(number)})
	if form == synthetic && s != (salt{}) {
		text = append([]byte("driftwood/3 message\x00"), s[:]...)
	}
	sum := sha256.Sum256(text)
	return messageID(sum[:])
}

// An inside is what a letter's seal held.
type inside struct {
	label []byte
	salt  salt
	// The letter lacks the guard that its segment's form calls for. A thief made it, or a sender that had gone
	// back from 2.1.0 to 2.0.0.
	unguarded bool
}

func (s secret) open(form sealForm, l *old.Letter) (in inside, ok bool) {
	aead, numbered := s.key().cipher(), []byte{11: byte(l.Number)}
	if at := len(l.Body) - guardSize; form == synthetic && at >= 0 {
		if text, err := aead.Open(nil, l.Body[at:], l.Body[:at], nil); err == nil {
			return s.unguard(l.Number, append(text, l.Body[at:]...))
		}
	}
	text, err := aead.Open(nil, numbered, l.Body, nil)
	if err != nil {
		return inside{}, false
	}
	if in, ok := s.unguard(l.Number, text); ok {
		return in, true
	}
	return inside{label: text, unguarded: form != bare}, true
}

// unguard splits a text that ends in a salt and a true guard.
func (s secret) unguard(number int, text []byte) (in inside, ok bool) {
	guardAt := len(text) - guardSize
	saltAt := guardAt - len(salt{})
	if saltAt < 0 || !hmac.Equal(s.guard(number, text[:guardAt]), text[guardAt:]) {
		return inside{}, false
	}
	return inside{label: text[:saltAt:saltAt], salt: salt(text[saltAt:])}, true
}

// An oldLabel is one part of a message. Only 1.0.0 wrote messages of several.
type oldLabel struct {
	named       bool // it has an id; otherwise that follows from the segment
	id          messageID
	part, parts int   // from 0; and 0 for a message in one letter
	offset      int64 // of the time of sending, in milliseconds from the segment's index
	data        []byte
	fields      label.Fields
}

// partSize is how much of a body each part but the last had.
const partSize = 4096

func partsOf(size int) int { return max((size+partSize-1)/partSize, 1) }

// Code only reads.
func (l *oldLabel) Code(c *wire.Coder) {
	const named, split, early, hasFields, knownBits = 1, 2, 4, 8, 15
	var bits uint64
	c.Uint(&bits)
	l.named = bits&named != 0
	if l.named {
		c.Fixed(l.id[:])
	}
	c.Require(bits&^knownBits == 0)
	if bits&split != 0 {
		wire.Int(c, &l.parts, partsOf(label.MaxBody))
		wire.Int(c, &l.part, l.parts)
		c.Require(l.named && l.part < l.parts)
	}
	wire.Int(c, &l.offset, 1<<50)
	if bits&early != 0 {
		l.offset = -l.offset
	}
	c.Bytes(&l.data)
	c.Require(len(l.data) <= partSize)
	if bits&hasFields != 0 {
		l.fields.Code(c)
		c.Require(l.isLast())
	}
}

func (l *oldLabel) isLast() bool { return l.part >= l.parts-1 }

// sentMs is the time of sending. A sender's nonsense still gives a time that can be printed.
func (l *oldLabel) sentMs(index uint64) int64 {
	const lastMs = 253370764800000 // the start of 9999
	return min(max(int64(min(index, 1<<40))*1000+l.offset, 0), lastMs)
}
