package outbox

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestSavedTakesTwoOwnersReceiptsForEachLetter(t *testing.T) {
	r := start(t)
	letters := r.write("one", "two", "three")
	r.vouchFor(letters[2], 0, 0)
	r.vouchFor(letters[1], 0, 2)
	r.wantStates(queued, saved, queued)
	offer := await[*wire.Offer](r, 0)
	r.Expect(offer.Unsaved && slices.Equal(offer.Refs, []wire.Ref{refOf(letters[0])}), "the offer is of %v", offer.Refs)
	r.vouchFor(letters[0], 0, 2)
	r.wantStates(saved, saved, queued)
	owners := r.Home().Relays
	r.Expect(slices.Equal(r.events[0].Relays, []string{owners[0].Name, owners[2].Name}), "the event names %v", r.events[0].Relays)
	r.crash()
	r.wantStates(saved, saved, queued)
}

func TestReceiptsWaitForAFreshnessProof(t *testing.T) {
	r := start(t)
	r.gate.unvouched = true
	r.vouchFor(r.write("text")[0], 0, 1)
	r.wantStates(queued)
	r.gate.unvouched = false
	r.CountReceipts()
	r.wantStates(saved)
}

func TestReceiptsDoNotPairAcrossAnOwnersRestart(t *testing.T) {
	rs := receipts{{given: true, stamps: proof.Stamps{1, 0}}, {given: true, stamps: proof.Stamps{0, 2}}}
	if rs.paired() {
		t.Error("receipts whose stamps differ make a pair")
	}
	rs[0].stamps = proof.Stamps{2, 0}
	if !rs.paired() {
		t.Error("receipts whose stamps agree make no pair")
	}
}

// The recipient has skipped the first, so owners take the third on the ack of the second.
func TestReceiptsBehindAnAckSaveNoEarlierLetter(t *testing.T) {
	r := start(t)
	letters := r.write("one", "two", "three")
	r.answer(r.bilal, wire.Acked, letters[1])
	r.vouchFor(letters[2], 0, 1, 2)
	r.wantStates(queued, delivered, saved)
	carried := &wire.Receipts{Ref: refOf(letters[2]), Vouches: []wire.Vouch{r.receipt(refOf(letters[2]), 0), r.receipt(refOf(letters[2]), 1)}}
	covered := r.CoveredByCarried([]*wire.Receipts{carried})
	r.Expect(slices.Equal(covered, []wire.ID{letters[2].Letter.ID}), "a pouch's receipts for one letter cover %d", len(covered))
	r.crash()
	r.wantStates(queued, delivered, saved)
	r.Expect(await[*wire.Offer](r, second).Unsaved, "the next run takes the first for saved")
}

func TestLettersBeforeOneThatAPouchHasPostedDoNotFillTheNext(t *testing.T) {
	r := start(t)
	letters := r.write("one", "two", "three")
	r.Note(letters[1].Letter.ID, report.Whereabouts{Place: report.AtRelays})
	for range 2 {
		r.Expect(r.WasAtRelays(letters[0].Letter.ID) && !r.WasAtRelays(letters[2].Letter.ID), "the third is not packed first")
		r.Expect(r.List(0, 1)[0].Where.Place != report.AtRelays, "the first is shown as at the relays")
		r.crash()
	}
}

func TestAFalseAckIsDisputedAndDeliversNothing(t *testing.T) {
	r := start(t)
	ack := r.bilal.sign(wire.Acked, refOf(r.write("text")[0]))
	ack.Sig[0]++
	r.hear(&wire.Delivered{Answer: ack})
	r.Expect(await[*wire.Dispute](r, 0).OfAnswer, "the dispute is not of an answer")
	r.wantStates(queued)
}

func TestAnAckDeliversOnlyItsOwnMessageAndTheLostOnesAreChased(t *testing.T) {
	r := start(t)
	letters := r.saveMany(2)
	r.answer(r.bilal, wire.Acked, letters[1])
	r.wantStates(saved, delivered)
	offer := await[*wire.Offer](r, 3*second)
	r.Expect(slices.Equal(offer.Refs, []wire.Ref{refOf(letters[0])}), "the offer is of %v", offer.Refs)
}

// saveMany has so many texts saved, and returns their letters.
func (r *rig) saveMany(count int) (letters []*wire.Upload) {
	for i := range count {
		letters = append(letters, r.write(fmt.Sprint(i))...)
		r.vouchFor(letters[i], 0, 1)
	}
	return letters
}

func TestAPollNamesTwoLettersAndGoesOnWhileAcksCome(t *testing.T) {
	r := start(t)
	r.saveMany(60)
	var sizes []int
	for offers := []*wire.Offer{await[*wire.Offer](r, 10*second)}; len(offers) > 0; offers = only[*wire.Offer](r.sent()) {
		sizes = append(sizes, len(offers[0].Refs))
		for _, ref := range offers[0].Refs {
			r.hear(&wire.Delivered{Answer: r.bilal.sign(wire.Acked, ref)})
		}
		for began, s := r.Now(), r.streams["bilal"]; s.offer != nil && s.offer.followUp.IsSet(); r.Run(second / 1000) {
			r.Expect(r.Now() < began+second, "the next offer waits for over a second")
		}
	}
	r.Expect(slices.Equal(sizes, []int{2, 4, 16, 24, 14}), "the offers had %v letters", sizes)
	r.wantStates(slices.Repeat([]report.State{delivered}, 60)...)
}

// ackOfRun acknowledges the last of some letters, as a phone does that has taken just those in a row.
func (p phone) ackOfRun(letters ...*wire.Upload) *wire.Delivered {
	a := p.sign(wire.Acked, refOf(letters[len(letters)-1]))
	for sum, i := letters[0].Letter.ID, 1; i < len(letters); i++ {
		sum = letter.ExtendRun(sum, letters[i].Letter.ID)
		a.RunSum = sum
	}
	letter.SignAnswer(p.Key, &a)
	return &wire.Delivered{Answer: a}
}

func TestAnAckCoversOnlyTheLettersInItsSum(t *testing.T) {
	r := start(t)
	l := r.saveMany(6)
	r.hear(r.bilal.ackOfRun(l[0], l[2], l[3], l[4], l[5]))
	r.wantStates(saved, saved, saved, saved, saved, delivered)
	forged := r.bilal.ackOfRun(l[4])
	forged.Answer.RunSum = r.bilal.ackOfRun(l[:5]...).Answer.RunSum
	r.hear(forged)
	r.hear(r.bilal.ackOfRun(l[:2]...))
	r.wantStates(delivered, delivered, saved, saved, saved, delivered)
	r.crash()
	r.hear(r.bilal.ackOfRun(l[:4]...))
	r.wantStates(delivered, delivered, delivered, delivered, saved, delivered)
}

func (r *rig) want(offer *wire.Offer, seat int, refs ...wire.Ref) {
	f := &wire.Want{From: "amina", To: "bilal", Refs: refs}
	f.Vouches = []wire.Vouch{{Seat: seat, Proof: r.pair(seat).Want(f, offer.Nonce)}}
	r.hear(f)
}

func TestSavedLettersGoUpAgainOnlyForTwoOwnersAndWithTheAckBefore(t *testing.T) {
	r := start(t)
	letters := r.saveMany(4)
	r.answer(r.bilal, wire.Acked, letters[0])
	r.crash()
	offer := await[*wire.Offer](r, second)
	r.want(offer, 0, offer.Refs...)
	r.want(offer, 0, offer.Refs...)
	r.Expect(len(r.uploads()) == 0, "one owner's want is served")
	r.want(offer, 1, offer.Refs...)
	again := r.uploads()
	r.wantChain(again, 3)
	before := again[0].Before
	r.Expect(refOf(again[0]) == refOf(letters[1]) && before != nil && before.Ref.ID == letters[0].Letter.ID, "the first to go again is %+v", again[0])
}

func TestOwnersThatLackOnlyTheLastOfferedLetterGetThoseThatTheOfferSkipped(t *testing.T) {
	r := start(t)
	letters := r.saveMany(4)
	offer := await[*wire.Offer](r, 10*second)
	r.want(offer, 1, offer.Refs[1])
	r.want(offer, 2, offer.Refs[1])
	r.wantChain(append(letters[:1], r.uploads()...), 4)
}

func TestALetterWithNoneBeforeItFollowsTheNewestThatItsKeyAcknowledged(t *testing.T) {
	r := start(t)
	letters := r.write("one", "two")
	r.answer(r.bilal, wire.Acked, letters[1])
	r.answer(r.bilal, wire.Acked, letters[0])
	r.crash()
	next := r.write("next")[0]
	r.Expect(next.Letter.Follows == letters[1].Letter.ID.Short(), "the next letter follows %x", next.Letter.Follows)
	r.answer(r.bilal, wire.Acked, next)
	r.enrol(2)
	first := r.write("to the new phone")[0].Letter
	r.Expect(first.Follows == wire.ShortID{}, "the first letter to a new phone follows %x", first.Follows)
}

func TestSavedLettersGoUpForOneOwnerThatNewMailCannotDoWithout(t *testing.T) {
	r := start(t)
	letters := r.saveMany(2)
	next := r.write("next")[0]
	// Each offer is met by one owner's receipt, and by another's word that it has nothing.
	meet := func() []*wire.Upload {
		offer := await[*wire.Offer](r, 10*second)
		r.hear(&wire.Rejected{Ref: refOf(next), Reason: wire.Gap})
		r.want(offer, 2, offer.Refs...)
		return r.uploads()
	}
	r.Expect(len(meet()) == 1, "saved letters go again before the owner has proved that it lacks them")
	r.wantChain(meet(), len(letters)+1)
	for _, f := range letters {
		r.vouchFor(f, 0, 2)
	}
	for range 3 {
		r.Expect(len(meet()) == 1, "saved letters go again at once")
	}
}

func TestALetterWhoseRowIsLostIsSealedAgainHoweverOften(t *testing.T) {
	r := start(t)
	last := r.saveMany(1)[0]
	for range 3 {
		r.Store.Delete(rows.PositionKey(rows.SealedTable, 1))
		offer := await[*wire.Offer](r, 30*second)
		r.want(offer, 0, offer.Refs...)
		r.want(offer, 1, offer.Refs...)
		next := r.uploads()[0]
		r.Expect(next.Letter.ID == last.Letter.ID, "the letter has become %+v", next.Letter)
		r.vouchFor(next, 0, 1)
		last = next
	}
	r.wantStates(saved)
}

func TestWantsForAnEarlierOfferBringNoSavedLetter(t *testing.T) {
	r := start(t)
	r.saveMany(1)
	earlier := await[*wire.Offer](r, 30*second)
	await[*wire.Offer](r, 30*second)
	r.want(earlier, 0, earlier.Refs...)
	r.want(earlier, 1, earlier.Refs...)
	r.Expect(len(r.uploads()) == 0, "a relay can have saved letters sent again by replaying wants")
}

func TestReceiptsForAnEarlierSealingSaveNothing(t *testing.T) {
	r := start(t)
	first := r.write("text")[0]
	r.answer(r.bilal, wire.Refused, first)
	r.wantChain(r.uploads(), 1)
	r.vouchFor(first, 0, 1)
	r.Expect(!r.parts.Links.Suspicious(), "late receipts are taken for false ones")
	r.wantStates(queued)
}

// Owners take a letter on its tags, and drop it when they find its signature false.
func TestALetterThatWasSignedFalselyIsNotUploadedAgain(t *testing.T) {
	r := start(t)
	faulty := r.saveMany(1)[0].Letter
	faulty.Sig[0]++
	r.waiting[1].ref = letter.RefOf(&faulty)
	r.waiting[1].putLetter(r.Store, wire.Marshal(nil, &faulty))
	offer := await[*wire.Offer](r, 30*second)
	r.want(offer, 0, offer.Refs...)
	r.want(offer, 1, offer.Refs...)
	r.Expect(letter.Signed(r.key(), &r.uploads()[0].Letter), "the false letter has gone again")
}

func TestAnAckDoesNotPutOffTheRetryOfLettersWhosePathIsGone(t *testing.T) {
	r := start(t)
	letters, lead := r.write("one", "two"), r.parts.Links.Lead()
	r.parts.Links.Close(lead)
	r.PathsLost([]*links.Path{lead})
	r.answer(r.bilal, wire.Acked, letters[0])
	again := r.uploads()
	r.Expect(len(again) == 1 && refOf(again[0]) == refOf(letters[1]), "%d letters have gone again at once", len(again))
}

// A lost store has sent the letters, and this one has only sealed them.
func TestAMessageThatAnAckCoversCannotBeCancelled(t *testing.T) {
	r := start(t)
	l := r.write("one", "two")
	r.waiting[1].left, r.waiting[2].left = false, false
	r.hear(r.bilal.ackOfRun(l...))
	r.Expect(r.cancel(1) == report.ErrLeft, "a delivered message was cancelled")
	r.wantStates(delivered, delivered)
}
