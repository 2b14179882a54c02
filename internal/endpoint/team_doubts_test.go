package endpoint_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) awaitDoubt(d *sim.Device) report.Doubt {
	w.Await("a doubt at "+d.Name, spread, func() bool { return w.team(d).Doubts != nil })
	return w.team(d).Doubts[0]
}

func (w *crew) settleDoubt(d *sim.Device, doubt report.Doubt, take bool) {
	w.On(d, func() { _, err := d.Endpoint.Teams().Settle(w.id, doubt.ID, take); w.Must(err) })
}

func (w *crew) expectNoDoubts(at ...*sim.Device) {
	w.Await("the doubts to end", spread, func() bool {
		return !slices.ContainsFunc(at, func(d *sim.Device) bool { return w.team(d).Doubts != nil })
	})
}

// eachFirst runs a test with either manager's mail reaching b, who is away, behind the other's.
func eachFirst(t *testing.T, test func(*testing.T, *crew)) {
	for i, name := range []string{"the founder's mail last", "the founder's mail first"} {
		t.Run(name, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			w.b.Kill()
			w.backlog([]*sim.Device{w.manager, w.a}[i], w.b)
			test(t, w)
		})
	}
}

func TestARemovalThatWasSavedBeforeItsSignersDismissalCounts(t *testing.T) {
	eachFirst(t, func(_ *testing.T, w *crew) {
		w.a.Kill()
		w.c.Kill()
		w.save(w.manager, team.Update{Remove: just(w.c)})
		w.manager.Destroy()
		away := w.Confine(w.a)
		w.a.Start()
		w.Must(w.update(w.a, team.Update{Remove: just(w.manager)}))
		w.Run(sim.Soon)
		restartDevice(w.a)
		away.Heal()
		w.awaitSaved(w.a)
		w.b.Start()
		w.c.Start()
		w.expectOut(w.c, w.a, w.b)
		w.awaitList(w.a, w.b)
		w.expectNoDoubts(w.a, w.b)
	})
}

func TestARemovalThatIsSentAfterItsSignersDismissalIsOnlyShown(t *testing.T) {
	for _, take := range []bool{false, true} {
		eachFirst(t, func(t *testing.T, w *crew) {
			backdated := w.signAfter(w.list(w.a).Heads(), w.manager, team.Remove, w.c)
			w.save(w.a, team.Update{Demote: just(w.manager)})
			w.Run(sim.Soon)
			for _, d := range []*sim.Device{w.a, w.b, w.c} {
				w.queue(w.manager, d, backdated)
			}
			w.awaitSaved(w.manager)
			w.b.Start()
			w.Never("the member to be out", spread, func() bool { return !w.includes(w.a, w.c) || !w.includes(w.b, w.c) || !w.includes(w.c, w.c) })
			restartDevice(w.a)
			doubt := w.awaitDoubt(w.a)
			if !slices.Equal(doubt.Remove, just(w.c)) || w.awaitDoubt(w.b).ID != doubt.ID {
				t.Errorf("the doubt is %+v", doubt)
			}
			w.Must(w.tryPost(w.b))
			w.settleDoubt(w.a, doubt, take)
			w.awaitList(w.a, w.b)
			w.expectNoDoubts(w.a, w.b, w.c)
			if w.includes(w.b, w.c) == take || w.includes(w.c, w.c) == take {
				t.Errorf("after the manager's answer %v, the members are %v", take, w.team(w.b).Members)
			}
		})
	}
}

func TestARemovalThatComesWithItsUndoingDoesNotCountAlone(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	lacked := w.signAfter(w.list(w.b).Heads(), w.manager, team.Add, w.outsider)
	removal := w.signAfter([]*team.Change{lacked}, w.a, team.Remove, w.c)
	undoing := w.signAfter([]*team.Change{removal}, w.a, team.Add, w.c)
	w.pass(w.a, w.b, w.list(w.b).With(lacked, removal, undoing), removal, undoing)
	w.Never("the member to be out", sim.Soon, func() bool { return !w.includes(w.b, w.c) })
}

func TestALateRemovalDoesNotCountBecauseItsSignerIsAppointedAgain(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	late := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.manager, w.c)
	w.save(w.manager, team.Update{Demote: just(w.a)})
	w.Run(sim.Soon)
	w.offer(w.a, w.b, late)
	w.awaitDoubt(w.b)
	w.save(w.manager, team.Update{Appoint: just(w.a)})
	w.Run(sim.Soon)
	w.offer(w.a, w.c, late)
	w.Never("a removal", spread, func() bool { return !w.includes(w.b, w.manager) || !w.includes(w.c, w.c) })
}

func TestARevokedKeyRemovesNobodyThroughAMembersPhone(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.Run(sim.Soon)
	thiefs := w.signAfter(w.list(w.a).Heads(), w.manager, team.Remove, w.a, w.b)
	for _, d := range []*sim.Device{w.b, w.a} { // the manager is last, since her answer holds for all
		w.offer(w.c, d, thiefs)
		if !w.includes(d, w.a) || !w.includes(d, w.b) {
			t.Fatalf("%s has %+v", d, w.team(d))
		}
		w.settleDoubt(d, w.awaitDoubt(d), false)
		w.offer(w.c, d, thiefs)
		w.expectNoDoubts(d)
	}
}

func TestAMemberWhoFindsThatTwoManagersRemovedEachOtherChooses(t *testing.T) {
	eachFirst(t, func(t *testing.T, w *crew) {
		revenge := w.signAfter(w.list(w.a).Heads(), w.manager, team.Remove, w.a)
		w.save(w.a, team.Update{Remove: just(w.manager)})
		w.queue(w.manager, w.b, revenge)
		w.awaitSaved(w.manager)
		w.b.Start()
		w.Run(spread)
		doubts := w.team(w.b).Doubts
		if err := w.tryPost(w.b); !errors.Is(err, report.ErrOldList) || len(doubts) != 2 {
			t.Fatalf("with the doubts %+v, a post gave %v", doubts, err)
		}
		w.settleDoubt(w.b, doubts[slices.IndexFunc(doubts, func(d report.Doubt) bool { return d.From == w.a.Identity.Name })], true)
		w.awaitList(w.a, w.b)
		w.Must(w.tryPost(w.b))
	})
}

func TestAHandoverFromAPhoneThatHasEndedPutsNobodyOut(t *testing.T) {
	for _, how := range []string{"away", "restored"} {
		t.Run(how, func(t *testing.T) {
			w := startCrew(t)
			w.ByCommand = true
			backup := sim.BackUpAndRestart(w.c)
			if how == "away" {
				w.c.Kill()
			}
			w.save(w.manager, team.Update{Appoint: just(w.b)})
			w.save(w.manager, team.Update{Remove: just(w.manager)})
			w.Run(sim.Soon)
			w.manager.Destroy()
			w.replace(w.manager)
			w.Run(sim.Soon)
			if how == "away" {
				w.c.Start()
			} else {
				w.c.Restore(backup)
			}
			w.Never("the member to be out", spread, func() bool { return !w.includes(w.c, w.c) })
			if err := w.tryPost(w.c); !errors.Is(err, report.ErrOldList) {
				t.Errorf("a post that would reach the manager who has left gave %v", err)
			}
			w.On(w.c, func() { _, err := w.c.Endpoint.Teams().Accept(w.id); w.Must(err) })
			w.awaitList(w.b, w.c)
			w.Must(w.tryPost(w.c))
		})
	}
}

// The news comes as from a relay that has left out the revocation.
func TestALiarWhoHidesARevocationAddsNobody(t *testing.T) {
	w := startCrew(t)
	w.Run(minute)
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.Run(sim.Soon)
	w.send(w.manager, w.a, w.signAfter(w.list(w.a).Heads(), w.manager, team.Add, w.outsider))
	w.Never("the thief's addition", spread, func() bool { return w.includes(w.a, w.outsider) })
}

// addInSecret has the founder's stolen phone show only b that it adds the outsider and resigns. It is then revoked.
func addInSecret(t *testing.T) *crew {
	w := startCrewOfTwoManagers(t)
	added := w.signAfter(w.list(w.b).Heads(), w.manager, team.Add, w.outsider)
	w.offer(w.manager, w.b, added, w.signAfter([]*team.Change{added}, w.manager, team.Remove, w.manager))
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.Run(sim.Soon)
	return w
}

func TestWhomAStolenPhoneAddedInSecretBeforeItResignedIsTakenBack(t *testing.T) {
	w := addInSecret(t)
	w.post(w.a, "Hello")
	w.Run(spread)
	w.expectOut(w.outsider, w.a, w.b)
}

// Besides all that happens in the other random tests, former managers and thieves backdate the removal of someone whom no true change removes.
func TestRandomForgeriesRemoveNobodyFromATeam(t *testing.T) {
	sent := 0
	eachTeamRun(t, func(r *teamRun) {
		f := &remover{forger: &forger{teamRun: r, accomplice: r.Devices[5]}, shown: make(map[*sim.Device]report.Team), misled: make(map[string]bool)}
		phone := r.NewDevice(bystander, 1)
		phone.Unwatched = true
		r.PublishCards(phone.Card)
		phone.Start()
		r.Must(r.update(r.manager, team.Update{Add: append(membersOf(f.accomplice), team.Member{Name: bystander})}))
		r.awaitList(r.manager, r.a, r.b, r.c, f.accomplice)
		isWrong := func() bool { return r.cameBack() || f.succeeded() }
		r.run(f.step, isWrong)
		r.Skip(time.Hour)
		r.settle(isWrong)
		sent += len(f.sent)
	})
	if sent == 0 {
		t.Error("no forgery was sent")
	}
}

const bystander = "bystander"

type remover struct {
	*forger
	shown  map[*sim.Device]report.Team // at the last look
	misled map[string]bool             // the names whose devices have had reason to take a forgery
}

func (f *remover) step() {
	d := f.people[f.chance.IntN(len(f.people))]
	if list := f.list(d); f.includes(d, d) && list.Manages(d.Identity.Name) {
		c := f.signAfter(list.Heads(), d, team.Remove)
		c.Edits = []team.Edit{{Verb: team.Remove, Member: team.Member{Name: bystander}}}
		c.Sign(sim.NetworkName, d.Identity)
		f.kept = append(f.kept, forgery{Change: c, phone: d, after: list})
	}
	// A removal is late only once the dismissal has been saved.
	if f.heals == nil {
		f.Never("a forged removal", 5*second, f.succeeded)
		f.kept = slices.DeleteFunc(f.kept, f.release)
	}
}

// succeeded reports whether a device has dropped the bystander, though no manager on its list had signed that with a good key, or taken it.
func (f *remover) succeeded() bool {
	lists := func(t report.Team) bool {
		return slices.ContainsFunc(t.Members, func(m team.Member) bool { return m.Name == bystander })
	}
	for _, d := range f.people {
		was, now := f.shown[d], f.team(d)
		f.shown[d] = now
		if now.Version == was.Version || now.Members == nil {
			continue
		}
		managers, list := slices.Concat(was.Managers, now.Managers), f.list(d)
		taken := slices.DeleteFunc(slices.Clone(f.sent), func(c forgery) bool { return !list.Holds(c.Hash()) })
		byManager := slices.ContainsFunc(taken, func(c forgery) bool { return !c.stolen && slices.Contains(managers, c.Signer()) })
		if lists(was) && !lists(now) && len(taken) > 0 && !byManager && !slices.ContainsFunc(managers, func(name string) bool { return f.misled[name] }) {
			f.t.Logf("%s has dropped the bystander on the word of %s", d, taken[0].phone)
			return true
		}
		f.misled[d.Identity.Name] = f.misled[d.Identity.Name] || len(taken) > 0
	}
	return false
}

func TestADoubtShowsWhomItWouldAddOnceItsParentHasCome(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	unsent := w.signAfter(w.list(w.a).Heads(), w.a, team.Add, w.c)
	forged := w.signAfter([]*team.Change{unsent}, w.a, team.Appoint, w.outsider)
	w.a.Destroy()
	w.PublishCards(w.a.Revoke())
	w.Run(sim.Soon)
	w.send(w.c, w.b, forged)
	if doubt := w.awaitDoubt(w.b); !slices.Equal(doubt.Appoint, just(w.outsider)) || !slices.Equal(doubt.Added(), just(w.outsider)) {
		t.Errorf("it shows %+v", doubt)
	}
}

// declineAtOnce has both managers decline another forged removal of c, neither having heard of the other's. It returns the cut that keeps them apart.
func (w *crew) declineAtOnce(appointed ...*sim.Device) *sim.Cut {
	u := team.Update{Add: membersOf(w.outsider), Appoint: just(w.b)}
	for _, d := range appointed {
		u.Appoint = append(u.Appoint, d.Identity.Name)
	}
	w.save(w.manager, u)
	w.awaitList(w.manager, w.a, w.b, w.c, w.outsider)
	heads := w.list(w.b).Heads()
	forged := []*team.Change{w.signAfter(heads, w.b, team.Remove, w.c), w.signAfter(heads, w.b, team.Remove, w.c, w.c)}
	w.b.Destroy()
	w.PublishCards(w.b.Revoke())
	w.Run(sim.Soon)
	managers := []*sim.Device{w.manager, w.a}
	for i, d := range managers {
		w.send(w.outsider, d, forged[i])
		w.awaitDoubt(d)
	}
	away := w.Confine(w.a)
	for _, d := range managers {
		w.settleDoubt(d, w.awaitDoubt(d), false)
	}
	return away
}

func TestTwoManagersWhoDeclineTwoRemovalsKeepTheMember(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.declineAtOnce().Heal()
	w.Never("her to be out", spread, func() bool { return !w.lists(w.manager, w.c) || !w.lists(w.outsider, w.c) || !w.lists(w.c, w.c) })
	w.awaitList(w.manager, w.a, w.c, w.outsider)

	// Release 4.0.0 merges as if no change named a decline.
	var plain []*team.Change
	for _, c := range w.list(w.outsider).Changes {
		unmarked := *c // it keeps its hash
		unmarked.Edits = slices.DeleteFunc(slices.Clone(c.Edits), func(e team.Edit) bool { return strings.HasPrefix(e.Name, "no-") })
		plain = append(plain, &unmarked)
	}
	if !team.Merge(plain[0].Team, plain...).Has(w.c.Identity.Name) {
		t.Error("a phone of release 4.0.0 leaves her out")
	}
}

func TestTwoManagersWhoDeclineTwoRemovalsOfAThirdKeepHerInOffice(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.declineAtOnce(w.c).Heal()
	w.Run(spread)
	w.post(w.manager, "Hello")
	w.awaitList(w.manager, w.a, w.c, w.outsider)
	w.Must(w.update(w.c, team.Update{Add: membersOf(w.Devices[5])}))
	w.Await("her change", spread, func() bool { return w.lists(w.outsider, w.Devices[5]) })
}

func TestAManagersDeclineUndoesARemovalThatAMemberHasConfirmed(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.a, w.b)
	forged := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.c)
	w.a.Destroy()
	w.PublishCards(w.a.Revoke())
	w.Run(sim.Soon)
	w.send(w.outsider, w.b, forged)
	w.settleDoubt(w.b, w.awaitDoubt(w.b), true)
	w.send(w.outsider, w.manager, forged)
	w.settleDoubt(w.manager, w.awaitDoubt(w.manager), false)
	w.Await("her to be back", spread, func() bool { return w.lists(w.b, w.c) })
}
