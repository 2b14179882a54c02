package legacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Sender is the device that signed some old mail.
type Sender struct {
	Name  string
	Key   roster.Key
	KeyID wire.KeyID
}

// SenderOn is the device on a card.
func SenderOn(c *card.Card) Sender { return Sender{c.Name, c.Key, c.KeyID()} }

// A Letter is an old one, as a relay stored it.
type Letter struct {
	Number int
	// These two served the old relays, and matter now only because the signature covers them.
	Unconfirmed int
	Link        [16]byte

	Body []byte
	Sig  wire.Signature
}

func (l *Letter) Code(c *wire.Coder) { l.codeUnsigned(c); c.Fixed(l.Sig[:]) }

func (l *Letter) codeUnsigned(c *wire.Coder) {
	const mostUnconfirmed = 4096
	wire.Int(c, &l.Number, MaxNumber)
	c.Require(l.Number > 0)
	packed := 2*l.Unconfirmed + int(bit(l.Link != [16]byte{}))
	wire.Int(c, &packed, 2*mostUnconfirmed+1)
	l.Unconfirmed = packed / 2
	if packed%2 == 1 {
		c.Fixed(l.Link[:])
	}
	c.Bytes(&l.Body)
}

// An Envelope is what a converted letter has for a seal.
type Envelope struct {
	Header Header
	Letter Letter
}

func (e *Envelope) Code(c *wire.Coder) { e.Header.Code(c); e.Letter.codeUnsigned(c) }

// Place is where the envelope's sender put the letter.
func (e *Envelope) Place(from Sender) Place {
	return Place{e.Header.Segment(from.Name, from.Key), e.Letter.Number}
}

func (e *Envelope) content(from Sender) [sha256.Size]byte {
	p := e.Place(from)
	return sha256.Sum256(slices.Concat([]byte("driftwood/1 content\x00"), p.Segment[:], []byte{byte(p.Number)}, e.Letter.Body))
}

// lastIndex keeps the date of any old letter far below that of all new mail.
const lastIndex = 1 << 40

// LastDate is the highest that a converted letter can have.
const LastDate wire.Date = MaxNumber*lastIndex + MaxNumber

// Wrap makes the converted letter, which is the same on every relay. Its id is a hash of the old content, so
// two letters in one place are both kept. It names no letter before it, since a relay may lack that one's ref.
// The recipient finds the order from the dates and the header.
func (e *Envelope) Wrap(from Sender) *wire.Letter {
	content := e.content(from)
	return &wire.Letter{
		Form:  wire.Converted,
		Again: true,
		Break: true,
		Route: wire.Route{From: from.Name, FromKey: from.KeyID, To: e.Header.To, ToKey: e.Header.ToKey},
		Date:  wire.Date(MaxNumber*min(e.Header.Index, lastIndex) + uint64(e.Letter.Number)),
		ID:    wire.ID(content[:]),
		Seal:  wire.Marshal(nil, e),
		Sig:   e.Letter.Sig,
	}
}

// Unwrap undoes Wrap. It reports false unless every byte of the letter is as Wrap makes it, so nobody can make
// a second letter from an old one. It does not check the signature.
func Unwrap(l *wire.Letter, from Sender) (*Envelope, bool) {
	e := &Envelope{Letter: Letter{Sig: l.Sig}}
	if wire.Unmarshal(l.Seal, e) != nil {
		return nil, false
	}
	return e, bytes.Equal(wire.Marshal(nil, e.Wrap(from)), wire.Marshal(nil, l))
}

// SignedText is what the sender signed. It covers the header too, by the segment's id.
func (e *Envelope) SignedText(from Sender) []byte {
	content, segment := e.content(from), e.Place(from).Segment
	text := binary.BigEndian.AppendUint16(append([]byte("driftwood/1 letter\x00"), content[:]...), uint16(e.Letter.Unconfirmed))
	digest := sha256.Sum256(append(text, e.Letter.Link[:]...))
	return slices.Concat([]byte("driftwood/1 signed\x00"), segment[:], digest[:])
}

// LetterSigned reports whether a converted letter holds one that the key signed, and nothing else.
func LetterSigned(key roster.Key, l *wire.Letter) bool {
	from := Sender{l.From, key, l.FromKey}
	e, exact := Unwrap(l, from)
	return exact && curve.Verify(from.Key, e.SignedText(from), l.Sig[:])
}
