package rows

import (
	"cmp"
	"math"

	"tideline.example/driftwood/internal/protocol/wire"
)

// The tables of package people.
const (
	PersonTable  = 0xc4 // address that has further devices
	LookedTable  = 0xc5 // address whose slots have been looked up
	ErrandTable  = 0xc6 // address for which work is left
	ToldTable    = 0xc7 // name of a device that has written, if either end has further devices
	RoundTable   = 0xc8 // two rows on the device itself
	SiblingTable = 0xc3 // of package app/rollcall: id, and name of another of the user's devices
	HelpTable    = 0xc9 // of package duty: name of the device that has called
	ChoiceTable  = 0xcb // of package screen: address that the user has blocked or accepted

	UncheckedTable = 0xd6 // address that has mail for which relays have yet to say which devices she has
	NoticeTable    = 0xd7 // such an address, and the position of a notice to it
)

// Shared is what a message's row says if either end has several devices. Otherwise it is zero, and takes no room.
type Shared struct {
	Address string // that its Peer belongs to, if that is another name
	To      string // the conversation, if it is the user's own mail on its way from one of her devices to another

	// In the outbox, a send has a lead, which stands for it, and a copy for each further device.
	Lead       uint64   // in a copy, that one's position
	Copies     []uint64 // in a lead, theirs
	Superseded bool     // its own device was revoked, and another has it
	Gone       Reach    // in a lead, what the copies that have left the outbox had brought about

	Blocked   bool  // in the inbox: it came while its sender was, so only its conversation has it
	WrittenMs int64 // in the inbox of someone with several devices: FirstWritten, by which a conversation can be merged
}

// A Reach is how much of a message its recipient has, on all her devices together.
type Reach struct {
	Reached bool   // some device has it
	Whole   bool   // one has all of it, by an ack that no thief can have given in a camp
	Lacks   uint64 // a bit for each attachment that none of those devices has
}

// With adds what some more of her devices have.
func (r Reach) With(more Reach) Reach {
	switch {
	case !more.Reached:
		return r
	case !r.Reached:
		return more
	}
	return Reach{Reached: true, Whole: r.Whole || more.Whole, Lacks: r.Lacks & more.Lacks}
}

func (s *Shared) isZero() bool {
	return s.Address == "" && s.To == "" && s.Lead == 0 && s.Copies == nil && !s.Superseded && !s.Blocked && !s.Gone.Reached && s.WrittenMs == 0
}

func (s *Shared) code(c *wire.Coder) {
	c.Name(&s.Address)
	c.String(&s.To, math.MaxInt16)
	c.Uint(&s.Lead)
	wire.List(c, &s.Copies, math.MaxInt16, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	timed := s.WrittenMs != 0
	if c.Flags(&s.Superseded, &s.Blocked, &s.Gone.Reached, &s.Gone.Whole, &timed); s.Gone.Reached {
		c.Uint(&s.Gone.Lacks)
	}
	if timed {
		c.Count(&s.WrittenMs)
	}
}

// Person is the address at the message's other end.
func (m *Message) Person() string { return cmp.Or(m.Address, m.Peer) }

// IsOwnCopy reports whether the message is between two of the user's devices, and tells what she has sent to someone else.
func (m *Message) IsOwnCopy() bool { return m.To != "" }

// FirstWritten is WrittenAt, or for a copy that was made late the time of the message that it is a copy of.
func (m *Message) FirstWritten() wire.Date {
	if note, _ := m.Fields.Copy(); note.Written != 0 {
		return min(note.Written, m.WrittenAt)
	}
	return m.WrittenAt
}

// IsAside reports whether a received message is left out of the inbox's list.
func (m *Message) IsAside() bool { return m.IsOwnCopy() || m.Blocked }

// device is the Peer, if the Person does not say it.
func (m *Message) device() string {
	if m.Address == "" {
		return ""
	}
	return m.Peer
}

// UsersID is the ShownID, or zero if that is a short one from before release 3.
func (m *Message) UsersID() (id [16]byte) {
	if shown := m.ShownID(); len(shown) == len(id) {
		copy(id[:], shown)
	}
	return id
}
