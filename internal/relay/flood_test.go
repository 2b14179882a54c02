package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A slowCore makes a machine spend a fixed time on each frame. Like a real host, it reads its links in
// turn, and a relay's link for longer.
type slowCore struct {
	host.Machine
	host   host.Host
	net    *sim.Network
	queues map[host.Link][]func()
	turns  []host.Link
	served int           // in this turn
	spared []*sim.Device // whose frames cost nothing
}

const frameCost = time.Millisecond

func (c *slowCore) Received(l host.Link, f wire.Frame) { c.add(l, func() { c.Machine.Received(l, f) }) }

func (c *slowCore) Closed(l host.Link, err error) { c.add(l, func() { c.Machine.Closed(l, err) }) }

func (c *slowCore) add(l host.Link, work func()) {
	if slices.ContainsFunc(c.spared, func(d *sim.Device) bool { return d.Node.Key == l.Peer() }) {
		work()
		return
	}
	if len(c.turns) == 0 {
		c.host.After(frameCost, c.next)
	}
	if len(c.queues[l]) == 0 {
		c.turns = append(c.turns, l)
	}
	c.queues[l] = append(c.queues[l], work)
}

func (c *slowCore) next() {
	l := c.turns[0]
	c.queues[l][0]()
	c.queues[l] = pace.Shift(c.queues[l])
	c.served++
	_, _, isRelay := c.net.Bundle.Roster.Find(l.Peer())
	if !isRelay || c.served == 16 || len(c.queues[l]) == 0 {
		c.turns, c.served = pace.Shift(c.turns), 0
		if len(c.queues[l]) > 0 {
			c.turns = append(c.turns, l)
		}
	}
	if len(c.turns) > 0 {
		c.host.After(frameCost, c.next)
	}
}

// slowDown restarts the relays, one by one, on slow cores.
func slowDown(n *sim.Network, relays []*sim.Relay, spared ...*sim.Device) {
	for _, r := range relays {
		r.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
			return &slowCore{Machine: start(h), host: h, net: n, spared: spared, queues: make(map[host.Link][]func())}
		}
		r.Kill()
		r.Start()
		n.Run(minute)
	}
}

// floodFrom has each sender write many texts at once, spread over the recipients.
func floodFrom(senders, recipients []*sim.Device, each int) (messages []*sim.Message) {
	for i, from := range senders {
		for j := range each {
			messages = append(messages, from.Send(recipients[(i+j)%len(recipients)], 200))
		}
	}
	return messages
}

// A message costs each owner about four frames, so this flood needs 24 s at best. With no gate it
// takes 40 s in one cell, and from other cells it keeps a quiet sender waiting for up to 12 s.
func TestAFloodedCellKeepsItsRateAndServesQuietSenders(t *testing.T) {
	const senders, each = 40, 150
	for _, cells := range []int{1, 3} {
		n, _, to := sim.Script(t, sim.Config{Cells: cells, Devices: 2 * senders})
		slowDown(n, to.Home())
		others := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d == to })
		quiet, loud := others[0], others[1:1+senders]
		recipients := slices.DeleteFunc(slices.Clone(others[1+senders:]), func(d *sim.Device) bool { return d.Home()[0] != to.Home()[0] })
		uploads := 0
		sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
			switch f.(type) {
			case *wire.Upload, *wire.Offer:
				if n.ByKey[from.Key] == nil { // a relay's Offer is a notice
					uploads++
				}
			}
			return 0
		})
		began := n.Elapsed()
		flood := floodFrom(loud, recipients, each)
		n.Run(3 * second)
		for range 4 {
			n.AwaitReceived(3*second/2, quiet.Send(to, 100))
			n.Run(second)
		}
		n.AwaitReceived(began+35*second-n.Elapsed(), flood...)
		if uploads > 2*senders*each {
			t.Errorf("%d cells: %d messages took %d uploads and offers", cells, senders*each, uploads)
		}
	}
}

// Each notice brings an ack, which goes on to both cellmates. So in an overload they would double the cell's acks.
func TestAStandbyThatReadsItsCellmatesLateSendsFewNotices(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 30})
	for _, r := range n.Relays {
		m := new(sim.Meddler)
		m.Speak = func(l host.Link, f wire.Frame) {
			if _, passedOn := f.(*wire.Acknowledge); passedOn {
				m.After(2*second, func() { l.Send(f) })
			} else {
				l.Send(f)
			}
		}
		r.Layer = m.Layer
		r.Kill()
		r.Start()
		n.Run(minute)
	}
	marks := make(map[wire.Answer]int)
	acks := sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		ack, ok := f.(*wire.Acknowledge)
		if !ok || from != to.Node {
			return 0
		}
		if marks[ack.Answer]++; ack.Answer.Ref.ID.IsMark() && marks[ack.Answer] == 2 { // a key's mark takes two ways, with or without notices
			return 0
		}
		return 1
	})
	var texts []*sim.Message
	for range 6 {
		for _, from := range n.Devices {
			if from != to {
				texts = append(texts, from.Send(to, 3000)) // too long to be copied
				n.Run(second / 10)
			}
		}
	}
	n.AwaitReceived(sim.Soon, texts...)
	if *acks > len(texts)*7/4 { // 60 seeds take up to 1.61 for each
		t.Errorf("%d texts took %d acks", len(texts), *acks)
	}
}

func TestAnEntryRelayThatHasALineIsSentEachAnswerOnce(t *testing.T) {
	const texts = 20
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	hasLine := false
	for _, r := range from.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, forwards := f.(*wire.Forward); forwards && hasLine {
				l.Send(&wire.SlowDown{Wait: second})
			}
			l.Send(f)
		}
	}
	n.Run(minute)
	answers := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if back, ok := f.(*wire.Return); ok {
			if _, ok := back.Frame.(*wire.Delivered); ok {
				return 1
			}
		}
		return 0
	})
	for _, hasLine = range []bool{true, false} {
		*answers = 0
		for range texts {
			sim.AwaitDelivered(n, from.Send(to, 3000)) // too long to be copied
			n.Run(second)
		}
		if hasLine != (*answers < texts*3/2) {
			t.Errorf("with a line %v, %d texts took %d answers", hasLine, texts, *answers)
		}
	}
}

// P3: the roster waits in no line, and what does wait goes to the new owners.
func TestABurnDuringAFloodReachesEveryoneAndLosesNothing(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 60})
	slowDown(n, to.Home())
	flood := floodFrom(n.Devices[:30], n.Devices[30:], 100)
	n.Run(3 * second)
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitRoster(n, 3*second, n.Devices...)
	n.AwaitReceived(30*second, flood...)
	n.Settle()
}

// An owner that answers no Echo, or answers late, must not close the way to its cell.
func TestOneOwnerCannotThrottleItsCell(t *testing.T) {
	took := func(echo func(l host.Link, f wire.Frame, later func(func()))) time.Duration {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		liar := to.Home()[1]
		var m sim.Meddler
		m.Speak = func(l host.Link, f wire.Frame) {
			if _, ok := f.(*wire.Echo); ok {
				echo(l, f, func(send func()) { m.After(n.Elapsed()%second, send) })
			} else {
				l.Send(f)
			}
		}
		liar.Layer = m.Layer
		liar.Kill()
		liar.Start()
		n.Run(5 * second)
		began := n.Elapsed()
		n.AwaitReceived(minute, sim.SendSome(from, to, 1500, 100)...)
		return n.Elapsed() - began
	}
	honest := took(func(l host.Link, f wire.Frame, _ func(func())) { l.Send(f) })
	silent := took(func(host.Link, wire.Frame, func(func())) {})
	late := took(func(l host.Link, f wire.Frame, later func(func())) { later(func() { l.Send(f) }) })
	if max(silent, late) > honest*5/4+second/2 {
		t.Errorf("the mail took %v, but %v with no echoes and %v with late ones", honest, silent, late)
	}
}

func TestOneSlowDiskCostsNoMoreThanOneDeadRelay(t *testing.T) {
	const step = 20 * time.Millisecond
	// It returns the 99th percentile of the wait until a text is seen delivered, at 1,000 a second.
	waitBeside := func(fault func(*sim.Relay)) time.Duration {
		n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 40})
		n.AwaitReceived(sim.Soon, floodFrom(n.Devices[:20], n.Devices[20:], 1)...)
		n.Run(sim.Soon)
		fault(to.Home()[0])
		var waits []time.Duration
		sentAt := make(map[*sim.Message]time.Duration)
		for began := n.Elapsed(); n.Elapsed() < began+4*second || (len(sentAt) > 0 && n.Elapsed() < began+minute); {
			if n.Elapsed() < began+4*second {
				for _, m := range floodFrom(n.Devices[:20], n.Devices[20:], 1) {
					sentAt[m] = n.Elapsed()
				}
			}
			n.Run(step)
			for m, at := range sentAt {
				if m.Delivered {
					waits = append(waits, n.Elapsed()-at)
					delete(sentAt, m)
				}
			}
		}
		if len(sentAt) > 0 {
			t.Fatalf("%d texts are not delivered", len(sentAt))
		}
		slices.Sort(waits)
		return waits[len(waits)*99/100]
	}
	dead := waitBeside(func(r *sim.Relay) { r.Kill() })
	for _, latency := range []time.Duration{100 * time.Millisecond, second, minute} {
		if slow := waitBeside(func(r *sim.Relay) { r.Disk.Latency = latency }); slow > dead+2*step {
			t.Errorf("the p99 is %v beside a disk that takes %v, and %v beside a dead relay", slow, latency, dead)
		}
	}
}

// A sync takes as long for one letter as for thousands, so admitting fewer would not shorten it.
func TestACellKeepsItsRateWhenAllItsSyncsGetSlow(t *testing.T) {
	for name, stalling := range map[string]int{"no disk stalls": 0, "one keeps stalling": 1, "two do": 2, "all do": 3} {
		t.Run(name, func(t *testing.T) { floodSlowDisks(t, stalling) })
	}
}

func floodSlowDisks(t *testing.T, stalling int) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 80})
	n.Steady = true
	var flood []*sim.Message
	for step := range 120 { // 2,000 texts a second
		if step == 20 {
			for _, r := range n.Relays {
				r.Disk.Latency = 150 * time.Millisecond
			}
			for _, r := range n.Relays[:stalling] {
				r.Disk.Latency *= 20
			}
		}
		flood = append(flood, floodFrom(n.Devices[:40], n.Devices[40:], 1)...)
		n.Run(20 * time.Millisecond)
	}
	began := n.Elapsed()
	n.AwaitReceived(minute, flood...)
	if behind := n.Elapsed() - began; behind > second {
		t.Errorf("the cell fell %v behind", behind)
	}
}
