package signer

import (
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
)

// A relay that is off the list may hand in no mail, and no verdict waits for it.
func TestAWrongDateDropsNoRemovedRelay(t *testing.T) {
	o := newOffice(t, 2)
	today := o.terms.Now
	o.sign(o.plan(func(p *Plan) { p.Cells = p.Cells[:1] }))
	wrong := o.sign(o.Renew(Terms{Now: today.AddDate(1, 0, 0)}))
	mended := o.sign(o.Renew(Terms{Now: today.Add(day), NewClockEpoch: true}))
	if len(wrong.Removed) != 3 || len(mended.Removed) != 3 || !mended.Removed[0].At.Equal(today) {
		t.Errorf("the rosters list %v, and then %v", wrong.Removed, mended.Removed)
	}
}

func TestRostersAfterAWrongClockHaveTheTrueDates(t *testing.T) {
	for _, wrongBy := range []time.Duration{-400 * day, -20 * day, 25 * day, 31 * day} {
		for _, succession := range []bool{false, true} {
			o := newOffice(t, 2)
			o.sign(o.plan(func(p *Plan) {
				p.Cells[1] = PlanCell{Name: "new", Relays: []roster.Relay{newRelay("x"), newRelay("y"), newRelay("z")}}
			}))
			o.terms.Now = o.terms.Now.Add(6 * day)
			want := o.sign(o.Renew(o.terms))
			if succession {
				o = o.succeed()
			}
			wrong := Terms{Now: o.terms.Now.Add(wrongBy), NewClockEpoch: true}
			o.sign(o.Renew(wrong))
			o.sign(o.Burn([]string{"c01-a"}, []roster.Relay{newRelay("spare")}, wrong))
			o.sign(o.Renew(Terms{Now: o.terms.Now, NewClockEpoch: true}))
			got := o.sign(o.Renew(o.terms))
			if len(got.Removed) != 4 || !reflect.DeepEqual(got.Removed[:3], want.Removed) || !got.Removed[3].At.Equal(o.terms.Now) ||
				!got.Cells[1].Added.Equal(want.Cells[1].Added) || len(got.FormerRelays) > 0 {
				t.Errorf("after a clock that was off by %v: removed %v, added %v, former %v", wrongBy, got.Removed, got.Cells[1].Added, got.FormerRelays)
			}
		}
	}
}

func TestASuccessionRefusesAClockThatWentBack(t *testing.T) {
	o := newOffice(t, 1).succeed()
	refused(t, "Set the clock")(o.Renew(Terms{Now: o.terms.Now.Add(-400 * day)}))
}
