package endpoint_test

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P4: the device cannot measure how long it was off, so relays must tell it.
func TestAPhoneThatWasOffAtTheExpirySendsNothing(t *testing.T) {
	clocks := map[string]func(*sim.Network) time.Duration{
		"stopped": func(*sim.Network) time.Duration { return -8 * day },
		"reset":   func(n *sim.Network) time.Duration { return -n.Time().Sub(time.Unix(0, 0)) },
	}
	for name, skew := range clocks {
		for cells := 1; cells <= 3; cells++ {
			t.Run(name, func(t *testing.T) {
				n, d, to := sim.Script(t, sim.Config{Cells: cells})
				sim.AwaitDelivered(n, d.Send(to, 100))
				d.CutPower()
				// One relay of each cell has a stopped clock too.
				for i, r := range n.Seated() {
					if i%3 == 0 {
						r.CutPower()
						r.Skew = -8 * day
					}
				}
				n.Skip(8 * day)
				for _, r := range n.Seated() {
					r.Start()
				}
				n.Run(minute)
				d.Skew = skew(n)
				d.Start()
				m := d.Send(to, 100)
				n.Never("a letter left under the expired roster", 2*minute, func() bool { return len(m.Letters) > 0 })
				d.Kill()
				d.Start()
				late := d.Send(to, 100)
				n.Run(second)
				if !errors.Is(late.Err, report.ErrExpired) || !d.Status().Expired {
					t.Fatalf("a send gave %v, with the status %+v", late.Err, d.Status())
				}
				n.Renew()
				n.Publish()
				n.AwaitReceived(minute, m)
			})
		}
	}
}

func TestAWrongClockInEachCellBlocksNoRebootedPhone(t *testing.T) {
	for cells := 1; cells <= 3; cells++ {
		n, d, to := sim.Script(t, sim.Config{Cells: cells})
		for i, r := range n.Seated() {
			if i%3 == 0 {
				// It is the nearest, so that its answer is among the first two.
				r.Skew, r.Delay = 30*day, time.Microsecond
			}
		}
		for _, skew := range []time.Duration{0, -day} {
			d.CutPower()
			d.Skew = skew
			d.Start()
			n.AwaitSaved(3*second, d.Send(to, 100))
		}
	}
}

func TestRelaysWhoseClocksHaveBeenPutRightBlockNoRebootedPhone(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 1})
	for _, r := range d.Home() {
		r.Skew = 30 * day
		n.Run(minute)
		r.Skew = 0
	}
	d.CutPower()
	d.Start()
	n.AwaitSaved(sim.Soon, d.Send(to, 100))
}

func TestASplitAnswerOnTheTimeHoldsUpNoRebootedPhone(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 1})
	d.Home()[0].Skew = 30 * day
	d.Home()[1].Kill()
	d.CutPower()
	d.Start()
	n.AwaitSaved(sim.Soon, d.Send(to, 100))
}

func TestAPhoneSendsAgainOnceItsDateIsPutRight(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		n, d, to := sim.Script(t, sim.Config{Cells: 3})
		d.CutPower()
		d.Skew = 8 * day
		d.Start()
		n.Run(minute)
		if !d.Status().Expired {
			t.Fatal("the roster did not count as expired")
		}
		if reboots {
			d.CutPower()
		}
		d.Skew = 0
		d.Start()
		n.Await("the device to send again", minute, func() bool { return d.Status().CanSend })
		n.AwaitSaved(sim.Soon, d.Send(to, 100))
	}
}

// P4: relays that call the roster current do not outweigh the time that the device has measured.
func TestNoProofUndoesATrueExpiry(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3})
	for _, r := range n.Seated() {
		r.CutPower()
		r.Skew = -8 * day
	}
	n.Skip(8 * day)
	for _, r := range n.Seated() {
		r.Start()
	}
	d.Skew = -8 * day
	n.Run(3 * minute)
	m := d.Send(to, 100)
	n.Run(second)
	if d.Status().CutOff || !errors.Is(m.Err, report.ErrExpired) {
		t.Fatalf("a send gave %v, with the status %+v", m.Err, d.Status())
	}
}

// P4: the floor lags by the time that the roster took to arrive, and only the wall clock knew how long.
func TestAClockThatJumpsAheadAndThenBackGainsNothing(t *testing.T) {
	for late, back := range map[time.Duration]time.Duration{20 * second: minute, 10 * minute: time.Hour} {
		n, d, to := sim.Script(t, sim.Config{Cells: 2, Life: 20 * minute})
		d.CutPower()
		n.Renew()
		n.Publish()
		n.Run(late)
		d.Start()
		sim.AwaitRoster(n, minute, d)
		d.Skew = 8 * day
		n.Run(minute)
		d.Skew = -back
		n.Run(n.Bundle.Roster.Expires.Sub(n.Time()) + second)
		m := d.Send(to, 100)
		n.Run(second)
		if !errors.Is(m.Err, report.ErrExpired) {
			t.Errorf("with a roster that came %v late, a send gave %v", late, m.Err)
		}
	}
}
