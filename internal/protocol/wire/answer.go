package wire

import (
	"encoding/binary"
	"time"
)

// An AnswerKind is what a recipient says with an Answer.
type AnswerKind uint8

const (
	// Acked says that the recipient knows an id. It ends every letter with that id that is sealed to the signer's key.
	Acked AnswerKind = iota
	// Refused says that one letter does not open. It ends that letter alone.
	Refused
	// FileCame and FileMissed answer a claim. The second says that the file was declined, or lost with its message.
	FileCame
	FileMissed
)

// A Serial numbers one key's answers. It rises with each, and takes a leap at each start of the device.
type Serial uint64

// MaxSerial is the highest serial.
const MaxSerial Serial = 1<<56 - 1

// Code lists the serial's seven bytes.
func (s *Serial) Code(c *Coder) { c.uint56((*uint64)(s)) }

// A Leap is a stretch of serials that a store has never used, with both its ends. An answer from inside
// it was made by another copy of the store.
type Leap struct{ First, Last Serial }

func (l *Leap) Code(c *Coder) { l.First.Code(c); l.Last.Code(c) }

// Has reports whether a serial is in the stretch.
func (l Leap) Has(s Serial) bool { return l.First <= s && s <= l.Last }

// MaxLeaps is the most leaps in one frame.
const MaxLeaps = 16

// A Day counts days since 1970, in UTC. Owners keep answers by their day.
type Day uint16

// DayOf is the day of a time, within the range of days.
func DayOf(t time.Time) Day { return Day(min(max(t.Unix()/(24*60*60), 0), 1<<16-1)) }

// Code lists the day's two bytes, highest first.
func (d *Day) Code(c *Coder) {
	var both [2]byte
	binary.BigEndian.PutUint16(both[:], uint16(*d))
	c.Fixed(both[:])
	if c.reading {
		*d = Day(binary.BigEndian.Uint16(both[:]))
	}
}

// An Answer is a recipient's signed word on a message, a letter or a claim. It proves itself, so anybody may carry it.
// Package letter signs and checks it.
type Answer struct {
	Kind  AnswerKind
	From  string // the name that wrote the message
	To    string // the name that answers
	ToKey KeyID  // the key that signs
	// Ref is whole in a refusal. In the other kinds only its ID is set, and one that IsMark answers nothing.
	Ref Ref
	// RunSum, if an ack has one, is a hash of the ids that were taken in a row up to this one. See letter.ExtendRun.
	RunSum ID
	Serial Serial
	Day    Day
	Sig    Signature
}

func (a *Answer) Code(c *Coder) { a.CodeUnsigned(c); c.Fixed(a.Sig[:]) }

// CodeUnsigned lists what the signature covers.
func (a *Answer) CodeUnsigned(c *Coder) {
	a.CodeKindAndSum(c)
	omits := c.omitted()
	if omits == omitsNothing {
		c.Name(&a.From)
		c.Name(&a.To)
		c.Fixed(a.ToKey[:])
	} else if c.reading {
		a.From, a.To, a.ToKey = c.about.route.From, c.about.route.To, c.about.route.ToKey
	}
	switch {
	case a.Kind == Refused:
		a.Ref.Code(c)
	case omits != omitsLetter:
		c.Fixed(a.Ref.ID[:])
	case c.reading:
		a.Ref.ID = c.about.id
	}
	a.Serial.Code(c)
	a.Day.Code(c)
}

// CodeKindAndSum lists those two fields. A zero sum takes no room.
func (a *Answer) CodeKindAndSum(c *Coder) {
	const sumBit = 4
	bits := uint8(a.Kind) | bitIf(sumBit, a.RunSum != ID{})
	Int(c, &bits, sumBit|uint8(FileMissed))
	if c.reading {
		a.Kind, a.RunSum = AnswerKind(bits&^sumBit), ID{}
	}
	if bits&sumBit != 0 {
		c.Fixed(a.RunSum[:])
		c.Require(a.RunSum != ID{})
	}
}

// Ends reports whether the answer is to the letter with this route and ref.
func (a *Answer) Ends(route *Route, ref Ref) bool {
	if a.From != route.From || a.To != route.To || a.ToKey != route.ToKey {
		return false
	}
	return (a.Kind == Acked && a.Ref.ID == ref.ID) || (a.Kind == Refused && a.Ref == ref)
}

// optional codes a value that a frame may lack, once a flag has said whether it is there.
func optional[T any, P interface {
	*T
	Layout
}](c *Coder, v *P, present bool) {
	if !present {
		return
	}
	if c.reading {
		*v = new(T)
	}
	(*v).Code(c)
}
