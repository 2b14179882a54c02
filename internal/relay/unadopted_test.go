package relay_test

import (
	"errors"
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

func TestANameThatWaitsToBeAdoptedIsNotCalledUnknown(t *testing.T) {
	for _, cells := range []int{1, 2} {
		for liar := range 3 * cells {
			t.Run(fmt.Sprintf("%d cells, relay %d hides it", cells, liar), func(t *testing.T) {
				n, from, _ := sim.Script(t, sim.Config{Cells: cells})
				absent := n.NewDevice("absent", 1)
				n.PublishCards(absent.Card)
				n.Run(10 * second)
				before := n.Bundle.Roster
				n.ChangeEnroller(false)
				n.Sign(func(r *roster.Roster) { r.NoteFormer(before) }) // as the signer does
				n.Publish()
				sim.AwaitRoster(n, minute, from)
				n.PublishCards(from.Reissue())
				n.Run(sim.Soon)
				sim.Tally(n, func(source, _ *world.Node, f wire.Frame) int {
					if returned, ok := f.(*wire.Return); ok {
						f = returned.Frame
					}
					if unknown, ok := f.(*wire.Unknown); ok && source == n.Relays[liar].Node {
						unknown.Unadopted = false
					}
					return 0
				})
				for _, c := range []struct {
					name string
					want error
				}{{"absent", nil}, {"nobody", report.ErrUnknownName}} {
					var answers []error
					from.Do(func() { from.Endpoint.Lookup(c.name, func(err error) { answers = append(answers, err) }) })
					n.Await("an answer", minute, func() bool { return len(answers) > 0 })
					if !errors.Is(answers[0], c.want) {
						t.Errorf("the lookup of %s came to %v", c.name, answers[0])
					}
				}
				m := from.Send(absent, 100)
				n.Run(minute)
				n.PublishCards(absent.Reissue())
				n.AwaitSaved(minute, m)
			})
		}
	}
}
