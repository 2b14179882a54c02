package endpoint_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func just(d *sim.Device) []string { return []string{d.Identity.Name} }

func (w *crew) update(by *sim.Device, u team.Update) (err error) {
	w.On(by, func() {
		_, err = by.Endpoint.Teams().Update(w.id, u)
		by.Endpoint.Sync(func() {})
	})
	return err
}

// startCrewOfTwoManagers has a as the second.
func startCrewOfTwoManagers(t *testing.T) *crew {
	w := startCrew(t)
	w.Must(w.update(w.manager, team.Update{Appoint: just(w.a)}))
	w.awaitList(w.manager, w.a, w.b, w.c)
	return w
}

func (w *crew) expectOut(out *sim.Device, at ...*sim.Device) {
	w.Await(out.Name+" to be out", spread, func() bool {
		return !slices.ContainsFunc(append(at, out), func(d *sim.Device) bool { return w.includes(d, out) })
	})
}

func (w *crew) includes(at, member *sim.Device) bool {
	return w.lists(at, member) || slices.Contains(w.team(at).Managers, member.Identity.Name)
}

func TestChangesAtTheSameTimeBringNobodyBackAndReachTheNewcomer(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	if err := w.update(w.b, team.Update{Remove: just(w.c)}); !errors.Is(err, report.ErrNotManager) {
		t.Errorf("a member's change gave %v", err)
	}
	away := w.Confine(w.a)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.c)}))
	w.Must(w.update(w.a, team.Update{Replace: true, Add: append(membersOf(w.b, w.outsider), team.Member{Name: w.c.Identity.Name, DisplayName: "Renamed"})}))
	away.Heal()
	w.awaitList(w.manager, w.a, w.b, w.outsider)
	w.expectOut(w.c, w.manager)

	w.Must(w.update(w.a, team.Update{Add: membersOf(w.c)}))
	w.awaitList(w.a, w.manager, w.b, w.c, w.outsider)
}

func TestWhomAManagerAddsWhileBeingRemovedIsOutToo(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.manager)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.a)}))
	w.Must(w.update(w.a, team.Update{Appoint: just(w.outsider)}))
	w.awaitList(w.a, w.b, w.outsider)
	away.Heal()
	w.expectOut(w.outsider, w.manager, w.b, w.c)
	w.expectOut(w.a, w.manager, w.b, w.c)
}

func TestARemovedManagerWhoIsRestoredChangesNothing(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	backup := sim.BackUpAndRestart(w.a)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.a)}))
	w.expectOut(w.a, w.b, w.c)
	w.a.Restore(backup)
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager), Appoint: just(w.outsider)}))
	w.Never("a change by her", spread, func() bool {
		return !w.includes(w.b, w.manager) || !w.includes(w.manager, w.manager) || w.includes(w.b, w.outsider)
	})
	w.expectOut(w.a, w.b, w.c)
}

func TestATeamOutlivesItsFounder(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager), Add: membersOf(w.outsider)}))
	w.awaitList(w.a, w.b, w.c, w.outsider)
	w.post(w.outsider, "I am new")
	if in := w.awaitPost("I am new", w.a, w.b, w.c); in.Team != w.id || in.Unlisted {
		t.Errorf("the post is %+v", in)
	}
	if err := w.update(w.a, team.Update{Demote: just(w.a)}); !errors.Is(err, report.ErrBadTeam) {
		t.Errorf("the last manager stepped down with %v", err)
	}
	w.Must(w.update(w.a, team.Update{Remove: just(w.a), Appoint: just(w.b)}))
	w.expectOut(w.a, w.b, w.c)
	w.Must(w.update(w.b, team.Update{Remove: just(w.c)}))
	w.expectOut(w.c, w.outsider)
}

func TestAFoundersNewPhoneThatSetsTheTeamKeepsItsManagersAndItsRemovals(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.a, team.Update{Remove: just(w.c)}))
	w.awaitList(w.a, w.manager, w.b)
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.set(w.manager, w.a, w.b, w.c)
	w.Run(spread)
	w.post(w.manager, "New phone")
	w.awaitList(w.manager, w.a, w.b)
	w.expectOut(w.c, w.manager)
	if managers := w.team(w.b).Managers; len(managers) != 2 {
		t.Errorf("the managers are %v", managers)
	}
}

func TestAManagerTakesBackWhatARevokedKeyGave(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	thiefs := w.signAs(w.manager, team.Appoint, w.outsider)
	w.offer(w.c, w.b, thiefs) // in secret, while the key is still good
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.post(w.b, "Hello")
	w.Run(spread)
	w.awaitList(w.a, w.b, w.c)
	w.expectOut(w.outsider, w.a, w.b, w.c)
}

func TestOnlyManagersPostAnnouncementsAndALatePostIsNotLost(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.b)
	w.Must(w.update(w.a, team.Update{Posters: team.OnlyManagers}))
	w.awaitList(w.a, w.manager, w.c)
	w.post(w.b, "Help")
	away.Heal()
	if in := w.awaitPost("Help", w.manager, w.c); in.Team != "" || w.c.Endpoint.Conversation(in.From).Unread != 1 || w.c.Endpoint.Conversation(w.id).Unread != 0 {
		t.Errorf("the post is shown as %+v", in)
	}
	w.awaitList(w.a, w.b)
	if err := w.tryPost(w.b); !errors.Is(err, report.ErrOnlyManagers) {
		t.Errorf("a member's post gave %v", err)
	}
	w.post(w.a, "Notice")
	if in := w.awaitPost("Notice", w.b); in.Team != w.id {
		t.Errorf("a manager's post is %+v", in)
	}
	w.Must(w.update(w.manager, team.Update{Posters: team.AllMembers}))
	w.awaitList(w.manager, w.b)
	w.Must(w.tryPost(w.b))
}

// Managers change a team at random while devices are cut off, restored and replaced.
func TestRandomChangesToATeamBringNobodyBackAndEndInAgreement(t *testing.T) {
	eachTeamRun(t, func(r *teamRun) {
		r.run(func() {}, r.cameBack)
		r.expectAgreement(func(_, _ *sim.Device) bool { return true })
	})
}

// Managers also end the team, and set it again with most of the same people.
func TestRandomEndsOfATeamBringBackWhomTheNextSetNames(t *testing.T) {
	eachTeamRun(t, func(r *teamRun) {
		r.run(r.endAndSet, r.cameBack)
		r.expectAgreement(func(_, _ *sim.Device) bool { return true })
	})
}

// The history is also cut after every few changes.
func TestRandomCutsOfATeamBringNobodyBackAndEndInAgreement(t *testing.T) {
	cuts := 0
	eachTeamRun(t, func(r *teamRun) {
		r.hastens = true
		r.run(func() {}, r.cameBack)
		r.expectAgreement(func(_, _ *sim.Device) bool { return true })
		if slices.ContainsFunc(r.people, func(d *sim.Device) bool { return team.IsCutVersion(r.team(d).Version) }) {
			cuts++
		}
	})
	if cuts == 0 && !t.Failed() {
		t.Error("no history was cut")
	}
}

func (r *teamRun) endAndSet() {
	d := r.people[r.chance.IntN(len(r.people))]
	if r.chance.IntN(4) > 0 || !r.includes(d, d) || r.update(d, only()) != nil {
		return
	}
	r.Never("someone who comes back", time.Duration(r.chance.IntN(3))*4*second, r.cameBack)
	var kept []*sim.Device
	for j, whom := range r.people {
		if r.removed[j] = true; r.chance.IntN(4) > 0 || whom == d {
			kept = append(kept, whom)
		}
	}
	if r.update(d, only(kept...)) == nil {
		for j, whom := range r.people {
			r.readded[j] = r.readded[j] || slices.Contains(kept, whom)
		}
	}
}

// update also requires that a change does all that was asked and nothing else, and that one which is refused does none of it.
func (r *teamRun) update(d *sim.Device, u team.Update) error {
	if r.hastens && r.chance.IntN(2) == 0 {
		u = team.Hastened(u)
	}
	var before, after report.Team
	var err error
	r.On(d, func() {
		teams := d.Endpoint.Teams()
		shown := teams.Shown()
		teams.Check(shown, r.id, u) // it takes the changes that have come, as the update is about to
		before = r.team(d)
		_, err = teams.UpdateFrom(shown, r.id, u)
		after = r.team(d)
		if err == nil {
			r.ousted = slices.Concat(r.ousted, u.Remove, u.Demote)
		}
		d.Endpoint.Sync(func() {})
	})
	if err != nil {
		if after.Version != before.Version {
			r.t.Fatalf("%s refused %+v with %v, and went from %+v to %+v", d, u, err, before, after)
		}
		return err
	}
	for _, whom := range r.people {
		name := whom.Identity.Name
		manages := slices.Contains(before.Managers, name) || (name == d.Identity.Name && before.Managers == nil)
		in := manages || slices.Contains(u.Added(), name) || (!u.Replace && slices.Contains(before.Everyone(), name))
		switch {
		case slices.Contains(u.Remove, name) || (u.Replace && u.Add == nil && u.Appoint == nil):
			in, manages = false, false
		case slices.Contains(u.Appoint, name):
			in, manages = true, true
		case slices.Contains(u.Demote, name):
			manages = false
		}
		isOut := slices.Contains(u.Remove, d.Identity.Name) // she then keeps no list
		if !isOut && (slices.Contains(after.Everyone(), name) != in || slices.Contains(after.Managers, name) != manages) {
			r.t.Fatalf("%s was asked for %+v, and went from %+v to %+v", d, u, before, after)
		}
	}
	return nil
}

func eachTeamRun(t *testing.T, test func(*teamRun)) {
	sim.MaySkip(t)
	for i := range uint64(20) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			test(&teamRun{crew: startCrewOfTwoManagers(t), t: t, chance: rand.New(rand.NewPCG(*sim.FirstSeed, i)), seenOut: make(map[[2]int]bool)})
		})
	}
}

// run has an attacker act after each step.
func (r *teamRun) run(attack func(), isWrong func() bool) {
	r.ByCommand, r.people = true, []*sim.Device{r.manager, r.a, r.b, r.c, r.outsider}
	for _, d := range r.people {
		r.backups = append(r.backups, sim.BackUpAndRestart(d))
	}
	for range 30 {
		r.step()
		attack()
		r.Never("someone who comes back", time.Duration(r.chance.IntN(3))*4*second, isWrong)
	}
	r.settle(isWrong)
}

type teamRun struct {
	*crew
	t       *testing.T
	chance  *rand.Rand
	people  []*sim.Device
	backups []sim.Backup
	heals   []func()
	hastens bool     // cuts come after a few changes
	ousted  []string // whom some change has removed or demoted, or whose phone has been replaced

	removed, readded [5]bool         // readded is by a manager who showed that person as out
	seenOut          map[[2]int]bool // by device and person: it has listed her, and then ceased to
	seenIn           [5][5]bool
}

func (r *teamRun) step() {
	i, j := r.chance.IntN(len(r.people)), r.chance.IntN(len(r.people))
	d, whom := r.people[i], r.people[j]
	switch kind := r.chance.IntN(12); kind {
	case 0:
		r.heals = append(r.heals, r.Confine(d).Heal)
	case 1:
		r.heal()
	case 2, 3:
		if kind == 2 {
			d.Restore(r.backups[i])
		} else {
			d.Destroy()
			r.people[i], r.ousted = r.replace(d), append(r.ousted, d.Identity.Name)
			r.backups[i] = sim.BackUpAndRestart(r.people[i])
		}
		for j := range r.people {
			r.seenIn[i][j], r.seenOut[[2]int{i, j}] = false, false
		}
	case 4, 5:
		r.removed[j] = r.update(d, team.Update{Remove: just(whom)}) == nil || r.removed[j]
	case 6:
		r.update(d, team.Update{Demote: just(whom)})
	default: // it gives everyone a new display name, and so adds each again
		u := team.Update{Replace: kind == 7 && r.includes(d, d)}
		for _, m := range r.team(d).Members {
			u.Add = append(u.Add, team.Member{Name: m.Name, DisplayName: fmt.Sprint(r.chance.Int())})
		}
		if kind > 9 {
			u.Appoint = just(whom)
		}
		wasOut := !r.includes(d, whom)
		r.readded[j] = (r.update(d, u) == nil && wasOut && kind > 9) || r.readded[j]
	}
}

func (r *teamRun) heal() {
	for _, heal := range r.heals {
		heal()
	}
	r.heals = nil
}

func (r *teamRun) cameBack() bool {
	for i, d := range r.people {
		for j, whom := range r.people {
			switch pair := [2]int{i, j}; {
			case !r.includes(d, d): // it has erased what it knew
				r.seenIn[i][j], r.seenOut[pair] = false, r.seenOut[pair] && i == j || (i == j && r.seenIn[i][j])
			case !r.includes(d, whom):
				r.seenOut[pair] = r.seenIn[i][j] && r.removed[j]
			case r.seenOut[pair] && r.removed[j] && !r.readded[j]:
				r.t.Logf("%s lists %s again", d, whom)
				return true
			default:
				r.seenIn[i][j] = true
			}
		}
	}
	return false
}

// settle has everyone post a few times, since that is how lists that differ are found.
func (r *teamRun) settle(isWrong func() bool) {
	r.heal()
	for range 4 {
		for _, d := range r.people {
			if r.includes(d, d) {
				r.answerDoubts(d)
				r.On(d, func() { d.Endpoint.Teams().Accept(r.id) })
				r.tryPost(d)
			}
		}
		r.Never("someone who comes back", spread, isWrong)
	}
}

// answerDoubts does what a user does whose phone shows a change: she finds out whether it is true, and says so.
func (r *teamRun) answerDoubts(d *sim.Device) {
	for range len(r.team(d).Doubts) {
		if doubts := r.team(d).Doubts; doubts != nil {
			// A manager is asked about what a cut has dropped. She lets nobody back in who was ever removed.
			if (r.hastens || r.isAboutAFormerPhonesTime(d, doubts[0])) && doubts[0].ID == r.team(d).Version+1 {
				if !r.isWarrantedByACut(doubts[0]) {
					r.t.Fatalf("%s has %+v, and asks its user what the cut does not hide", d, r.team(d))
				}
				bringsBack := slices.ContainsFunc(r.people, func(whom *sim.Device) bool {
					isGiven := slices.Contains(slices.Concat(doubts[0].Added(), doubts[0].Appoint), whom.Identity.Name)
					return isGiven && !r.includes(d, whom) && r.removed[slices.Index(r.people, whom)]
				})
				r.On(d, func() { d.Endpoint.Teams().Settle(r.id, doubts[0].ID, !bringsBack) })
				continue
			}
			if !r.isWarranted(d, doubts[0]) {
				r.t.Fatalf("%s has %+v, and asks its user what it could know", d, r.team(d))
			}
			r.On(d, func() { d.Endpoint.Teams().Settle(r.id, doubts[0].ID, !isForged(doubts[0])) })
		}
	}
}

// isAboutAFormerPhonesTime reports whether the founder's new phone asks about rights that it had given, each of which has been taken away.
func (r *teamRun) isAboutAFormerPhonesTime(d *sim.Device, doubt report.Doubt) bool {
	list := r.list(d)
	return d.Identity.Name == list.Founder && d.Card.Serial > 1 && doubt.From == list.Founder && doubt.Remove == nil && doubt.Demote == nil &&
		!slices.ContainsFunc(doubt.Added(), list.Has) && !slices.ContainsFunc(doubt.Appoint, list.Manages)
}

// isWarrantedByACut reports whether a doubt removes nobody, or its signer has ever lost her place or her phone.
// A phone must repeat any other removal by itself.
func (r *teamRun) isWarrantedByACut(doubt report.Doubt) bool {
	return doubt.Remove == nil || slices.Contains(r.ousted, doubt.From)
}

// isWarranted reports whether a doubt has a change whose phone is gone, or whose signer was no manager by all that the device has been sent.
func (r *teamRun) isWarranted(d *sim.Device, doubt report.Doubt) bool {
	doubted, all := d.Endpoint.TeamNews(doubt.ID)
	list := r.list(d)
	if doubt.ID == list.Version { // it is about additions that the list already has
		doubted = slices.DeleteFunc(slices.Clone(list.Changes), func(c *team.Change) bool { return c.Signer() != doubt.From || !c.Gives() })
	}
	return slices.ContainsFunc(doubted, func(c *team.Change) bool {
		isLiving := slices.ContainsFunc(r.people, func(phone *sim.Device) bool { return phone.Card.Key == c.Card.Key })
		dismisses := func(other *team.Change) bool {
			return !list.Holds(other.Hash()) && slices.ContainsFunc(other.Edits, func(e team.Edit) bool { return e.Verb <= team.Demote && e.Name == c.Signer() })
		}
		return !isLiving || !list.Manages(c.Signer()) || slices.ContainsFunc(all, dismisses) || list.With(doubted...).Crosses(list.Changes, []*team.Change{c})
	})
}

func (r *teamRun) expectAgreement(must func(a, b *sim.Device) bool) {
	for _, a := range r.people {
		for _, b := range r.people {
			if r.includes(a, b) && r.includes(b, a) && r.team(a).Version != r.team(b).Version && must(a, b) {
				r.t.Fatalf("%s has %+v, and %s has %+v", a, r.team(a), b, r.team(b))
			}
		}
	}
}

func TestSomeoneAddedAndRemovedWhileAwayEndsUpOut(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.outsider.Kill()
	w.Must(w.update(w.a, team.Update{Add: membersOf(w.outsider)}))
	w.Must(w.update(w.a, team.Update{Remove: just(w.outsider)}))
	w.Run(sim.Soon)
	w.outsider.Start()
	w.Await("the farewell", spread, func() bool { return w.team(w.outsider).State == report.Removed })
}

func TestASecondManagersFarewellThatOvertakesTheFirstListCounts(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	list := []*team.Change{w.signAs(w.manager, team.Appoint, w.a), w.signAs(w.manager, team.Add, w.b, w.outsider)}
	w.manager.Destroy()
	w.offer(w.b, w.a, list...)
	w.Must(w.update(w.a, team.Update{Remove: just(w.outsider)}))
	w.Run(spread)
	w.offer(w.b, w.outsider, list...)
	if state := w.team(w.outsider).State; state != report.Removed {
		t.Errorf("her team is %v", state)
	}
}

func TestARestoredMemberCatchesUpThoughAllTheManagersThatItKnewHaveLeft(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.c)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.manager)}))
	w.expectOut(w.manager, w.a, w.b)
	w.Must(w.update(w.a, team.Update{Remove: just(w.a), Appoint: just(w.b)}))
	w.expectOut(w.a, w.b, w.c)
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.Run(sim.Soon)
	w.c.Restore(backup)
	w.awaitList(w.b, w.c)
}

// She erases the list as she goes, so nobody can ask her for it.
func TestAManagerWhoLeavesHandsOverToMembersThatLackAnEarlierChange(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.offer(w.manager, w.a, w.signAfter(w.list(w.a).Heads(), w.manager, team.Add, w.c))
	w.Must(w.update(w.a, team.Update{Remove: append(just(w.manager), just(w.a)...), Appoint: just(w.b)}))
	w.Await("the new manager", spread, func() bool { return slices.Equal(w.team(w.c).Managers, just(w.b)) })
}

func TestAResignationThatComesAheadOfWhatItFollowsWaitsForThat(t *testing.T) {
	w := startCrew(t)
	successor := w.signAfter(w.list(w.c).Heads(), w.manager, team.Appoint, w.b)
	resignation := w.signAfter([]*team.Change{successor}, w.manager, team.Remove, w.manager)
	w.inject(w.manager, w.c, team.Batch{Changes: []*team.Change{resignation}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: resignation.Team}))
	w.Never("the member to be out", sim.Soon, func() bool { return !w.includes(w.c, w.c) })
	w.offer(w.b, w.c, successor, resignation)
	if managers := w.team(w.c).Managers; !slices.Equal(managers, just(w.b)) {
		t.Errorf("the managers are %v", managers)
	}
}
