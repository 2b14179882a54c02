package sim

import (
	"maps"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Storms very seldom need these excuses, so only a direct test shows where each ends.

func TestOnlyAFaultExcusesALostAck(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	m := from.Send(to, 100)
	n.Settle()
	n.Run(5 * time.Second)
	for _, r := range to.Home() {
		for key := range maps.Clone(r.ackRows) {
			r.stored(key, nil)
		}
	}
	if to.ackIsLost(m) {
		t.Error("an ack that its owners have deleted excuses a repeat")
	}
	last := to.Home()[0]
	for _, r := range to.Home()[1:] {
		r.LoseDisk()
	}
	last.Kill()
	if to.ackIsLost(m) {
		t.Error("an ack that one owner has, which is down, excuses a repeat")
	}
	n.Burn(last)
	if !to.ackIsLost(m) {
		t.Error("an ack that only a burned relay has does not")
	}
	last.LoseDisk()
	if !to.ackIsLost(m) {
		t.Error("an ack that went with all its disks does not")
	}
}

func TestOnlyABodyThatIsGoneAndWasWaitedForMayBeSkipped(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	to.Kill()
	old := from.Send(to, PhotoSize)
	n.Run(longestHold)
	recent := from.Send(to, PhotoSize)
	n.AwaitSaved(Soon, old, recent)
	from.Destroy()
	n.Lossy = true
	former := to.Home()
	for _, r := range former {
		r.Kill()
	}
	n.ReplaceCell(former[0].Cell)
	if to.waitedForLostBody(old) {
		t.Error("a body that former owners have yet to hand on may be skipped")
	}
	DestroyAll(former)
	if !to.waitedForLostBody(old) || to.waitedForLostBody(recent) {
		t.Errorf("the old body is excused: %v, and the recent one: %v", to.waitedForLostBody(old), to.waitedForLostBody(recent))
	}
}

func TestRotAndASecondFaultExcuseOnlyABlobThatHadNoThirdCopy(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	to.Kill()
	rotten, wiped, third := to.Home()[0], to.Home()[1], to.Home()[2]
	onThree := from.SendFile(to, 1000)
	n.Run(Soon)
	third.Kill()
	onTwo := from.SendFile(to, 1000)
	n.AwaitSaved(Soon, onTwo)
	n.rots = rots{rotten: rotten, rotted: make(map[string]*rot), rotAt: n.Time()}
	for _, name := range rotten.Disk.Files().Synced() {
		n.rotted[name] = new(rot)
	}
	sound := from.SendFile(to, 1000)
	n.AwaitSaved(Soon, sound)
	if n.claimsOf(onTwo)[0].mayBeLost() {
		t.Error("rot alone excuses a loss")
	}
	wiped.LoseDisk()
	for _, m := range []*Message{onThree, onTwo, sound} {
		if excused := n.claimsOf(m)[0].mayBeLost(); excused != (m == onTwo) || n.mayBeLost(m) || n.waitsForRottenBody(m) {
			t.Errorf("the file of %s is excused: %v, or its text is", m, excused)
		}
	}
	if n.hadDisaster() {
		t.Error("the rest of the run is excused too")
	}
}

func TestAnUnreadableBodyMayComeLateOnlyAfterASecondFault(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	to.Restore(BackUpAndRestart(to))
	to.Kill()
	to.Home()[2].Kill()
	m := from.Send(to, PhotoSize)
	n.AwaitSaved(Soon, m)
	for _, r := range to.Home() {
		r.Disk.FilesUnreadable = true
	}
	n.Run(longestHold)
	if to.mayTakeLate(m) {
		t.Error("a body that two honest owners hold may be passed over")
	}
	to.Home()[0].Modes = []string{}
	to.Home()[0].Destroy()
	n.Run(longestHold)
	if !to.mayTakeLate(m) {
		t.Error("a body that its last holder cannot read may not")
	}
}

func TestAClocksJumpMayShortenALifeOnlyIfTheDiskTookNoWriteSinceTheBoot(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		n, from, to := Script(t, Config{Cells: 1})
		n.Life = everyThirdIsTimed
		from.Send(to, 100)
		n.Settle()
		to.CutPower()
		to.Disk.Failing = true
		to.Start()
		n.Run(Soon)
		to.Disk.Failing = !recovers
		n.Run(Soon)
		to.Skew, to.lives.everSkewed = time.Hour, true
		to.Kill()
		to.Start()
		if to.lives.misled == recovers {
			t.Errorf("the disk recovers: %v, and the lost hour is excused: %v", recovers, to.lives.misled)
		}
	}
}

func TestOnlyACellThatCannotCountAnAckTwiceExcusesQuestions(t *testing.T) {
	n, _, to := Script(t, Config{Cells: 1})
	ask := &wire.Ask{To: to.Identity.Name, Acks: make([]wire.Answer, 1)}
	want := func(excused bool, when string) {
		n.Run(Soon)
		if n.asksForASecondCount(ask) != excused || n.asksForASecondCount(&wire.Ask{To: ask.To}) {
			t.Errorf("it is judged wrongly %s", when)
		}
	}
	to.Home()[0].Destroy()
	want(false, "with one relay gone")
	to.Home()[1].LoseDisk()
	to.Home()[1].Start()
	want(true, "with a lost store too")
	n.Republish()
	want(false, "after a republish")
}

func TestOnlyACopysLostAnswerExcusesAnUndeliveredFile(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 1})
	twin := to.Copy(to.Snapshot())
	n.Await("the warning of a copy", time.Minute, func() bool { return to.Status().Copied })
	n.Confine(to)
	m := from.SendFile(to, 1000)
	n.Await("the copy to take it", 2*time.Minute, func() bool { return m.Delivered })
	if to.leavesFileToCopy(m) {
		t.Error("an answer that relays have stored is excused")
	}
	ack := n.ackOf(n.claimsOf(m)[0].id, twin.Card.KeyID())
	if ack.reached = nil; !to.leavesFileToCopy(m) {
		t.Error("the copy's answer is not excused, though no relay has stored it")
	}
	if n.enterAnswer(to, ack.Sent[0]); to.leavesFileToCopy(m) {
		t.Error("the device's own answer is excused")
	}
}
