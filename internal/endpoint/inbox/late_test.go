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
