package wire

import (
	"time"

	"tideline.example/driftwood/roster"
)

// Outages tells a device which cells its relay takes to be down, after its Welcome and at each change. Until then none is.
type Outages struct{ Cells []Outage }

// An Outage is a cell of which two relays or all three are silent.
type Outage struct {
	Cell  string
	Since time.Time // when the relay found that, by its clock
}

func (f *Outages) Code(c *Coder) {
	List(c, &f.Cells, roster.MaxCells, func(o *Outage, c *Coder) { c.Name(&o.Cell); c.Time(&o.Since) })
}

// StandIn is the place of the cell that passes on a name's mail while its home is down: the next keeper that is not
// down too. A network of one cell has none.
func StandIn(r *roster.Roster, name string, isDown func(cell string) bool) (cell int, found bool) {
	next := r.Keepers(name)[1:]
	for _, cell := range next {
		if !isDown(r.Cells[cell].Name) {
			return cell, true
		}
	}
	if len(next) == 0 {
		return 0, false
	}
	return next[0], true // one of its relays may be left
}

// Passing is a frame of a passage: a link from a sender to a recipient whose cell is down, through the sender's entry relay
// and one relay of the stand-in cell. Relays store none of it.
type Passing struct {
	Kind   PassingKind
	Back   bool  // it goes from the recipient to the sender
	Alarms bool  // of a Listen: the device reads those
	Route  Route // from the sender to the recipient, whichever way the frame goes
	Call   PassageNonce
	// Window is how many bytes the device that speaks will have on their way to it. In a Listen it is a number of calls.
	Window int

	Reply    PassageNonce  // of an Accept
	Patience time.Duration // of an Accept: what the recipient's link may add to an exchange

	Number uint64 // of a Data, from 1; zero if it only says Seen
	Seen   uint64 // the last Number that has come from the other end
	Frames []byte // each with its length

	Tag Tag // under the key that the two devices share, of all the above and the Accept's Reply

	Via  string // the relay that stands in, between the sender and its entry relay
	Card []byte // the sender's, which the entry relay adds to a Call
}

// A PassageNonce is one end's part in making a passage new.
type PassageNonce [8]byte

// A PassingKind says what a Passing is for.
type PassingKind uint8

const (
	Listen PassingKind = iota // a recipient asks a stand-in for more calls
	Call                      // a sender has mail for her; it waits at the stand-ins until she listens
	Accept
	Data
	HangUp // from either end, or from a relay that cannot pass a frame on; it has no Tag
)

// Limits of a passage.
const (
	MaxPassed     = 2 * MaxPart // bytes of Frames
	MaxWindow     = 64 << 10
	BackWindow    = 2 << 10 // for what a recipient says
	MaxCalls      = 64      // that a recipient may be owed by one stand-in
	MaxPatience   = 2 * time.Minute
	passingHeader = 64
)

// Size is about what the frame takes of a window.
func (f *Passing) Size() int { return passingHeader + len(f.Frames) + len(f.Card) }

// Tagged is what its Tag is of.
func (f *Passing) Tagged(reply PassageNonce) []byte {
	bare := *f
	bare.Tag, bare.Via, bare.Card = Tag{}, "", nil
	return Marshal(reply[:], &bare)
}

// HungUp is the HangUp that answers the frame.
func (f *Passing) HungUp() *Passing {
	return &Passing{Kind: HangUp, Back: !f.Back, Route: f.Route, Call: f.Call, Via: f.Via}
}

func (f *Passing) Code(c *Coder) {
	Int(c, &f.Kind, 255)
	c.Flags(&f.Back, &f.Alarms)
	Int(c, &f.Window, MaxWindow)
	if f.Kind == Listen || f.Kind > HangUp {
		return
	}
	f.Route.Code(c)
	c.Fixed(f.Call[:])
	c.Name(&f.Via)
	switch f.Kind {
	case Call:
		c.Bytes(&f.Card)
	case Accept:
		c.Fixed(f.Reply[:])
		millis := f.Patience.Milliseconds()
		Int(c, &millis, MaxPatience.Milliseconds())
		f.Patience = time.Duration(millis) * time.Millisecond
	case Data:
		c.Uint(&f.Number)
		c.Uint(&f.Seen)
		c.Bytes(&f.Frames)
		c.Require(len(f.Frames) <= MaxPassed)
	case HangUp:
		return
	}
	c.Fixed(f.Tag[:])
}
