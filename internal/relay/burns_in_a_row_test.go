package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/testkit/sim"
)

// safeForAStranger asks as an operator would who has no notes of her own. None of the dead relays may be
// waited for, nor called safe to destroy.
func safeForAStranger(n *sim.Network, dead ...*sim.Relay) bool {
	s := ops.Judge(n.Bundle, n.Statuses(), n.Time())
	for _, r := range dead {
		if state := s.Relay(r.Name); state.Awaited || !state.Replaced || state.SafeToDestroy {
			return false
		}
	}
	return s.Settled() && s.Losses() == nil
}

// burnOntoADeadSpare returns that spare.
func burnOntoADeadSpare(n *sim.Network, old *sim.Relay) *sim.Relay {
	spare := n.Burn(old)
	spare.Kill()
	n.Publish()
	n.Run(minute)
	return spare
}

func TestADeadRelayIsNotWaitedForOnceTheCellSettlesAfterALaterBurn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	_, home, _ := saveForAbsent(n, from, to)
	home[0].Kill()
	spare := burnOntoADeadSpare(n, home[0])
	n.Burn(home[1])
	n.Publish()
	spare.Start()
	n.Await("the dead one to be excused, and the other safe to destroy", sim.Soon, func() bool {
		return safeForAStranger(n, home[0]) && ops.Judge(n.Bundle, n.Statuses(), n.Time()).Relay(home[1].Name).SafeToDestroy
	})
}

func TestBurnsOfOneSeatAreOneFault(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	_, home, _ := saveForAbsent(n, from, to)
	home[0].Kill()
	first := burnOntoADeadSpare(n, home[0])
	second := burnOntoADeadSpare(n, first)
	n.Burn(second)
	n.Publish()
	n.Await("the cell to settle", sim.Soon, func() bool { return safeForAStranger(n, home[0], first, second) })
}

func TestBurnsOfTwoDeadSeatsAreTwoFaults(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	home[0].Kill()
	home[1].Kill()
	for _, r := range home[:2] {
		n.Burn(r)
		n.Publish()
		n.Run(minute)
	}
	n.Never("a verdict", 2*minute, func() bool { return safeForAStranger(n) })
}

// Mail that was saved on the dead relay and the lost store is now only on the dead relay's disk.
func TestALaterHandOverMakesNoLostStoreGoodWhileAnEarlierRelayIsGone(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	home[0].Kill()
	home[2].LoseDisk()
	home[2].Start()
	n.Burn(home[0])
	n.Publish()
	n.Run(minute)
	n.Burn(home[1])
	n.Publish()
	n.Never("the dead relay was excused", 2*minute, func() bool {
		dead := ops.Judge(n.Bundle, n.Statuses(), n.Time()).Relay(home[0].Name)
		return dead.SafeToDestroy || dead.Replaced
	})
}

// The daemon removes a store that it has set aside, for room, once the cellmates are sound.
func TestCellmatesAreNotSoundWhileABurnedRelayMayHaveTheOtherCopy(t *testing.T) {
	for _, settledBetween := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		_, home, _ := saveForAbsent(n, from, to)
		if !settledBetween {
			home[0].Kill()
		}
		home[1].Kill()
		n.Burn(home[1])
		n.Publish()
		n.Run(minute)
		home[0].LoseDisk()
		home[0].Start()
		n.Run(minute)
		if sound := home[0].Machine.MatesAreSound(); sound != settledBetween {
			t.Errorf("with the cell settled between the faults %v, the cellmates are sound: %v", settledBetween, sound)
		}
	}
}
