package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestATextInPartsKeepsItsPlaceThoughItsRelaysAreReplaced(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	poster, to := sim.Bystander(v.Network, v.member, v.second, v.courier, v.town), breaks["replaced"](v.town, sim.Backup{})
	trip := func() {
		v.member.Swap(v.stick)
		poster.Swap(v.stick)
		v.Run(2 * minute)
	}
	hello := v.member.Send(to, 100)
	for range 4 {
		trip()
	}
	long, short := v.member.Send(to, 1_500_000), v.member.Send(to, 100)
	v.Run(10 * second)
	trip()
	v.member.Swap(v.stick)
	sim.ReplaceHome(v.Network, v.member)
	v.member.Import(v.Bundle)
	v.Run(10 * second)
	for range 5 {
		trip()
	}
	sim.WantInbox(t, to, hello, long, short)
}

func TestAFolderThatIsPutBackTakesNoReplyAgainThatItsLostCopyHad(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	poster := sim.Bystander(v.Network, v.member, v.second, v.courier, v.town)
	order := v.town.Send(v.member, 100)
	v.AwaitSaved(minute, order)
	v.member.Swap(v.stick)
	poster.Swap(v.stick)
	backup := sim.BackUpAndRestart(v.member)
	v.member.Swap(v.stick)
	v.AwaitReceived(minute, order)
	v.member.Restore(backup)
	v.member.Swap(v.stick)
	v.Run(minute)
	if slices.Contains(v.member.Inbox, order) || !v.member.Status().Restored {
		t.Errorf("it has %v, and knows that it went back: %v", v.member.Inbox, v.member.Status().Restored)
	}
}
