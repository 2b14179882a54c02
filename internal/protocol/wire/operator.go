package wire

import (
	"math"
	"time"
)

// StatusRequest asks for a Status, which comes once all that the link sent before is on disk.
// Anyone may ask.
type StatusRequest struct{}

func (*StatusRequest) Code(*Coder) {}

// Status is what a relay says of itself. It names no device.
type Status struct {
	Version     uint64
	Ready       bool
	Settled     bool // at Version
	Removed     bool // it had a seat, and has none in its roster
	Alarm       bool // it has seen two rosters under one version, or two key records under one number
	Devices     int64
	Queued      int64 // letters that wait for their recipients
	QueuedBytes int64
	Cards       int64
	Room        int64    // bytes left on its disk
	WaitingFor  []string // the relays that keep it from being settled
	Clock       time.Time

	LostStore time.Time // when it found its store emptied or rewound; zero once nothing can be missing
	Copied    bool      // its key runs on another machine too
	Mended    []Removal // the removals after which it knows that their cell settled
	Spares    int64     // the servers without a seat that are connected to it

	CopiedDevices int64 // of its cell, that say that they run on two machines

	Unreachable []string // the seated relays to which it has had no direct link for a while

	// OnLostStores says that it is removed, and that all in WaitingFor have confirmed its mail, but from lost stores.
	OnLostStores bool
	// LacksRecords says that it has a seat, and delivers nothing until it has been offered every revocation.
	LacksRecords bool
	// LacksCards says that it has a seat, and may lack first cards that its cell should keep.
	LacksCards bool
	// HandOvers are the removed relays that it knows to have settled.
	HandOvers []HandOver
	// CopyingAnswers are the cellmates that have yet to copy its recipients' answers. It may be settled all the same.
	CopyingAnswers []string
	// Release is as in Incarnation, and OldSpares counts the Spares that run an earlier one.
	Release   int
	OldSpares int64
	// StandsInFor counts the devices of other cells that listen here, because their own are down.
	StandsInFor int64
}

func (f *Status) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Flags(&f.Ready, &f.Settled, &f.Removed, &f.Alarm)
	for _, count := range []*int64{&f.Devices, &f.Queued, &f.QueuedBytes, &f.Cards, &f.Room} {
		c.Count(count)
	}
	for _, names := range []*[]string{&f.WaitingFor, &f.CopyingAnswers} {
		List(c, names, 4096, func(name *string, c *Coder) { c.Name(name) })
	}
	c.Time(&f.Clock)
	c.Time(&f.LostStore)
	c.Flags(&f.Copied)
	codeRemovals(c, &f.Mended)
	c.Count(&f.Spares)
	c.Count(&f.CopiedDevices)
	List(c, &f.Unreachable, 4096, func(name *string, c *Coder) { c.Name(name) })
	c.Flags(&f.OnLostStores, &f.LacksRecords, &f.LacksCards)
	codeHandOvers(c, &f.HandOvers)
	if c.More() && (c.reading || f.Release != 0 || f.StandsInFor > 0) {
		Int(c, &f.Release, math.MaxInt32)
		c.Count(&f.OldSpares)
	}
	if c.More() && (c.reading || f.StandsInFor > 0) {
		c.Count(&f.StandsInFor)
	}
}

// A Removal is the loss of one or more of a cell's relays to one roster.
type Removal struct {
	Cell    string
	Version uint64
}

func codeRemovals(c *Coder, removals *[]Removal) {
	List(c, removals, MaxBatch, func(r *Removal, c *Coder) { c.Name(&r.Cell); c.Uint(&r.Version) })
}

// A HandOver says that a relay settled after the roster of that version had removed it.
type HandOver struct {
	Relay   [32]byte
	Version uint64
}

func codeHandOvers(c *Coder, handOvers *[]HandOver) {
	List(c, handOvers, MaxBatch, func(h *HandOver, c *Coder) { c.Fixed(h.Relay[:]); c.Uint(&h.Version) })
}

// DevicesRequest asks for the enrolled devices of the relay's cell whose names come after
// After. Only a link whose key is an enroller's is answered; any other is closed.
type DevicesRequest struct {
	After string
	All   bool     // also the names that have no device now
	Names []string // if set, only these
}

func (f *DevicesRequest) Code(c *Coder) {
	c.Name(&f.After)
	c.Flags(&f.All)
	if c.More() {
		List(c, &f.Names, MaxBatch, func(name *string, c *Coder) { c.Name(name) })
	}
}

// Devices answers a DevicesRequest, in order of name. An empty one is the last.
type Devices struct {
	Items      []Sighting
	Enrolments []Enrolment // one for each item
	Releases   []int       // likewise, from 5.0.0 on: the major one that it was last seen with, or zero
}

func (f *Devices) Code(c *Coder) {
	List(c, &f.Items, MaxBatch, (*Sighting).Code)
	List(c, &f.Enrolments, MaxBatch, func(e *Enrolment, c *Coder) { Int(c, &e.Standing, 255); c.Uint(&e.Since) })
	c.Require(len(f.Enrolments) == len(f.Items))
	if c.More() && (c.reading || f.Releases != nil) {
		List(c, &f.Releases, MaxBatch, func(release *int, c *Coder) { Int(c, release, math.MaxInt32) })
	}
}

// An Enrolment is what a relay's records say of a name.
type Enrolment struct {
	Standing Standing
	Since    uint64 // the roster that the relay held when it first had the name; 0 for the first, or if it kept no note
}

// A Standing says whether a name has a device.
type Standing uint8

const (
	Enrolled  Standing = iota
	Unadopted          // its device has only a card of a disowned enroller
	Revoked
	Disputed // two devices were given it at once, so neither has it
)

// A Sighting is when a relay last heard from a device, and with which roster.
type Sighting struct {
	Name      string
	Version   uint64    // 0 if it never has
	Seen      time.Time // zero if it never has
	Connected bool
	Copied    bool // the device says that it runs on two machines
}

func (s *Sighting) Code(c *Coder) {
	c.Name(&s.Name)
	c.Uint(&s.Version)
	c.Time(&s.Seen)
	c.Flags(&s.Connected, &s.Copied)
}

// Desk passes an invitation's redemption between a stranger and an enroller, unread. An
// enroller opens its desk with an empty one. A stranger's goes to every open desk under a
// ticket, and an enroller's goes back by that ticket. With no desk open, the answer is empty.
type Desk struct {
	Ticket  uint64
	Payload []byte
}

func (f *Desk) Code(c *Coder) { c.Uint(&f.Ticket); c.Bytes(&f.Payload) }
