package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestALetterAfterABreakWaitsForWhatOneOwnerLists(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	old, next := bilal.writes("old"), bilal.writes("new", broken)
	r.a.says(next)
	r.a.replies(wire.Reply{})
	r.b.replies(wire.Reply{})
	r.has()
	r.c.replies(wire.Reply{Earlier: []wire.Ref{refOf(old)}})
	r.wait(second)
	r.has()
	r.Expect(r.c.wasAskedFor(old), "the earlier letter was not asked for")
	r.c.says(old)
	r.has("old", "new")
}

func TestAFullListIsAskedForAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	var refs []wire.Ref
	var texts []string
	for _, text := range "abcdefgh" {
		f := bilal.writes(string(text))
		r.a.says(f)
		refs, texts = append(refs, refOf(f)), append(texts, string(text))
	}
	old, next := bilal.writes("old"), bilal.writes("new", broken)
	r.a.says(next)
	r.a.replies(wire.Reply{})
	r.b.replies(wire.Reply{})
	r.c.replies(wire.Reply{Earlier: refs})
	r.has(texts...)
	r.c.replies(wire.Reply{Earlier: []wire.Ref{refOf(old)}})
	r.c.says(old)
	r.has(append(texts, "old", "new")...)
}

func TestASilentOwnerDelaysOnlyTheFirstLetterUntilItHasBeenPromptForAMinute(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.a.says(bilal.writes("one", broken))
	r.wait(2*second, r.a, r.b)
	r.has()
	r.wait(3*second, r.a, r.b)
	r.has("one")

	r.restart()
	r.a.says(bilal.writes("two", broken))
	r.wait(200*milli, r.owners()[:2]...)
	r.wait(5*second, r.a, r.b)
	r.has("one", "two")
	r.wait(timers.BackAfter+2*second, r.owners()...)
	r.a.says(bilal.writes("three", broken))
	r.wait(2*second, r.a, r.b)
	r.has("one", "two")
}

func TestAnOwnerThatListsWhatItDoesNotBringIsWaitedForOnce(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	never := bilal.writes("never")
	r.a.says(bilal.writes("new", broken))
	r.c.replies(wire.Reply{Earlier: []wire.Ref{refOf(never)}})
	r.wait(45*second, r.a, r.b)
	r.has()
	r.wait(10*second, r.a, r.b)
	r.has("new")
	r.a.says(r.writer("carmen").writes("next", broken))
	r.c.replies(wire.Reply{Earlier: []wire.Ref{refOf(never)}})
	r.wait(second, r.a, r.b)
	r.c.says(never)
	r.has("new", "next", "never*")
}

func TestABreakNeedsTwoRepliesAndARelaysMarkOnlyOne(t *testing.T) {
	r := start(t)
	marked := r.writer("carmen").writes("marked")
	marked.Behind = true
	r.a.says(r.writer("bilal").writes("new", broken), marked)
	r.wait(timers.LongestHold-5*second, r.a)
	r.has("marked")
	r.wait(15*second, r.a)
	r.has("marked", "new")
}

func TestEarlierMailThatIsStuckIsPassedOverOnce(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	first := bilal.writes("first")
	stuck, next := bilal.writes("stuck", after(first)), bilal.writes("new", broken)
	r.a.says(stuck, next)
	r.wait(timers.LongestHold-2*second, r.owners()...)
	r.has()
	r.wait(4*second, r.owners()...)
	r.has("new")
	r.a.says(bilal.writes("newer", broken))
	r.wait(second, r.owners()...)
	r.has("new", "newer")
	r.a.says(first)
	r.wait(second, r.owners()...)
	r.has("new", "newer", "first*", "stuck*")
}

func TestALetterIsLetGoWithItsLinksAndNotTakenUnasked(t *testing.T) {
	r := start(t)
	r.a.says(r.writer("bilal").writes("new", broken))
	r.do(func() { r.links.Close(r.a.path, r.b.path, r.c.path) })
	r.Run(2 * timers.LongestHold)
	r.has()
	r.Expect(!r.in.Holding(), "it is still held")
}

func TestRunsThatEndBeforeTheRepliesAddUpToo(t *testing.T) {
	r := start(t)
	f := r.writer("bilal").writes("new", broken)
	for range timers.LongestHold / second {
		r.a.says(f)
		r.has()
		r.restart()
	}
	r.a.says(f)
	r.has("new")
}

func TestOneQuestionServesAllTheLettersOfABox(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	bilal.oneBox = true
	one := bilal.writes("one", broken)
	two := bilal.writes("two", broken, after(one))
	r.a.says(one, two)
	r.wait(second, r.owners()...)
	r.a.says(bilal.writes("three", broken, follows(two)))
	r.has("one", "two", "three")
	asks := envtest.Sent[*wire.Ask](r.b.link)
	r.Expect(len(asks) == 1 && len(asks[0].IDs) == 1 && asks[0].Done == nil, "the questions were %v", asks)
}

func TestTwoOwnersThatListMoreAreWaitedForThoughTheyAreAway(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	var refs []wire.Ref
	var texts []string
	for _, text := range "abcdefgh" {
		f := bilal.writes(string(text))
		r.a.says(f)
		refs, texts = append(refs, refOf(f)), append(texts, string(text))
	}
	old := bilal.writes("old")
	r.a.says(bilal.writes("new", broken))
	r.wait(10 * second)
	for _, earlier := range [][]wire.Ref{refs, {refOf(old)}} {
		r.a.replies(wire.Reply{Earlier: earlier})
		r.b.replies(wire.Reply{Earlier: earlier})
		r.wait(10 * second)
		r.has(texts...)
	}
	r.b.says(old)
	r.has(append(texts, "old", "new")...)
}

func TestAWaryPhoneWaitsForTwoOwnersThatAreLinkedThoughTheyAreSlow(t *testing.T) {
	r := start(t)
	r.goBack()
	r.a.says(r.writer("bilal").writes("one", again))
	r.wait(30*second, r.a)
	r.has()
	r.b.replies(wire.Reply{})
	r.a.replies(wire.Reply{}) // its first reply is old by now
	r.has("one")
}

func TestEarlierMailThatIsLetGoWithItsRelayIsAskedAboutAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	first := bilal.writes("first")
	old, next := bilal.writes("old", after(first)), bilal.writes("new", broken)
	r.a.says(old, next)
	r.b.says(next)
	r.wait(second, r.owners()...)
	r.do(func() { r.links.Close(r.a.path) })
	r.has()
	for _, o := range []*relay{r.b, r.c} {
		o.replies(wire.Reply{Earlier: []wire.Ref{refOf(first), refOf(old)}})
	}
	r.b.says(first, old)
	r.wait(5*second, r.b, r.c)
	r.has("first", "old", "new")
}

func TestLettersThatOneOwnerHandsOutSlowlyDoNotProlongTheWait(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	saved := bilal.writes("saved")
	hoard := []*wire.Deliver{saved}
	for _, text := range "abcde" {
		hoard = append(hoard, bilal.writes(string(text), after(hoard[len(hoard)-1])))
	}
	r.a.says(hoard[5], bilal.writes("new", broken))
	r.a.replies(wire.Reply{Earlier: []wire.Ref{refOf(saved), refOf(hoard[1]), refOf(hoard[2])}})
	r.b.replies(wire.Reply{Earlier: []wire.Ref{refOf(saved)}})
	r.c.replies(wire.Reply{Earlier: []wire.Ref{refOf(saved)}})
	for i, f := range hoard[:3] {
		r.owners()[i].says(f) // the liar passes some through the honest owners
		r.wait(timers.LongestHold/3+second, r.owners()...)
	}
	r.has("saved", "a", "b", "new")
}

func TestSavedMailThatASecondOwnerGetsLateIsWaitedForWhileItMoves(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	texts := []string{"a", "b", "c", "d", "e", "f"}
	var saved []*wire.Deliver
	var refs []wire.Ref
	for _, text := range texts {
		f := bilal.writes(text)
		saved, refs = append(saved, f), append(refs, refOf(f))
	}
	liar, repaired := r.b, r.c
	r.a.says(bilal.writes("new", broken))
	r.a.replies(wire.Reply{Earlier: refs})
	liar.replies(wire.Reply{})
	repaired.replies(wire.Reply{})
	r.a.says(bilal.writes("last", after(saved[5]), func(l *wire.Letter) { l.Date = refs[5].Date + 1 }))
	for i, f := range saved {
		r.wait(timers.LongestHold/4, liar)
		r.a.says(f)
		r.a.replies(wire.Reply{Earlier: refs[i+1:]})
		repaired.replies(wire.Reply{Earlier: refs[i+1:]})
	}
	r.wait(second, r.owners()...)
	r.has(append(texts, "last", "new")...)
}
