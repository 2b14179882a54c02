// Package letter makes and checks what lets mail prove itself: messages' ids, letters, claims and answers. It has
// no state and does no I/O.
//
// A letter's seal is AES-256-GCM of a salt and the message's label. Its key is an HMAC of the letter's header, under
// the secret of an HPKE encapsulation, the box. The header holds the id, which is a hash of the salt and the label.
// So no key seals two texts, even in a copy of a running process, and the nonce can be zero.
//
// Once a pair has swapped an ask and a grant (grant.go), that key also takes in one that both ends erase (ticked.go).
// docs/forward-secrecy.md has the whole construction. The letters of one text to many share a body and a signature (shared.go).
//
// The seal does not prove who wrote a letter, since whoever has the recipient's key can make one. The signature does.
package letter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every hashed or signed text starts with one of these, so that none can stand for another.
const (
	idPrefix          = "driftwood/3 message\x00"
	boxPrefix         = "driftwood/3 box\x00"
	letterPrefix      = "driftwood/3 letter\x00"
	signedPrefix      = "driftwood/3 signed\x00"
	refPrefix         = "driftwood/3 ref\x00"
	answerPrefix      = "driftwood/3 answer\x00"
	claimIDPrefix     = "driftwood/3 claim id\x00"
	claimPrefix       = "driftwood/3 claim\x00"
	claimDigestPrefix = "driftwood/3 claim ref\x00"
)

// A Salt is drawn at random for each message. It makes equal texts differ, and keeps a relay from testing a guess at a text against its id.
type Salt [12]byte

// IDOf names the message that a key writes to a name.
func IDOf(sender roster.Key, to string, salt Salt, label []byte) wire.ID {
	var start [160]byte
	text := append(append(start[:0], idPrefix...), sender[:]...)
	text = append(append(append(text, byte(len(to))), to...), salt[:]...)
	sum := sha256.New()
	sum.Write(text)
	sum.Write(label)
	return wire.ID(sum.Sum(start[:0]))
}

// header and unsigned list parts of a letter, always in full.
type (
	header   wire.Letter
	unsigned wire.Letter
)

func (h *header) Code(c *wire.Coder)   { (*wire.Letter)(h).CodeHeader(c) }
func (u *unsigned) Code(c *wire.Coder) { (*wire.Letter)(u).CodeUnsigned(c) }

// A digest stands for all of a letter but its signature.
type digest [sha256.Size]byte

// encodings spares every owner a copy of each letter on the heap.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

func digestOf(l *wire.Letter) digest {
	text := encodings.Get().(*[]byte)
	defer encodings.Put(text)
	*text = wire.Marshal(append((*text)[:0], letterPrefix...), (*unsigned)(l))
	return sha256.Sum256(*text)
}

func (d digest) signedText() []byte {
	return append(append(make([]byte, 0, 64), signedPrefix...), d[:]...)
}

func (d digest) ref(l *wire.Letter) wire.Ref {
	var buf [128]byte
	sum := sha256.Sum256(append(append(append(buf[:0], refPrefix...), d[:]...), l.Sig[:]...))
	return wire.Ref{Date: l.Date, ID: l.ID, Digest: [16]byte(sum[:])}
}

// RefOf names a letter of any form. The ref covers the signature, so no relay can spoil a letter and leave its ref as it was.
func RefOf(l *wire.Letter) wire.Ref { return digestOf(l).ref(l) }

// Sign completes a letter, and returns its ref.
func Sign(key ed25519.PrivateKey, l *wire.Letter) wire.Ref {
	d := digestOf(l)
	l.Sig = curve.Sign(key, d.signedText())
	return d.ref(l)
}

// signedTextOf is what the signature of a letter must cover, unless that is converted. A Shared one that is malformed counts as
// signed singly, and does not open.
func signedTextOf(l *wire.Letter) []byte {
	if s, shared := sharedSealOf(l); shared {
		return rootText(l, &s)
	}
	return digestOf(l).signedText()
}

// Signed reports whether the key signed the letter. The signature of a converted one is of an older text.
func Signed(sender roster.Key, l *wire.Letter) bool {
	if l.Form == wire.Converted {
		return legacy.LetterSigned(sender, l)
	}
	return curve.Verify(sender, signedTextOf(l), l.Sig[:])
}
