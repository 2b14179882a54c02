package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// The frames that a calm network is spared must not be missed when a relay lies or fails.

// A conversation has a tap on every relay of its two cells.
type conversation struct {
	*sim.Network
	from, to *sim.Device
	lead     *sim.Relay // the recipient's
	calm     time.Duration
	dialled  map[[2]roster.Key]host.Link
	// passes, if set, says whether a relay sends a frame, and may change it.
	passes func(r *sim.Relay, l host.Link, f wire.Frame) bool
}

func converse(t *testing.T) *conversation {
	n, _ := inThreeSites(t, threeG, 6)
	c := &conversation{Network: n, from: n.Devices[0], dialled: make(map[[2]roster.Key]host.Link)}
	c.to = n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d.Home()[0] != c.from.Home()[0] })]
	var pushers []*sim.Relay
	for _, r := range slices.Concat(c.from.Home(), c.to.Home()) {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			switch f.(type) {
			case *wire.Forward:
				c.dialled[[2]roster.Key{r.Key, l.Peer()}] = l
			case *wire.Deliver:
				pushers = append(pushers, r)
			}
			if c.passes == nil || c.passes(r, l, f) {
				l.Send(f)
			}
		}
		n.Run(minute)
	}
	for range 4 {
		n.Run(minute)
		pushers = nil
		_, c.calm = c.timeText()
	}
	c.lead = pushers[0]
	n.Run(5 * second)
	return c
}

func (c *conversation) timeText() (*sim.Message, time.Duration) {
	began, m := c.Elapsed(), c.from.Send(c.to, 100)
	return m, timeUntil(c.Network, began, func() bool { return m.Received })
}

func timeUntil(n *sim.Network, began time.Duration, done func() bool) time.Duration {
	for !done() && n.Elapsed() < began+minute {
		n.Run(time.Millisecond)
	}
	return n.Elapsed() - began
}

// originalIn returns the upload that a frame forwards, unless that is a copy or a retry.
func originalIn(f wire.Frame) *wire.Upload {
	if forward, ok := f.(*wire.Forward); ok {
		if upload, ok := forward.Frame.(*wire.Upload); ok && !upload.Copy && !upload.All {
			return upload
		}
	}
	return nil
}

func TestAnEntryRelayThatLiesAboutATextAddsOnlyItsCopysDelay(t *testing.T) {
	isPush := func(f wire.Frame) bool { _, is := f.(*wire.Deliver); return is }
	for name, lie := range map[string]func(c *conversation, r *sim.Relay, l host.Link, f wire.Frame) bool{
		"it shares false receipts": func(c *conversation, r *sim.Relay, _ host.Link, f wire.Frame) bool {
			upload, version := originalIn(f), c.Bundle.Roster.Version
			for _, mate := range c.from.Home() {
				if upload != nil && mate != r {
					shared := &wire.Receipts{Ref: letter.RefOf(&upload.Letter), Attests: wire.Tags{{1}, {2}, {3}}}
					lead := slices.Index(c.to.Home(), c.lead)
					for _, seat := range []int{lead, (lead + 1) % 3} {
						shared.Vouches = append(shared.Vouches, wire.Vouch{Seat: seat, Version: version, Proof: make([]byte, 24)})
					}
					c.dialled[[2]roster.Key{r.Key, mate.Key}].Send(&wire.Forward{Device: c.from.Key, Frame: shared})
				}
			}
			return upload == nil && !(isPush(f) && r != c.lead)
		},
		"it leaves out the only owner that pushes": func(c *conversation, r *sim.Relay, l host.Link, f wire.Frame) bool {
			return !(originalIn(f) != nil && l.Peer() == c.lead.Key) && !(isPush(f) && r != c.lead)
		},
		"it calls the text a backlog, whose lead withholds": func(c *conversation, r *sim.Relay, _ host.Link, f wire.Frame) bool {
			if upload := originalIn(f); upload != nil {
				upload.Backlog = true
			}
			return !(isPush(f) && r == c.lead)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := converse(t)
			c.passes = func(r *sim.Relay, l host.Link, f wire.Frame) bool { return lie(c, r, l, f) }
			m, took := c.timeText()
			const farthestSite = 40 * time.Millisecond
			if took > c.calm+wire.CopyDelay+farthestSite {
				t.Errorf("the text took %v, and %v in calm", took, c.calm)
			}
			if more := timeUntil(c.Network, c.Elapsed(), func() bool { return m.Saved || m.Delivered }); more > 2*threeG.trip {
				t.Errorf("its sender waited %v more", more)
			}
		})
	}
}

func TestASenderHearsOfADeliveryThoughTheOwnerThatHadTheAckSaysNothing(t *testing.T) {
	c := converse(t)
	c.passes = func(r *sim.Relay, _ host.Link, f wire.Frame) bool {
		back, isReturn := f.(*wire.Return)
		return r != c.lead || !isReturn || kindOfMail(back) != "Delivered"
	}
	m, _ := c.timeText()
	if more := timeUntil(c.Network, c.Elapsed(), func() bool { return m.Delivered }); more > second {
		t.Errorf("it took %v more", more)
	}
}

func TestOneOwnerIsAskedForACardUntilItFails(t *testing.T) {
	n, _ := inThreeSites(t, lte, 150)
	from, r := n.Devices[0], n.Bundle.Roster
	byCell := make(map[int][]*sim.Device)
	var strangers []*sim.Device
	for _, d := range n.Devices {
		if name := d.Identity.Name; !slices.Contains(r.Keepers(name), r.Home(from.Identity.Name)) {
			if byCell[r.Home(name)] = append(byCell[r.Home(name)], d); len(byCell[r.Home(name)]) > len(strangers) {
				strangers = byCell[r.Home(name)]
			}
		}
	}
	var asked []*world.Node
	var cardAt time.Duration
	sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok && kindOfMail(forward) == "Lookup" {
			asked = append(asked, to)
		} else if _, ok := f.(*wire.Cards); ok && to == from.Node && cardAt == 0 {
			cardAt = n.Elapsed()
		}
		return 0
	})
	lookUp := func(to *sim.Device) (owners int, took time.Duration) {
		began := n.Elapsed()
		asked, cardAt = nil, 0
		from.Send(to, 100)
		n.Run(second)
		return len(asked), cardAt - began
	}
	lookUp(strangers[0])
	owners, calm := lookUp(strangers[1])
	if owners != 2 {
		t.Fatalf("a look-up and its copy went to %d owners", owners)
	}
	asked[0].Pause()
	if _, took := lookUp(strangers[2]); took > calm+wire.CopyDelay {
		t.Errorf("beside a silent owner a card took %v, and %v in calm", took, calm)
	}
	if _, took := lookUp(strangers[3]); took > calm+35*time.Millisecond { // the next site's round trip
		t.Errorf("the next card took %v, and %v in calm", took, calm)
	}
}
