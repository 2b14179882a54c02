package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Message is one send, and what the users at both ends have seen of it.
type Message struct {
	Number int
	From   *Device
	To     string
	Size   int
	Files  []*File
	Life   time.Duration // after which it disappears; zero for never

	Err                                  error // why the sender refused it
	Accepted, Saved, Delivered, Received bool  // at any time, in any life of the devices

	Vouchers []string // as its sender's user was shown them

	list    []*Message // all those of its send, if that was to a list
	handed  bool
	after   *Message // the one before it from the same device to the same name
	Letters []*Letter

	garbled   wire.Ref                  // of a letter that its sender spoilt and then signed
	garbledAt map[*Device]time.Duration // when that first reached a phone

	acceptedIn *endpoint.Endpoint // a run of its sender

	sentAt, receivedAt time.Duration
	orderUnknown       bool     // as its recipient has marked it
	cameUngreetedTo    *Device  // a phone that it reached before two relays had answered that one's greeting
	writtenUngreeted   bool     // likewise for its sender
	sentUnder          uint64   // the version that its sender held
	AfterBreak         bool     // its sender marked it
	recoveredBy        *Device  // that took it with a former phone's backup
	savedIn, finalIn   *keeping // when it was seen saved, and when its recipient was replaced after having it
	finalAt            *Device
	filesHad           []fileAt // that were shown complete, or declined
	filesDeclined      []fileAt
	textlessAt         []uint64 // the positions at which it came without its long text
	cancelled          bool
	givenUp            bool // by its sender, after part of it had left
	damaged            bool // its letter was, on its sender's disk, which may then take back "saved"
	handled            bool // by its recipient's script
}

// GiveUp has the sender give up a long text that has partly left.
func (m *Message) GiveUp() {
	d := m.From
	m.givenUp = true
	d.Net.On(d, func() { d.Endpoint.GiveUp(m.Outgoing().Pos, func(_ report.Outgoing, err error) { d.Net.Must(err) }) })
}

func (m *Message) String() string { return fmt.Sprintf("m%d(%s>%s)", m.Number, m.From, m.To) }

// A body is its message's mark over and over, so that any part of it tells whose it is.
const markStart = "\xd7\x1f"

func (m *Message) Body() []byte {
	number := m.Number
	if m.list != nil {
		number = m.list[0].Number
	}
	mark := binary.BigEndian.AppendUint32([]byte(markStart), uint32(number))
	return bytes.Repeat(mark, m.Size/len(mark)+1)[:m.Size]
}

// Marked finds the message that some text is part of.
func (n *Network) Marked(text []byte) *Message {
	const size = len(markStart) + 4
	// Text starts with a label, whose bytes could be anything, so this looks from the end.
	for at := len(text) - 2*size; at >= 0; at-- {
		if mark := text[at : at+size]; bytes.HasPrefix(mark, []byte(markStart)) && bytes.HasPrefix(text[at+size:], mark) {
			if number := int(binary.BigEndian.Uint32(mark[len(markStart):])); number < len(n.Messages) {
				return n.Messages[number]
			}
		}
	}
	return nil
}

// notify checks each thing that a device tells its user.
func (d *Device) notify(e report.Event) {
	if d.Hear != nil {
		d.Hear(e)
	}
	if d.Unwatched || e.Outgoing.Automatic {
		return
	}
	switch e.Kind {
	case report.Received:
		d.read(e.Incoming)
	case report.Vouched:
		if int(e.Outgoing.Pos) <= len(d.outbox) {
			d.vouched(d.outbox[e.Outgoing.Pos-1], e.Outgoing.Relays)
		} else { // a send that was handed over again is under way, and not yet answered
			d.early = append(d.early, e.Outgoing)
		}
	case report.Progressed:
		if int(e.Outgoing.Pos) <= len(d.outbox) {
			d.progressed(d.outbox[e.Outgoing.Pos-1], e.Outgoing)
		}
		d.checkVouchers(e.Outgoing)
	case report.Transferring:
		if at := slices.Index(d.Places, e.Incoming.Pos); at >= 0 {
			d.checkFiles(d.Inbox[at], e.Incoming)
		}
	case report.RosterChanged:
		d.sawRoster()
	case report.GapFound:
		d.checkGap(e.Gap)
	}
}

// sawRoster checks P1.
func (d *Device) sawRoster() {
	b := d.Endpoint.Bundle()
	switch version := b.Roster.Version; {
	case !d.Net.Signed[b.Sum()]:
		d.Net.Failf("P1: %s holds a version %d that the root did not sign", d, version)
	case version < d.version:
		d.Net.Failf("P1: %s went back from version %d to %d", d, d.version, version)
	case version > d.version:
		d.Net.Logf("%s holds roster %d", d, version)
		d.version, d.lagging = version, d.Skew < 0
	}
}

// reread compares what a device has on starting with what its user saw before.
func (d *Device) reread() {
	inbox, outbox := d.Endpoint.Inbox(0, math.MaxInt), d.Endpoint.Outbox(0, len(d.outbox))
	inbox = slices.DeleteFunc(inbox, d.Net.byThief)
	if len(inbox) < len(d.Inbox) || len(outbox) < len(d.outbox) {
		d.Net.Failf("P2: %s showed %d messages in and %d out, and now has %d and %d", d, len(d.Inbox), len(d.outbox), len(inbox), len(outbox))
	}
	for i, in := range inbox {
		if i >= len(d.Inbox) {
			d.read(in)
		} else if in.Pos != d.Places[i] || !d.Inbox[i].isStillShown(in) {
			d.Net.Failf("P2: place %d of %s's inbox no longer holds %s", in.Pos, d, d.Inbox[i])
		} else {
			d.checkFiles(d.Inbox[i], in)
		}
	}
	d.justRecovered = nil // the rest never reached the disk
	for i, m := range d.outbox {
		if !outbox[i].Automatic {
			d.progressed(m, outbox[i])
		}
	}
}

// read checks P2 at the recipient: intact, once and in order.
func (d *Device) read(in report.Incoming) {
	n, m := d.Net, d.messageIn(in)
	last := uint64(0)
	if len(d.Places) > 0 {
		last = d.Places[len(d.Places)-1]
	}
	maySkip := d.Restored || n.namesakes(d) > 1 || d.onlyThiefsBetween(last, in.Pos)
	switch {
	case n.byThief(in):
		return
	case m == nil || !d.showsText(m, in) || in.From != m.From.Identity.Name || m.To != d.Identity.Name:
		n.Failf("P2: %s received %d bytes from %s that were never sent to it (%v)", d, len(in.Body), in.From, m)
	case in.Pos <= last || in.Pos > last+1 && !maySkip:
		n.Failf("P2: %s put %s in place %d, after %d", d, m, in.Pos, last)
	case slices.Contains(d.Inbox, m):
		n.Failf("P2: %s received %s twice", d, m)
	case d.cameForFiles(m, in):
		d.checkPositionByName(m, in.Pos)
		d.checkFiles(m, in)
		d.noteReceived(m, in)
		return
	}
	for _, earlier := range d.Inbox {
		// A recovery cannot wait for a sender that may be gone. Whether a message may come again at all is for checkOnceByName.
		// The lost phone's backup may give no time for what was recovered, which is then of unknown order itself.
		if earlier.recoveredBy == d && m.Begun() && in.MayRepeat && (m.isMarkedBehind(earlier, in) || (in.OrderUnknown && earlier.orderUnknown)) {
			continue
		}
		// Unless the owners have its acks of a message and all its files, nobody knows that the phone before this one had it.
		if repeat := in.Late && m.Begun() && m.From.Restored && n.replaced(d) && (!m.wasAckedWhole() || n.mayBeLost(m)); earlier.follows(m) && !repeat && !d.fillsUnprovenGap(m, earlier, in) && !(in.Late && d.mayTakeLate(m)) {
			n.Failf("P2: %s received %s after %s", d, m, earlier)
		}
	}
	before := m.after
	for before != nil && (before.cancelled || (before.givenUp && !before.Received)) {
		before = before.after
	}
	if m.cancelled {
		n.Failf("%s was cancelled, and is received", m)
	}
	if before != nil && !slices.Contains(d.Inbox, before) {
		d.checkSkipped(before, m)
	}
	d.checkOrderByName(m, in)
	d.checkLate(m, in)
	d.checkOnceByName(m, in)
	d.checkPositionByName(m, in.Pos)
	d.checkOnceAcrossRestore(m, in)
	d.checkFiles(m, in)
	if slices.Contains(d.justRecovered, m) {
		m.recoveredBy = d
	} else if m.recoveredBy == d { // that was in a store which has since been lost
		m.recoveredBy = nil
	}
	d.noteReceived(m, in)
}

func (d *Device) noteReceived(m *Message, in report.Incoming) {
	n := d.Net
	n.Logf("%s is received", m)
	if in.Unreadable == report.Incomplete {
		m.textlessAt = append(m.textlessAt, in.Pos)
	}
	script := n.cursorOf(m.To)
	script.new, m.receivedAt = append(script.new, m), n.Elapsed()
	d.Inbox, d.Places, m.Received = append(d.Inbox, m), append(d.Places, in.Pos), true
}

// wasAckedWhole reports whether two owners were given the first phone's ack of a message that has no file left open.
func (m *Message) wasAckedWhole() bool {
	n, first := m.From.Net, m.Letters[0]
	ack := n.ackOf(first.Ref.ID, first.To.Card.KeyID())
	return m.finalIn != nil || (len(n.claimsOf(m)) == 0 && ack != nil && len(ack.reached) >= 2)
}

// byThief reports whether an entry of an inbox is unreadable or has a thief's text, and may be a thief's.
func (n *Network) byThief(in report.Incoming) bool {
	return (in.Unreadable != report.Readable || string(in.Body) == thiefsText) && n.robbed(in.From)
}

// robbed reports whether a thief has had one of a name's keys.
func (n *Network) robbed(name string) bool {
	return slices.ContainsFunc(n.Devices, func(d *Device) bool { return d.stolen && d.Identity.Name == name })
}

func (d *Device) hasThiefsMail() bool {
	return slices.ContainsFunc(d.Net.Devices, func(d *Device) bool { return d.stolen }) &&
		slices.ContainsFunc(d.Endpoint.Inbox(0, math.MaxInt), d.Net.byThief)
}

// onlyThiefsBetween reports whether a thief's mail fills every place between two.
func (d *Device) onlyThiefsBetween(last, next uint64) bool {
	if next <= last+1 {
		return false
	}
	between := slices.DeleteFunc(d.Endpoint.Inbox(last, math.MaxInt), func(in report.Incoming) bool {
		return in.Pos >= next || !d.Net.byThief(in)
	})
	return uint64(len(between)) == next-last-1
}

// diedUnseen reports whether a phone stored and acknowledged the message, and was destroyed before it told its user.
func (m *Message) diedUnseen() bool {
	return m.Delivered && slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.acknowledged() && l.To.Destroyed })
}

// replaced reports whether another device bore the name before d.
func (n *Network) replaced(d *Device) bool { return d.Card.Serial > 1 }

func (m *Message) follows(other *Message) bool {
	for m != nil && m.Number > other.Number {
		m = m.after
	}
	return m == other
}

func (m *Message) Begun() bool {
	return m.Received || slices.ContainsFunc(m.Letters, (*Letter).wasTaken)
}

// automatic stands for a report that a device writes by itself. No promise is checked for it.
func (d *Device) automatic(to string) *Message {
	return &Message{Number: -1, From: d, To: to, Accepted: true, Saved: true, Delivered: true, Received: true}
}

func (d *Device) accepted(m *Message, out report.Outgoing) {
	for _, before := range d.Endpoint.Outbox(uint64(len(d.outbox)), int(out.Pos)-len(d.outbox)-1) {
		if before.Automatic {
			d.outbox = append(d.outbox, d.automatic(before.To))
		}
	}
	if int(out.Pos) != len(d.outbox)+1 {
		d.Net.Failf("%s put %s in place %d of an outbox of %d", d, m, out.Pos, len(d.outbox))
	}
	m.Accepted, m.after, d.lastTo[m.To] = true, d.lastTo[m.To], m
	d.outbox, m.acceptedIn = append(d.outbox, m), d.Endpoint
	for _, seen := range d.early {
		if seen.Pos == out.Pos && seen.Relays != nil {
			m.Saved = true
		}
	}
	d.progressed(m, out)
}

// vouched holds a message to P2 from the moment when its sender decides that it is saved.
func (d *Device) vouched(m *Message, relays []string) {
	if relays != nil {
		d.Net.Logf("%s is seen saved by %v", m, relays)
		m.Saved, m.savedIn = true, d.Net.keepingFor(m.To)
		if !d.Endpoint.Searched() && !m.hasWaitedForTheSilent() {
			d.Net.Failf("P2: %s is called saved before its sender has searched for a newer roster", m)
		}
		d.Net.checkSaved(m, relays)
		d.meetDoom()
	}
}

// progressed checks what the sender is told.
func (d *Device) progressed(m *Message, out report.Outgoing) {
	n := d.Net
	if out.State < d.States[m] && !n.replaced(n.Bearers[m.To]) && !m.mayBeRecalled() && !(m.damaged && d.States[m] == report.Saved) {
		n.Failf("%s went back from %v to %v", m, d.States[m], out.State)
	}
	d.States[m] = out.State
	if out.Relays != nil {
		m.Vouchers = out.Relays
	}
	switch {
	case out.State == report.Cancelled:
		m.cancelled = true
	case out.State == report.Delivered && !m.Delivered:
		// A notice can carry an acknowledgement, which is on disk, ahead of the user's event.
		if !m.Begun() {
			n.Failf("%s is called delivered, and its recipient never had it", m)
		}
		d.checkFilesDelivered(m, out)
		n.Logf("%s is seen delivered", m)
		m.Saved, m.Delivered = true, true
	case out.State == report.Saved && !m.Saved && !m.Begun():
		n.Failf("P2: %s is called saved on nobody's word", m)
	}
	d.meetDoom()
}
