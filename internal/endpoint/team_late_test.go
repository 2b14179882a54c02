package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/roster"
)

func TestARevokedPhoneAddsNobodyByWithdrawingTheListFirst(t *testing.T) {
	for name, withdraws := range map[string]bool{"plainly": false, "after a withdrawal": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.manager.Destroy()
			w.PublishCards(w.manager.Revoke())
			w.Run(minute)
			// As when mail that was saved earlier is taken after the revocation is known.
			send := func(version uint64, c *team.Change) {
				w.On(w.b, func() {
					w.b.Endpoint.Teams().TakeNews(w.manager.Identity.Name, true, team.Ref{ID: c.Team, Version: version}, team.Batch{Changes: []*team.Change{c}}.Bytes(), 0)
				})
			}
			if withdraws {
				farewell := w.signAs(w.outsider, team.Remove, w.manager)
				farewell.Edits[0].DisplayName = ""
				send(0, farewell)
			}
			send(1, w.signAs(w.manager, team.Add, w.a, w.b, w.c, w.outsider))
			w.Run(spread)
			if w.includes(w.b, w.outsider) || !w.includes(w.b, w.b) {
				t.Errorf("the team is %+v", w.team(w.b))
			}
		})
	}
}

func TestAListWithASecondManagerIsWithdrawnToo(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager)}))
	w.Run(minute)
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	u := only(w.a, w.b, w.outsider, w.manager)
	u.Appoint = just(w.outsider)
	w.Must(w.update(w.manager, u))
	w.Run(spread)
	if w.includes(w.outsider, w.outsider) {
		t.Errorf("the outsider has %v, managers %v", w.team(w.outsider).State, w.team(w.outsider).Managers)
	}
	w.Must(w.update(w.a, team.Update{Add: membersOf(w.outsider)}))
	w.awaitList(w.a, w.b, w.outsider)
}

func TestANewPhonesListGivesTheDisplayNames(t *testing.T) {
	id, stale := team.ID{Name: "north", Founder: "amina"}, 0
	set := func(serial byte, now uint64, displayName string) []*team.Change {
		phone := &card.Card{Name: "amina", Serial: uint64(serial), Key: roster.Key{serial}}
		changes, err := team.Merge(id).Plan(team.Update{Replace: true, Add: []team.Member{{Name: "chen", DisplayName: displayName}}}, phone, now, now)
		if err != nil {
			t.Fatal(err)
		}
		return changes
	}
	for now := range uint64(100) {
		if chen, _ := team.Merge(id, set(1, now+1, "Old")...).With(set(2, now+2, "New")...).Find("chen"); chen.DisplayName != "New" {
			stale++
		}
	}
	if stale > 0 {
		t.Errorf("the old phone's display name won %d times in 100", stale)
	}
}
