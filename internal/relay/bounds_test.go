package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

func TestARelayThatCannotStoreABurnSendsTheBurnedRelayNothing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	stale, burned := from.Home()[0], to.Home()[0]
	stale.Disk.Failing = true
	n.Burn(burned)
	n.Publish()
	n.Run(minute)
	frames := sim.Tally(n, func(sender, receiver *world.Node, _ wire.Frame) int {
		if sender == stale.Node && receiver == burned.Node {
			return 1
		}
		return 0
	})
	n.Sever(from, from.Home()[1], from.Home()[2])
	n.AwaitReceived(2*minute, sim.SendSome(from, to, 5, 3000)...)
	if *frames > 0 {
		t.Errorf("the burned relay was sent %d frames", *frames)
	}
}

func TestWhatWaitsForARelayIsChargedInFull(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	victim, liar := to.Home()[0], to.Home()[1]
	liar.Destroy()
	victim.Work = minute
	slow := &wire.Parcel{}
	item := wire.HandedClaim{Claim: wire.Claim{Blob: wire.Blob{Size: 1}}}
	rogue := sim.DialAs(n, liar.Key, victim)
	rogue.Say(slow)
	for range 50 {
		rogue.Say(&wire.ClaimManifest{Items: []wire.HandedClaim{item}, Cards: [][]byte{make([]byte, 900_000)}})
		n.Run(second / 10)
	}
	n.Await("the link with 45 MB waiting to be closed", sim.Soon, func() bool { return rogue.Dropped })
}

func TestAnswersDoNotPileUpBehindADiskThatFails(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	victim := to.Home()[0]
	victim.Disk.Failing = true
	n.AwaitSaved(sim.Soon, from.Send(to, 100))
	rogue := sim.DialAs(n, roster.Key{1}, victim)
	for range 50 {
		rogue.Say(slices.Repeat([]wire.Frame{new(wire.StatusRequest)}, 100)...)
		n.Run(second / 10)
	}
	if !rogue.Dropped {
		t.Error("5,000 answers wait for one stranger")
	}
}
