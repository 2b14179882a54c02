package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func rowsOf(r *sim.Relay, table byte) (rows int) {
	for key := range r.Disk.Table() {
		if key[0] == table {
			rows++
		}
	}
	return rows
}

// sealingAndClaim makes another sealing of a letter's message, and a claim on another file for it.
func sealingAndClaim(th sim.Thief, from *sim.Device, l wire.Letter, number int) (*wire.Upload, wire.Claim) {
	l.Waited = wire.Date(1 + number)
	terms := wire.Claim{Form: wire.Boxed, Route: l.Route, Date: l.Date, Message: l.ID, Blob: wire.Blob{Size: int64(1 + number)}}
	letter.SignClaim(from.Identity.Key, &terms)
	return th.Sign(l), terms
}

func TestAMessageHasOnlySoManySealingsAndClaims(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	th := sim.Steal(n, from)
	first := th.Write(to, wire.Ref{}, nil).Letter
	for i := range 300 {
		upload, terms := sealingAndClaim(th, from, first, i)
		th.Say(upload, &wire.OfferClaim{Claim: terms, Nonce: 1})
	}
	n.Run(sim.Soon)
	owner := to.Home()[0]
	if letters, held := rowsOf(owner, node.IndexTable), rowsOf(owner, node.ClaimTable); letters != 64 || held != 256 {
		t.Errorf("an owner has taken %d sealings and %d claims", letters, held)
	}
}

func TestAStoreWithTooManySealingsAndClaimsDrainsInShortTurns(t *testing.T) {
	relaytest.ExpectShortTurns(t, 300, func(count int) int {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.Lossy = true
		to.Kill()
		th, owner := sim.Steal(n, from), to.Home()[0]
		first := th.Write(to, wire.Ref{}, nil)
		th.Say(first)
		n.Run(sim.Soon)
		for _, r := range to.Home() { // comparing with a cellmate has turns of its own
			r.Kill()
		}
		var refs []wire.Ref
		owner.Disk.Edit(func(store *world.Store) {
			for i := range count {
				upload, terms := sealingAndClaim(th, from, first.Letter, i)
				mailbox.Import(store, &upload.Letter)
				claims.Import(store, terms, from.Key, true, n.Time())
				refs = append(refs, letter.ClaimRef(from.Key, &terms))
			}
		})
		owner.Start()
		owner.DearestTurn = 0
		reader := sim.Steal(n, to)
		for _, ref := range refs {
			ack := reader.Ack(from.Name, ref)
			ack.Answer.Kind = wire.FileMissed
			reader.Link.Send(reader.SignAnswer(ack))
		}
		reader.Say(reader.Ack(from.Name, refOf(first)))
		n.Run(3 * second)
		if letters, held := rowsOf(owner, node.IndexTable), rowsOf(owner, node.ClaimTable); letters+held > 0 {
			t.Errorf("%d sealings and %d claims are left of %d", letters, held, count)
		}
		return owner.DearestTurn
	})
}

func TestAQuestionCostsLittleHoweverOftenItsIdWasRefused(t *testing.T) {
	relaytest.ExpectShortTurns(t, 100, func(count int) int {
		n, _, to := sim.Script(t, sim.Config{Cells: 2})
		th, owner, id := sim.Steal(n, to), to.Home()[0], wire.ID{7}
		for i := range count {
			f := th.Ack("one", wire.Ref{})
			f.Answer.Kind, f.Answer.Ref = wire.Refused, wire.Ref{Date: wire.Date(1 + i), ID: id}
			th.Link.Send(th.SignAnswer(f))
		}
		n.Run(sim.Soon)
		owner.DearestTurn = 0
		th.Say(&wire.Ask{From: "another", To: to.Name, IDs: slices.Repeat([]wire.ID{id}, wire.MaxRefs)})
		return owner.DearestTurn
	})
}

func TestAQuestionForWhichThereIsNoSurveyKeepsNothingWaiting(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 2})
	th := sim.Steal(n, to)
	n.Run(sim.Soon)
	var asks []wire.Frame
	for i := range wire.Serial(300) {
		asks = append(asks, &wire.Ask{From: "another", To: to.Name, Lost: wire.Leap{First: 1 + i, Last: 1 + i}})
	}
	th.Say(asks...)
	replies := slices.DeleteFunc(th.Heard, func(f wire.Frame) bool { _, is := f.(*wire.Reply); return !is })
	if len(replies) != len(asks) {
		t.Errorf("%d of %d questions had their replies at once", len(replies), len(asks))
	}
}
