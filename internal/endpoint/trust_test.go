package endpoint_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

func TestARosterFromOnePlaceReachesEveryone(t *testing.T) {
	for name, hand := range map[string]func(*sim.Network, *sim.Device){
		"one device": func(n *sim.Network, d *sim.Device) { d.Import(n.Bundle) },
		"one relay":  func(n *sim.Network, d *sim.Device) { n.Publish(d.Home()[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			n, d, _ := sim.Script(t, sim.Config{Cells: 4})
			n.Burn(d.Home()[0])
			hand(n, d)
			sim.AwaitRoster(n, sim.Soon, n.Devices...)
			sim.AwaitSettled(n)
		})
	}
}

func TestSuccessionUndoesATheft(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 2})
	neighbour := sim.Bystander(n, d, to)
	away := n.Confine(to)
	saved := sim.SaveAndVanish(n, sim.Bystander(n, d, to, neighbour), to, 3)

	// The thief's roster takes every relay's mail away, and leaves devices only the thief's relays.
	stolen, thieves := n.Steal()
	for _, r := range n.Seated() {
		n.Operator.Run(sim.Errand{To: r, Frames: []wire.Frame{&wire.Roster{Data: stolen.Bytes()}}})
	}
	n.Await("the theft to spread", minute, func() bool {
		return d.Version() == stolen.Roster.Version && neighbour.Version() == stolen.Roster.Version
	})
	n.Run(minute)
	cuts := []*sim.Cut{
		n.Confine(d, append(sim.Parties(thieves), n.Recovery, neighbour)...),
		n.Confine(neighbour, append(sim.Parties(thieves), d)...),
	}
	neighbour.Meet(d)
	n.Run(minute)

	n.Succeed()
	n.Publish()
	// The thief's cell gives freshness proofs, so only the poll of the recovery address can find the news.
	sim.AwaitRoster(n, time.Hour, d)
	sim.AwaitRoster(n, sim.Soon, neighbour)
	for _, cut := range append(cuts, away) {
		cut.Heal()
	}
	n.AwaitReceived(2*minute, append(saved, d.Send(to, 100), neighbour.Send(d, 100))...)
}

func TestADeviceSleepsThroughThreeSuccessionsAndEveryRelayItKnew(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 1})
	away := n.Confine(d)
	queued := d.Send(to, 100)
	n.Run(second)
	d.Pause()
	for range 3 {
		n.Skip(6 * day)
		old := n.Seated()
		n.Succeed()
		n.ReplaceCell(old[0].Cell)
		n.Publish()
		n.Await("the old relays to hand over", 2*minute, n.Settled)
		for _, r := range old {
			r.Destroy()
			n.WriteOff(r)
		}
	}
	away.Heal()
	d.Resume()
	sim.AwaitRoster(n, minute, d)
	n.AwaitReceived(minute, queued, d.Send(to, 100), to.Send(d, 100))
}

func TestTheWholeNetworkExpiresAndOneRosterRestoresIt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Life: 5 * minute})
	away := n.Confine(to)
	n.Run(n.Bundle.Roster.Expires.Sub(n.Time()) - second)
	last := from.Send(to, 100)
	n.Run(second)
	refused := from.Send(to, 100)
	n.Run(second)
	if !last.Saved || !errors.Is(refused.Err, report.ErrExpired) {
		t.Fatalf("a second before the expiry saved is %v; at the expiry a send gave %v", last.Saved, refused.Err)
	}
	away.Heal()
	n.AwaitReceived(minute, last) // an expired device still receives

	n.Renew()
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, n.Devices...)
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
}

func TestSleepPastExpiryCountsThoughTheClockIsTurnedBack(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 1})
	n.Confine(d)
	d.Pause()
	n.Skip(8 * day)
	d.Skew = -8 * day
	m := d.Send(to, 100)
	d.Resume()
	n.Run(second)
	if !errors.Is(m.Err, report.ErrExpired) {
		t.Fatalf("the first send on waking gave %v", m.Err)
	}
}

func TestARebootWithTheClockBehindSendsNothingBeforeAFreshnessProof(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3})
	liar := d.Home()[0]
	liar.Turn("freeze")
	n.Burn(liar)
	n.Confine(d, liar)
	n.Publish()
	d.CutPower()
	d.Skew = -n.Time().Sub(time.Unix(0, 0))
	d.Start()
	m := d.Send(to, 100)
	n.Never("a letter left the outbox", 2*minute, func() bool { return len(m.Letters) > 0 })
	n.Settle()
}

func TestNoWrongClockBlocksMailForGood(t *testing.T) {
	for _, skew := range []time.Duration{-5 * minute, 5 * minute, -3 * day, 30 * day, -60 * 365 * day, 69 * 365 * day} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		for _, r := range append(from.Home()[:1], to.Home()...) {
			r.CutPower()
			r.Skew = skew
			r.Start()
		}
		to.Skew = skew
		n.AwaitReceived(minute, from.Send(to, 100))

		from.CutPower()
		from.Skew = skew
		from.Start()
		n.Run(sim.Soon)
		from.Skew = 0
		n.Renew()
		n.Publish()
		sim.AwaitRoster(n, minute, from)
		n.AwaitReceived(minute, from.Send(to, 100))
	}
}

func TestADeviceThatCannotStoreARosterSendsUnderNeither(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 2})
	away := n.Confine(d)
	m := d.Send(to, 100)
	n.Run(second)
	d.Disk.Failing = true
	n.Burn(d.Home()[0])
	n.Publish()
	d.Import(n.Bundle)
	n.Run(second)
	away.Heal()
	n.Never("the device acted on a roster that it had not stored", 2*minute, func() bool {
		return d.Current() || slices.ContainsFunc(n.Relays, func(r *sim.Relay) bool { return r.Holds(m) })
	})
	d.Disk.Failing = false
	n.AwaitReceived(minute, m)
}

func TestAReplacedNetworkLearnsOfItFromItsReplacements(t *testing.T) {
	for _, retire := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		away := n.Confine(to)
		saved := sim.SaveAndVanish(n, from, to, 2)
		n.Sign(func(r *roster.Roster) {
			name := map[bool]string{false: "c1", true: "c2"}[retire]
			r.Cells[sim.Unseat(r, "c1")] = n.NewCell(name)
		})
		n.Publish(n.Seated()[0])
		sim.AwaitSettled(n)
		away.Heal()
		n.AwaitReceived(minute, saved...)
	}
}
