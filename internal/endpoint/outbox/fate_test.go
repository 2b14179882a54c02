package outbox

import (
	"math/rand/v2"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

func (r *rig) sendUnder(key, text string) (sent report.Outgoing) {
	r.Send(noPost, "bilal", []byte(text), report.Terms{Key: key}, func(out report.Outgoing, err error) {
		r.Expect(err == nil, "a send gave %v", err)
		sent = out
	})
	r.settle()
	return sent
}

// loseAllOf starts again without any of the rows that a position names.
func (r *rig) loseAllOf(pos uint64) {
	for _, table := range []byte{rows.OutboxTable, rows.WaitingTable, rows.SealedTable, rows.SentSumTable} {
		r.Store.Delete(rows.PositionKey(table, pos))
	}
	r.crash()
}

func TestARepeatCallsAMissingMessageDeliveredOnlyIfItWas(t *testing.T) {
	r := start(t)
	r.sendUnder("erased", "one")
	r.answer(r.bilal, wire.Acked, r.uploads()[0])
	r.sendUnder("lost", "two")
	r.Expect(r.Delete(1) == nil, "a delivered message cannot be deleted")
	r.loseAllOf(2)
	erased, lost := r.sendUnder("erased", "one"), r.sendUnder("lost", "two")
	r.Expect(erased.State == delivered && lost.State == abandoned, "the erased message is %v, and the lost one %v", erased.State, lost.State)
}

func TestAPostsTallyKeepsTheMessagesThatDamageHasTaken(t *testing.T) {
	r, post := start(t), proof.MessageID{1}
	for _, name := range []string{"bilal", "chen"} {
		r.Send(post, name, []byte("Leave the valley"), report.Terms{}, func(report.Outgoing, error) {})
	}
	r.answer(r.bilal, wire.Acked, r.uploads()[0])
	r.loseAllOf(2)
	rebuilt := index.New(r.Env, r.parts.Counts, index.Hooks{Outgoing: r.Find})
	rebuilt.Build(true)
	tally, _ := rebuilt.Post(post)
	r.Expect(tally.Recipients == 2 && tally.Delivered == 1 && tally.Abandoned == 1, "the tally is %+v", tally)
}

func TestTheLedgerIsASetWithOneRowForEachSpan(t *testing.T) {
	const positions = 20
	r, random := start(t), rand.New(rand.NewPCG(1, 1))
	var want [positions + 2]bool
	for range 500 {
		pos := 1 + random.Uint64N(positions)
		if want[pos] = random.IntN(3) > 0; want[pos] {
			r.ledger().add(pos)
		} else {
			r.ledger().remove(pos)
		}
		spans := 0
		for pos := uint64(1); pos <= positions; pos++ {
			r.Expect(r.ledger().has(pos) == want[pos], "it is wrong about position %d", pos)
			if want[pos] && !want[pos+1] {
				spans++
			}
		}
		record.Each(r.Store, rows.DeliveredTable, func(_, _ []byte) { spans-- })
		r.Expect(spans == 0, "it has %d rows too many", -spans)
	}
}

// The old phone has the second letter, so that message is out of the queue when the stream forgets its receipts.
func TestReceiptsForOneSealingDoNotCountForTheNext(t *testing.T) {
	r := start(t)
	letters := r.write("text", strings.Repeat("long", 2500))
	r.vouchFor(letters[1], 0, 1)
	r.answer(r.bilal, wire.Acked, letters[1])
	r.answer(r.bilal, wire.Refused, letters[0])
	r.answer(r.bilal, wire.Acked, r.uploads()[0])
	r.startAfresh(r.streams["bilal"])
	r.FollowCard("bilal")
	r.Expect(len(r.uploads()) == 1 && r.waiting[2].stage == sealed, "the new letter has not left, or counts as saved")
}
