package relay_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// These tests count what short texts cost, on real round trips. With -v they print the frames by kind.

type fieldLink struct {
	name string
	kbit int
	trip time.Duration
}

var (
	lte       = fieldLink{"LTE", 8000, 60 * time.Millisecond}
	threeG    = fieldLink{"3G", 700, 300 * time.Millisecond}
	satellite = fieldLink{"30kbit", 30, 2 * second}
)

// inThreeSites returns a network that has each cell's relays in three sites, 20 to 40 ms apart, and all its devices on one class of link.
func inThreeSites(t *testing.T, l fieldLink, devices int) (*sim.Network, *traffic) {
	const milli = time.Millisecond
	n, _, _ := sim.Script(t, sim.Config{Cells: 12, Devices: devices})
	sites := make(map[*world.Node]int)
	for i, r := range n.Relays {
		sites[r.Node] = (i + i/3) % 3
	}
	n.Steady, n.Distance = true, func(a, b *world.Node) time.Duration {
		from, isRelay := sites[a]
		to, isToo := sites[b]
		switch {
		case !isRelay || !isToo:
			return a.Delay + b.Delay
		case from == to:
			return milli / 4
		}
		return [...]time.Duration{1: 10 * milli, 2: 15 * milli, 3: 20 * milli}[from+to]
	}
	seen := &traffic{kinds: make(map[string]int)}
	n.WatchWrite = seen.add
	for _, d := range n.Devices {
		sim.Radio(d, l.kbit, l.trip)
		d.Kill()
		d.Start()
	}
	n.Run(2 * minute)
	return n, seen
}

// traffic counts the frames that carry or follow mail, and the packets that have any of those.
type traffic struct {
	kinds         map[string]int
	mesh, devices struct{ frames, packets int }
}

func (c *traffic) reset() { *c = traffic{kinds: make(map[string]int)} }

func (c *traffic) add(w *world.Write) {
	_, fromRelay := w.From.Role.(*sim.Relay)
	_, toRelay := w.To.Role.(*sim.Relay)
	place, total := "device ", &c.devices
	if fromRelay && toRelay {
		place, total = "mesh ", &c.mesh
	}
	before := total.frames
	for _, f := range w.Frames {
		_, isReport := f.(*wire.Cards) // between relays, one goes to each cell every ten seconds at most
		if kind := kindOfMail(f); kind != "" && !(isReport && total == &c.mesh) {
			c.kinds[place+kind]++
			total.frames++
		}
	}
	if total.frames > before {
		total.packets += w.Packets()
	}
}

// kindOfMail is empty for the frames that an idle network has too, for a conversation's keys, and for the marks of a send under a key.
func kindOfMail(f wire.Frame) string {
	if ack, isAck := f.(*wire.Acknowledge); isAck && ack.Answer.Ref.ID.IsMark() || sim.OfKeyLetter(f) {
		return ""
	}
	switch f := f.(type) {
	case *wire.Forward:
		return kindOfMail(f.Frame)
	case *wire.Return:
		return kindOfMail(f.Frame)
	case *wire.Upload, *wire.Receipts, *wire.Rejected, *wire.Deliver, *wire.Acknowledge, *wire.Delivered, *wire.Offer, *wire.Want,
		*wire.Postpone, *wire.Prefer, *wire.Lookup, *wire.Cards, *wire.Unknown, *wire.WantCards, *wire.SlotsRequest, *wire.Slots:
		return reflect.TypeOf(f).Elem().Name()
	}
	return ""
}

// A cost is frames and packets, between relays and on devices' links.
type cost struct{ meshFrames, meshPackets, deviceFrames, devicePackets float64 }

// check compares the traffic, for each of so many texts, with the most that is allowed.
func (c *traffic) check(t *testing.T, texts int, most cost) {
	t.Helper()
	each := func(count int) float64 { return float64(count) / float64(texts) }
	var kinds strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(c.kinds)) {
		fmt.Fprintf(&kinds, "; %s %.1f", kind, each(c.kinds[kind]))
	}
	got := cost{each(c.mesh.frames), each(c.mesh.packets), each(c.devices.frames), each(c.devices.packets)}
	t.Logf("%.1f%s", got, &kinds)
	if got.meshFrames > most.meshFrames || got.meshPackets > most.meshPackets || got.deviceFrames > most.deviceFrames || got.devicePackets > most.devicePackets {
		t.Errorf("a text costs %+.1f, and may cost %.1f", got, most)
	}
}

// writeToNeighbours has each device send one text to the next, at a time of its own.
func writeToNeighbours(n *sim.Network, l fieldLink) {
	for i, d := range n.Devices {
		d.Send(n.Devices[(i+1)%len(n.Devices)], 100)
		n.Run(second + 5*l.trip)
	}
}

func onLinks(t *testing.T, most map[fieldLink]cost, test func(*testing.T, fieldLink, cost)) {
	for _, l := range []fieldLink{lte, threeG, satellite} {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			test(t, l, most[l])
		})
	}
}

func TestWhatAFirstContactCosts(t *testing.T) {
	most := map[fieldLink]cost{lte: {31, 31, 19, 18}, threeG: {34, 34, 23, 22}, satellite: {34, 34, 23, 22}}
	onLinks(t, most, func(t *testing.T, l fieldLink, most cost) {
		n, seen := inThreeSites(t, l, 24)
		seen.reset()
		writeToNeighbours(n, l)
		seen.check(t, len(n.Devices), most)
	})
}

func TestWhatACalmTextCosts(t *testing.T) {
	most := map[fieldLink]cost{lte: {13, 13, 11, 11}, threeG: {15, 15, 16, 16}, satellite: {15, 15, 18.5, 18.5}}
	onLinks(t, most, func(t *testing.T, l fieldLink, most cost) {
		n, seen := inThreeSites(t, l, 24)
		writeToNeighbours(n, l)
		n.Run(minute)
		seen.reset()
		writeToNeighbours(n, l)
		seen.check(t, len(n.Devices), most)
	})
}

// returnWithBacklogs has four devices in five return together. Each has written two texts to each of four others, of whom two are
// strangers, and the devices that stayed have done the same. For the first 15 s each relay reads all its frames late.
func returnWithBacklogs(t *testing.T, l fieldLink, late time.Duration, most cost) {
	n, seen := inThreeSites(t, l, 40)
	write := func(steps ...int) (mail []*sim.Message) {
		for _, step := range steps {
			for i, d := range n.Devices {
				mail = append(mail, d.Send(n.Devices[(i+step)%len(n.Devices)], 100))
			}
			n.Run(5 * second)
		}
		return mail
	}
	write(1, 3)
	n.Run(minute)
	isAway := func(node *world.Node) bool {
		d, isDevice := node.Role.(*sim.Device)
		return isDevice && slices.Index(n.Devices, d)%5 != 0
	}
	blackout := n.Block(func(a, b *world.Node) bool { return isAway(a) || isAway(b) })
	n.Run(minute)
	mail := write(1, 3, 7, 11, 1, 3, 7, 11)
	n.Run(20 * second)
	isReceived := func(m *sim.Message) bool { return m.Received }
	mail = slices.DeleteFunc(mail, isReceived)

	began, distance := n.Elapsed(), n.Distance
	n.Distance = func(from, to *world.Node) time.Duration {
		if _, isRelay := to.Role.(*sim.Relay); isRelay {
			return distance(from, to) + max(min(late, began+15*second-n.Elapsed()), 0)
		}
		return distance(from, to)
	}
	seen.reset()
	blackout.Heal()
	var waits []time.Duration
	for waiting := slices.Clone(mail); len(waiting) > 0; n.Run(10 * time.Millisecond) {
		if n.Elapsed() > began+2*minute {
			t.Fatalf("%d texts have not come", len(waiting))
		}
		for waiting = slices.DeleteFunc(waiting, isReceived); len(waits) < len(mail)-len(waiting); {
			waits = append(waits, n.Elapsed()-began)
		}
	}
	n.Run(20*second + 5*l.trip)
	t.Logf("half have come after %v, and all after %v", waits[len(waits)/2], waits[len(waits)-1])
	seen.check(t, len(mail), most)
}

func TestWhatABacklogCosts(t *testing.T) {
	most := map[fieldLink]cost{lte: {10, 5.5, 7, 3.5}, threeG: {10, 5.5, 7, 3.5}, satellite: {11, 8, 8, 5}}
	onLinks(t, most, func(t *testing.T, l fieldLink, most cost) { returnWithBacklogs(t, l, 0, most) })
}

func TestWhatABacklogAtLateRelaysCosts(t *testing.T) {
	most := map[fieldLink]cost{lte: {15, 9.5, 12, 8}, threeG: {17, 11.5, 14, 9.5}, satellite: {11.5, 9, 9.5, 6.5}}
	onLinks(t, most, func(t *testing.T, l fieldLink, most cost) { returnWithBacklogs(t, l, second, most) })
}

// TCP keeps what a device writes to a link that has gone dark, and the relay gets it all at once when a whole fleet returns.
func TestQuestionsDoNotPileUpOnALinkThatHasGoneDark(t *testing.T) {
	n, seen := inThreeSites(t, lte, 6)
	from := n.Devices[0]
	seen.reset()
	dark, asked := n.Confine(from), make(map[string]int)
	repeats := sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
		lookup, isLookup := f.(*wire.Lookup)
		if !isLookup || a != from.Node {
			return 0
		}
		asked[b.Name+lookup.Name]++
		return asked[b.Name+lookup.Name] - 1
	})
	first := from.Send(n.Devices[1], 100)
	n.Run(10 * second)
	next := from.Send(n.Devices[2], 100)
	n.Run(30 * second)
	const ways = 3
	if questions := seen.kinds["device SlotsRequest"]; *repeats > 0 || questions > 2*ways {
		t.Errorf("two first texts have repeated %d look-ups, and sent %d questions", *repeats, questions)
	}
	dark.Heal()
	n.AwaitReceived(2*second, first, next)
}
