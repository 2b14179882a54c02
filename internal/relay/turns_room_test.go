package relay_test

import (
	"encoding/binary"
	"testing"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func killAll(relays []*sim.Relay) {
	for _, r := range relays {
		r.Kill()
	}
}

// offerOf is a claim on a file that is never uploaded.
func offerOf(from *sim.Device, l wire.Letter, number int, size int64) *wire.OfferClaim {
	terms := wire.Claim{Form: wire.Boxed, Route: l.Route, Date: l.Date, Message: l.ID, Blob: wire.Blob{Size: size}}
	binary.BigEndian.PutUint32(terms.Blob.ID[:], uint32(number))
	letter.SignClaim(from.Identity.Key, &terms)
	return &wire.OfferClaim{Claim: terms}
}

// offerWithoutLetter is that for a message that is never uploaded either.
func offerWithoutLetter(from *sim.Device, l wire.Letter, number int) *wire.OfferClaim {
	binary.BigEndian.PutUint32(l.ID[:], uint32(number))
	return offerOf(from, l, 0, 1)
}

func TestSpareClaimsGoInShortTurns(t *testing.T) {
	const reserve = 1 << 20
	for name, room := range map[string]int64{"with their mailbox": reserve / 2, "for a file's room": 50 * reserve} {
		t.Run(name, func(t *testing.T) {
			relaytest.ExpectShortTurns(t, 500, func(count int) int {
				n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{DiskReserve: reserve}})
				n.Lossy = true
				to.Kill()
				owner, first := to.Home()[0], sim.Steal(n, from).Write(to, wire.Ref{}, nil).Letter
				forNobody := first
				forNobody.ToKey[0]++
				killAll(to.Home())
				owner.Disk.Edit(func(store *world.Store) {
					for i := range count {
						claims.Import(store, offerWithoutLetter(from, forNobody, i).Claim, from.Key, true, n.Time())
					}
				})
				return longestTurn(n, to.Home(), func() {
					n.Never("a claim to go for no reason", 12*minute, func() bool { return owner.Disk.Used() < int64(count)*100 })
					owner.Disk.Capacity = owner.Disk.Used() + room
					if room > reserve {
						sim.Steal(n, from).Say(offerOf(from, first, 1, 100*reserve))
					}
					n.Await("the claims to go", minute, func() bool { return rowsOf(owner, node.ClaimTable) == 0 })
				})
			})
		})
	}
}

func TestClaimsWithoutLettersAreWeededInShortTurns(t *testing.T) {
	relaytest.ExpectShortTurns(t, 400, func(count int) int {
		n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{MailboxBytes: int64(count) * 16 << 10}})
		n.Lossy = true
		to.Kill()
		th, owner := sim.Steal(n, from), to.Home()[0]
		first := th.Write(to, wire.Ref{}, nil)
		th.Say(first)
		for i := range count {
			th.Link.Send(offerWithoutLetter(from, first.Letter, i))
		}
		n.Await("the quota to fill", minute, func() bool { return rowsOf(owner, node.ClaimTable) == count })
		killAll(to.Home())
		return longestTurn(n, to.Home(), func() {
			n.Run(sim.Soon)
			sim.Steal(n, from).Say(offerOf(from, first.Letter, 1, 1))
			n.Await("only the claim with a letter to be left", minute, func() bool { return rowsOf(owner, node.ClaimTable) == 1 })
		})
	})
}

func TestPartsThatStandStillAreClearedInShortTurns(t *testing.T) {
	const reserve = 4 << 20
	relaytest.ExpectShortTurns(t, 100, func(count int) int {
		n, from, _ := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{DiskReserve: reserve}})
		owner := from.Home()[0]
		killAll(from.Home())
		return longestTurn(n, from.Home(), func() {
			n.Run(sim.Soon)
			th, entry := sim.Steal(n, from), [8]byte(owner.Key[:])
			for i := range uint64(count) {
				data, sealer := make([]byte, 2*wire.ChunkSize), blob.NewSealer(blob.Key{byte(i), byte(i >> 8)})
				sealer.Seal(data)
				th.Link.Send(&wire.Stage{Handle: i, Blob: sealer.Finish().Blob, Entry: entry})
				th.Link.Send(&wire.Chunks{Handle: i, Data: data[:wire.ChunkSize], Next: blob.Links(data, wire.ChunkLink{})[1]})
				n.Run(second / 100)
			}
			n.Run(minute) // for their bookings to lapse
			parts := func() int64 { _, bytes := owner.Machine.Blobs(); return bytes / wire.ChunkSize }
			if parts() < int64(count) {
				t.Fatalf("%d of %d parts have come", parts(), count)
			}
			owner.Disk.Capacity = owner.Disk.Used() + 2*reserve
			th.Say(&wire.Stage{Blob: wire.Blob{Size: int64(count) * wire.ChunkSize * 9 / 10}, Entry: entry})
			n.Await("most parts to go", minute, func() bool { return parts() < int64(count)/4 })
		})
	})
}

func TestALostPhonesSendersAreToldInAShortTurn(t *testing.T) {
	relaytest.ExpectShortTurns(t, 100, func(count int) int {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		n.Lossy = true
		to.Kill()
		first, entry := sim.Steal(n, from).Write(to, wire.Ref{}, nil).Letter, from.Home()[0]
		for i := range count { // each by a link of its own
			sim.Steal(n, from).Say(offerWithoutLetter(from, first, i))
		}
		told := sim.Tally(n, func(_, at *world.Node, f wire.Frame) int {
			if _, is := f.(*wire.Return); is && at == entry.Node {
				return 4
			}
			return 0
		})
		replaced(n, to)
		if n.Run(sim.Soon); *told == 0 {
			t.Error("the sender is not told")
		}
		return *told
	})
}

func TestADisputeCostsLittleHoweverOftenItsIdWasRefused(t *testing.T) {
	relaytest.ExpectShortTurns(t, 400, func(count int) int {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		th, owner := sim.Steal(n, to), to.Home()[0]
		var ref wire.Ref
		for i := range count {
			f := th.Ack(from.Name, wire.Ref{})
			ref = wire.Ref{Date: wire.Date(1 + i), ID: wire.ID{7}}
			f.Answer.Kind, f.Answer.Ref = wire.Refused, ref
			if f = th.SignAnswer(f); i == count-1 {
				f.Answer.Sig[0]++
			}
			th.Link.Send(f)
		}
		n.Run(sim.Soon)
		sender, before := sim.Steal(n, from), rowsOf(owner, node.AnswerTable)
		owner.DearestTurn = 0
		sender.Say(&wire.Dispute{From: from.Name, To: to.Name, ToKey: to.Card.KeyID(), Ref: ref, OfAnswer: true})
		if after := rowsOf(owner, node.AnswerTable); before < count || after != before-1 {
			t.Errorf("it had %d answers, and has %d", before, after)
		}
		return owner.DearestTurn
	})
}

func TestAPouchsReplyCostsLittleHoweverManyClaimsWait(t *testing.T) {
	relaytest.ExpectShortTurns(t, 1000, func(count int) int {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		stick, courier := new(sim.Stick), sim.Bystander(n, from, to)
		n.Confine(to)
		n.Run(minute)
		to.Swap(stick)
		first := holdClaims(n, from, to, count, 1)
		return longestTurn(n, to.Home(), func() {
			n.Run(3 * second)
			reader := sim.Steal(n, to)
			reader.Say(reader.Ack(from.Name, refOf(first))) // so that each claim is due a notice
			reader.Kill()
			if courier.Swap(stick).Answered != 1 {
				t.Error("the pouch is not answered")
			}
		})
	})
}
