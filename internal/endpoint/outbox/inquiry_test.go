package outbox

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// reply has an owner say that it counts some of the first phone's answers.
func (r *rig) reply(ask *wire.Ask, seat int, answers ...wire.Answer) {
	r.replyWith(r.bilal.card, ask, seat, answers...)
}

func (r *rig) replyWith(signer *card.Card, ask *wire.Ask, seat int, answers ...wire.Answer) {
	f := &wire.Reply{Question: ask.Question, Cards: [][]byte{signer.Bytes()}}
	for _, a := range answers {
		f.Answers = append(f.Answers, wire.KeptAnswer{Answer: a, Counts: true})
	}
	f.Vouches = []wire.Vouch{{Seat: seat, Proof: r.pair(seat).Reply(ask, f)}}
	r.hear(f)
}

func TestAReplacementIsSentWhatTwoOwnersDoNotCallTaken(t *testing.T) {
	r := start(t)
	letters := r.saveMany(3)
	next := r.enrol(2)
	ask := await[*wire.Ask](r, second)
	taken, stolen := r.bilal.sign(wire.Acked, refOf(letters[0])), r.bilal.sign(wire.Acked, refOf(letters[1]))
	r.hear(&wire.Delivered{Answer: stolen})
	r.reply(ask, 0, taken, stolen)
	r.reply(ask, 0, taken, stolen)
	r.reply(ask, 1, taken)
	r.Expect(len(r.uploads()) == 0, "letters leave while two owners differ")
	r.wantStates(saved, saved, saved)

	r.reply(ask, 2, taken)
	again := r.uploads()
	r.wantChain(again, 2)
	r.wantStates(delivered, queued, queued)
	l := again[0].Letter
	r.Expect(l.ToKey == next.KeyID() && l.Again && l.After.IsZero() && l.Date == letters[1].Letter.Date, "the first for the new phone is %+v", l)
}

func TestTwoOwnersThatDifferWaitForTheThirdOnlySoLong(t *testing.T) {
	r := start(t)
	letters := r.saveMany(1)
	r.enrol(2)
	ask := await[*wire.Ask](r, second)
	r.reply(ask, 0, r.bilal.sign(wire.Acked, refOf(letters[0])))
	r.reply(ask, 1)
	for began := r.Now(); len(r.uploads()) == 0; r.Run(second) {
		if r.Now() > began+thirdOwnerWait+10*second {
			t.Fatal("nothing is sealed for the new phone")
		}
	}
	r.wantStates(queued)
}

func TestTheWaitForTheThirdOwnerEndsThoughEveryRunIsShorter(t *testing.T) {
	r := start(t)
	letters := r.saveMany(1)
	r.enrol(2)
	for range 4 {
		ask := await[*wire.Ask](r, second)
		r.reply(ask, 0, r.bilal.sign(wire.Acked, refOf(letters[0])))
		r.reply(ask, 1)
		for range thirdOwnerWait / second / 3 {
			if r.Run(second); len(r.uploads()) > 0 {
				return
			}
		}
		r.crash()
	}
	t.Fatal("nothing is sealed for the new phone")
}

func TestOwnersThatHaveRepliedAreSeldomAskedAgainForTheThirdsSake(t *testing.T) {
	r := start(t)
	letters := r.saveMany(1)
	r.enrol(2)
	ask := await[*wire.Ask](r, second)
	r.reply(ask, 0, r.bilal.sign(wire.Acked, refOf(letters[0])))
	r.reply(ask, 1)
	q := r.inquirer.asked[ask.Question]
	r.Run(second * 5)
	r.Expect(q.tries >= 2, "after %d more tries, some way to the third owner is untried", q.tries)
	r.Run(thirdOwnerWait - 4*second)
	r.Expect(q.step == finished && q.tries <= 4, "the question was repeated %d times, and its step is %d", q.tries, q.step)
}

func TestAFalseAckCountsOnNobodysWord(t *testing.T) {
	r := start(t)
	ack := r.bilal.sign(wire.Acked, refOf(r.saveMany(1)[0]))
	ack.Sig[0]++
	r.enrol(2)
	ask := await[*wire.Ask](r, second)
	r.reply(ask, 0, ack)
	r.reply(ask, 1, ack)
	r.wantChain(r.uploads(), 1)
}

func TestAWholeCellCannotDeliverMailWithAKeyThatTheRecipientNeverHad(t *testing.T) {
	_, forger, _ := ed25519.GenerateKey(rand.Reader)
	for name, c := range map[string]struct {
		holder string
		forged bool
		want   report.State
	}{
		"a card of its own making":           {holder: "bilal", forged: true, want: queued},
		"somebody else's phone":              {holder: "chidi", want: queued},
		"a phone that the sender never knew": {holder: "bilal", want: delivered},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			ref, signer := refOf(r.saveMany(1)[0]), r.enroller
			if c.forged {
				signer = forger
			}
			other := r.issue(c.holder, 2, signer)
			other.Name = "bilal"
			ack := other.sign(wire.Acked, ref)
			r.enrol(3)
			ask := await[*wire.Ask](r, second)
			for seat := range 3 {
				r.replyWith(other.card, ask, seat, ack)
			}
			r.wantStates(c.want)
		})
	}
}

func TestAMessageGoesWholeToAReplacementUnlessItsClaimsWereAnsweredToo(t *testing.T) {
	for _, fetched := range []bool{false, true} {
		r := start(t)
		body := r.write(string(make([]byte, 10_000)))[0]
		r.answer(r.bilal, wire.Acked, body)
		r.enrol(2)
		ask := await[*wire.Ask](r, second)
		var answers []wire.Answer
		if fetched {
			answers = append(answers, r.bilal.sign(wire.FileCame, wire.Ref{ID: letter.ClaimID(r.key(), body.Letter.ID, r.waiting[1].claims[0].blob)}))
		}
		r.reply(ask, 0, answers...)
		r.reply(ask, 1, answers...)
		again := r.uploads()
		state := r.List(0, 1)[0].State
		r.Expect((len(again) == 0) == fetched && (state == report.Delivered) == fetched, "fetched is %v, and it is %v after %d more letters", fetched, state, len(again))
	}
}

func TestOnlyAnOwnersProvedWordThatAnAckCountsDelivers(t *testing.T) {
	r := start(t)
	ack := r.bilal.sign(wire.Acked, refOf(r.saveMany(1)[0]))
	r.enrol(2)
	ask := await[*wire.Ask](r, second)
	for seat := range 2 {
		f := &wire.Reply{Question: ask.Question, Cards: [][]byte{r.bilal.card.Bytes()}, Answers: []wire.KeptAnswer{{Answer: ack}}}
		f.Vouches = []wire.Vouch{{Seat: seat, Proof: r.pair(seat).Reply(ask, f)}}
		altered := *f
		altered.Answers = []wire.KeptAnswer{{Answer: ack, Counts: true}}
		r.hear(&altered)
		r.hear(f)
	}
	r.wantChain(r.uploads(), 1)
	r.wantStates(queued)
}

func TestRepliesFromBeforeAKeysEndDoNotSayThatItHadNothing(t *testing.T) {
	r := start(t)
	taken := r.bilal.sign(wire.Acked, refOf(r.saveMany(1)[0]))
	r.enrol(2)
	ask := await[*wire.Ask](r, second)
	for seat := range 3 {
		f := &wire.Reply{Question: ask.Question, Answers: []wire.KeptAnswer{{Answer: taken, Counts: true}}}
		f.Vouches = []wire.Vouch{{Seat: seat, Proof: r.pair(seat).Reply(ask, f)}}
		r.hear(f)
	}
	r.Expect(len(r.uploads()) == 0, "the message goes to the new phone")
	r.reply(ask, 0, taken)
	r.reply(ask, 1, taken)
	r.wantStates(delivered)
}
