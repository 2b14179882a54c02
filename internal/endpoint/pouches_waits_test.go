package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARestoredMemberTakesALongTextFromANewPhoneByPouch(t *testing.T) {
	for _, stays := range []bool{true, false} {
		v := newValley(t, sim.Config{Cells: 1})
		poster := sim.Bystander(v.Network, v.member, v.second, v.courier, v.town)
		v.ByCommand = true
		v.member.Restore(sim.BackUpAndRestart(v.member))
		long := breaks["replaced"](v.town, sim.Backup{}).Send(v.member, 1_200_000)
		v.AwaitSaved(2*minute, long)
		for range 5 {
			restartDevice(v.member)
			v.member.Swap(v.stick)
			if stays {
				v.Run(2 * minute)
			}
			poster.Swap(v.stick)
		}
		if !long.Received {
			t.Errorf("it has not come to a phone that stays on after its swaps: %v", stays)
		}
	}
}

func TestATextThatWaitedForItsTurnNeedsNoSecondTrip(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	v.town.Rate = 20_000
	unfinished := v.town.Send(v.member, 1<<20)
	v.Await("its letter to go up the link", minute, func() bool { return v.member.Home()[0].Holds(unfinished) })
	next := breaks["replaced"](v.town, sim.Backup{})
	later := next.Send(v.member, 6000)
	v.AwaitSaved(2*minute, later)
	v.member.Swap(v.stick)
	next.Swap(v.stick)
	v.member.Swap(v.stick)
	v.AwaitReceived(5*minute, later)
}

func TestAMemberSoonTriesACourierAgainThatHadNoRoom(t *testing.T) {
	o := newOutpost(t, sim.Config{Cells: 1})
	o.Run(minute)
	o.courier.Disk.Capacity = 1
	refused := o.member.Send(o.town, 100)
	o.Await("the courier to refuse it", minute, func() bool { return o.member.Status().Pouches.Warning != "" })
	o.courier.Disk.Capacity = 1 << 30
	o.Await("the courier to take it", minute, func() bool { return refused.Outgoing().Where.Place == report.WithCourier })
}
