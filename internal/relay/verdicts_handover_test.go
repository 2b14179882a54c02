package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestSafeToDestroyOutlivesItsWitnesses(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 2})
	retired := to.Home()
	n.RetireCell(retired[0].Cell)
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(minute)
	sim.DestroyAll(retired)
	for _, witness := range n.Seated() {
		n.Burn(witness)
		n.Publish()
		sim.AwaitSettled(n)
		n.Run(minute)
	}
	// Another operator has no notes.
	if s := ops.Judge(n.Bundle, n.Statuses(), n.Time()); !s.Relay(retired[0].Name).SafeToDestroy || !s.Settled() {
		t.Errorf("the retired relay is %s", s.Relay(retired[0].Name).Fate())
	}
}

func TestARelayThatSleptThroughItsRemovalIsFoundAmongManyDeadOnes(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	sleeper := n.Seated()[0]
	sleeper.Kill()
	for range 16 {
		old := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return r == sleeper })
		n.ReplaceCell(sleeper.Cell)
		n.Publish(n.Seated()...)
		sim.DestroyAll(old)
		n.Run(time.Second)
	}
	sleeper.Start()
	n.Run(minute / 2)
	if held := sleeper.Status().Version; held != n.Bundle.Roster.Version {
		t.Errorf("the relay holds roster %d of %d", held, n.Bundle.Roster.Version)
	}
}

func TestSafeToDestroyReachesACellThatIsAddedLater(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	first := n.Seated()[0]
	for range 2 {
		old := n.Seated()
		n.AddCell("")
		n.Publish()
		sim.AwaitSettled(n)
		n.Run(time.Second)
		n.RetireCell(old[0].Cell)
		n.Publish()
		sim.AwaitSettled(n)
		n.Run(minute)
		sim.DestroyAll(old)
	}
	if s := ops.Judge(n.Bundle, n.Statuses(), n.Time()); !s.Relay(first.Name).SafeToDestroy || !s.Settled() {
		t.Errorf("the first relay is %s", s.Relay(first.Name).Fate())
	}
}

func TestAHandOverOutlivesReplacementsOfEveryRelay(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 2})
	for range 3 {
		old := n.Seated()
		n.ReplaceCell("c1")
		n.ReplaceCell("c2")
		n.Publish()
		sim.AwaitSettled(n)
		sim.DestroyAll(old)
	}
	if s := ops.Judge(n.Bundle, n.Statuses(), n.Time()); !s.Settled() {
		t.Errorf("another operator waits: %s", s.Cells[0].Holdups())
	}
	if word := askForTakeover(t, sim.Steal(n, to), to.Name); word.Incomplete {
		t.Errorf("an owner says %+v", word)
	}
}

func TestCapturedRelaysCannotMakeUpAHandOver(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	old := n.Seated()
	for _, r := range old {
		r.Kill()
	}
	n.ReplaceCell("c1")
	n.Publish(n.Seated()...)
	n.Run(sim.Soon)
	madeUp, heir := wire.HandOver{Relay: old[0].Key, Version: n.Bundle.Roster.Version}, n.Seated()[0]
	for _, captured := range old[1:] {
		sim.DialAs(n, captured.Key, heir).Say(&wire.SignedHandOvers{Items: []wire.SignedHandOver{{HandOver: madeUp}}}, &wire.Finished{HandOvers: []wire.HandOver{madeUp}})
	}
	if slices.Contains(heir.Status().HandOvers, madeUp) {
		t.Error("they are believed")
	}
}
