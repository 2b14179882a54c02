package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// heavyInvitation has so many changes, each with as many edits as a change can have.
func (w *crew) heavyInvitation(number, changes int, from, to *sim.Device) []*team.Change {
	theirs := *w
	theirs.id = fmt.Sprint("odd", number, "@", from.Identity.Name)
	list := []*team.Change{theirs.signAs(from, team.Add, to)}
	for range changes {
		c := theirs.signAfter(list[len(list)-1:], from, team.Add)
		c.Edits = slices.Repeat([]team.Edit{{Verb: team.Open}}, team.MaxManagers*team.MaxMembers)
		c.Sign(sim.NetworkName, from.Identity)
		list = append(list, c)
	}
	return list
}

// expectFewEdits counts what a device keeps in memory, and checks that its own team and another's invitation still work.
func (w *crew) expectFewEdits(d *sim.Device) {
	edits := 0
	for _, t := range d.Endpoint.Teams().List() {
		if len(t.Members) > 0 && d.Endpoint.TeamRow(t.ID).List().Changes == nil {
			w.Failf("%s is past the bounds, and open", t.ID)
		}
		for _, c := range d.Endpoint.TeamRow(t.ID).List().Changes {
			edits += len(c.Edits)
		}
	}
	if edits > 1<<19 {
		w.Failf("the device keeps %d edits", edits)
	}
	w.post(d, "Still here")
	w.awaitPost("Still here", w.manager)
	w.id = "north@" + w.Devices[5].Identity.Name
	w.set(w.Devices[5], d)
	w.awaitList(w.Devices[5], d)
}

func TestOnePhonesInvitationsTakeBoundedMemory(t *testing.T) {
	for _, teams := range []int{3, 30} {
		w := startCrew(t)
		for i := range teams {
			w.offer(w.outsider, w.a, w.heavyInvitation(i, 20, w.outsider, w.a)...)
		}
		w.expectFewEdits(w.a)
	}
}

func TestAFolderThatHoldsInvitationsPastTheBoundsOpens(t *testing.T) {
	for _, changes := range []int{20, 40} {
		w := startCrew(t)
		w.On(w.a, func() {
			for i := range 6 {
				w.a.Endpoint.PutTeamRow(report.Invited, w.heavyInvitation(i, changes, w.outsider, w.a))
			}
		})
		w.Run(sim.Soon)
		w.a.Kill()
		w.a.Start()
		w.expectFewEdits(w.a)
	}
}

func TestOneSendersCostlyNewsTakesTurnsAndHoldsUpNoOther(t *testing.T) {
	w := startCrew(t)
	list := w.heavyInvitation(0, 20, w.outsider, w.a)
	w.offer(w.outsider, w.a, list...)
	theirs := *w
	theirs.id = list[0].Team.String()
	for range 100 {
		list = append(list, theirs.signAfter(list[len(list)-1:], w.outsider, team.Open))
		w.queue(w.outsider, w.a, list[len(list)-1])
	}
	w.Run(sim.Soon)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.c)}))
	w.Await("the true removal", 2*second, func() bool { return !w.includes(w.a, w.c) })
	if merges := len(theirs.list(w.a).Changes) - 21; merges > 10 {
		t.Errorf("the device has merged the heavy list %d times", merges)
	}
}
