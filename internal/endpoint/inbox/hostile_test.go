package inbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

// takesInOrder has one owner push a letter that follows a break, while the other two list an earlier one.
func (r *rig) takesInOrder(old, next *wire.Deliver) {
	r.t.Helper()
	r.a.says(next)
	r.a.replies(wire.Reply{})
	r.b.replies(wire.Reply{Earlier: []wire.Ref{refOf(old)}})
	r.c.replies(wire.Reply{Earlier: []wire.Ref{refOf(old)}})
	r.wait(5 * second)
	r.Expect(r.a.answers(next.Letter.ID) == nil, "the letter did not wait for earlier mail")
	r.b.says(old)
	r.wait(second, r.owners()...)
	r.Expect(r.a.answers(next.Letter.ID) != nil, "the letter still waits")
}

func TestLettersThatAreAnsweredUnshownUseUpNoLaterLettersWait(t *testing.T) {
	for name, answer := range map[string]func(r *rig, w *writer, text string){
		"repeats": func(r *rig, w *writer, text string) {
			f := w.writes(text, again)
			r.a.says(f)
			lost := answerBy(r.Identity, wire.Acked, "bilal", f.Letter.ID, r.a.greeting().Leaps[0].First)
			r.a.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: lost}}})
		},
		"refusals": func(r *rig, w *writer, text string) { r.a.says(w.spoils(w.writes(text, broken))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			r.goBack()
			bilal := r.writer("bilal")
			for i := range timers.LongestHold / second {
				answer(r, bilal, fmt.Sprint(int(i)))
				r.wait(200*milli, r.owners()...)
			}
			r.takesInOrder(bilal.writes("old"), bilal.writes("new", broken))
			r.has("old", "new")
		})
	}
}

func TestALiarCannotTurnAnAnswerToAClaimIntoARollback(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	text := bilal.writes("text")
	said, file := photo("look")
	notice := &wire.ClaimNotice{From: "bilal", Sender: bilal.card.Key, Message: text.Letter.ID, Blob: file}
	r.a.says(text, notice)
	acks := envtest.Sent[*wire.Acknowledge](r.a.link)
	answer := acks[len(acks)-1].Answer
	r.Expect(answer.Ref.ID == letter.ClaimID(bilal.card.Key, text.Letter.ID, file), "the invented claim has no answer")
	r.a.says(bilal.seals(said), notice, &wire.Shown{Answers: []wire.Answer{answer}})
	r.Expect(!r.in.History().Restored() && r.in.Last() == 2, "the device thinks that it went back, and is at %d", r.in.Last())
	r.Expect(r.in.List(0, 2)[1].Attachments[0].State == report.Pending, "the photo is given up")
}

func TestALiarWithAStolenKeyCannotCrowdOutSavedMail(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	var junk []*wire.Deliver
	for i := range mostHeld {
		junk = append(junk, bilal.writes(fmt.Sprint(i), func(l *wire.Letter) { l.After = wire.Ref{Date: 1, ID: wire.ID{1}} }))
	}
	saved := bilal.writes("saved")
	for end := r.Now() + timers.LongestHold + 20*second; r.Now() < end && r.b.answers(saved.Letter.ID) == nil; {
		for _, f := range junk {
			if r.in.queues["bilal"].find(refOf(f)) == nil { // the liar knows by what is postponed
				r.Host.After(0, func() { r.in.Received(r.a.path, f) })
			}
		}
		r.Run(milli)
		r.b.says(saved)
		r.wait(10*second, r.owners()...)
		r.Expect(r.in.count <= mostHeld, "%d letters are held", r.in.count)
	}
	r.has("saved")
}

func TestALetterThatDoesNotOpenStandsInForNoOtherOfItsBox(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	bilal.oneBox = true
	decoy, old, next := bilal.spoils(bilal.writes("decoy", broken)), bilal.writes("old"), bilal.writes("new", broken)
	r.a.says(decoy)
	r.wait(second, r.owners()...)
	r.takesInOrder(old, next)
	r.has("old", "new")
}

// A restored sender seals an old letter again, with its date, and then one that was written before it had the time.
func TestALostStoresMailMayLieBetweenTwoLettersThatAreMarkedAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	bilal.oneBox = true
	resealed, old := bilal.writes("resealed", broken, again), bilal.writes("old")
	r.wait(10 * second)
	r.a.says(resealed)
	r.wait(second, r.owners()...)
	r.takesInOrder(old, bilal.writes("new", broken, again, after(resealed)))
	r.has("resealed", "old", "new")
}

func TestEachStretchThatALiveCopyTakesIsAGap(t *testing.T) {
	r := start(t)
	r.a.says(&wire.Twin{})
	r.b.says(&wire.Twin{})
	bilal := r.writer("bilal")
	for i := range 3 {
		taken := bilal.writes(fmt.Sprint("lost ", i))
		r.a.says(bilal.writes(fmt.Sprint(i), follows(taken)))
		ack := answerBy(r.Identity, wire.Acked, "bilal", taken.Letter.ID, r.in.serials.last+100)
		r.a.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: ack}}})
		r.wait(second, r.owners()...)
		r.Expect(len(r.in.Gaps()) == i+1, "after %d losses the gaps are %v", i+1, r.in.Gaps())
	}
	r.has("0", "1", "2")
}

// Its card does not show that it replaces another, as after a disowning.
func TestANewPhoneTakesNoRepeatBeforeItKnowsWhetherItReplacesAnother(t *testing.T) {
	r := newRig(t)
	r.connect()
	former, formerCard := r.Enrol(r.Identity.Name, 1)
	f := r.writer("bilal").writes("had", again)
	r.a.says(&wire.Shown{}, f)
	r.b.says(&wire.Shown{Replaces: true})
	r.c.says(&wire.Shown{Replaces: true})
	counted := wire.KeptAnswer{Answer: answerBy(former, wire.Acked, "bilal", f.Letter.ID, 7), Counts: true}
	for _, o := range r.owners() {
		o.replies(wire.Reply{Cards: [][]byte{formerCard.Bytes()}, Answers: []wire.KeptAnswer{counted}})
	}
	r.has()
	r.Expect(r.a.answers(f.Letter.ID) != nil, "the repeat has no ack")
}
