package outbox

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestALetterNamesTheLastOneThatIsUndelivered(t *testing.T) {
	r := start(t)
	letters := r.write("one", "two", "three")
	r.wantChain(letters, 3)
	r.Expect(letters[0].Letter.After.IsZero(), "the first letter names another")
	r.vouchFor(letters[2], 0, 1)
	for _, f := range letters {
		r.answer(r.bilal, wire.Acked, f)
	}
	next := r.write("four")[0].Letter
	r.Expect(next.After.IsZero() && next.Date > letters[2].Letter.Date, "after the deliveries a letter is %+v", next)
}

func TestOnlyANewMessageWithItsCardInHandCannotBeARepeat(t *testing.T) {
	r := connect(t)
	r.tellTime(3, 0)
	r.write("before the card")
	r.bilal = r.enrol(1)
	r.Expect(r.uploads()[0].Letter.Again, "a message from before the card is not marked")
	r.Expect(!r.write("with the card")[0].Letter.Again, "a new message is marked")

	r = start(t)
	r.gate.shut = true
	r.write("before the start")
	r.crash()
	r.gate.shut = false
	r.Resume()
	r.Expect(r.uploads()[0].Letter.Again, "a message from before the start is not marked")
}

func TestABreakLastsUntilANewMessageIsAcknowledged(t *testing.T) {
	r := start(t)
	r.gate.shut = true
	r.write("from the backup")
	r.crash()
	r.breaks, r.gate.shut = 1, false
	r.WentBack()
	r.Resume()
	noCancels := &wire.Reply{Question: r.marks.question.Question}
	for _, p := range r.parts.Links.Ranked() {
		r.Received(p, noCancels)
	}
	old := r.uploads()[0]
	r.Expect(old.Letter.Break && old.Letter.Date.Time().Sub(r.Host.Clock().Wall) > 4*second, "the first letter after a break is %+v", old.Letter)
	r.answer(r.bilal, wire.Acked, old) // the lost store's letter may have earned this
	fresh := r.write("new")[0]
	r.Expect(fresh.Letter.Break, "the ack of a repeat ends the break")
	r.answer(r.bilal, wire.Acked, fresh)
	r.crash()
	last := r.write("last")[0].Letter
	r.Expect(!last.Break && last.Date > fresh.Letter.Date, "the letter after that is %+v", last)
}

func TestDatesAreTheRelaysAndNotTheDevices(t *testing.T) {
	r := connect(t)
	r.bilal = r.enrol(1)
	r.tellTime(1, time.Hour)
	r.Expect(len(r.write("text")) == 0, "a letter leaves while one relay contradicts the clock")
	r.tellTime(2, time.Hour)
	ahead := r.uploads()[0].Letter.Date.Time().Sub(r.Host.Clock().Wall)
	r.Expect((ahead-time.Hour).Abs() < second, "the date is %v ahead of the device's clock", ahead)
}

func TestOneRelayThatBearsOutTheClockIsEnough(t *testing.T) {
	r := connect(t)
	r.bilal = r.enrol(1)
	r.tellTime(1, 0)
	letters := r.write("text")
	r.Expect(len(letters) == 1 && letters[0].Letter.Again, "with one relay the letters are %v", letters)
}

func TestADateThatWasGuessedTooHighIsForgotten(t *testing.T) {
	r := connect(t)
	r.bilal, r.breaks, r.undated = r.enrol(1), 1, true
	r.tellTime(1, 30*second)
	r.write("text")
	guess := await[*wire.Upload](r, 15*second)
	r.vouchFor(guess, 0, 1)
	r.wantStates(queued)
	r.sent()
	r.tellTime(2, 0)
	resealed := r.uploads()[0]
	next := resealed.Letter
	r.Expect(next.ID == guess.Letter.ID && next.Date < guess.Letter.Date.Add(-20*time.Second), "it is dated %v and then %v", guess.Letter.Date, next.Date)
	r.vouchFor(resealed, 0, 1)
	r.wantStates(saved)
}

func TestDatesDoNotStayAheadWithRelaysThatWereWrong(t *testing.T) {
	r := connect(t)
	r.tellTime(3, time.Hour)
	r.bilal = r.enrol(1)
	r.answer(r.bilal, wire.Acked, r.write("first")[0])
	r.tellTime(3, 0)
	ahead := r.write("next")[0].Letter.Date.Time().Sub(r.Host.Clock().Wall)
	r.Expect(ahead < 10*second, "the next date is %v ahead", ahead)
}

func TestAMessageCanBeCancelledUntilItsLetterLeaves(t *testing.T) {
	r := start(t)
	long := strings.Repeat("x", 4000)
	left := r.write(long, long+"a", long+"b", long+"c", long+"d") // the window holds back the last, which are sealed
	if len(left) > 3 {
		t.Fatalf("%d letters have left", len(left))
	}
	r.Expect(errors.Is(r.cancel(1), report.ErrLeft), "a letter that has left can be cancelled")
	r.Expect(r.cancel(4) == nil, "a letter that has not left can't be cancelled")
	for i := range 4 {
		r.vouchFor(left[i], 0, 1)
		left = append(left, r.uploads()...)
	}
	r.wantChain(left, 4)
	r.wantStates(saved, saved, saved, cancelled, saved)
}

func TestOnlyACleanStopKeepsASealedMessageCancellable(t *testing.T) {
	for _, clean := range []bool{true, false} {
		r := start(t)
		long := strings.Repeat("x", 4000)
		r.write(long, long+"a", long+"b", long+"c")
		if clean {
			r.Stop()
		}
		r.gate.shut = true
		r.crash()
		r.Expect((r.cancel(4) == nil) == clean, "after a stop that is clean (%v), the cancel does otherwise", clean)
	}
}

func TestNothingOfAStoreThatWentBackCanBeCancelled(t *testing.T) {
	r := start(t)
	r.gate.shut = true
	r.write("from the backup")
	r.crash()
	r.write("new")
	r.WentBack()
	r.crash()
	r.Expect(errors.Is(r.cancel(1), report.ErrLeft) && r.cancel(2) == nil, "the wrong message can be cancelled")
}

// A guess must not put a store's mail behind its successor's, nor a successor's ahead of the lost store's.
func TestAGuessGoesByTheEarlierClockUnlessABreakIsUndated(t *testing.T) {
	for _, c := range []struct {
		breaks      uint64
		undated     bool
		relay, want time.Duration // ahead of the device's clock
	}{
		{0, false, time.Hour, 0},
		{0, false, -time.Hour, -time.Hour},
		{1, false, time.Hour, breakLead},
		{1, true, time.Hour, time.Hour + breakLead},
		{1, true, -time.Hour, breakLead},
	} {
		r := connect(t)
		r.bilal, r.breaks, r.undated = r.enrol(1), c.breaks, c.undated
		r.tellTime(1, c.relay)
		r.write("text")
		ahead := await[*wire.Upload](r, 15*second).Letter.Date.Time().Sub(r.Host.Clock().Wall)
		r.Expect((ahead-c.want).Abs() < second, "with %+v the date is %v ahead", c, ahead)
	}
}

func TestARefusedLetterIsSealedOnceMoreAndThenAbandoned(t *testing.T) {
	r := start(t)
	first := r.saveMany(2)
	r.answer(r.bilal, wire.Refused, first[0])
	again := r.uploads()
	r.vouchFor(again[0], 0, 1)
	again = append(again, r.uploads()...)
	r.wantChain(again, 2)
	for i, f := range again {
		was := first[i].Letter
		r.Expect(f.Letter.ID == was.ID && f.Letter.Date == was.Date && f.Letter.Again && f.Letter.Box != was.Box, "letter %d has become %+v", i+1, f.Letter)
	}
	r.answer(r.bilal, wire.Refused, first[0]) // anybody can show that again
	r.wantStates(saved, saved)
	r.answer(r.bilal, wire.Refused, again[0])
	last := r.uploads()
	r.Expect(len(last) == 1 && last[0].Letter.After.IsZero(), "the letter behind it is now %v", last)
	r.wantStates(abandoned, saved)
}

// The recipient has passed over the first and acknowledged the second, so owners take the third without the first.
func TestASecondSealingIsSavedOnlyByItsOwnReceipts(t *testing.T) {
	r := start(t)
	first := r.saveMany(3)
	r.answer(r.bilal, wire.Refused, first[0])
	for _, f := range r.uploads()[1:] {
		r.vouchFor(f, 0, 1)
	}
	r.wantStates(queued, saved, saved)
}

func TestAMessageWhoseTextIsDamagedIsAbandonedAndHoldsUpNothing(t *testing.T) {
	r := start(t)
	r.gate.shut = true
	r.write("one", "two", "three")
	r.Store.Put(r.waiting[2].copyKey(), []byte("twO"))
	r.gate.shut = false
	r.Resume()
	r.wantChain(r.uploads(), 2)
	r.wantStates(queued, abandoned, queued)
}

func TestNoLetterLeavesBehindABodyThatIsNotSaved(t *testing.T) {
	r := start(t)
	r.Send(noPost, "bilal", make([]byte, 10_000), report.Terms{}, func(report.Outgoing, error) {})
	r.Send(noPost, "bilal", []byte("next"), report.Terms{}, func(report.Outgoing, error) {})
	r.settle()
	frames := r.sent()
	body, claim := only[*wire.Upload](frames)[0], only[*wire.OfferClaim](frames)[0].Claim
	r.vouchFor(body, 0, 1)
	r.Expect(len(r.uploads()) == 0, "a letter leaves behind the body")
	r.wantStates(queued, queued)
	ref := letter.ClaimRef(r.key(), &claim)
	for seat := range 2 {
		r.hear(&wire.ClaimStatus{Claim: ref.ID, State: wire.ClaimHeld, Vouch: r.receipt(ref, seat)})
	}
	r.wantChain(append([]*wire.Upload{body}, r.uploads()...), 2)
	r.wantStates(saved, queued)

	r.answer(r.bilal, wire.Acked, body)
	r.wantStates(saved, queued)
	r.hear(&wire.Delivered{Answer: r.bilal.sign(wire.FileCame, ref)})
	r.wantStates(delivered, queued)
}

func TestAConvertedMessageKeepsItsIDAndStateAndMayBeARepeat(t *testing.T) {
	r := start(t)
	row := rows.Message{ID: proof.MessageID{1, 2, 3}, Peer: "bilal", Size: 3}
	Convert(r.Store, r.key(), Converted{Pos: r.parts.Counts.NextOutbox(), Message: row, Text: []byte("old"), Saved: true})
	r.crash()
	f := await[*wire.Upload](r, second)
	r.wantStates(saved)
	r.Expect(f.Letter.Again && r.List(0, 1)[0].ID == "0102030000000000", "it is %+v", r.List(0, 1))
	r.answer(r.bilal, wire.Acked, f)
	r.wantStates(delivered)
}

func TestASalvageNeedsOneOfAMessagesTwoRows(t *testing.T) {
	r := start(t)
	first := r.write("one", "two", "three")
	r.Store.Delete(rows.PositionKey(rows.WaitingTable, 1))
	r.Store.Delete(rows.PositionKey(rows.SealedTable, 2))
	r.stopped = true
	New(r.Env, r.parts).Salvage()
	r.crash()
	again := r.uploads()
	r.wantChain(again, 3)
	for i, f := range again {
		r.Expect(f.Letter.ID == first[i].Letter.ID && f.Letter.Date == first[i].Letter.Date && f.Letter.Again, "letter %d has become %+v", i+1, f.Letter)
	}
}

func TestManyLettersThatCanAllLeaveAtOnceAreSealedInSeveralTurns(t *testing.T) {
	r := start(t)
	r.gate.shut = true
	const names = 600
	for i := range names {
		p := r.enrolAs(fmt.Sprint("staff", i), 1)
		r.Send(noPost, p.Name, []byte("alert"), report.Terms{}, func(report.Outgoing, error) {})
	}
	countSealed := func() (count int) {
		for _, m := range r.waiting {
			if m.stage == sealed {
				count++
			}
		}
		return count
	}
	r.gate.shut = false
	r.Resume()
	first := countSealed()
	r.settle()
	r.Expect(first < names && countSealed() == names, "%d are sealed at once, and %d in the end", first, countSealed())
}

func TestAMessageBehindAnUnsavedBodyCanBeCancelledAfterACrash(t *testing.T) {
	r := start(t)
	r.write(string(make([]byte, 10_000)), "next")
	r.crash()
	r.Expect(r.cancel(2) == nil, "it can't be cancelled")
}

func TestALetterThatHasNotLeftTellsOfABreakThatIsFoundMeanwhile(t *testing.T) {
	r := start(t)
	r.Send(noPost, "bilal", []byte("text"), report.Terms{}, func(report.Outgoing, error) {})
	r.breaks = 1
	r.WentBack()
	letters := r.uploads()
	r.Expect(len(letters) == 1 && letters[0].Letter.Break, "the letters are %v", letters)
}

func TestNoLetterLeavesBeforeItIsOnDisk(t *testing.T) {
	r := start(t)
	r.Send(noPost, "bilal", []byte("text"), report.Terms{}, func(report.Outgoing, error) {})
	r.CountReceipts() // or any other event that gives the stream a turn
	r.Expect(len(only[*wire.Upload](r.sent())) == 0, "it has left before its sync")
	r.wantChain(r.uploads(), 1)
}

func TestAGuessedDateIsSavedOnlyOnceASecondRelayBearsItOut(t *testing.T) {
	r := connect(t)
	r.bilal, r.breaks, r.undated = r.enrol(1), 1, true
	r.tellTime(1, time.Hour)
	r.write("text")
	r.vouchFor(await[*wire.Upload](r, 15*second), 0, 1)
	r.wantStates(queued)
	r.tellTime(2, time.Hour)
	r.FollowClocks()
	r.Expect(len(r.uploads()) == 0, "a date that was right is sealed again")
	r.wantStates(saved)
}

func TestALetterAfterABreakSaysWhetherRelaysTimedIt(t *testing.T) {
	for relays, want := range map[int]letter.Timing{1: letter.Guessed, 2: letter.Timed} {
		r := connect(t)
		r.bilal, r.breaks, r.undated = r.enrol(1), 1, true
		r.tellTime(1, 0)
		r.write("text")
		r.tellTime(relays, 0)
		_, timing := letter.Writing(&await[*wire.Upload](r, 15*second).Letter)
		r.Expect(timing == want, "with %d relays its timing is %d", relays, timing)
	}
}

func TestNoClockPutsAMessageBeforeOneThatWasCancelled(t *testing.T) {
	r := start(t)
	r.gate.shut = true
	r.write("order", "correction")
	ordered := r.waiting[1].writtenAt
	r.waiting[2].writtenAt, r.waiting[2].byOwnClock = ordered.Add(-time.Hour), true
	r.Expect(r.cancel(1) == nil, "the order can't be cancelled")
	r.gate.shut = false
	r.Resume()
	r.Expect(r.uploads()[0].Letter.Written() > ordered, "a backup's copy of the order would pass for newer than its correction")
}

func TestNothingIsSavedBehindABodyWhoseOwnersHaveLostItsLetter(t *testing.T) {
	r := start(t)
	r.Send(noPost, "bilal", make([]byte, 10_000), report.Terms{}, func(report.Outgoing, error) {})
	r.settle()
	frames := r.sent()
	body, claim := only[*wire.Upload](frames)[0], only[*wire.OfferClaim](frames)[0].Claim
	vouchForBody := func() {
		ref := letter.ClaimRef(r.key(), &claim)
		for seat := range 2 {
			r.hear(&wire.ClaimStatus{Claim: ref.ID, State: wire.ClaimHeld, Vouch: r.receipt(ref, seat)})
		}
	}
	r.vouchFor(body, 0, 1)
	vouchForBody()
	offer := await[*wire.Offer](r, 30*second)
	r.want(offer, 0, offer.Refs...)
	r.want(offer, 1, offer.Refs...)
	r.vouchFor(r.uploads()[0], 0, 1)
	r.vouchFor(r.write("next")[0], 0, 1)
	r.wantStates(saved, queued)
	vouchForBody()
	r.wantStates(saved, saved)
}
