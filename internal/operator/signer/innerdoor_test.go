package signer

import (
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
)

func TestANewNetworkHasAnInnerDoorAndOnlyAPlanChangesIt(t *testing.T) {
	o := newOffice(t, 1)
	outlives := func(want uint16) {
		t.Helper()
		o.sign(o.Renew(o.terms))
		o.burn(o.last.Roster.Cells[0].Relays[0].Name)
		o.sign(o.Plan(must(ParsePlan([]byte(PlanOf(o.last.Roster).String()))), o.terms))
		o.sign(o.plan(func(p *Plan) { p.InnerDoor = nil })) // as the desk of 4.0.0 writes it
		if got := must(roster.Parse(o.last.Bytes())).Roster.InnerDoor; got != want {
			t.Errorf("the inner door is %d, not %d", got, want)
		}
	}
	outlives(roster.UsualInnerDoor)
	o.sign(o.plan(func(p *Plan) { p.InnerDoor = new(uint16(0)) }))
	outlives(0)
	draft := must(o.Plan(must(ParsePlan([]byte("inner_door = 1000\n"+PlanOf(o.last.Roster).String()))), o.terms))
	if said := draft.String(); !strings.Contains(said, "+ an inner door 1000 ports above") {
		t.Errorf("the signer shows:\n%s", said)
	}
	o.sign(draft, nil)
	outlives(1000)
}
