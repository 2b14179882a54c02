package inbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestAnIDIsTakenOnceAndAcknowledgedToEachOwnerThatBringsIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	first, resealed := bilal.writes("one"), bilal.writes("one", again)
	r.a.says(first)
	r.b.says(first)
	r.restart()
	r.c.says(resealed)
	r.has("one")
	r.Expect(slices.Equal(r.c.answers(first.Letter.ID), []wire.AnswerKind{wire.Acked}), "the second sealing has no ack")
	r.Expect(len(envtest.Sent[*wire.Ask](r.c.link)) == 0, "ordinary mail was asked about")
}

func TestNoAnswerLeavesBeforeTheSync(t *testing.T) {
	r := start(t)
	f := r.writer("bilal").writes("one")
	r.do(func() {
		r.in.Received(r.a.path, f)
		r.in.Received(r.b.path, f)
		r.Expect(r.a.answers(f.Letter.ID) == nil && r.b.answers(f.Letter.ID) == nil, "an ack left at once")
		r.has()
	})
	r.Expect(r.a.answers(f.Letter.ID) != nil && r.b.answers(f.Letter.ID) != nil, "no ack followed")
}

func TestOneNameCannotBorrowAnothersID(t *testing.T) {
	r := start(t)
	bilal, thief := r.writer("bilal"), r.writer("mallory")
	sound, borrowed := bilal.writes("one"), thief.writes("two")
	borrowed.Letter.ID = sound.Letter.ID
	r.a.says(thief.spoils(borrowed), sound)
	r.has("one")
}

func TestALetterWaitsForTheOneThatItNamesAndAsksForIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one")
	two := bilal.writes("two", after(one))
	r.a.says(two)
	r.wait(2 * timers.LongestHold)
	r.has()
	r.Expect(r.a.wasAskedFor(one) && r.b.wasAskedFor(one) && r.c.wasAskedFor(one), "not every owner was asked")
	r.Expect(len(envtest.Sent[*wire.Postpone](r.a.link)) == 1, "the letter stays in its relay's window")
	r.b.says(one)
	r.has("one", "two")
}

func TestAFalseSignatureIsOnlyDisputed(t *testing.T) {
	r := start(t)
	f := r.writer("bilal").writes("one")
	forged := *f
	forged.Letter.Sig[0]++
	r.a.says(&forged)
	r.Expect(len(envtest.Sent[*wire.Dispute](r.a.link)) == 1, "it was not disputed")
	r.Expect(r.a.answers(f.Letter.ID) == nil && r.in.Gaps() == nil && !r.in.Holding(), "it made an answer, a gap or a wait")
	r.b.says(f)
	r.has("one")
}

func TestALetterThatDoesNotOpenIsRefusedInItsTurnAndItsIDStaysFree(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one")
	two := bilal.writes("two", after(one))
	r.a.says(bilal.spoils(two))
	r.Expect(r.a.answers(two.Letter.ID) == nil, "it was refused before its turn")
	r.a.says(one)
	r.Expect(slices.Equal(r.a.answers(two.Letter.ID), []wire.AnswerKind{wire.Refused}), "it was not refused")
	r.Expect(len(r.in.Gaps()) == 1 && r.in.Gaps()[0].Unsure, "the gaps are %v", r.in.Gaps())
	r.a.says(two)
	r.has("one", "two")
}

func TestARefusedLetterIsPassedOverAfterAWaitThatAddsUpOverWakes(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one")
	spoilt := bilal.spoils(one)
	two := bilal.writes("two", after(spoilt))
	r.a.says(spoilt)
	for range 5 {
		r.a.says(two)
		r.wait(10 * second)
		r.has()
		r.restart()
	}
	r.a.says(two)
	r.wait(6 * second)
	r.has("two")
	r.a.says(one)
	r.has("two", "one*")
}

// The first two letters follow a break, and each waits for the owners in vain. Only then is the second refused.
func TestWaitsForSilentOwnersTakeNothingOffTheWaitForANewSealing(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one", broken)
	two := bilal.writes("two", broken, after(one))
	spoilt := bilal.spoils(two)
	r.a.says(one, spoilt, bilal.writes("three", broken, after(spoilt)))
	for r.a.answers(two.Letter.ID) == nil && r.Now() < time.Hour {
		r.wait(second)
	}
	r.wait(timers.LongestHold - 5*second)
	r.has("one")
	r.a.says(two)
	r.wait(10*second, r.owners()...)
	r.has("one", "two", "three")
}

// The owners' lists are older than the first two letters, so those are no progress for the last, which waits for earlier mail.
func TestTheWaitForANewSealingBeginsWithTheRefusal(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	listed := bilal.writes("listed")
	one := bilal.writes("one")
	spoilt := bilal.spoils(one)
	two := bilal.writes("two", after(spoilt))
	r.a.says(bilal.writes("new", broken))
	for end := r.Now() + 30*second; r.Now() < end; r.wait(100 * milli) {
		for _, o := range r.owners() {
			o.replies(wire.Reply{Earlier: []wire.Ref{refOf(listed)}})
		}
	}
	r.a.says(spoilt, two)
	r.wait(timers.LongestHold-5*second, r.owners()...)
	r.Expect(r.a.answers(one.Letter.ID) != nil, "it was not refused")
	r.Expect(r.a.answers(two.Letter.ID) == nil, "the letter behind it has not waited")
}

func TestALinkThatBreaksDoesNotShortenTheWaitForANewSealing(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	spoilt := bilal.spoils(bilal.writes("one"))
	two := bilal.writes("two", after(spoilt))
	r.a.says(spoilt)
	for began := r.Now(); r.Now() < began+timers.LongestHold-5*second; {
		way := &Carrier{Reply: func(wire.Frame) {}}
		r.do(func() { r.in.Received(way, two) })
		r.wait(1300 * milli)
		way.Close()
		r.wait(300 * milli)
	}
	r.has()
}

func TestALetterOfAnUnknownFormWaits(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	f := bilal.writes("one")
	f.Letter.Form = 7
	r.a.says(bilal.spoils(f))
	r.wait(2 * timers.LongestHold)
	r.Expect(r.a.answers(f.Letter.ID) == nil && len(envtest.Sent[*wire.Postpone](r.a.link)) == 1, "it was answered, or not postponed")
}

func TestANoticeBringsAcksAndWants(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one, two := bilal.writes("one"), bilal.writes("two")
	r.a.says(one)
	r.b.says(&wire.Offer{Route: one.Letter.Route, Refs: []wire.Ref{refOf(one), refOf(two)}})
	r.Expect(r.b.answers(one.Letter.ID) != nil && !r.b.wasAskedFor(one) && r.b.wasAskedFor(two), "the standby was sent %v", r.b.link.Sent)
}

func TestADateInTheFutureMakesNoLaterMailLate(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.a.says(bilal.writes("future", func(l *wire.Letter) { l.Date = l.Date.Add(1000 * second) }))
	r.wait(15 * second)
	r.a.says(bilal.writes("one"))
	r.has("future", "one")
}

func TestLettersPastTheBoundAreAskedForAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	chain := []*wire.Deliver{bilal.writes("0")}
	texts := []string{"0"}
	for i := range mostHeld + 100 {
		texts = append(texts, fmt.Sprint(i+1))
		chain = append(chain, bilal.writes(texts[i+1], after(chain[i])))
	}
	for _, f := range chain[1:] {
		r.Host.After(0, func() { r.in.Received(r.a.path, f) })
	}
	r.Run(20 * milli)
	r.Expect(r.in.count <= mostHeld, "%d letters are held", r.in.count)
	r.a.says(r.writer("carmen").writes("other"))
	r.a.says(chain[0])
	wanted := make(map[wire.Ref]bool)
	for _, w := range envtest.Sent[*wire.Want](r.a.link) {
		for _, ref := range w.Refs {
			wanted[ref] = true
		}
	}
	for _, f := range chain {
		if wanted[refOf(f)] {
			r.a.says(f)
		}
	}
	r.has(append([]string{"other"}, texts...)...)
}

func TestAWayThatIsNoOwnerMayBringALetterAndHasNoVote(t *testing.T) {
	r := start(t)
	n, bilal := new(neighbour), r.writer("bilal")
	one, two := bilal.writes("one"), bilal.writes("two", broken)
	r.do(func() { r.in.Received(n, one) })
	r.has("one")
	r.Expect(len(n.sent) == 1, "the neighbour was sent %v", n.sent)
	r.do(func() { r.in.Received(n, two) })
	for _, o := range r.owners() {
		reply := &wire.Reply{Question: envtest.Sent[*wire.Ask](o.link)[0].Question}
		r.do(func() { r.in.Received(n, reply) })
	}
	r.has("one")
	r.wait(second, r.owners()...)
	r.has("one", "two")
}

func TestMailThatFollowsADateThatWasTooHighIsNotLate(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	guessed := bilal.writes("guessed", func(l *wire.Letter) { l.Date = l.Date.Add(1000 * second) })
	one := bilal.writes("one", follows(guessed))
	r.a.says(guessed, one, bilal.writes("two", follows(one)))
	r.has("guessed", "one", "two")
}

func TestAWayIsPaidOnceForEachTrueSealing(t *testing.T) {
	r := start(t)
	bilal, n := r.writer("bilal"), new(neighbour)
	first, second := bilal.writes("one"), bilal.writes("one", again)
	forged := *second
	forged.Letter.Date++
	for _, f := range []*wire.Deliver{first, second, second, &forged} {
		r.do(func() { r.in.Received(n, f) })
	}
	r.Expect(slices.Equal(n.paid, []links.Use{links.NewLetter, links.Copy}), "it was paid for %v", n.paid)
}

func TestALetterIsPaidForOnceForEachWant(t *testing.T) {
	r := start(t)
	f, n := r.writer("bilal").writes("one"), new(neighbour)
	notice := &wire.Offer{Route: f.Letter.Route, Refs: []wire.Ref{refOf(f)}}
	for _, frame := range []wire.Frame{notice, notice, notice, f, f, f, f, f, f, f, f} {
		r.do(func() { r.in.Received(n, frame) })
	}
	r.Expect(len(n.paid) >= 4 && len(n.paid) < 8, "three Wants and a push were paid as %v", n.paid)
}

func TestTwoChainsThatDoNotOpenDoNotWaitForEachOther(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.spoils(bilal.writes("one", broken))
	two := bilal.spoils(bilal.writes("two", after(one)))
	oneAgain := bilal.spoils(bilal.writes("one", again, broken))
	r.a.says(one, two, oneAgain)
	r.wait(second, r.owners()...)
	r.Expect(len(r.a.answers(one.Letter.ID)) == 2 && len(r.a.answers(two.Letter.ID)) == 1, "some letter is not refused")
}

func TestAMessageThatIsSealedAgainLaterDoesNotWaitForThoseThatNameIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.spoils(bilal.writes("one"))
	two := bilal.writes("two", after(one))
	three := bilal.writes("three", after(two))
	r.a.says(one, two, three, bilal.writes("one", again, broken))
	r.wait(second, r.owners()...)
	r.has("one", "two", "three")
}
