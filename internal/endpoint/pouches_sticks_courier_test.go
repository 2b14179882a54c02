package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestTheSlowerOfACouriersTwoSticksBringsItsMail(t *testing.T) {
	v, slow := newValley(t, sim.Config{}), new(sim.Stick)
	v.second.Carry()
	v.Run(minute)
	v.second.Swap(slow)
	v.member.Send(v.town, 100)
	v.Run(minute)
	v.trips(v.second, 1, 0)
	v.Run(minute)
	m := v.town.Send(v.member, 100)
	v.AwaitSaved(minute, m)
	v.poster.Swap(slow)
	v.second.Swap(slow)
	v.AwaitReceived(minute, m)
}
