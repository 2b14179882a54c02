package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The relays have all of the later text, so each reply brings it. The member also asks for it, to learn whether they lack it.
func TestATextThatWasGivenUpTakesItsRoomInAReplyOnlyOnce(t *testing.T) {
	const parts = 6
	v := newValley(t, sim.Config{Cells: 1})
	long, isGivenUp := v.town.Send(v.member, parts<<19), false
	v.AwaitSaved(minute, long)
	sim.Tally(v.Network, func(_, _ *world.Node, f wire.Frame) int {
		if status, is := f.(*wire.ClaimStatus); is && !isGivenUp { // so its sender does not learn that it is saved
			status.Claim = wire.ID{}
		}
		return 0
	})
	later := v.town.Send(v.member, 440_000)
	v.Run(10 * second)
	later.GiveUp()
	isGivenUp = true
	v.Run(10 * second)
	for range parts + 2 {
		restartDevice(v.member)
		v.member.Swap(v.stick)
		v.town.Swap(v.stick)
	}
	v.member.Swap(v.stick)
	v.AwaitReceived(minute, long)
}
