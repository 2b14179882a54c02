package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// falseBundle is a whole tree of letters to one name, under a signature that is not true.
func falseBundle(n *sim.Network, to *sim.Device, bodySize int) *wire.Bundle {
	f := &wire.Bundle{Depth: wire.MostTreeDepth, Body: make([]byte, bodySize)}
	for leaf := range wire.MostShared {
		l := wire.Bundled{Leaf: leaf, To: to.Card.Name, ToKey: to.Card.KeyID(), Date: wire.DateOf(n.Time()), Own: make([]byte, 16)}
		_, _ = n.Read(l.ID[:])
		f.Letters = append(f.Letters, l)
	}
	return f
}

// flooded is a relay at which forgeries have always just used up the ration of signature checks, as under a steady flood.
type flooded struct{ host.Machine }

func (m flooded) Received(l host.Link, frame wire.Frame) {
	if f, ok := frame.(*wire.Forward); ok {
		if upload, ok := f.Frame.(*wire.Upload); ok && upload.Tags == (wire.Tags{}) {
			forgery := *upload
			forgery.Letter.Sig[63] = 0xff
			for range 300 {
				m.Machine.Received(l, &wire.Forward{Device: f.Device, Frame: &forgery})
			}
		}
	}
	m.Machine.Received(l, frame)
}

func TestATextToManyIsSavedWhileForgeriesUseUpTheSignatureChecks(t *testing.T) {
	n, from, to := crowded(t, 24)
	to = slices.DeleteFunc(to, func(d *sim.Device) bool { return d.Home()[0] == from.Home()[0] })
	awaitEachDelivered(n, from.SendToAll(to, 20))
	for _, r := range to[0].Home() {
		r.Kill()
		r.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine { return flooded{start(h)} }
		r.Start()
		sim.AwaitSettled(n)
	}
	n.Bundled = 0
	if n.AwaitSaved(10*time.Second, from.SendToAll(to, 100)...); n.Bundled == 0 || n.Bundled > len(to) {
		t.Errorf("%d letters went up without tags, for %d names", n.Bundled, len(to))
	}
}

func TestABundleIsNotUnpackedForASenderWithNoRoom(t *testing.T) {
	n, from, to := crowded(t, 8)
	far := to[slices.IndexFunc(to, func(d *sim.Device) bool { return d.Home()[0] != from.Home()[0] })] // so that the entry refuses nothing as an owner
	n.AwaitReceived(minute, from.Send(far, 20))
	th := sim.Steal(n, from)
	const bundles = 60
	for range bundles {
		f := falseBundle(n, far, 1800)
		if letter.Unpack(f, from.Card.Name, from.Card.KeyID()) == nil {
			t.Fatal("the bundle is malformed")
		}
		th.Link.Send(f)
	}
	th.Say()
	if refused := from.Home()[0].Machine.Counters().Refused[wire.Busy]; refused == 0 || refused > bundles {
		t.Errorf("its entry has refused %d times, so it has unpacked letters in vain, or had room for all", refused)
	}
}

// goBackTo4 has a device say no more than one of release 4.0.0 does, and take no letter to many.
func goBackTo4(d *sim.Device) {
	restartAsOld(d)
	says := d.Layer
	d.Kill()
	d.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		return deafMachine{says(h, start), func(f wire.Frame) bool {
			deliver, ok := f.(*wire.Deliver)
			return ok && deliver.Letter.Form == wire.Shared
		}}
	}
	d.Start()
}

func TestAPhoneThatHasGoneBackToAnOldReleaseGetsItsMail(t *testing.T) {
	for _, when := range []string{"before the text", "while it waits"} {
		t.Run(when, func(t *testing.T) {
			n, from, to := crowded(t, 8)
			awaitEachDelivered(n, from.SendToAll(to, 20))
			if to[0].Kill(); when == "before the text" {
				to[0].Start()
				goBackTo4(to[0])
				n.Run(minute)
			}
			mail := append(from.SendToAll(to, 100), from.Send(to[0], 100))
			n.AwaitSaved(minute, mail...)
			if when == "while it waits" {
				to[0].Start()
				goBackTo4(to[0])
			}
			awaitEachDelivered(n, mail)
			later := from.SendToAll(to, 100)
			if awaitEachDelivered(n, later); later[0].Shared() || countShared(later) != len(to)-1 {
				t.Errorf("of the next list %d letters were shared, and that to the old phone: %v", countShared(later), later[0].Shared())
			}
		})
	}
}

func TestOneOwnerCannotHaveALetterToManySealedAgain(t *testing.T) {
	n, from, to := crowded(t, 8)
	awaitEachDelivered(n, from.SendToAll(to, 20))
	var tap []host.Link
	liar := from.Home()[0]
	liar.Tap().Speak = func(l host.Link, f wire.Frame) {
		if l.Peer() == from.Key {
			tap = append(tap, l)
		}
		l.Send(f)
	}
	sim.AwaitSettled(n)
	to[0].Kill()
	n.Run(minute)
	alert := from.SendToAll(to, 100)
	n.AwaitSaved(minute, alert...)
	asked := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if _, ok := f.(*wire.ReadersRequest); ok {
			return 1
		}
		return 0
	})
	for range 20 {
		tap[len(tap)-1].Send(&wire.Rejected{Ref: alert[0].Letters[0].Ref, Reason: wire.TooOld})
		n.Run(time.Second)
	}
	if *asked != 1 || len(alert[0].Letters) != 1 {
		t.Errorf("the owners were asked %d times, and it has %d letters", *asked, len(alert[0].Letters))
	}
}

func TestMailForACellWithAnOldRelayEndsUpSealedSingly(t *testing.T) {
	n, from, to := crowded(t, 16)
	awaitEachDelivered(n, from.SendToAll(to[:12], 20)) // so that it has been told of some keys, and must ask about others
	old := to[0].Home()[1]
	old.Tap().Speak = func(l host.Link, f wire.Frame) {
		if said, ok := f.(*wire.Incarnation); ok {
			said.Release = 0
		}
		l.Send(f)
	}
	sim.AwaitSettled(n)
	for _, d := range to {
		d.Kill()
	}
	n.Run(minute)
	alert := from.SendToAll(to, 100)
	n.AwaitSaved(minute, alert...)
	n.Run(10 * time.Second)
	for i, m := range alert {
		if last := m.Letters[len(m.Letters)-1]; last.Sent.Form == wire.Shared && slices.Contains(to[i].Home(), old) {
			t.Errorf("%s was shared", m)
		}
		to[i].Start()
	}
	awaitEachDelivered(n, alert)
}

func TestCopiesForOtherDevicesDoNotBreakUpAList(t *testing.T) {
	n, from, to := crowded(t, 12)
	laptops := []*sim.Device{n.AddDevice(from.Identity.Name)}
	var names []string
	for i, d := range to {
		if names = append(names, d.Identity.Name); i%2 == 0 {
			laptops = append(laptops, n.AddDevice(d.Identity.Name))
		}
	}
	n.Run(time.Second)
	for _, d := range n.Devices {
		d.Unwatched = true
	}
	for _, d := range laptops {
		d.Start()
	}
	n.Run(minute)
	send := func(text string) {
		from.Do(func() {
			post, err := from.Endpoint.PostFor(names, []byte(text), report.Terms{})
			n.Must(err)
			answer := func(_ string, _ report.Outgoing, err error) { n.Must(err) }
			from.Endpoint.SendListed(post, names, len(names), []byte(text), report.Terms{}, answer, func() {})
		})
		n.Run(minute)
	}
	send("so that it finds their devices")
	n.Bundled = 0
	send("leave the valley")
	if n.Bundled != len(to) {
		t.Errorf("%d of the %d first letters were bundled", n.Bundled, len(to))
	}
	for _, d := range slices.Concat(to, laptops[1:]) {
		if got := conversationAt(d, from.Address()); len(got) == 0 || got[len(got)-1] != "leave the valley" {
			t.Errorf("%s has %q", d, got)
		}
	}
}

func TestACellThatIsDownHoldsUpNoListToTheOthers(t *testing.T) {
	n := sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed, Cells: 3, Devices: 60, LeastCrowd: 4}))
	from, to := n.Devices[0], slices.Clone(n.Devices[1:])
	awaitEachDelivered(n, from.SendToAll(to[:30], 20)) // so that it has been told of some keys, and must ask about others
	for _, d := range to[30:] {
		n.AwaitReceived(minute, from.Send(d, 20))
	}
	down := to[slices.IndexFunc(to, func(d *sim.Device) bool { return d.Home()[0] != from.Home()[0] })].Home()
	sim.Radio(from, 256, 300*time.Millisecond)
	n.PowerDown(down...)
	alert := from.SendToAll(to, 100)
	var others []*sim.Message
	for i, m := range alert {
		if to[i].Home()[0] != down[0] {
			others = append(others, m)
		}
	}
	if n.AwaitSaved(5*time.Second, others...); countShared(others) < len(others)/2 {
		t.Errorf("%d of %d were shared", countShared(others), len(others))
	}
	n.AwaitReceived(2*minute, alert...) // through the stand-in
}

// While the link is slow and full, the question about the list's readers is given minutes. That must not outlast the queue.
func TestAListWhoseQuestionIsLostOnAFullLinkLeavesSoonAfterThatClears(t *testing.T) {
	for run := range uint64(5) { // in about half, the link seems thin just as the question is repeated
		loseQuestionOnAFullLink(sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed + run, Cells: 2, Devices: 9, LeastCrowd: 4})))
	}
}

func loseQuestionOnAFullLink(n *sim.Network) {
	from, to, dropping := n.Devices[0], n.Devices[1:], false
	for _, r := range from.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, is := f.(*wire.Readers); !is || !dropping {
				l.Send(f)
			}
		}
	}
	sim.Radio(from, 8000, 60*time.Millisecond)
	for _, d := range to { // for their cards
		sim.AwaitDelivered(n, from.Send(d, 20))
	}
	n.Run(minute)
	long := from.Send(to[0], 900_000)
	n.Run(second / 2)
	from.Radio.Rate, dropping = 250, true
	alert := from.SendToAll(to[1:], 100)
	n.Run(40 * second)
	from.Radio, dropping = &world.Radio{Rate: 1 << 20}, false
	n.AwaitReceived(3*minute, long)
	n.AwaitReceived(15*second, alert...)
}
