package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"
)

type (
	// A KeyID tells apart the devices that have borne one name.
	KeyID [8]byte
	// A Tag is a MAC between one device and one relay. It has 96 bits, as in IPsec, and can
	// only be guessed online.
	Tag [12]byte
	// A Signature is Ed25519's.
	Signature [64]byte
)

// An ID names a message. It is a hash of the sender's key, the recipient's name, a salt and the label, so it
// stays the same however often the message is sealed. Claims have ids too, under another prefix.
type ID [16]byte

// MarkOf is the id that a device acknowledges at each start. It names no message. The ack leaves a serial of that run with
// the owners, so that a rollback shows even if no mail was lost.
func MarkOf(start StartID) (id ID) {
	copy(id[len(id)-len(start):], start[:])
	return id
}

// IsMark reports whether an id is a start's.
func (id ID) IsMark() bool { return id == MarkOf(StartID(id[len(id)-len(StartID{}):])) }

// A ShortID is the start of an id.
type ShortID [8]byte

// Short is the start of the id.
func (id ID) Short() ShortID { return ShortID(id[:]) }

// A Date orders the letters from one name to another. It counts microseconds since 1970.
type Date uint64

// MaxDate is the highest date, in the year 4253.
const MaxDate Date = 1<<56 - 1

// DateOf is the date of a time. It is never zero, which stands for no date.
func DateOf(t time.Time) Date { return min(Date(max(t.UnixMicro(), 1)), MaxDate) }

// Time is the moment that the date stands for.
func (d Date) Time() time.Time { return time.UnixMicro(int64(d)).UTC() }

// Add moves a date, within its range.
func (d Date) Add(by time.Duration) Date {
	return min(Date(max(int64(d)+by.Microseconds(), 1)), MaxDate)
}

// Code lists the date's seven bytes.
func (d *Date) Code(c *Coder) { c.uint56((*uint64)(d)) }

// uint56 codes a number in seven bytes, highest first, so that encodings sort as the numbers do.
func (c *Coder) uint56(v *uint64) {
	var wide [8]byte
	binary.BigEndian.PutUint64(wide[:], *v)
	c.Fixed(wide[1:])
	if c.reading {
		wide[0] = 0
		*v = binary.BigEndian.Uint64(wide[:])
	}
}

// A Ref names one letter, that is, one sealing of a message. The zero Ref names none.
type Ref struct {
	Date   Date
	ID     ID
	Digest [16]byte // of all the letter's bytes, its signature included
}

// RefSize is the length of an encoded Ref.
const RefSize = 7 + 16 + 16

func (r *Ref) Code(c *Coder) { r.Date.Code(c); c.Fixed(r.ID[:]); c.Fixed(r.Digest[:]) }

// Append appends the encoding, which sorts as Compare does and so can end a row's key.
func (r Ref) Append(dst []byte) []byte {
	var date [8]byte
	binary.BigEndian.PutUint64(date[:], uint64(r.Date))
	return append(append(append(dst, date[1:]...), r.ID[:]...), r.Digest[:]...)
}

// IsZero reports whether the ref names no letter.
func (r Ref) IsZero() bool { return r == Ref{} }

// Compare orders refs by date, and those of one date by their other bytes.
func (r Ref) Compare(other Ref) int {
	if r.Date != other.Date {
		return cmp.Compare(r.Date, other.Date)
	}
	if r.ID != other.ID {
		return bytes.Compare(r.ID[:], other.ID[:])
	}
	return bytes.Compare(r.Digest[:], other.Digest[:])
}

// A Form says how a letter is sealed. Relays carry every form alike, but nobody may upload a Converted letter.
// A recipient leaves a letter waiting if it does not know the form.
type Form uint8

const (
	Converted Form = iota // its seal holds a letter of release 2.1.0 or earlier, and its signature is that letter's
	Boxed                 // sealed under the secret of its box

	lastForm Form = 7
)

// A Route is who writes to whom: two names, and the keys that bore them when the letter was sealed.
type Route struct {
	From    string
	FromKey KeyID
	To      string
	ToKey   KeyID
}

func (r *Route) Code(c *Coder) {
	c.Name(&r.From)
	c.Fixed(r.FromKey[:])
	c.Name(&r.To)
	c.Fixed(r.ToKey[:])
}

// MaxSeal is the most bytes in a letter's seal. It has room for a full label, or for a converted letter with its header.
const MaxSeal = 12 << 10

// A Letter is one sealing of a message for one key, signed by its sender. It proves itself, so anybody may carry it.
// Package letter makes and checks it.
type Letter struct {
	Form  Form
	Again bool // an earlier phone, or an earlier copy of this one, may have taken the message
	Break bool // the sender was restored or replaced, so earlier mail from its name may still be under way
	Route
	Box   [32]byte // an HPKE encapsulation, which serves several letters on one route
	Date  Date
	ID    ID
	After Ref // the last letter to that name that was undelivered when this one was sealed, or zero
	// Follows is the start of the last id that the same key has acknowledged to this sender, or zero if After is a later
	// message. Relays ignore it. A recipient that does not know that id has lost mail.
	Follows ShortID
	// Waited is how long before Date the message was written. By it a recipient tells what comes out of turn.
	Waited Date
	Seal   []byte
	Sig    Signature
}

// The bits of a letter's first byte, above its form.
const (
	followsBit = 0x08 << iota
	againBit
	breakBit
	afterBit
	waitedBit
)

// Written is when the letter's message was written, by the clocks that dated the letter.
func (l *Letter) Written() Date { return l.Date - min(l.Waited, l.Date) }

func (l *Letter) Code(c *Coder) { l.CodeUnsigned(c); c.Fixed(l.Sig[:]) }

// CodeUnsigned lists what the signature covers.
func (l *Letter) CodeUnsigned(c *Coder) {
	l.CodeHeader(c)
	c.Bytes(&l.Seal)
	c.Require(len(l.Seal) <= MaxSeal)
}

// CodeHeader lists all that comes before the seal. Unknown bits are refused, since a relay must pass on exactly what was signed.
func (l *Letter) CodeHeader(c *Coder) {
	bits := uint8(l.Form&lastForm) | bitIf(againBit, l.Again) | bitIf(breakBit, l.Break) | bitIf(afterBit, !l.After.IsZero()) |
		bitIf(followsBit, l.Follows != ShortID{}) | bitIf(waitedBit, l.Waited != 0)
	Int(c, &bits, 0xff)
	if c.reading {
		l.Form, l.Again, l.Break, l.After = Form(bits)&lastForm, bits&againBit != 0, bits&breakBit != 0, Ref{}
		l.Follows, l.Waited = ShortID{}, 0
	}
	isNext := c.omits == omitsAfter
	c.routeAndBox(l)
	l.Date.Code(c)
	c.Fixed(l.ID[:])
	if bits&afterBit != 0 {
		c.ref(&l.After, isNext)
		c.Require(!l.After.IsZero())
	}
	if bits&followsBit != 0 {
		c.Fixed(l.Follows[:])
		c.Require(l.Follows != ShortID{})
	}
	if bits&waitedBit != 0 {
		c.Uint((*uint64)(&l.Waited))
		c.Require(l.Waited != 0)
	}
}

func bitIf(bit uint8, set bool) uint8 {
	if set {
		return bit
	}
	return 0
}

// Tags are a device's MACs of a letter or an answer, one for the owner in each seat. A tag spares its owner the
// check of the signature. A zero tag is absent, and takes no room.
type Tags [3]Tag

// code lists the tags behind one number, which also holds the frame's other flags.
func (t *Tags) code(c *Coder, flags ...*bool) {
	var present [len(t)]bool
	var all [14]*bool
	for seat := range t {
		present[seat] = t[seat] != Tag{}
		all[seat] = &present[seat]
	}
	c.Flags(append(all[:len(t)], flags...)...)
	for seat := range t {
		if present[seat] {
			c.Fixed(t[seat][:])
		}
	}
}
