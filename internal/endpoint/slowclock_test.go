package endpoint_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// rebootSlow has a device's clock stand still while it is off for so many days.
func rebootSlow(n *sim.Network, d *sim.Device, days int) {
	d.CutPower()
	for range days {
		n.Skip(day)
		d.Skew -= day
	}
	n.Run(minute)
}

func refusesAsExpired(n *sim.Network, from, to *sim.Device) bool {
	m := from.Send(to, 100)
	n.Run(second)
	return errors.Is(m.Err, report.ErrExpired)
}

// P4: the relays said what time it was while the roster was still good.
func TestASlowClockStopsAtTheExpiryThoughNobodyIsInReach(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3})
	rebootSlow(n, d, 6)
	d.Start()
	n.AwaitSaved(sim.Soon, d.Send(to, 100))
	n.Run(second)
	n.Confine(d)
	n.Skip(n.Bundle.Roster.Expires.Sub(n.Time()) - minute)
	d.Kill()
	d.Start()
	if refusesAsExpired(n, d, to) {
		t.Error("it stopped early")
	}
	n.Run(minute + second)
	if !refusesAsExpired(n, d, to) {
		t.Error("it took a message after the expiry")
	}
}

func TestARebootedPhoneSendsNothingPastTheExpiryWhoeverIsOutOfReach(t *testing.T) {
	for name, reached := range map[string]func(n *sim.Network, d *sim.Device) []*sim.Relay{
		"only the home cell": func(_ *sim.Network, d *sim.Device) []*sim.Relay { return d.Home() },
		"only one relay":     func(_ *sim.Network, d *sim.Device) []*sim.Relay { return d.Home()[:1] },
		"one home relay and the other cell": func(n *sim.Network, d *sim.Device) []*sim.Relay {
			return slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return slices.Contains(d.Home()[1:], r) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, d, to := sim.Script(t, sim.Config{Cells: 2})
			sim.AwaitDelivered(n, d.Send(to, 100))
			rebootSlow(n, d, 8)
			up := reached(n, d)
			for _, r := range n.Seated() {
				if !slices.Contains(up, r) {
					r.Kill()
				}
			}
			d.Start()
			m := d.Send(to, 100)
			n.Never("a letter left under the expired roster", 3*minute, func() bool { return len(m.Letters) > 0 })
			if d.Status().CanSend {
				t.Errorf("its status is %+v", d.Status())
			}
		})
	}
}

func TestTheHomeCellAndAMirrorEndAnUnknownTime(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 2})
	n.Run(10 * minute)
	for _, r := range other.Home() {
		r.Kill()
	}
	d.CutPower()
	d.Skew = -day
	d.Start()
	n.AwaitReceived(minute, d.Send(d, 100))
}

// P4: the clock ends up just where the floor is, which lags by the time that the roster took to arrive.
func TestAJumpThatIsTakenBackKeepsTheTimeSeenBeforeIt(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 2, Life: 30 * minute})
	d.CutPower()
	n.Renew()
	n.Publish()
	n.Run(10 * minute)
	d.Start()
	sim.AwaitRoster(n, minute, d)
	d.Skew = 8 * day
	n.Run(minute)
	d.Skew = -10 * minute
	n.Await("the device to send again", minute, func() bool { return d.Status().CanSend })
	n.Confine(d)
	n.Run(n.Bundle.Roster.Expires.Sub(n.Time()))
	if !refusesAsExpired(n, d, to) {
		t.Error("it took a message after the expiry")
	}
}

func TestAJumpIsTakenBackThoughTheClockEndsUpSlow(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3})
	d.Skew = 30 * day
	if !refusesAsExpired(n, d, to) {
		t.Fatal("the roster did not count as expired")
	}
	d.Skew = -10 * minute
	n.Await("the device to send again", minute, func() bool { return d.Status().CanSend })
	n.AwaitSaved(sim.Soon, d.Send(to, 100))
}

func TestTwoHomeRelaysWhoseClocksArePutRightLeaveNoExpiryBehind(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3})
	for _, r := range d.Home()[:2] {
		r.Skew = 30 * day
	}
	d.Kill()
	d.Start()
	n.Run(second)
	for _, r := range d.Home() {
		r.Skew = 0
	}
	n.Await("the device to send again", minute, func() bool { return d.Status().CanSend })
	n.AwaitSaved(minute, d.Send(to, 100))
}

// P4: the roster was long on its way, so the floor is far behind. The device saw the expiry by a right clock.
func TestAnotherCellAndAClockTurnedBackUndoNoTrueExpiry(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 2, Life: 20 * minute})
	n.Renew()
	n.Run(10 * minute)
	n.Publish()
	n.Run(12 * minute)
	d.Skew = -9 * minute
	for _, r := range other.Home() {
		r.Skew = -9 * minute
	}
	n.Never("the device could send again", 3*minute, func() bool { return d.Status().CanSend })
}

func TestAJumpThatStopsShortOfTheExpiryIsTakenBack(t *testing.T) {
	for _, endsUp := range []time.Duration{0, -5 * minute} {
		n, d, to := sim.Script(t, sim.Config{Cells: 2, Life: 60 * minute})
		d.Skew = 55 * minute
		n.Run(2 * minute)
		d.Skew = endsUp
		n.Run(6 * minute)
		n.AwaitSaved(sim.Soon, d.Send(to, 100))
	}
}
