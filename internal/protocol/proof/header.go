// Package proof makes and checks what lets mail prove itself: headers, letters,
// acknowledgements, receipts and freshness proofs. It has no state and does no I/O.
package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every hash and signature starts with one of these, so that none can stand for another.
const (
	segmentLabel   = "driftwood/1 conversation\x00"
	boxLabel       = "driftwood/1 box\x00"
	signedLabel    = "driftwood/1 signed\x00"
	contentLabel   = "driftwood/1 content\x00"
	letterLabel    = "driftwood/1 letter\x00"
	linkLabel      = "driftwood/1 link\x00"
	chainLabel     = "driftwood/1 chain\x00"
	uploadLabel    = "driftwood/1 upload\x00"
	receiptLabel   = "driftwood/1 receipt\x00"
	wantLabel      = "driftwood/1 want\x00"
	freshnessLabel = "driftwood/1 word\x00"
	expiryLabel    = "driftwood/2 expiry\x00"
	pairLabel      = "driftwood/1 pair\x00"
)

// terms is all of a header that is fixed before its secret is.
func terms(text []byte, from string, key roster.Key, h *wire.Header) []byte {
	text = append(append(text, byte(len(from))), from...)
	text = append(text, key[:]...)
	text = append(append(text, byte(len(h.To))), h.To...)
	text = append(text, h.ToKey[:]...)
	text = binary.BigEndian.AppendUint64(text, h.Index)
	text = append(append(text, byte(h.PrevLast)), h.Prev[:]...)
	text = append(text, bit(h.PrevDone), bit(h.SameRun), byte(len(h.Runs)))
	for _, run := range h.Runs {
		text = binary.BigEndian.AppendUint64(append(text, run.ID[:]...), run.Letters)
	}
	return text
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// SegmentID names the segment that a device opens with a header.
func SegmentID(from string, key roster.Key, h *wire.Header) wire.SegmentID {
	text := terms(append(make([]byte, 0, 256), segmentLabel...), from, key, h)
	sum := sha256.Sum256(append(append(text, h.Anchor[:]...), h.Box...))
	return wire.SegmentID(sum[:])
}

func (f Form) boxInfo(from string, key roster.Key, h *wire.Header) []byte {
	return append(terms(append(make([]byte, 0, 128), boxLabel...), from, key, h), f.suffix()...)
}

// SealHeader is Form.SealHeader for Bare letters.
func SealHeader(h *wire.Header, from *card.Identity, to *card.Card, draft Draft) (wire.SegmentID, Secret, error) {
	return Bare.SealHeader(h, from, to, draft)
}

// SealHeader completes a header that has its index and predecessor, all but the header signature. The
// same draft always gives the same header, so a restored sender repeats itself.
func (f Form) SealHeader(h *wire.Header, from *card.Identity, to *card.Card, draft Draft) (wire.SegmentID, Secret, error) {
	sealKey, err := to.SealPublicKey()
	if err != nil {
		return wire.SegmentID{}, Secret{}, err
	}
	key := roster.KeyOf(from.Key)
	h.To, h.ToKey = to.Name, to.KeyID()
	encapsulate := curve.EncapsulateMarked
	if f == Bare {
		encapsulate = curve.Encapsulate
	}
	enc, shared, err := encapsulate(draft.ephemeral(h.ToKey), sealKey, f.boxInfo(from.Name, key, h))
	if err != nil {
		return wire.SegmentID{}, Secret{}, err
	}
	h.Box, h.Anchor = append(enc[:], f.suffix()...), Secret(shared).Token(0)
	return SegmentID(from.Name, key, h), Secret(shared), nil
}

// SignHeader gives a header signature to a header that travels without a letter.
func SignHeader(key ed25519.PrivateKey, id wire.SegmentID, h *wire.Header) {
	var noLetter [sha256.Size]byte
	h.HeaderSignature = wire.HeaderSignature{Digest: noLetter, Sig: curve.Sign(key, signedText(id, noLetter))}
}

func headerSigned(id wire.SegmentID, h *wire.Header, from *card.Card) bool {
	return curve.Verify(from.Key, signedText(id, h.HeaderSignature.Digest), h.HeaderSignature.Sig[:])
}

// CheckHeader reports whether the device on the card opened this segment with h.
func CheckHeader(id wire.SegmentID, h *wire.Header, from *card.Card) bool {
	return SegmentID(from.Name, from.Key, h) == id && headerSigned(id, h, from)
}

// ErrUnsigned reports a header that comes with no signature of its sender's.
var ErrUnsigned = errors.New("the sender has signed nothing in this segment")

var errFalseHeader = errors.New("the sender did not open this segment, or not with this device")

// OpenHeader is the recipient's CheckHeader, and gives it the secret. It needs no To, ToKey or
// Anchor: it puts in its own, and the id shows whether they are the sender's.
func OpenHeader(id wire.SegmentID, h wire.Header, from *card.Card, to *card.Identity) (Secret, error) {
	if !headerSigned(id, &h, from) {
		return Secret{}, ErrUnsigned
	}
	h.To, h.ToKey = to.Name, to.KeyID()
	form := FormOf(&h)
	shared, err := to.Decapsulate(h.Box[:len(h.Box)-len(form.suffix())], form.boxInfo(from.Name, from.Key, &h))
	if err != nil {
		return Secret{}, err
	}
	h.Anchor = Secret(shared).Token(0)
	if SegmentID(from.Name, from.Key, &h) != id {
		return Secret{}, errFalseHeader
	}
	return Secret(shared), nil
}
