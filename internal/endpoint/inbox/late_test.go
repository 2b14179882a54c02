package inbox

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestAFormerPhonesMailIsLateAfterItsReplacementsWhateverItsDates(t *testing.T) {
	for _, ahead := range []time.Duration{2 * second, time.Hour} { // the first has passed when the letters come
		r := start(t)
		former, next := r.writer("bilal"), &writer{rig: r}
		next.identity, next.card = r.Enrol("bilal", 2)
		misdated := func(l *wire.Letter) { l.Date = l.Date.Add(ahead) }
		one := former.writes("one")
		two := former.writes("two", after(one), misdated)
		three := former.writes("three", after(two), misdated)
		four := next.writes("four", broken)
		five := next.writes("five", after(four))
		for _, f := range []*wire.Deliver{one, four, two, three, five} {
			r.a.says(f)
			r.wait(second, r.owners()...)
		}
		r.has("one", "four", "two*", "three*", "five")
	}
}

func TestLettersThatWerePassedOverAreNotLateIfTheyComeInOrder(t *testing.T) {
	r := start(t)
	w := r.writer("bilal")
	one := w.writes("one")
	two := w.writes("two", after(one))
	r.do(func() {
		r.in.ledger.pass("bilal", one.Letter.ID)
		r.in.ledger.pass("bilal", two.Letter.ID)
	})
	r.a.says(one, two)
	r.wait(second, r.owners()...)
	r.has("one", "two")
}

// Only a root thief's relays give such a date. It shows a letter to be old only if nothing else explains why the tip goes unnamed.
func TestALetterWithAThiefsDateIsNotLateForFollowingAGap(t *testing.T) {
	for _, shownSince := range []bool{false, true} {
		r := start(t)
		bilal := r.writer("bilal")
		r.a.says(bilal.writes("one"))
		had := bilal.writes("two")
		next := bilal.writes("three", follows(had), func(l *wire.Letter) { l.Date = l.Date.Add(365 * 24 * time.Hour) })
		r.goBack()
		r.c.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "bilal", had.Letter.ID, r.a.greeting().Leaps[0].First+1)}})
		want := []string{"one", "three"}
		if shownSince {
			r.a.says(bilal.writes("four", broken))
			want = []string{"one", "four", "three*"}
		}
		r.wait(second, r.owners()...)
		r.a.says(next)
		r.wait(second, r.owners()...)
		r.has(want...)
		r.Expect(shownSince || r.in.List(1, 1)[0].OrderUnknown, "a letter that no relay has timed has a proved place")
	}
}

// The phone took the first letter while it believed the thief's time too, so every true date is lower.
func TestATrueLetterThatFollowsAGapIsNotLateForAThiefsDateBeforeIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.a.says(bilal.writes("one"))
	r.do(func() {
		from := r.in.ledger.correspondent("bilal")
		from.highest = from.highest.Add(365 * 24 * time.Hour)
		from.highestSure, from.highestTimed = from.highest, from.highest
		r.in.ledger.putCorrespondent("bilal", from)
	})
	had := bilal.writes("two")
	r.goBack()
	r.c.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "bilal", had.Letter.ID, r.a.greeting().Leaps[0].First+1)}})
	three := bilal.writes("three", follows(had))
	r.a.says(three, bilal.writes("four", after(three)))
	r.wait(second, r.owners()...)
	r.has("one", "three", "four")
	r.Expect(r.in.List(1, 1)[0].OrderUnknown, "no date shows its place, and it has no mark")
}
