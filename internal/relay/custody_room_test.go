package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A liar hands each honest owner other mail of a stolen phone's, until they have no room for each other's.
func TestBurningALiarSettlesTheCellThatItHasOverfilled(t *testing.T) {
	n, phone, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{SenderBytes: 4000}})
	n.Confine(to)
	home, thief := to.Home(), sim.Steal(n, phone)
	liar := home[2]
	liar.Modes = []string{}
	liar.Kill()
	apart := n.Sever(home[0], home[1])
	fill := func() {
		for _, owner := range home[:2] {
			link := sim.DialAs(n, liar.Key, owner)
			for range 4 {
				parcel := &wire.Parcel{Cards: [][]byte{phone.Card.Bytes()}}
				for last := (wire.Ref{}); len(parcel.Letters) < 20; {
					next := thief.Write(to, last, make([]byte, 1000)).Letter
					parcel.Letters, last = append(parcel.Letters, wire.HandedLetter{Letter: next}), letter.RefOf(&next)
				}
				link.Say(parcel)
			}
		}
	}
	fill()
	n.Burn(liar)
	n.Publish()
	n.Run(second)
	fill() // it is still listed, as removed
	apart.Heal()
	n.Await("the cell to settle", 3*minute, n.Settled)
	if queued := home[0].Status().Queued; queued < 50 {
		t.Errorf("an owner has only %d letters", queued)
	}
}
