package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Links to a machine that lost power look open, and the kernel retries them ever less often.
func TestMailIsSavedSoonAfterACellsPowerReturns(t *testing.T) {
	for _, outage := range []time.Duration{9 * second, 17 * second, 33 * second} {
		n, from, to := sim.Script(t, sim.Config{Cells: 4})
		sim.AwaitDelivered(n, from.Send(to, 100))
		n.Run(minute)
		for _, r := range to.Home() {
			r.CutPower()
		}
		m := from.Send(to, 100)
		n.Run(outage)
		for _, r := range to.Home() {
			r.Start()
		}
		n.AwaitSaved(9*second, m) // the sender's slowest retry
	}
}

// Each roster that liars let through changes the list of relays that a sweep is to try.
func TestLiarsThatDoleOutRostersDoNotRestartASweep(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 7})
	captured := d.Home()
	var toDevice host.Link
	for _, r := range captured {
		r.Hold.Set(true)
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			if l.Peer() == d.Key && isProof(f) {
				return
			}
			l.Send(f)
			if l.Peer() == d.Key {
				toDevice = l
			}
		})
	}
	honest := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return !r.Honest() })
	for _, only := range honest[:6] {
		cut := n.Confine(d, sim.Parties(captured)...)
		n.Run(minute)
		for i := range time.Duration(60) {
			old := &wire.Roster{Data: n.Sign(nil).Bytes()}
			if i < 50 {
				n.After(i*1200*time.Millisecond, func() { toDevice.Send(old) })
			}
		}
		n.Publish(only)
		cut.Heal()
		cut = n.Confine(d, append(sim.Parties(captured), only)...)
		sim.AwaitRoster(n, minute, d)
		cut.Heal()
		n.Run(minute)
	}
}

// P3: the mirror comes within reach just after a request to it has set off to time out.
func TestAMirrorIsAskedAgainWhenARequestThatHungHasFailed(t *testing.T) {
	for wait := time.Duration(0); wait < 10*second; wait += second {
		n, d, _ := sim.Script(t, sim.Config{Cells: 4})
		n.Renew()
		d.Kill()
		n.Publish()
		cut := n.Confine(d)
		d.Hold.Set(true)
		d.Start()
		n.Run(wait)
		d.Hold.Set(false)
		n.Run(200 * time.Millisecond)
		cut.Heal()
		n.Confine(d, n.Mirror)
		sim.AwaitRoster(n, 45*second, d)
	}
}
