package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// spoilSole has the upload in a frame ask for no word on devices, so that its sender needs a question.
func spoilSole(f wire.Frame) {
	if forward, ok := f.(*wire.Forward); ok {
		if upload, ok := forward.Frame.(*wire.Upload); ok {
			upload.AsksSole = false
		}
	}
}

// awaitShownSaved waits for the check too, where the network's own wait ends with the receipts.
func awaitShownSaved(n *sim.Network, limit time.Duration, m *sim.Message) {
	n.Await(m.String()+" to be shown as saved", limit, func() bool { return m.Saved && m.Outgoing().State == report.Saved })
}

// The liar passes on its own answer, marked as apart, and one honest cellmate's.
func TestOneRelayThatSaysItIsApartCannotStopSaved(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	liar, asked := from.Home()[0], make(map[[8]byte][]string)
	liar.Tap().Speak = func(l host.Link, f wire.Frame) {
		spoilSole(f)
		if forward, ok := f.(*wire.Forward); ok {
			if request, ok := forward.Frame.(*wire.SlotsRequest); ok {
				asked[request.Nonce] = request.Addresses
			}
		}
		answer, ok := f.(*wire.Slots)
		if !ok {
			l.Send(f)
			return
		}
		for _, v := range answer.Vouches {
			one := *answer
			if v.Seat == 0 {
				one.Apart = true
				v.Proof = liar.PairWith(from).Slots(asked[one.Nonce], &one)
			}
			one.Vouches = []wire.Vouch{v}
			l.Send(&one)
		}
	}
	n.Run(minute)
	from.Kill()
	cut := n.Sever(from, from.Home()[1], from.Home()[2]) // so that the liar leads
	from.Start()
	n.Run(second)
	cut.Heal()
	n.Run(minute)
	for range 3 {
		awaitShownSaved(n, 5*second, from.Send(to, 100))
	}
	if len(asked) == 0 {
		t.Error("the liar was never asked")
	}
}

// That is so while an owner runs 5.0.0.
func TestTextsThatEachNeedAQuestionAreSavedWithoutAPause(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Steady = true
	to.Kill()
	for _, r := range from.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) { spoilSole(f); l.Send(f) }
		n.Run(minute)
	}
	for range 10 {
		awaitShownSaved(n, 400*time.Millisecond, from.Send(to, 100))
	}
}

// A firewall stands before a relay, and can drop all that comes over the links which other cells have dialled.
type firewall struct {
	host.Host
	inner   host.Machine
	dialled map[host.Link]bool
	drops   func(caller host.Link) bool
}

func (w *firewall) Dial(route host.Route) host.Link {
	l := w.Host.Dial(route)
	w.dialled[l] = true
	return l
}

func (w *firewall) Opened(l host.Link)            { w.inner.Opened(l) }
func (w *firewall) Closed(l host.Link, err error) { w.inner.Closed(l, err) }

func (w *firewall) Received(l host.Link, f wire.Frame) {
	if w.dialled[l] || !w.drops(l) {
		w.inner.Received(l, f)
	}
}

// New cards come only over the links that other relays dial.
func TestACellThatTakesNoCallsCallsNoMailSaved(t *testing.T) {
	n, to, _ := sim.Script(t, sim.Config{Cells: 2, Devices: 12})
	to.Kill()
	shut := false
	for _, r := range to.Home() {
		r.Kill()
		r.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
			w := &firewall{Host: h, dialled: make(map[host.Link]bool)}
			w.drops = func(l host.Link) bool { return shut && n.ByKey[l.Peer()] != nil && n.ByKey[l.Peer()].Cell != r.Cell }
			w.inner = start(w)
			return w
		}
		r.Start()
		n.Run(minute)
	}
	from := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != to && d.Home()[0] == to.Home()[0] })]
	awaitShownSaved(n, second, from.Send(to, 100))
	shut = true
	n.Run(wire.ApartWithin)
	m := from.Send(to, 100)
	n.Never("it is called saved", 30*second, func() bool { return m.Saved && m.Outgoing().State == report.Saved })
	shut = false
	awaitShownSaved(n, 2*minute, m)
}
