package endpoint_test

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// setAsAUser does what package device does.
func (w *crew) setAsAUser(d *sim.Device, typed string, members ...*sim.Device) (err error) {
	shown := d.Endpoint.Teams().Shown()
	for range 20 {
		w.On(d, func() {
			if err = d.Endpoint.Teams().MayFound(typed, only(members...)); err == nil {
				_, err = d.Endpoint.Teams().UpdateFrom(shown, typed, only(members...))
			}
		})
		if w.Run(second); !errors.Is(err, report.ErrOldList) {
			break
		}
	}
	return err
}

func TestASecondManagerWhoHasLostHerStoreFoundsNoSecondTeamOfOneName(t *testing.T) {
	for _, how := range []string{"replaced", "restored"} {
		t.Run(how, func(t *testing.T) {
			w := startCrew(t)
			deputy, backup := w.outsider, sim.BackUpAndRestart(w.outsider)
			u := only(w.a, w.b, w.c)
			u.Appoint = just(deputy)
			w.save(w.manager, u)
			w.awaitList(w.manager, w.b, deputy)
			w.Run(sim.Soon)
			if how == "restored" {
				deputy.Restore(backup)
			} else {
				deputy.Destroy()
				deputy = w.replace(deputy)
			}
			w.Run(sim.Soon)

			away := w.Confine(deputy)
			if err := w.setAsAUser(deputy, "north", w.b); !errors.Is(err, report.ErrOldList) {
				t.Errorf("with nobody to ask, setting it gave %v", err)
			}
			w.Must(w.setAsAUser(deputy, "east@"+deputy.Identity.Name, w.c))
			w.b.Kill()
			w.c.Kill()
			away.Heal()
			w.Run(minute)
			if err := w.setAsAUser(deputy, "north", w.b, w.Devices[5]); !errors.Is(err, report.ErrOldList) {
				t.Errorf("on a newcomer's word, setting it gave %v", err)
			}
			w.b.Start()
			w.c.Start()
			w.Run(sim.Soon)
			if err := w.setAsAUser(deputy, "north", w.b); !errors.Is(err, report.ErrAmbiguousTeam) || len(w.b.Endpoint.Teams().List()) != 1 {
				t.Errorf("before she has accepted the team, setting it gave %v", err)
			}
			w.Must(w.setAsAUser(deputy, w.id, w.b))
			w.expectOut(w.c, w.b)
			w.Must(w.setAsAUser(deputy, "south", w.b))
		})
	}
}

func TestAManagersNewPhoneThatIsGivenAnOldListIsShownTheTrueOne(t *testing.T) {
	w := startCrew(t)
	old := w.list(w.manager)
	w.save(w.manager, team.Update{Appoint: just(w.c)})
	w.awaitList(w.manager, w.b, w.c)
	w.save(w.c, team.Update{Remove: just(w.manager)})
	w.expectOut(w.manager, w.a, w.b)
	w.c.Destroy()
	w.c = w.replace(w.c)
	w.offer(w.manager, w.c, old.Changes...)
	w.post(w.b, "Hello")
	w.settleDoubt(w.c, w.awaitDoubt(w.c), true)
	w.awaitList(w.b, w.c)
}

func TestTheFarewellOfAFoundersFirstPhoneWithdrawsNoList(t *testing.T) {
	w := startCrew(t)
	appointed := w.signAfter(w.list(w.b).Heads(), w.manager, team.Appoint, w.a)
	farewell := w.signAfter([]*team.Change{appointed}, w.a, team.Remove, w.manager)
	w.inject(w.manager, w.b, team.Batch{Changes: []*team.Change{farewell}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: farewell.Team}))
	w.Never("the member to forget the team", minute, func() bool { return w.team(w.b).State != report.Accepted })
}

func TestAFoundersFarewellErasesNoListThatHerLaterPhoneFounded(t *testing.T) {
	w := startCrew(t)
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.id = "south@" + w.manager.Identity.Name
	w.save(w.manager, only(w.a, w.b, w.c))
	w.awaitList(w.manager, w.a, w.b, w.c)
	// The member misses these three changes.
	appointed := w.signAfter(w.list(w.b).Heads(), w.manager, team.Appoint, w.a)
	farewell := w.signAfter([]*team.Change{appointed}, w.a, team.Remove, w.manager)
	missed := []*team.Change{appointed, farewell, w.signAfter([]*team.Change{farewell}, w.a, team.Remove, w.c)}
	w.On(w.a, func() { w.a.Endpoint.PutTeamRow(report.Accepted, append(missed, w.list(w.a).Changes...)) })
	w.Run(second)
	w.a.Kill()
	had := w.team(w.b).Version
	w.inject(w.manager, w.b, team.Batch{Changes: []*team.Change{farewell}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: farewell.Team}))
	w.Never("the member to forget the team", minute, func() bool { return w.team(w.b).Version != had })
	w.On(w.b, func() {
		if _, _, err := w.b.Endpoint.Teams().Audience(w.id); !errors.Is(err, report.ErrOldList) {
			t.Errorf("a post by the old list gives %v", err)
		}
	})
	w.a.Start()
	w.awaitList(w.a, w.b)
	w.On(w.b, func() { _, _, err := w.b.Endpoint.Teams().Audience(w.id); w.Must(err) })
}
