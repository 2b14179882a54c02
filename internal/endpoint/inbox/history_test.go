package inbox

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestARestartIsNoRollbackThoughTheOwnersShowItsAnswers(t *testing.T) {
	r := start(t)
	r.a.says(r.writer("bilal").writes("one"))
	var made []wire.Answer
	for _, f := range envtest.Sent[*wire.Acknowledge](r.a.link) {
		made = append(made, f.Answer)
	}
	r.Expect(len(made) == 2 && made[0].Ref.ID.IsMark() && made[0].Serial < made[1].Serial, "the answers are %v", made)
	r.restart()
	r.a.says(&wire.Shown{Answers: made})
	r.Expect(!r.in.History().Restored() && r.in.History().Breaks() == 0, "the device thinks that it went back")
}

func TestEachSignOfALostStoreIsBelievedOnceAndOnlyIfSigned(t *testing.T) {
	signs := map[string]func(g *wire.Greeting) (wire.ID, wire.Serial){
		"in a leap":      func(g *wire.Greeting) (wire.ID, wire.Serial) { return wire.ID{}, g.Leaps[0].Last },
		"above the last": func(g *wire.Greeting) (wire.ID, wire.Serial) { return wire.ID{}, g.Serial + 1<<40 },
		"an unknown id":  func(g *wire.Greeting) (wire.ID, wire.Serial) { return wire.ID{1}, g.Leaps[0].First - 1 },
		"the highest":    func(*wire.Greeting) (wire.ID, wire.Serial) { return wire.ID{}, wire.MaxSerial },
	}
	for name, sign := range signs {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			r.connect()
			id, serial := sign(r.a.greeting())
			lost := answerBy(r.Identity, wire.Acked, "bilal", id, serial)
			forged := lost
			forged.Day++
			r.a.says(&wire.Shown{Answers: []wire.Answer{forged}})
			r.Expect(r.wentBacks == 0, "a false answer was believed")
			r.b.says(&wire.Shown{Answers: []wire.Answer{lost}})
			r.connect()
			r.c.says(&wire.Shown{Answers: []wire.Answer{lost}})
			r.Expect(r.wentBacks == 1 && r.in.History().Restored() && r.in.History().Breaks() == 1, "it went back %d times", r.wentBacks)
			r.Expect(r.c.greeting().Serial < wire.MaxSerial-1<<40, "too few serials are left")
		})
	}
}

func TestALeapIsKeptUntilAllThreeOwnersHaveClearedIt(t *testing.T) {
	r := start(t)
	r.connect()
	first := r.a.greeting().Leaps
	r.a.says(&wire.Shown{Cleared: first})
	r.Expect(r.a.answers(wire.MarkOf(r.a.greeting().Start)) != nil, "the start has left no mark")
	r.b.says(&wire.Shown{Cleared: first})
	silent := r.c.path.Relay().Key
	r.connect()
	for _, o := range r.owners() {
		r.Expect(slices.Contains(o.greeting().Leaps, first[0]) == (o.path.Relay().Key == silent), "an owner is asked about %v", o.greeting().Leaps)
	}
}

func TestManyStartsOutOfReachForgetNoLeap(t *testing.T) {
	r := start(t)
	r.connect()
	inFirst := r.a.greeting().Leaps[0].First
	for range 3 * mostLeaps {
		r.connect()
	}
	leaps := r.a.greeting().Leaps
	r.Expect(len(leaps) == mostLeaps && leaps[0].Has(inFirst), "the leaps are %v", leaps)
}

func TestAPhoneThatWentBackAsksBeforeItTakesAndReportsTheGapFirst(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.a.says(bilal.writes("one"))
	had, lacked := bilal.writes("two"), bilal.writes("three")
	r.goBack()
	r.a.says(had, lacked)
	r.a.replies(wire.Reply{})
	r.b.replies(wire.Reply{})
	r.has("one")
	lost := answerBy(r.Identity, wire.Acked, "bilal", had.Letter.ID, r.a.greeting().Leaps[0].First+1)
	r.c.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: lost}}})
	r.wait(second, r.owners()...)
	r.has("one", "three")
	gaps := r.in.Gaps()
	r.Expect(len(gaps) == 1 && gaps[0].From == "bilal" && gaps[0].After == 1 && !gaps[0].Unsure, "the gaps are %v", gaps)
	r.Expect(r.a.answers(had.Letter.ID) != nil, "the repeat has no ack")

	r.wait(timers.WaryMargin + 10*second)
	asked := len(envtest.Sent[*wire.Ask](r.a.link))
	r.a.says(bilal.writes("four"))
	r.has("one", "three", "four")
	r.a.says(bilal.writes("five", again))
	r.has("one", "three", "four")
	r.Expect(len(envtest.Sent[*wire.Ask](r.a.link)) == asked+1, "only the letter that is marked again should be asked about")
}

func TestALetterThatFollowsAnUnknownIDShowsTheGapWithNoOtherSign(t *testing.T) {
	for _, remembered := range []bool{true, false} {
		r := start(t)
		bilal := r.writer("bilal")
		one, lost := bilal.writes("one"), bilal.writes("lost")
		r.a.says(one, bilal.writes("two"), bilal.writes("three", follows(one)))
		r.has("one", "two", "three")
		r.a.says(bilal.writes("four", follows(lost)))
		r.has("one", "two", "three")
		if remembered {
			ack := answerBy(r.Identity, wire.Acked, "bilal", lost.Letter.ID, r.a.greeting().Serial+100)
			r.c.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: ack}}})
		}
		r.wait(second, r.owners()...)
		r.has("one", "two", "three", "four")
		gaps := r.in.Gaps()
		r.Expect(len(gaps) == 1 && gaps[0].After == 3 && gaps[0].Unsure != remembered, "the gaps are %v", gaps)
		r.Expect(r.in.History().Restored() == remembered, "only the device's own ack shows that it went back")
	}
}

func TestAGapIsSuspectedIfBothEndsBrokeOffAndNoOwnerRemembers(t *testing.T) {
	r := start(t)
	r.goBack()
	carmen := r.writer("carmen")
	r.a.says(r.writer("bilal").writes("one", broken), carmen.writes("first"), carmen.writes("second", broken))
	r.wait(second, r.owners()...)
	gaps := r.in.Gaps()
	r.Expect(len(gaps) == 1 && gaps[0].From == "bilal" && gaps[0].Unsure, "the gaps are %v", gaps)
}

func photo(text string) (label.Label, wire.Blob) {
	file := label.Attachment{Name: "photo", Secret: blob.Secret{Blob: wire.Blob{Size: 5000}}}
	copy(file.Blob.ID[:], text)
	return label.Label{Data: []byte(text), Fields: label.Fields{label.Attach([]label.Attachment{file})}}, file.Blob
}

func TestAFormerPhonesAckNeedsTwoOwnersAndTheAcksOfItsFiles(t *testing.T) {
	for name, c := range map[string]struct {
		owners                int
		counts, claim, forged bool
		madeUpKey, shown      bool
	}{
		"a made-up key":    {owners: 3, counts: true, claim: true, madeUpKey: true, shown: true},
		"all of that":      {owners: 2, counts: true, claim: true},
		"one owner":        {owners: 1, counts: true, claim: true, shown: true},
		"not counted":      {owners: 3, claim: true, shown: true},
		"without its file": {owners: 3, counts: true, shown: true},
		"a false ack":      {owners: 3, counts: true, claim: true, forged: true, shown: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.connect()
			r.a.says(&wire.Shown{Replaces: true})
			r.Expect(r.in.History().Breaks() == 0, "one owner's word made it a replacement")
			r.b.says(&wire.Shown{Replaces: true})
			former, formerCard := r.Enrol(r.Identity.Name, 1)
			if c.madeUpKey {
				formerCard.Sig[0]++
			}
			bilal := r.writer("bilal")
			said, file := photo("look")
			f := bilal.seals(said, again)
			claim := letter.ClaimID(bilal.card.Key, f.Letter.ID, file)
			reply := wire.Reply{Cards: [][]byte{formerCard.Bytes()}}
			reply.Answers = []wire.KeptAnswer{{Answer: answerBy(former, wire.Acked, "bilal", f.Letter.ID, 7), Counts: c.counts}}
			if c.claim {
				reply.Answers = append(reply.Answers, wire.KeptAnswer{Answer: answerBy(former, wire.FileCame, "bilal", claim, 8), Counts: c.counts})
			}
			if c.forged {
				reply.Answers[0].Answer.Serial++
			}
			r.a.says(f)
			for _, o := range r.owners()[:c.owners] {
				o.replies(reply)
			}
			r.wait(second, r.owners()...)
			r.Expect((len(r.in.List(0, 9)) == 1) == c.shown && r.a.answers(f.Letter.ID) != nil, "the inbox has %v", r.in.List(0, 9))
			r.Expect(slices.Contains(r.a.answers(claim), wire.FileCame) != c.shown, "the claim's answers are %v", r.a.answers(claim))
		})
	}
}

func TestAPhoneThatWentBackKnowsAtOnceWhichFilesItHadAnswered(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	fetched, file := photo("fetched")
	awaited, _ := photo("awaited")
	f := bilal.seals(fetched)
	r.a.says(f, bilal.seals(awaited))
	r.goBack()
	claim := letter.ClaimID(bilal.card.Key, f.Letter.ID, file)
	r.Expect(slices.Contains(envtest.Sent[*wire.Ask](r.b.link)[0].IDs, claim), "the claim was not asked about")
	lost := answerBy(r.Identity, wire.FileCame, "bilal", claim, r.a.greeting().Leaps[0].First+1)
	r.b.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: lost}}})
	list := r.in.List(0, 2)
	r.Expect(list[0].Attachments[0].State == report.Lost && list[1].Attachments[0].State == report.Pending, "the inbox has %+v", list)
	r.c.says(&wire.ClaimNotice{From: "bilal", Sender: bilal.card.Key, Message: f.Letter.ID, Blob: file})
	r.Expect(slices.Equal(r.c.answers(claim), []wire.AnswerKind{wire.FileCame}), "the claim's answers are %v", r.c.answers(claim))
}

func TestANoticeEndsNoClaimThatIsAwaitedOrWhoseMessageIsUnknown(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	said, file := photo("look")
	f := bilal.seals(said)
	notice := &wire.ClaimNotice{From: "bilal", Sender: bilal.card.Key, Message: f.Letter.ID, Blob: file}
	claim := letter.ClaimID(bilal.card.Key, f.Letter.ID, file)
	r.a.says(notice, f, notice)
	r.Expect(r.a.answers(claim) == nil, "the claim was answered")
	r.do(func() { r.Expect(r.in.Files().Decline(1, 0) == nil, "it cannot be declined") })
	r.Expect(slices.Equal(r.a.answers(claim), []wire.AnswerKind{wire.FileMissed}), "the claim's answers are %v", r.a.answers(claim))
}

func TestOnlyTwoOwnersMakeADeviceThinkThatItRunsTwice(t *testing.T) {
	r := start(t)
	r.a.says(&wire.Twin{}, &wire.Twin{})
	r.Expect(!r.in.History().Copied(), "one owner was enough")
	r.b.says(&wire.Twin{})
	r.Expect(r.in.History().Copied(), "two were not")
}

func TestPositionsLeapToTheTimeAndTheLostOnesTakeNoID(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.a.says(bilal.writes("one"))
	before := r.date()
	r.goBack()
	r.a.says(bilal.writes("two"))
	r.wait(second, r.owners()...)
	list := r.in.List(0, 2)
	r.Expect(list[1].Pos > uint64(before) && list[1].Pos < uint64(r.date()), "the next position is %d", list[1].Pos)
	r.Expect(r.in.CheckPosition(1, list[0].ID) == nil && r.in.CheckPosition(5, "") == nil, "a position from which nothing is skipped is void")
	r.Expect(errors.Is(r.in.CheckPosition(5, list[0].ID), report.ErrVoidPosition), "a position that was never given takes an id")
}

func TestPositionsAreVoidIfMailCameBeforeTheSign(t *testing.T) {
	r := start(t)
	r.connect()
	r.a.says(r.writer("bilal").writes("one"))
	r.wait(timers.SecondGreeting + second)
	r.b.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "amina", wire.ID{}, r.a.greeting().Leaps[0].First)}})
	r.Expect(errors.Is(r.in.CheckPosition(5, ""), report.ErrVoidPosition), "a script at a lost position would skip the message")
}

// Two rigs have the same keys, so each is a copy of the other that has gone on unseen.
func TestACursorIsVoidInAnInboxThatHadOtherMailBeforeIt(t *testing.T) {
	lost, r := start(t), start(t)
	for each, middle := range map[*rig]string{lost: "two", r: "other"} {
		bilal := each.writer("bilal")
		for _, text := range []string{"one", middle, "three"} {
			each.a.says(bilal.writes(text))
		}
	}
	theirs, own := lost.in.List(0, 3), r.in.List(0, 3)
	if theirs[2].ID != own[2].ID {
		t.Fatal("the copies should have one id at one position")
	}
	check := func() {
		t.Helper()
		_, err := r.in.CheckCursor(theirs[2].Cursor)
		r.Expect(errors.Is(err, report.ErrVoidPosition), "the other copy's cursor gives %v", err)
		for want, cursor := range map[uint64]string{1: theirs[0].Cursor, 3: own[2].Cursor} {
			pos, err := r.in.CheckCursor(cursor)
			r.Expect(pos == want && err == nil, "a good cursor gives %d, %v", pos, err)
		}
	}
	check()
	r.do(func() { r.in.Delete(3, func(bool) {}) })
	r.restart()
	check()
	_, err := r.in.CheckCursor("12")
	r.Expect(errors.Is(err, report.ErrBadCursor), "nonsense gives %v", err)
}

func TestEachStandbyGoesOnAboveOneThatNobodyHeardOf(t *testing.T) {
	var used uint64
	for i := range 30 {
		r := start(t)
		r.Run(time.Duration(i) * second)
		r.do(func() { r.in.History().Rewound(true) })
		r.restart()
		r.a.says(r.writer("bilal").writes("one"))
		r.wait(second, r.owners()...)
		r.has("one")
		r.Expect(r.in.Last() > used, "a standby goes on at %d, and the one before had reached %d", r.in.Last(), used)
		used = r.in.Last() + 1000
	}
}

func TestAFolderOfTheFirstReleaseLeapsOnceAndWarnsOfNothing(t *testing.T) {
	r := newRig(t)
	r.do(func() {
		r.Store.Put(rows.Converted.Key(), present)
		rows.LoadCounts(r.Store).NextInbox()
	})
	r.restart()
	bilal := r.writer("bilal")
	r.a.says(bilal.writes("one"))
	first := r.in.Last()
	r.restart()
	r.a.says(bilal.writes("two"))
	r.Expect(first > 1<<32 && r.in.Last() == first+1 && !r.in.History().Restored(), "its positions are %d and %d", first, r.in.Last())
}
