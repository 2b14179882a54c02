package endpoint_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) setTimer(d *sim.Device, conversation string, life time.Duration) (err error) {
	w.On(d, func() { err = d.Endpoint.SetTimer(conversation, life) })
	w.Run(sim.Soon)
	return err
}

// lifeAt sends a text, and returns the life that it has at a recipient, to the minute.
func (w *crew) lifeAt(at, from, to *sim.Device, text string) time.Duration {
	w.write(from, to, text, report.Terms{})
	return w.lifeOf(at, text)
}

func (w *crew) lifeOf(at *sim.Device, text string) time.Duration {
	if in := w.awaitPost(text, at); !in.Expires.IsZero() {
		return in.Expires.Sub(at.Wall()).Round(minute)
	}
	return 0
}

func nameOf(d *sim.Device) string { return d.Identity.Name }

func TestOneTimerCoversBothDirectionsAndNoEarlierMail(t *testing.T) {
	w := startCrew(t)
	w.lifeAt(w.b, w.a, w.b, "Earlier")
	cut := w.Confine(w.b)
	w.write(w.b, w.a, "Written before, and late", report.Terms{})
	w.Run(minute)
	w.Must(w.setTimer(w.a, nameOf(w.b), 5*minute))
	cut.Heal()
	w.Run(minute)
	if shown := w.b.Endpoint.Conversation(nameOf(w.a)); shown.Timer != 5*minute || shown.TimerBy != nameOf(w.a) {
		t.Errorf("the other end shows %+v", shown)
	}
	w.lifeAt(w.a, w.b, w.a, "The address")
	w.write(w.a, w.b, "The gate code", report.Terms{ExpiresIn: day})
	w.Run(6 * minute)
	for _, d := range []*sim.Device{w.a, w.b} {
		if hasOnDisk(d, "The address") || hasOnDisk(d, "The gate code") || !hasOnDisk(d, "Earlier") || !hasOnDisk(d, "Written before") {
			t.Errorf("%s has the wrong messages", d)
		}
	}
	w.Must(w.setTimer(w.b, nameOf(w.a), 0))
	if life := w.lifeAt(w.b, w.a, w.b, "Afterwards"); life != 0 || w.a.Status().Undelivered > 1 {
		t.Errorf("without the timer, a text has a life of %v", life)
	}
}

func TestTimersThatCrossAgreeOnTheLaterOrTheShorter(t *testing.T) {
	w := startCrew(t)
	cut := w.Confine(w.b)
	w.Must(w.setTimer(w.b, nameOf(w.a), minute))
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	cut.Heal()
	w.Run(minute)
	if a, b := w.a.Endpoint.Conversation(nameOf(w.b)).Timer, w.b.Endpoint.Conversation(nameOf(w.a)).Timer; a != time.Hour || b != a {
		t.Errorf("the two ends have %v and %v", a, b)
	}
	off, long, short := label.Setting{Version: 7}, label.Setting{Life: day, Version: 7}, label.Setting{Life: minute, Version: 7}
	if !long.Replaces(off) || !short.Replaces(long) || off.Replaces(short) || long.Replaces(short) || short.Replaces(short) {
		t.Error("of two at once, the shorter does not stand")
	}
}

func TestAPhoneThatLacksTheTimerLearnsIt(t *testing.T) {
	for name, forget := range map[string]func(*crew, sim.Backup) *sim.Device{
		"a new phone":    func(w *crew, _ sim.Backup) *sim.Device { return w.replace(w.b) },
		"a restored one": func(w *crew, b sim.Backup) *sim.Device { w.b.Restore(b); return w.b },
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.lifeAt(w.a, w.b, w.a, "Hello")
			w.Must(w.setTimer(w.b, nameOf(w.a), day))
			backup := sim.BackUpAndRestart(w.b)
			w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
			b := forget(w, backup)
			w.Run(minute)
			if life := w.lifeAt(w.a, b, w.a, "Unaware"); life != time.Hour {
				t.Errorf("its text has a life of %v", life)
			}
			w.Await("it to have the timer", minute, func() bool { return b.Endpoint.Conversation(nameOf(w.a)).Timer == time.Hour })
		})
	}
}

// Release 4.0.0 passes over the notice, and so writes as a device does that has no timer.
func TestRepliesFromAnEarlierReleaseDisappearWhereTheTimerIsKnown(t *testing.T) {
	w := startCrew(t)
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	w.On(w.b, func() { w.b.Endpoint.Inject(nameOf(w.a), []byte("The address"), label.Field{Kind: 1000}) })
	if life := w.lifeOf(w.a, "The address"); life != time.Hour {
		t.Errorf("it has a life of %v", life)
	}
	w.a.CutPower()
	w.a.Start()
	w.Await("it to go", time.Hour+minute, func() bool { return !hasOnDisk(w.a, "The address") })
}

func TestATimerThatAnEarlierReleaseKeptIsAppliedAndShared(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	for _, id := range []string{nameOf(w.b), w.id} {
		w.a.Disk.Table()[string(record.Key(rows.TimerTable, id))] = []byte{120}
	}
	w.a.Start()
	if private, post, reply := w.lifeAt(w.b, w.a, w.b, "One"), w.lifeAt(w.b, w.a, nil, "Two"), w.lifeAt(w.a, w.b, w.a, "Three"); private != 2*minute || post != private || reply != private {
		t.Errorf("the lives are %v, %v and %v", private, post, reply)
	}
}

func TestOnlyAManagersTimerCoversTheWholeTeam(t *testing.T) {
	w := startCrew(t)
	w.Must(w.setTimer(w.a, w.id, 5*minute))
	forged := label.TimerNote{Setting: label.Setting{Life: second, Version: uint64(w.Time().UnixMilli())}, Team: w.id}
	w.inject(w.c, w.manager, nil, forged.Field())
	if own, order := w.lifeAt(w.b, w.a, nil, "Mine"), w.lifeAt(w.b, w.manager, nil, "Evacuate"); own != 5*minute || order != 0 {
		t.Errorf("a member's timer gives her post %v, and the manager's %v", own, order)
	}
	w.Must(w.setTimer(w.manager, w.id, time.Hour))
	if own, other := w.lifeAt(w.c, w.a, nil, "Mine again"), w.lifeAt(w.c, w.b, nil, "A reply"); own != 5*minute || other != time.Hour {
		t.Errorf("under the team's timer, the posts have %v and %v", own, other)
	}
	if err := w.setTimer(w.b, w.id, 0); !errors.Is(err, report.ErrNotManager) {
		t.Errorf("a member's ending it gave %v", err)
	}
	if life := w.lifeAt(w.b, w.manager, w.b, "Between us"); life != 0 {
		t.Errorf("a private text has a life of %v", life)
	}
}

func TestNobodyCanSetATimerBeyondRecall(t *testing.T) {
	w := startCrew(t)
	w.inject(w.b, w.a, nil, label.TimerNote{Setting: label.Setting{Life: second, Version: math.MaxUint64}}.Field())
	if timer := w.a.Endpoint.Conversation(nameOf(w.b)).Timer; timer != 0 {
		t.Errorf("the timer is %v", timer)
	}
}

func TestARepeatUnderAnotherTimerIsStillARepeat(t *testing.T) {
	w := startCrew(t)
	w.lifeAt(w.b, w.a, w.b, "Hello")
	backup := sim.BackUpAndRestart(w.a)
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	once := report.Terms{Key: "truck"}
	first := w.write(w.a, w.b, "Send the truck", once)
	w.Must(w.setTimer(w.a, nameOf(w.b), 0))
	if again := w.write(w.a, w.b, "Send the truck", once); again.Pos != first.Pos {
		t.Errorf("a repeat gives %+v", again)
	}
	w.a.Restore(backup)
	w.awaitState(w.a, w.write(w.a, w.b, "Send the truck", once).Pos, report.Delivered)
	if _, count := received(w.b, "Send the truck"); count != 1 {
		t.Errorf("it has come %d times", count)
	}
}

// forgetTimer leaves a device as a backup from before the timer would, or as one that the timer's notice has missed.
func forgetTimer(d *sim.Device, conversation string) {
	d.Kill()
	delete(d.Disk.Table(), string(record.Key(rows.TimerTable, conversation)))
	d.Start()
}

func TestAPhoneWithNoTimerAtAllLearnsItByWriting(t *testing.T) {
	w := startCrew(t)
	w.lifeAt(w.a, w.b, w.a, "Hello")
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	w.Must(w.setTimer(w.manager, w.id, day))
	forgetTimer(w.b, nameOf(w.a))
	forgetTimer(w.b, w.id)
	w.lifeAt(w.a, w.b, w.a, "Unaware")
	w.lifeAt(w.a, w.b, nil, "A newcomer's post")
	w.Run(minute)
	if private, shared := w.b.Endpoint.Conversation(nameOf(w.a)).Timer, w.b.Endpoint.Conversation(w.id).Timer; private != time.Hour || shared != day {
		t.Errorf("its timers are %v and %v", private, shared)
	}
}

func TestABacklogFromUnderAnOldTimerGetsFewNotices(t *testing.T) {
	w := startCrew(t)
	w.Must(w.setTimer(w.a, nameOf(w.b), day))
	w.a.Kill()
	for range 20 {
		w.write(w.b, w.a, "Unaware", report.Terms{})
	}
	w.Run(minute)
	w.b.Kill()
	cut := w.Confine(w.a)
	w.a.Start()
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	cut.Heal()
	w.Await("the backlog", spread, func() bool { _, count := received(w.a, "Unaware"); return count == 20 })
	if waiting := w.a.Status().Undelivered; waiting != 1 {
		t.Errorf("%d notices wait", waiting)
	}
}

func TestAPhoneThatHasNotHeardOfATimerCanEndIt(t *testing.T) {
	w := startCrew(t)
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	forgetTimer(w.b, nameOf(w.a))
	w.Must(w.setTimer(w.b, nameOf(w.a), 0))
	if life := w.lifeAt(w.a, w.b, w.a, "Keep this"); life != 0 {
		t.Errorf("the text has a life of %v", life)
	}
}

func TestATimerThatAnEarlierReleaseKeptCoversRepliesFromTheUpgradeOn(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	w.a.Disk.Table()[string(record.Key(rows.TimerTable, nameOf(w.b)))] = []byte{120}
	w.write(w.b, w.a, "Before the upgrade", report.Terms{})
	w.Run(minute)
	w.a.Start()
	w.Run(minute)
	if before, after := w.lifeOf(w.a, "Before the upgrade"), w.lifeAt(w.a, w.b, w.a, "The address"); before != 0 || after != 2*minute {
		t.Errorf("the lives are %v and %v", before, after)
	}
}
