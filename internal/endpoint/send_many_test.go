package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// crowded starts a network whose roster allows letters to many.
func crowded(t *testing.T, people int) (n *sim.Network, from *sim.Device, to []*sim.Device) {
	n = sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed, Cells: 2, Devices: 1 + people, LeastCrowd: 4}))
	return n, n.Devices[0], slices.Clone(n.Devices[1:])
}

func countShared(messages []*sim.Message) (shared int) {
	for _, m := range messages {
		if m.Shared() {
			shared++
		}
	}
	return shared
}

func awaitEachDelivered(n *sim.Network, messages []*sim.Message) {
	n.Await("delivery", 3*minute, func() bool { return !slices.ContainsFunc(messages, func(m *sim.Message) bool { return !m.Delivered }) })
}

// bytesOf counts the frames that a device sends and is sent.
func bytesOf(n *sim.Network, d *sim.Device) (up, down *int) {
	count := func(end func(from, to *world.Node) *world.Node) *int {
		return sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
			if end(from, to) != d.Node {
				return 0
			}
			return len(wire.Append(nil, f))
		})
	}
	return count(func(from, _ *world.Node) *world.Node { return from }), count(func(_, to *world.Node) *world.Node { return to })
}

func TestATextToManyGoesUpOnceAndItsAnswersComeBackTogether(t *testing.T) {
	n, from, to := crowded(t, 100)
	awaitEachDelivered(n, from.SendToAll(to, 20)) // for their cards
	sim.Radio(from, 256, 300*time.Millisecond)
	n.Run(2 * minute) // or the timeouts of its former link would have up to five letters sent again
	up, down := bytesOf(n, from)
	alert := from.SendToAll(to, 1000)
	awaitEachDelivered(n, alert)
	if countShared(alert) != len(to) || *up > 120*len(to) || *down > 110*len(to) {
		t.Errorf("%d letters were shared, and each took %d bytes up and %d down", countShared(alert), *up/len(to), *down/len(to))
	}
}

func TestALetterToManyKeepsItsPlaceAndItsKey(t *testing.T) {
	n, from, to := crowded(t, 8)
	n.Acquaint([]*sim.Device{from}, to[:4])
	awaitEachDelivered(n, from.SendToAll(to, 20))
	away := n.Confine(to[0])
	before := from.Send(to[0], 100)
	alert := from.SendToAll(to, 100)
	after := from.Send(to[0], 100)
	n.AwaitSaved(minute, append(alert, before, after)...)
	from.Destroy()
	away.Heal()
	n.AwaitReceived(minute, append(alert, before, after)...) // the simulation checks the order
	for i, m := range alert {
		shown := to[i].Endpoint.Conversation(from.Identity.Name).Protected.Receiving
		if !m.Shared() || m.Protected() != (i < 4) || shown != (i < 4) {
			t.Errorf("%s is shared: %v, protected: %v, and shown so: %v", m, m.Shared(), m.Protected(), shown)
		}
	}
}

// restartAsOld has a device say no more than one of release 4.0.0 does.
func restartAsOld(d *sim.Device) {
	d.Kill()
	d.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if hello, ok := f.(*wire.Hello); ok {
			hello.ReadsShared = false
		}
		l.Send(f)
	}}).Layer
	d.Start()
}

func TestAKeyThatHasNotSaidSoIsSentItsLetterSinglyWhateverOneOwnerSays(t *testing.T) {
	n, from, to := crowded(t, 12)
	old := to[0]
	for _, d := range to {
		n.AwaitReceived(minute, from.Send(d, 20))
	}
	deaf := n.Sever(old.Home()[0], old) // so it goes on saying that the key reads the form
	restartAsOld(old)
	n.Run(minute)
	deaf.Heal()
	old.Kill()
	alert := from.SendToAll(to, 100)
	n.AwaitSaved(minute, alert...)
	if alert[0].Shared() || countShared(alert) != len(to)-1 {
		t.Errorf("%d letters were shared, and that to the old phone: %v", countShared(alert), alert[0].Shared())
	}
}

func TestANewPhoneIsNotTakenAtTheWordOfTheLast(t *testing.T) {
	n, from, to := crowded(t, 8)
	awaitEachDelivered(n, from.SendToAll(to, 100))
	to[0].Destroy()
	to[0] = n.NewDevice(to[0].Identity.Name, 30)
	n.Devices[1].Revoked = true
	restartAsOld(to[0])
	n.PublishCards(to[0].Card)
	n.Run(minute)
	awaitEachDelivered(n, from.SendToAll(to, 100)) // its letter to the former key is sealed again
	alert := from.SendToAll(to, 100)
	awaitEachDelivered(n, alert)
	if alert[0].Shared() || countShared(alert) != len(to)-1 {
		t.Errorf("%d letters were shared, and that to the new phone: %v", countShared(alert), alert[0].Shared())
	}
}

func TestLettersGoSinglyOnceTheRosterNoLongerAllowsMore(t *testing.T) {
	n, from, to := crowded(t, 8)
	taps := silenceBundles(from)
	alert := from.SendToAll(to, 100)
	n.Await("the letters to leave", minute, func() bool { return countShared(alert) == len(to) })
	n.Sign(func(r *roster.Roster) { r.LettersToMany = false })
	n.Publish()
	sim.AwaitRoster(n, minute, from)
	*taps = false
	awaitEachDelivered(n, alert)
	later := from.SendToAll(to, 100)
	if awaitEachDelivered(n, later); countShared(later) > 0 {
		t.Error("they were shared")
	}
}

// silenceBundles has a device's relays pass none of its letters on, until the result is set to false.
func silenceBundles(d *sim.Device) *bool {
	silent := new(true)
	for _, r := range d.Home() {
		r.Kill()
		r.Layer = deafTo(func(f wire.Frame) bool {
			switch f.(type) {
			case *wire.Bundle, *wire.Upload:
				return *silent
			}
			return false
		})
		r.Start()
		sim.AwaitSettled(d.Net)
	}
	d.Net.Await("its links", minute, func() bool { return len(d.Status().Connected) == 3 })
	return silent
}

type deafMachine struct {
	host.Machine
	misses func(wire.Frame) bool
}

func (m deafMachine) Received(l host.Link, f wire.Frame) {
	if !m.misses(f) {
		m.Machine.Received(l, f)
	}
}

func deafTo(misses func(wire.Frame) bool) host.Layer {
	return func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		return deafMachine{start(h), misses}
	}
}

func TestALetterThatIsCancelledAfterItsSealingStaysOutOfTheBundles(t *testing.T) {
	n, from, to := crowded(t, 120)
	awaitEachDelivered(n, from.SendToAll(to, 20))
	sim.Radio(from, 8, time.Second)
	from.Kill()
	from.Start()
	n.Run(minute)
	alert := from.SendToAll(to, 100)
	n.Await("the first to leave", minute, func() bool { return countShared(alert) > 0 })
	cancelled := alert[len(alert)-2]
	n.Must(cancel(from, cancelled))
	rest := slices.DeleteFunc(alert, func(m *sim.Message) bool { return m == cancelled })
	awaitEachDelivered(n, rest)
	if len(cancelled.Letters) > 0 || cancelled.Outgoing().State != report.Cancelled || countShared(rest) != len(rest) {
		t.Errorf("it is %v with %d letters, and %d others were shared", cancelled.Outgoing().State, len(cancelled.Letters), countShared(rest))
	}
}

func TestOnlyTheLettersThatTwoOwnersHaveSyncedAreSaved(t *testing.T) {
	n, from, to := crowded(t, 12)
	awaitEachDelivered(n, from.SendToAll(to, 20))
	lost := to[3].Identity.Name
	for _, r := range n.Relays {
		tap := r.Tap()
		sim.AwaitSettled(n)
		tap.Speak = func(l host.Link, f wire.Frame) {
			switch f := f.(type) {
			case *wire.Forward:
				if upload, ok := f.Frame.(*wire.Upload); ok && upload.Letter.To == lost {
					return
				}
			case *wire.BundleAnswers: // and each sum is offered again, as that of every letter
				l.Send(f)
				for i, r := range f.Receipts {
					f.Receipts[i].Numbers = nil
					for number := range uint64(len(to)) {
						f.Receipts[i].Numbers = append(f.Receipts[i].Numbers, r.Numbers[0]/uint64(len(to))*uint64(len(to))+number)
					}
				}
			}
			l.Send(f)
		}
	}
	for _, d := range to {
		d.Kill()
	}
	n.Run(minute)
	alert := from.SendToAll(to, 100)
	n.AwaitSaved(minute, slices.Concat(alert[:3], alert[4:])...) // the simulation checks each against the owners' disks
}

func TestATextToManyPassesALyingOrDeadEntry(t *testing.T) {
	for _, mode := range append([]string{"dead"}, adversary.Modes...) {
		t.Run(mode, func(t *testing.T) {
			for seat := range 3 {
				n, from, to := crowded(t, 10)
				awaitEachDelivered(n, from.SendToAll(to, 20))
				if entry := from.Home()[seat]; mode == "dead" {
					entry.Pause()
				} else {
					entry.Turn(mode)
					n.Run(10 * time.Second)
				}
				alert := from.SendToAll(to, 100)
				n.AwaitReceived(minute, alert...)
				if n.AwaitSaved(minute, alert...); countShared(alert) != len(to) {
					t.Errorf("%d were shared", countShared(alert))
				}
			}
		})
	}
}

func TestWhatALostEntryHadInFlightGoesAgainInBundles(t *testing.T) {
	n, from, to := crowded(t, 60)
	awaitEachDelivered(n, from.SendToAll(to, 20))
	sim.Radio(from, 256, 300*time.Millisecond)
	var entry *world.Node
	singles := sim.Tally(n, func(sender, relay *world.Node, f wire.Frame) int {
		if _, bundled := f.(*wire.Bundle); bundled && entry == nil {
			entry = relay
			n.After(0, entry.Kill)
		}
		if upload, ok := f.(*wire.Upload); ok && sender == from.Node && upload.Letter.Form == wire.Shared {
			return 1
		}
		return 0
	})
	awaitEachDelivered(n, from.SendToAll(to, 100))
	if entry == nil || *singles > len(to)/10 {
		t.Errorf("%d went again singly", *singles)
	}
}

func TestAReplacementIsRefilledWithLettersToMany(t *testing.T) {
	n, from, to := crowded(t, 12)
	away := to[0]
	away.Kill()
	alert := from.SendToAll(to, 100)
	n.AwaitSaved(minute, alert...)
	from.Destroy()
	for _, r := range away.Home() {
		n.Burn(r)
		r.Destroy()
		n.Publish()
		n.WriteOff(r)
		sim.AwaitSettled(n)
	}
	away.Start()
	if n.AwaitReceived(3*minute, alert...); !alert[0].Shared() {
		t.Error("it went singly")
	}
}

func TestRepliesToManyComeWithoutCardsUnlessOneIsLacking(t *testing.T) {
	n, from, to := crowded(t, 8)
	backup := from.Backup()
	n.Run(minute)
	awaitEachDelivered(n, from.SendToAll(to, 100))
	cards := sim.Tally(n, func(_, node *world.Node, f wire.Frame) int {
		if deliver, ok := f.(*wire.Deliver); ok && node == from.Node && len(deliver.Card) > 0 {
			return 1
		}
		return 0
	})
	n.AwaitReceived(minute, to[0].Send(from, 100))
	if *cards > 1 { // a standby that carried no bundle may send its copy
		t.Errorf("%d came", *cards)
	}
	from.Restore(backup)
	n.AwaitReceived(minute, to[1].Send(from, 100))
}
