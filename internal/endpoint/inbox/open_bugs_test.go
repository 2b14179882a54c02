package inbox

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownALiarBesideASilentOwnerCannotHoldMailWithABody(t *testing.T) {
	known.Bug(t, "A liar beside a silent relay can hold a restored sender's mail for hours", "the later letter still waits")
	r := start(t)
	list, holders := bodyBeforeABreak(r)
	liar, honest := holders[0], holders[1]
	liar.chunkTime = 6 * second
	for end := r.Now() + timers.LongestLag + 2*timers.LongestHold; r.Now() < end; r.wait(100 * milli) {
		liar.replies(list)
		liar.serve(blob.PageChunks)
		honest.replies(list)
		honest.serve(0)
	}
	r.Expect(r.placeOfNew() >= 0, "the later letter still waits")
}

func TestKnownAPositionAndItsIDAreVoidInAnInboxThatHadOtherMail(t *testing.T) {
	known.Bug(t, "Reading on with `after_id` can skip a message", "the other copy's position gives <nil>")
	lost, r := start(t), start(t)
	for each, first := range map[*rig]string{lost: "one", r: "other"} {
		bilal := each.writer("bilal")
		each.a.says(bilal.writes(first))
		each.a.says(bilal.writes("two"))
	}
	kept := lost.in.List(0, 2)[1]
	err := r.in.CheckPosition(kept.Pos, kept.ID)
	r.Expect(errors.Is(err, report.ErrVoidPosition), "the other copy's position gives %v", err)
}

// The store is a copy that was put back by hand, so it has forgotten the letter and does not know that it went back.
func TestKnownAReplayIsMarkedThoughOnlyALiarAnswersAtAStart(t *testing.T) {
	known.Bug(t, "A folder that is put back by hand can show a replay unmarked", "the replay is shown with no mark")
	r := start(t)
	replayed := r.writer("bilal").writes("replayed")
	r.connect()
	r.a.says(new(wire.Shown), replayed)
	r.wait(2 * timers.SecondGreeting)
	r.b.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "bilal", replayed.Letter.ID, r.a.greeting().Leaps[0].First)}})
	for _, m := range r.in.List(0, 1) {
		r.Expect(m.MayRepeat, "the replay is shown with no mark")
	}
}
