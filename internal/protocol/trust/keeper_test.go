package trust

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestRollbackIsRefusedAfterRestart(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	older, newer := w.next(), w.next()
	n.accept(newer)
	n.restart()
	writes := n.disk.writes
	if err := n.offer(older.Bytes()); !errors.Is(err, roster.ErrStale) {
		t.Errorf("an older roster gave %v", err)
	}
	if err := Pin(n.disk.vault(), older, n.Clock()); err != nil {
		t.Errorf("pinning an older roster gave %v", err)
	}
	n.accept(newer)
	n.restart()
	if n.disk.writes != writes || n.Bundle().Sum() != newer.Sum() {
		t.Error("the state changed")
	}
}

func TestRejectedInputLeavesNoTrace(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	w.Succeed()
	good := w.next()
	n.accept(good)
	w.Succeed()
	unapproved, _ := roster.ReadNotes(w.Head().Bytes())
	unapproved[0].Signatures = unapproved[0].Signatures[:2]
	forged := rostertest.Forge(w.Records, *w.next().Roster, rostertest.NewKey(w.rand))
	other := rostertest.New(w.rand, "tideline").Sign(rostertest.Next(good, w.date()))
	writes, reports := n.disk.writes, n.reports
	for _, bad := range [][]byte{nil, unapproved[0].Bytes(), forged, other.Bytes()} {
		if n.offer(bad) == nil {
			t.Errorf("accepted:\n%s", bad)
		}
	}
	if err := Pin(n.disk.vault(), other, n.Clock()); !errors.Is(err, roster.ErrOtherNetwork) {
		t.Errorf("pinning another network gave %v", err)
	}
	n.restart()
	if n.disk.writes != writes || n.reports != reports || n.Bundle().Rank() != good.Rank() {
		t.Error("the state changed")
	}
}

func TestNothingUsesARosterBeforeItIsStored(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	link, next := n.stranger(), w.next()
	n.Offer(next.Bytes(), nil)
	n.want(Storing)
	if n.Bundle().Rank() != 1 {
		t.Error("the roster is in use before its write")
	}
	n.onChange = func() {
		if stored, err := Stored(n.disk.vault()); err != nil || stored.Rank() != 2 || len(link.sent) != 1 {
			t.Errorf("changed ran before the write, or after a link was told: %v", err)
		}
		n.Forget(link) // as for a burned relay
	}
	w.run(time.Second)
	n.want(Open)
	if n.reports != 1 || len(link.sent) != 1 {
		t.Errorf("%d reports, and %d frames on a link that was closed", n.reports, len(link.sent))
	}
}

func TestPowerCutAtEveryWrite(t *testing.T) {
	inputs := map[string]func(w *world) []byte{
		"roster":     func(w *world) []byte { return w.next().Bytes() },
		"succession": func(w *world) []byte { w.Succeed(); return w.next().Bytes() },
		"record":     func(w *world) []byte { w.Succeed(); return w.Head().Bytes() },
		"larger than the reserve": func(w *world) []byte {
			return w.next(func(r *roster.Roster) { r.Cells, _ = rostertest.Cells(w.rand, 80) }).Bytes()
		},
	}
	for name, input := range inputs {
		for how := range tears {
			for write := 1; ; write++ {
				w := newWorld(t)
				n := w.node()
				data := input(w)
				want, _ := w.first.Advance(data)
				n.disk.cut(write, how)
				n.offer(data)
				cut := n.disk.powerOn()
				if cut == (n.acted == want.Rank()) {
					t.Fatalf("%s, write %d: acted on %d, and the power was cut: %v", name, write, n.acted, cut)
				}
				n.reboot(time.Second)
				n.acted = n.Bundle().Rank()
				// Whatever the restart found has been acted on now, and outlasts the loss of a copy.
				n.disk.files["a"][vaultPrefix]++
				n.reboot(time.Second)
				n.offer(data)
				if n.Bundle().Rank() != want.Rank() {
					t.Fatalf("%s, write %d: stuck at %d", name, write, n.Bundle().Rank())
				}
				if !cut {
					if write < 3 {
						t.Fatalf("%s took only %d writes", name, write-1)
					}
					break
				}
			}
		}
	}
}

func TestFullDisk(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.disk.full = true
	n.accept(w.next())
	w.Succeed()
	held := w.next()
	n.accept(held) // both fit in the reserve

	large := w.next(func(r *roster.Roster) { r.Cells, _ = rostertest.Cells(w.rand, 80) })
	if err := n.offer(large.Bytes()); !errors.Is(err, errFull) {
		t.Errorf("a roster that cannot be stored gave %v", err)
	}
	w.run(time.Minute)
	n.want(StoreFailing)
	if n.acted != held.Rank() {
		t.Errorf("acted on %d", n.acted)
	}
	n.disk.full = false
	w.run(2 * retryEvery)
	n.want(Open)
	n.restart()
	if n.acted != large.Rank() {
		t.Errorf("still at %d with room on the disk", n.acted)
	}
}

func TestFailingDiskStopsNeitherAnUnchangedRosterNorStop(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	n.disk.broken = true
	w.run(2 * saveEvery)
	n.restart()
	n.want(Open)
	stops := 0
	n.Stop(func() { stops++ })
	w.run(time.Minute)
	if stops != 1 {
		t.Errorf("Stop answered %d times", stops)
	}
}

func TestRecordWithoutItsRoster(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	oldRoots := w.next()
	w.Succeed()
	if n.offer(w.Head().Bytes()) == nil {
		t.Error("a record alone counts as a roster")
	}
	n.reboot(time.Minute)
	n.want(AwaitingRoster)
	if n.offer(oldRoots.Bytes()) == nil || n.Roster().Version != 1 {
		t.Error("the replaced root's roster was taken")
	}
	n.accept(w.next())
	n.want(Open)
}

func TestOffersThatOverlap(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	var answers [4]error
	v2, v3, v4 := w.next(), w.next(), w.next()
	for i, b := range []*roster.Bundle{v2, v3, v4, v4} {
		answers[i] = errors.New("no answer")
		n.Offer(b.Bytes(), func(err error) { answers[i] = err })
	}
	stopped := false
	n.Stop(func() { stopped = true })
	w.run(time.Second)
	n.restart()
	if !stopped || answers[0] != nil || !errors.Is(answers[1], roster.ErrStale) || answers[2] != nil || answers[3] != nil || n.Roster().Version != 4 {
		t.Errorf("stopped: %v, answers: %v, version %d", stopped, answers, n.Roster().Version)
	}
}

func TestSleeperCatchesUpThroughThreeSuccessions(t *testing.T) {
	w := newWorld(t)
	sleeper, relay := w.node(), w.node()
	w.sleep(1000 * day)
	for range 3 {
		w.Succeed()
	}
	relay.accept(w.next())
	sleeper.reboot(time.Minute)
	sleeper.want(Expired)
	connect(sleeper, relay)
	w.run(time.Second)
	sleeper.want(Open)
}

func TestIdleKeeperWritesRarely(t *testing.T) {
	w := newWorld(t)
	n := w.node()
	before := n.disk.writes
	w.run(day)
	if saves := (n.disk.writes - before) / 2; saves < 240 || saves > 288 || n.reports != 0 {
		t.Errorf("%d saves and %d reports in an idle day", saves, n.reports)
	}
}
