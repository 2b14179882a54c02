package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// setFromNewPhone replaces the founder, who then sets the team, with herself in it, before she has its list.
func (w *crew) setFromNewPhone(members ...*sim.Device) {
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.Must(w.update(w.manager, only(append(members, w.manager)...)))
}

func TestADismissedFoundersNewPhoneDropsNobodyWhomSheLists(t *testing.T) {
	for _, how := range []string{"demoted", "removed"} {
		t.Run(how, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			dismissal, state := team.Update{Demote: just(w.manager)}, report.Accepted
			if how == "removed" {
				dismissal, state = team.Update{Remove: just(w.manager)}, report.Removed
			}
			w.Must(w.update(w.a, dismissal))
			w.Run(minute)
			w.setFromNewPhone(w.a, w.b, w.c)
			harmed := func() bool {
				return !w.includes(w.a, w.b) || !w.includes(w.c, w.c) || !slices.Contains(w.team(w.b).Managers, w.a.Identity.Name)
			}
			w.Never("someone loses her place", spread, harmed)
			if hers := w.team(w.manager); hers.State != state || slices.Contains(hers.Managers, w.manager.Identity.Name) {
				t.Errorf("her new phone shows %+v", hers)
			}
			w.Must(w.update(w.a, team.Update{Appoint: just(w.manager)}))
			w.Never("someone loses her place", spread, harmed)
			w.awaitList(w.a, w.manager, w.b, w.c)
		})
	}
}

func TestADismissalBringsBackNobodyWhomANewPhoneLeftOff(t *testing.T) {
	defer func(seed uint64) { *sim.FirstSeed = seed }(*sim.FirstSeed)
	for range 40 { // for different orders of the messages
		dismissWhileANewPhoneSetsTheList(t)
		*sim.FirstSeed++
	}
}

func dismissWhileANewPhoneSetsTheList(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.a)
	w.Must(w.update(w.a, team.Update{Demote: just(w.manager)}))
	w.setFromNewPhone(w.a, w.b)
	w.Await("the new list", spread, func() bool { return !w.includes(w.b, w.c) })
	away.Heal()
	w.Never("the list changes", spread, func() bool { return w.includes(w.b, w.c) || !w.includes(w.b, w.b) })
	w.post(w.a, "Who is here?")
	w.awaitList(w.a, w.manager, w.b)
	w.expectOut(w.c, w.a, w.b)
}

func TestAFarewellThatReachesANewPhoneFirstCostsNoManagerHerPlace(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.c)}))
	w.Must(w.update(w.a, team.Update{Add: membersOf(w.outsider)}))
	w.Run(spread)
	away := []*sim.Cut{w.Confine(w.a), w.Confine(w.b)}
	w.setFromNewPhone(w.a, w.b, w.c)
	w.expectOut(w.c, w.manager)
	for _, cut := range away {
		cut.Heal()
	}
	w.post(w.manager, "New phone")
	w.Run(spread)
	w.awaitList(w.manager, w.a, w.b)
	if shown := w.team(w.b); len(shown.Managers) != 2 || !w.includes(w.b, w.outsider) {
		t.Errorf("the team is %+v", shown)
	}
}

func TestACutoffSparesOnlyTheOneFirstListThatItCameWith(t *testing.T) {
	id := team.ID{Name: "north", Founder: "amina"}
	phone := func(name string, serial byte) *card.Card {
		return &card.Card{Name: name, Serial: uint64(serial), Key: roster.Key{name[0], serial}}
	}
	change := func(l *team.List, by *card.Card, u team.Update, cutoff uint64) *team.List {
		changes, err := l.Plan(u, by, 1, cutoff)
		if err != nil {
			t.Fatal(err)
		}
		return l.With(changes...)
	}
	chen, dara := []team.Member{{Name: "chen"}}, []team.Member{{Name: "dara"}}
	list := change(team.Merge(id), phone("amina", 1), team.Update{Add: slices.Concat(chen, dara), Appoint: []string{"bilal"}}, 1)
	list = change(list, phone("bilal", 1), team.Update{Demote: []string{"amina"}}, 0)

	anew := change(team.Merge(id), phone("amina", 2), team.Update{Add: chen}, 2)
	anew = change(anew, phone("amina", 2), team.Update{}, 3) // as when a device finds out that it was restored
	list = list.With(anew.Changes...)
	if !list.Has("chen") || list.Has("dara") {
		t.Errorf("the members are %v", list.Members)
	}
	forged := change(team.Merge(id), phone("amina", 2), team.Update{Add: dara}, 2)
	withOneCutoff := slices.DeleteFunc(slices.Clone(list.Changes), func(c *team.Change) bool { return c.Cutoff == 3 })
	if forged.With(withOneCutoff...).Has("dara") {
		t.Error("a second list has brought her back")
	}
}

func TestARemovedFoundersNewPhoneWithdrawsTheListThatItSent(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager)}))
	w.Run(minute)
	w.setFromNewPhone(w.a, w.b, w.outsider)
	w.Run(spread)
	w.expectOut(w.manager, w.outsider)
	w.Must(w.update(w.a, team.Update{Add: membersOf(w.outsider)}))
	w.awaitList(w.a, w.b, w.c, w.outsider)
}
