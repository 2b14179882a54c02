package inbox

import (
	"strconv"
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestALateLetterThatALostStoreMayHaveTakenWaitsForTwoOwners(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	had, missed := bilal.writes("had"), bilal.writes("missed")
	r.goBack()
	r.a.says(bilal.writes("one"))
	r.wait(second, r.owners()...)
	r.has("one")

	r.a.says(had, missed)
	r.Expect(r.in.Holding(), "a short run would end before the owners could reply")
	r.wait(5*timers.LongestHold, r.a)
	r.has("one")
	r.a.says(bilal.writes("two", broken))
	r.wait(2*timers.LongestHold, r.a)
	r.has("one", "two")

	lost := answerBy(r.Identity, wire.Acked, "bilal", had.Letter.ID, r.a.greeting().Leaps[0].First+1)
	r.b.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: lost}}})
	r.wait(10*second, r.a, r.b)
	r.has("one", "two", "missed*")
}

func TestALateLetterThatNewMailNamesNeedsOnlyOneOwner(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	old := bilal.writes("old")
	r.goBack()
	r.a.says(bilal.writes("one"))
	r.wait(second, r.owners()...)
	r.a.says(old, bilal.writes("two", after(old)))
	r.wait(5*timers.LongestHold, r.a)
	r.has("one", "old*", "two")
}

// replayed gives a store that went back new mail, and then two older letters. It returns the lost store's ack of the first.
func (r *rig) replayed(replying func() []*relay) wire.Reply {
	bilal := r.writer("bilal")
	had, missed := bilal.writes("had"), bilal.writes("missed")
	r.goBack()
	r.a.says(bilal.writes("one"))
	r.wait(2*timers.Vigil, replying()...)
	r.has("one")
	r.a.says(had, missed)
	lost := answerBy(r.Identity, wire.Acked, "bilal", had.Letter.ID, r.a.greeting().Leaps[0].First+1)
	return wire.Reply{Answers: []wire.KeptAnswer{{Answer: lost}}}
}

func TestALateLetterWaitsForOwnersThatAreStillBeingGivenAnswers(t *testing.T) {
	r := start(t)
	ack := r.replayed(r.owners)
	for range 30 {
		r.wait(second, r.a)
		r.b.replies(wire.Reply{Unsure: true})
		r.c.replies(wire.Reply{Unsure: true})
	}
	r.has("one")
	for range 30 {
		r.wait(second, r.a)
		r.b.replies(ack)
		r.c.replies(wire.Reply{Unsure: true})
	}
	r.has("one", "missed*")
}

func TestALateLetterIsNotTakenOnOldReplies(t *testing.T) {
	r := start(t)
	ack := r.replayed(r.owners)
	r.wait(second/2, r.a, r.b) // the third is silent, and is waited for
	for range 50 {
		r.wait(second/4, r.a)
		r.b.replies(ack)
	}
	r.has("one", "missed*")
}

func TestALateLetterGivesAMomentToAnOwnerThatWasAway(t *testing.T) {
	r := start(t)
	ack := r.replayed(func() []*relay { return []*relay{r.a, r.b} })
	r.wait(second/2, r.a, r.b)
	r.c.replies(ack)
	r.wait(5*second, r.owners()...)
	r.has("one", "missed*")
}

func TestEachGapIsReportedInItsPlaceWhenSomeLostMailComesAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one")
	two := bilal.writes("two", after(one))
	three := bilal.writes("three", after(two))
	four := bilal.writes("four", follows(three))
	r.goBack()
	for i, f := range []*wire.Deliver{one, three} {
		lost := answerBy(r.Identity, wire.Acked, "bilal", f.Letter.ID, r.a.greeting().Leaps[0].First+1+wire.Serial(i))
		r.a.says(&wire.Shown{Answers: []wire.Answer{lost}})
	}
	r.a.says(two, four)
	r.wait(second, r.owners()...)
	r.has("two", "four")
	gaps := r.in.Gaps()
	r.Expect(len(gaps) == 2 && gaps[1].After == r.in.List(0, 1)[0].Pos, "the gaps are %v", gaps)
}

func TestALateLetterThatWaitsForItsBodyAsksNoMore(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	long := bilal.seals(label.Label{Fields: label.Fields{label.BodyIn(blob.Secret{Blob: wire.Blob{Size: 100_000}})}})
	r.goBack()
	for _, f := range []*wire.Deliver{bilal.writes("one"), long} {
		r.a.says(f)
		r.wait(second, r.owners()...)
	}
	asked := r.a.replied
	r.wait(3*timers.SlowestWant, r.owners()...)
	r.Expect(r.a.replied == asked, "it has asked %d more questions", r.a.replied-asked)
}

func TestARestartDoesNotEndTheWaitForEveryOwner(t *testing.T) {
	r := start(t)
	had := r.writer("bilal").writes("had")
	r.goBack()
	lost := answerBy(r.Identity, wire.Acked, "bilal", had.Letter.ID, r.a.greeting().Leaps[0].First+1)
	r.a.says(had)
	r.wait(timers.AwayAfter+2*second, r.a, r.b) // after which the third counts as away
	r.restart()
	r.a.says(had)
	r.wait(second/2, r.a, r.b)
	r.c.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: lost}}})
	r.wait(timers.Vigil, r.owners()...)
	r.has()
}

func TestAGapIsReportedBeforeALateRepeatThatSplitsItAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one")
	two := bilal.writes("two", after(one))
	three := bilal.writes("three", after(two))
	four := bilal.writes("four", after(three))
	r.goBack()
	showAck := func(f *wire.Deliver, serial wire.Serial) {
		lost := answerBy(r.Identity, wire.Acked, "bilal", f.Letter.ID, r.a.greeting().Leaps[0].First+serial)
		r.a.says(&wire.Shown{Answers: []wire.Answer{lost}})
	}
	showAck(one, 1)
	r.a.says(two, bilal.writes("new", broken))
	r.wait(second, r.owners()...)
	before := len(r.in.Gaps())
	showAck(three, 2)
	r.a.says(four)
	r.wait(second, r.owners()...)
	r.has("two", "new", "four*")
	r.Expect(len(r.in.Gaps()) == before+1, "the gaps are %v", r.in.Gaps())
}

// A full mailbox takes one letter at a time, so no two can share a wait.
func TestASlowOrSilentOwnerDoesNotHoldUpEachLateLetterInTurn(t *testing.T) {
	for _, repliesAtLast := range []bool{false, true} {
		r := start(t)
		bilal := r.writer("bilal")
		var old []*wire.Deliver
		for i := range 10 {
			old = append(old, bilal.writes(strconv.Itoa(i)))
		}
		r.goBack()
		r.a.says(bilal.writes("one"))
		r.wait(2*timers.Vigil, r.owners()...)
		heldUp := 0
		for i, f := range old {
			r.a.says(f)
			r.wait(timers.AwayAfter-second/2, r.a, r.b)
			if len(r.in.List(0, 100)) < i+2 {
				heldUp++
			}
			if repliesAtLast {
				r.wait(second, r.owners()...)
			}
			r.wait(2*second, r.a, r.b)
		}
		r.Expect(heldUp <= 4 && len(r.in.List(0, 100)) == len(old)+1, "%d letters were held up", heldUp)
	}
}
