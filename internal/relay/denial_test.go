package relay_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestOnlyItsOwnersDenyAName(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 2})
	r, name := n.Bundle.Roster, "newcomer"
	for i := 0; r.Home(name) == r.Home(from.Identity.Name); i++ {
		name = fmt.Sprint("newcomer", i)
	}
	apart := n.Block(func(from, to *world.Node) bool {
		return n.ByKey[from.Key] != nil && n.ByKey[to.Key] != nil && n.ByKey[from.Key].Cell != n.ByKey[to.Key].Cell
	})
	n.Run(2 * minute)
	n.PublishCardsVia(slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return slices.Contains(from.Home(), r) }), n.NewDevice(name, 1).Card)
	n.Run(second)
	answer := errors.New("no answer")
	from.Do(func() { from.Endpoint.Lookup(name, func(err error) { answer = err }) })
	n.Never("a cell that is cut off denied an enrolled name", minute, func() bool { return errors.Is(answer, report.ErrUnknownName) })
	apart.Heal()
	n.Await("the card", 2*minute, func() bool { return answer == nil })
}

func TestOwnersThatHaveLostTheirRecordsDenyNoName(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	n.PublishCards(n.NewDevice("absent", 1).Card)
	n.Run(10 * second)
	n.Lossy = true
	for _, r := range n.Relays {
		r.LoseDisk()
	}
	startAll(n.Relays)
	n.Run(minute)
	answer := errors.New("no answer")
	from.Do(func() { from.Endpoint.Lookup("absent", func(err error) { answer = err }) })
	n.Never("an enrolled name was denied", minute, func() bool { return errors.Is(answer, report.ErrUnknownName) })
	n.Republish()
	n.Await("the card", 2*minute, func() bool { return answer == nil })
}
