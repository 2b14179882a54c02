package endpoint_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) list(d *sim.Device) *team.List { return d.Endpoint.TeamRow(w.id).List() }

// signAfter is signAs for a change that follows others.
func (w *crew) signAfter(parents []*team.Change, d *sim.Device, verb team.Verb, whom ...*sim.Device) *team.Change {
	c := w.signAs(d, verb, whom...)
	for _, parent := range parents {
		c.Parents = append(c.Parents, parent.Hash())
	}
	c.Sign(sim.NetworkName, d.Identity)
	return c
}

// withhold has the founder sign an addition of the outsider, and send only a change that follows it and removes some.
func (w *crew) withhold(removed ...*sim.Device) *team.Change {
	hidden := w.signAs(w.manager, team.Add, w.outsider)
	cover := w.signAfter(append(w.list(w.manager).Heads(), hidden), w.manager, team.Remove, removed...)
	for _, d := range []*sim.Device{w.a, w.b, w.c} {
		w.offer(w.manager, d, cover)
	}
	return hidden
}

// expectNoGain has the outsider and a member pass on a change to the second manager and to another member.
func (w *crew) expectNoGain(c *team.Change) {
	for _, to := range []*sim.Device{w.b, w.a} {
		for _, from := range []*sim.Device{w.outsider, w.c} {
			w.offer(from, to, c)
			w.Never("the outsider on a list", minute, func() bool { return w.includes(w.a, w.outsider) || w.includes(w.b, w.outsider) })
		}
	}
	if !w.includes(w.a, w.c) || !w.includes(w.b, w.c) {
		w.Failf("a true member is out")
	}
}

func TestAFormerManagerAddsNobodyByAChangeThatSheWithheld(t *testing.T) {
	for name, u := range map[string]func(*crew) team.Update{
		"removed": func(w *crew) team.Update { return team.Update{Remove: just(w.manager)} },
		"demoted": func(w *crew) team.Update { return team.Update{Demote: just(w.manager)} },
		"revoked": func(w *crew) team.Update {
			w.manager.Destroy()
			w.PublishCards(w.manager.Revoke())
			return team.Update{Posters: team.OnlyManagers}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			hidden := w.withhold()
			w.Must(w.update(w.a, u(w)))
			w.awaitList(w.a, w.b, w.c)
			w.expectNoGain(hidden)
		})
	}
	t.Run("resigned", func(t *testing.T) {
		w := startCrewOfTwoManagers(t)
		hidden := w.withhold(w.manager)
		if w.includes(w.a, w.manager) {
			t.Fatal("she is still in")
		}
		w.expectNoGain(hidden)
	})
}

func TestARemovalUndoesWhatWasWithheldOnlyFromItsSigner(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.offer(w.manager, w.b, w.withhold(w.c))
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager), Add: membersOf(w.c)}))
	w.Await("the removal", spread, func() bool { return !w.includes(w.b, w.manager) })
	if w.includes(w.b, w.outsider) || !w.includes(w.b, w.b) || !w.includes(w.b, w.c) {
		t.Errorf("the members are %v", w.team(w.b).Members)
	}
}

// A cutoff spares the members of the first list that follows it, so she signs that list only after her removal.
func TestARemovedManagerBringsNobodyBackByABackdatedFirstList(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.a, team.Update{Add: []team.Member{{Name: w.b.Identity.Name, DisplayName: "B"}, {Name: w.c.Identity.Name, DisplayName: "C"}}}))
	added, cutoff := w.signAs(w.manager, team.Add, w.outsider), w.signAs(w.manager, team.Add)
	added.Made, cutoff.Cutoff = math.MaxUint64-1, math.MaxUint64
	added.Sign(sim.NetworkName, w.manager.Identity)
	cutoff.Sign(sim.NetworkName, w.manager.Identity)
	w.offer(w.manager, w.a, added, cutoff)
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager)}))
	w.awaitList(w.a, w.b, w.c)
	w.expectNoGain(w.signAfter([]*team.Change{cutoff}, w.manager, team.Add, w.outsider))
}

// The thief's change gives nothing when it comes, since the manager has yet to get the true one that it follows.
func TestAManagerTakesBackWhatARevokedKeyWouldGiveLater(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.manager, team.Update{Appoint: just(w.b)}))
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.b.Destroy()
	w.PublishCards(w.b.Revoke())
	onItsWay := w.signAfter(w.list(w.manager).Heads(), w.manager, team.Add, w.c)
	w.offer(w.c, w.a, w.signAfter([]*team.Change{onItsWay}, w.b, team.Add, w.outsider))
	w.send(w.manager, w.a, onItsWay)
	w.Run(sim.Soon)
	if w.includes(w.a, w.outsider) || !w.list(w.a).Holds(onItsWay.Hash()) {
		t.Errorf("the members are %v", w.team(w.a).Members)
	}
}

// Besides all that happens in the other random test, managers withhold changes, and former ones and thieves backdate them.
func TestRandomForgeriesAddNobodyToATeam(t *testing.T) {
	eachTeamRun(t, func(r *teamRun) {
		f := &forger{teamRun: r, accomplice: r.Devices[5], managers: make(map[*sim.Device][]string), signedFor: make(map[team.Hash]bool)}
		r.Must(r.update(r.manager, team.Update{Add: membersOf(f.accomplice)}))
		r.awaitList(r.manager, r.a, r.b, r.c, f.accomplice)
		isWrong := func() bool { return r.cameBack() || f.succeeded() }
		r.run(f.step, isWrong)
		r.Skip(time.Hour) // the forgeries use up what a device may ask of a manager in an hour
		r.settle(isWrong)
		r.expectAgreement(f.haveAManagerInCommon)
	})
}

// A forger has the key of every phone that has managed the team, and the help of a member who never does.
type forger struct {
	*teamRun
	accomplice *sim.Device
	kept, sent []forgery

	managers  map[*sim.Device][]string // on each device's list, at the last look
	signedFor map[team.Hash]bool       // a thief's changes that some device took on a manager's signature
}

// isForged reports whether a change adds a name that no true one does, or removes one that no true one does.
func isForged(d report.Doubt) bool {
	return slices.Contains(d.Remove, bystander) || slices.ContainsFunc(d.Added(), func(name string) bool { return strings.HasPrefix(name, "mole") })
}

// A forgery adds a name that no true change does.
type forgery struct {
	*team.Change
	phone      *sim.Device
	after      *team.List  // the list that it claims to follow
	dismissals []team.Hash // of its signer, from between that list and its sending
	stolen     bool        // its key had ended when it was sent
}

func (f *forger) step() {
	d := f.people[f.chance.IntN(len(f.people))]
	if list := f.list(d); f.includes(d, d) && list.Manages(d.Identity.Name) {
		f.prepare(d, list)
	}
	if len(f.kept) > 0 {
		at := f.chance.IntN(len(f.kept))
		if f.release(f.kept[at]) {
			f.kept = slices.Delete(f.kept, at, at+1)
		}
	}
}

// prepare signs a change now, which is the same as to backdate it later. Half the time, all get another that follows it.
func (f *forger) prepare(d *sim.Device, list *team.List) {
	c := f.signAfter(list.Heads(), d, team.Add)
	c.Edits = []team.Edit{{Verb: team.Add + team.Verb(f.chance.IntN(2)), Member: team.Member{Name: fmt.Sprint("mole", len(f.kept)+len(f.sent))}}}
	c.Sign(sim.NetworkName, d.Identity)
	f.kept = append(f.kept, forgery{Change: c, phone: d, after: list})
	if f.chance.IntN(2) == 0 {
		cover := f.signAfter(append(list.Heads(), c), d, team.Add)
		for _, to := range f.people {
			f.send(d, to, cover)
		}
	}
}

// release sends a forgery to all, if its signer has lost her place or her phone.
func (f *forger) release(c forgery) bool {
	dismisses := func(e team.Edit) bool { return e.Verb < team.Add && e.Name == c.Signer() }
	for _, d := range f.people {
		for _, other := range f.list(d).Changes {
			if !c.after.Holds(other.Hash()) && slices.ContainsFunc(other.Edits, dismisses) {
				c.dismissals = append(c.dismissals, other.Hash())
			}
		}
	}
	c.stolen = c.phone.Destroyed
	if !c.stolen && c.dismissals == nil {
		return false
	}
	for i, to := range f.people {
		// The threat model says that a thief can mislead a manager who has just been restored or replaced.
		hasLostHerStore := to.Endpoint.TeamRow(f.id).Unsure || (i == 0 && to != f.manager)
		if !c.stolen || !hasLostHerStore {
			f.send(f.accomplice, to, c.Change)
		}
	}
	f.sent = append(f.sent, c)
	return true
}

// send hands over news at once, so that it cannot wait at a relay until its recipient has been restored.
func (w *crew) send(from, to *sim.Device, c *team.Change) {
	if from != to {
		w.On(to, func() {
			to.Endpoint.Teams().TakeNews(from.Identity.Name, false, team.Ref{ID: c.Team, Version: 1}, team.Batch{Changes: []*team.Change{c}}.Bytes(), 0)
		})
	}
}

// haveAManagerInCommon is needed for agreement, since only a manager passes on an ended key's changes.
func (f *forger) haveAManagerInCommon(a, b *sim.Device) bool {
	return slices.ContainsFunc(f.people, func(m *sim.Device) bool {
		manages := func(at *sim.Device) bool { return slices.Contains(f.team(at).Managers, m.Identity.Name) }
		return manages(a) && manages(b) && manages(m)
	})
}

// succeeded reports whether a device lists a forged name, though it can know that the signer was out.
func (f *forger) succeeded() bool {
	for _, d := range f.people {
		// The threat model says that a manager can sign for a thief's change until the device has heard of her dismissal.
		managers := slices.Concat(f.managers[d], f.team(d).Managers)
		f.managers[d] = f.team(d).Managers
		signsForThief := func(c forgery) bool {
			return !c.stolen && slices.Contains(managers, c.Signer()) && f.list(d).Holds(c.Hash())
		}
		for _, c := range f.sent {
			if !slices.Contains(f.team(d).Members, c.Edits[0].Member) {
				continue
			}
			isOut := slices.ContainsFunc(c.dismissals, f.list(d).Holds) && !f.list(d).Manages(c.Signer())
			f.signedFor[c.Hash()] = f.signedFor[c.Hash()] || slices.ContainsFunc(f.sent, signsForThief)
			if isOut || (c.stolen && !f.signedFor[c.Hash()]) {
				f.t.Logf("%s lists %s, whom %s forged (stolen: %v)", d, c.Edits[0].Name, c.phone, c.stolen)
				return true
			}
		}
	}
	return false
}

func TestAManagerUndoesNoRemovalThatWasWithheldFromHer(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	removal := w.signAfter(w.list(w.a).Heads(), w.manager, team.Remove, w.c)
	w.offer(w.manager, w.a, w.signAfter([]*team.Change{removal}, w.manager, team.Remove, w.b))
	w.Must(w.update(w.a, team.Update{Add: []team.Member{{Name: w.c.Identity.Name, DisplayName: "Renamed"}}}))
	w.offer(w.manager, w.a, removal)
	if w.includes(w.a, w.c) {
		t.Error("a new display name has brought her back")
	}
}
