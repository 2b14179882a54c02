package links

import (
	"testing"

	"tideline.example/driftwood/roster"
)

func TestOnlyDialsToTheHomeCellMayUseAnInnerDoor(t *testing.T) {
	r, a, _, _ := atHome(t)
	r.Publish(func(next *roster.Roster) { next.InnerDoor = roster.UsualInnerDoor })
	r.Close(a)
	r.Tend()
	if home := r.last(); home == linkOf(a) || home.InnerDoor != roster.UsualInnerDoor {
		t.Errorf("the dial to a home relay is %+v", home.Route)
	}
	for _, cell := range r.Roster().Cells {
		if cell.Name != r.Home().Name && r.DialGuest(cell.Relays[0], 0, 0) != nil && r.last().InnerDoor != 0 {
			t.Errorf("a visit to %s may use its inner door", cell.Name)
		}
	}
}
