package trust

import (
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

const year = 365 * day

func (n *node) runUntil(date time.Time) { n.w.run(date.Sub(n.w.date())) }

// wantExpiryOnTime checks both sides of the signed expiry, by true time.
func (n *node) wantExpiryOnTime() {
	n.w.t.Helper()
	n.runUntil(n.Roster().Expires.Add(-time.Millisecond))
	n.want(Open)
	n.w.run(time.Millisecond)
	n.want(Expired)
}

func TestExpiryIsExactAndReported(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.runUntil(w.first.Roster.Expires.Add(-time.Nanosecond))
	n.want(Open)
	w.run(time.Millisecond)
	if n.reports != 1 {
		t.Errorf("%d reports of the expiry", n.reports)
	}
	n.want(Expired)
	n.accept(w.next())
	n.wantExpiryOnTime()
}

func TestClockTurnedBackGainsNothing(t *testing.T) {
	for name, steps := range map[string]func(w *world, n *node){
		"running":  func(*world, *node) {},
		"restarts": func(w *world, n *node) { w.run(time.Minute); n.restart(); w.run(day); n.restart() },
		"asleep":   func(w *world, n *node) { w.sleep(3 * day) },
		"renewed": func(w *world, n *node) {
			next := w.next()
			w.run(3 * time.Second)
			n.accept(next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.run(20 * time.Second) // the roster is not new when the device joins
			n := w.node()
			n.skew = -30 * day
			steps(w, n)
			if !n.Gate().ClockWrong {
				t.Error("the clock is not called wrong")
			}
			n.wantExpiryOnTime()
			n.reboot(time.Minute)
			n.want(Expired)
		})
	}
}

func TestSleepPastExpiryWithTheClockSetBack(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	w.sleep(8 * day)
	n.skew = -8 * day
	n.want(Expired)
}

func TestWithheldRostersGainNothing(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.skew = -year
	w.run(day)
	withheld := w.next()
	w.run(6*day - time.Hour)
	n.accept(withheld)
	n.wantExpiryOnTime()
}

func TestExpiredRosterIsStored(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.accept(w.next(func(r *roster.Roster) { r.Issued = r.Issued.Add(-10 * day) }))
	n.restart()
	n.want(Expired)
}

func TestClockInTheFarFutureCostsOneRoster(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.skew = 69 * year
	n.reboot(time.Minute)
	w.run(time.Second)
	n.want(Expired)
	n.skew = 0
	n.restart()
	n.want(Expired)
	if !n.Gate().ClockWrong {
		t.Error("the cause is not named")
	}
	n.accept(w.next())
	if n.Gate().ClockWrong {
		t.Error("the clock is still called wrong")
	}
	n.wantExpiryOnTime()
}

func TestRebootWithTheClockBehindNeedsAFreshnessProof(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	w.run(2 * day)
	n.reboot(time.Hour)
	n.want(Open)
	n.skew = -day
	n.reboot(time.Hour)
	n.want(TimeUnknown)
	w.run(time.Second)
	n.restart()
	n.accept(w.next())
	n.want(TimeUnknown)
	reports := n.reports
	n.Heard(0, false)
	w.run(time.Second)
	if n.reports != reports+1 {
		t.Error("the open gate was not reported")
	}
	n.restart()
	n.want(Open)
}

func TestFloorOutlastsReboots(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.skew = -year
	for range 7 * 48 {
		w.run(30 * time.Minute)
		n.Stop(func() {})
		w.run(time.Second)
		n.reboot(0)
	}
	n.want(Expired)
}

func TestWrongSignedDateIsRepaired(t *testing.T) {
	in2100 := func(r *roster.Roster) { r.Issued = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC) }
	t.Run("by a clock epoch", func(t *testing.T) {
		w := newWorld(t)
		n := w.node()
		n.accept(w.next(in2100))
		n.accept(w.next())
		n.want(Expired)
		n.accept(w.next(func(r *roster.Roster) { r.ClockEpoch++ }))
		n.wantExpiryOnTime()
	})
	t.Run("by a succession", func(t *testing.T) {
		w := newWorld(t)
		n := w.node()
		n.accept(w.next(in2100, func(r *roster.Roster) {
			r.Version = roster.Window - 1
			r.Cells, _ = rostertest.Cells(w.rand, 1)
		}))
		n.restart()
		w.Succeed()
		n.offer(w.Head().Bytes())
		n.restart()
		n.accept(w.next())
		n.wantExpiryOnTime()
	})
}
