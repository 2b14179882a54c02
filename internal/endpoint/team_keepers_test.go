package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The newcomer asks about every signer of the list, and her own relays have never met the founder's card.
func TestATeamTakesANewcomerWhileItsFoundersCellIsDown(t *testing.T) {
	for _, silently := range []bool{false, true} {
		n, founder, a := sim.Script(t, sim.Config{Cells: 6})
		r, name := n.Bundle.Roster, "newcomer"
		for i := 0; slices.Contains(r.Keepers(founder.Identity.Name), r.Home(name)) || r.Home(name) == r.Home(a.Identity.Name); i++ {
			name = fmt.Sprint("newcomer", i)
		}
		newcomer := n.NewDevice(name, 1)
		n.PublishCards(newcomer.Card)
		founder.Unwatched, a.Unwatched, newcomer.Unwatched = true, true, true
		newcomer.Start()
		w := &crew{Network: n, id: "north@" + founder.Identity.Name}
		w.set(founder, a)
		w.awaitList(founder, a)
		w.On(a, func() {
			_, err := a.Endpoint.Teams().Accept("north")
			w.Must(err)
		})
		w.Must(w.update(founder, team.Update{Appoint: just(a)}))
		w.awaitList(founder, a)

		founder.Kill()
		for _, owner := range founder.Home() {
			if silently {
				n.Confine(owner)
			} else {
				owner.Kill()
			}
		}
		w.Must(w.update(a, team.Update{Add: membersOf(newcomer)}))
		w.awaitList(a, newcomer)
	}
}
