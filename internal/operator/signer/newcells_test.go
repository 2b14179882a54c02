package signer

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
)

func TestNewCellsAreDatedAfterEveryEarlierChange(t *testing.T) {
	for name, wrongBy := range map[string]time.Duration{"in one second": 0, "as a fast clock is mended": 3 * day} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t, 1)
			add := func() *roster.Roster {
				return o.sign(o.plan(func(p *Plan) {
					name := fmt.Sprint("new", len(p.Cells))
					p.Cells = append(p.Cells, PlanCell{Name: name, Relays: []roster.Relay{newRelay(name + "a"), newRelay(name + "b"), newRelay(name + "c")}})
				}))
			}
			now := o.terms.Now.Add(day)
			o.terms.Now = now.Add(wrongBy)
			add()
			o.terms.Now, o.terms.NewClockEpoch = now, wrongBy != 0
			add()
			o.terms.NewClockEpoch = false
			cells := add().Cells
			for i := 1; i < len(cells); i++ {
				if !cells[i].Added.After(cells[i-1].Added) || cells[i].Added.After(now.Add(longestNudge)) {
					t.Errorf("%s was added at %v, and %s at %v", cells[i-1].Name, cells[i-1].Added, cells[i].Name, cells[i].Added)
				}
			}
		})
	}
}
