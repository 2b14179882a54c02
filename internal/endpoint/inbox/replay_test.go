package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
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
