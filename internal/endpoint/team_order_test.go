package endpoint_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// save makes an update, and waits until the relays have it.
func (w *crew) save(by *sim.Device, u team.Update) {
	w.Must(w.update(by, u))
	w.awaitSaved(by)
}

func (w *crew) awaitSaved(by *sim.Device) {
	w.Await("all to be saved", minute, func() bool { return by.Status().Unsaved == 0 })
}

// backlog puts enough texts into a mailbox that whatever their sender writes next comes behind other people's mail.
func (w *crew) backlog(from, to *sim.Device) {
	w.On(from, func() {
		for range 200 {
			from.Endpoint.Send(to.Identity.Name, make([]byte, 400), "", func(_ report.Outgoing, err error) { w.Must(err) })
		}
	})
	w.awaitSaved(from)
}

func restartDevice(d *sim.Device) { d.Kill(); d.Start() }

// pass sends changes as a manager's program does to those who have their parents.
func (w *crew) pass(from, to *sim.Device, list *team.List, changes ...*team.Change) {
	w.inject(from, to, team.Batch{Changes: changes, Partial: true}.Bytes(), label.TeamField(label.TeamNews, list.Ref))
}

// The senders do not have these changes, so the member can ask nobody for them.
func TestEveryOrderOfArrivalGivesOneListThroughRestarts(t *testing.T) {
	for order := range 24 {
		w := startCrewOfTwoManagers(t)
		list := w.list(w.b)
		var arrivals []func()
		for _, step := range []struct {
			by, whom *sim.Device
			verb     team.Verb
		}{{w.manager, w.outsider, team.Add}, {w.a, w.c, team.Remove}, {w.manager, w.Devices[5], team.Appoint}, {w.a, w.manager, team.Remove}} {
			c := w.signAfter(list.Heads(), step.by, step.verb, step.whom)
			list = list.With(c)
			then := list
			arrivals = append(arrivals, func() { w.pass(step.by, w.b, then, c) })
		}
		for pick := order; len(arrivals) > 0; {
			at := pick % len(arrivals)
			pick /= len(arrivals)
			arrivals[at]()
			arrivals = slices.Delete(arrivals, at, at+1)
			restartDevice(w.b)
		}
		w.Await(fmt.Sprint("the list, in order ", order), sim.Soon, func() bool { return w.team(w.b).Version == list.Version })
	}
}

func TestARemovalCountsBeforeWhatItFollowsHasCome(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	lacked := w.signAfter(w.list(w.b).Heads(), w.manager, team.Add, w.outsider)
	removal := w.signAfter([]*team.Change{lacked}, w.a, team.Remove, w.c)
	dismissal := w.signAfter([]*team.Change{removal}, w.a, team.Remove, w.manager)
	list := w.list(w.b).With(lacked, removal, dismissal)
	w.pass(w.a, w.b, list, removal)
	if w.Run(sim.Soon); w.includes(w.b, w.c) {
		t.Error("the member is still listed")
	}
	w.pass(w.a, w.b, list, dismissal)
	if err := w.tryPost(w.b); !errors.Is(err, report.ErrOldList) {
		t.Errorf("a post that would reach the dismissed manager gave %v", err)
	}
}

func TestAListThatCannotBeCheckedWaitsForTheRelaysThroughARestart(t *testing.T) {
	w := startCrew(t)
	list := w.list(w.a).With(w.signAfter(w.list(w.a).Heads(), w.manager, team.Add, w.outsider))
	away := w.Confine(w.outsider)
	w.On(w.outsider, func() {
		w.outsider.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, list.Ref, team.Batch{Changes: list.Changes}.Bytes(), 0)
		w.outsider.Endpoint.Sync(func() {})
	})
	w.Run(sim.Soon)
	restartDevice(w.outsider)
	w.Run(20 * minute)
	away.Heal()
	w.Await("the list", spread, func() bool { return w.team(w.outsider).Version == list.Version })
}

func TestAFarewellThatOvertakesTheFirstListOutlastsARestart(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	list := w.list(w.a).With(w.signAfter(w.list(w.a).Heads(), w.manager, team.Add, w.outsider))
	removal := w.signAfter(list.Heads(), w.a, team.Remove, w.outsider)
	w.inject(w.a, w.outsider, team.Batch{Changes: []*team.Change{removal}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: list.ID}))
	restartDevice(w.outsider)
	w.offer(w.manager, w.outsider, list.Changes...)
	if state := w.team(w.outsider).State; state != report.Removed {
		t.Errorf("her team is %v", state)
	}
}

func TestRemovingSomeoneWhoSeemsGoneWinsOverHerReturn(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.awaitList(w.manager, w.a)
	away := w.Confine(w.manager)
	w.save(w.a, team.Update{Add: membersOf(w.c)})
	w.Must(w.update(w.manager, team.Update{Remove: just(w.c)}))
	away.Heal()
	w.Run(spread)
	w.expectOut(w.c, w.manager, w.a, w.b)
}

func TestAPostIsJudgedByTheChangesThatWereSavedBeforeIt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.save(w.manager, team.Update{Posters: team.OnlyManagers})
	w.awaitList(w.manager, w.a, w.c)
	w.c.Kill()
	old := w.list(w.a).Ref
	w.backlog(w.manager, w.c)
	w.save(w.manager, team.Update{Appoint: just(w.b), Remove: just(w.a)})
	w.awaitList(w.manager, w.b)
	w.post(w.b, "From the new manager")
	w.On(w.a, func() {
		w.a.Endpoint.Inject(w.c.Identity.Name, []byte("From the former one"), label.TeamField(label.Post, old))
	})
	w.Run(sim.Soon)
	w.c.Start()
	w.awaitList(w.manager, w.c)
	w.Run(sim.Soon)
	restartDevice(w.c)
	if in := w.awaitPost("From the new manager", w.c); in.Team != w.id || in.Unlisted {
		t.Errorf("the new manager's post is %+v", in)
	}
	if in := w.awaitPost("From the former one", w.c); in.Team != "" && !in.Unlisted {
		t.Errorf("the former manager's post is %+v", in)
	}
}

func TestARestoredManagerSetsATeamOnlyFromItsPresentListAndIsToldWhomSheDrops(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.manager)
	w.set(w.manager, w.a, w.b, w.c, w.outsider)
	away := w.Confine(w.manager)
	w.manager.Restore(backup)
	if err := w.update(w.manager, only(w.a, w.b, w.c)); !errors.Is(err, report.ErrOldList) {
		t.Fatalf("setting the old list gave %v", err)
	}
	away.Heal()
	w.awaitList(w.a, w.manager)
	w.On(w.manager, func() {
		if set, err := w.manager.Endpoint.Teams().Update(w.id, only(w.a, w.b, w.c)); !slices.Equal(set.Dropped, just(w.outsider)) {
			t.Errorf("she is told of %v, with %v", set.Dropped, err)
		}
	})
}

func TestAManagerWhoHasNotAcceptedShowsARestoredOneHerOwnList(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	w.save(w.manager, team.Update{Appoint: just(w.outsider)})
	w.awaitList(w.manager, w.outsider)
	w.Run(sim.Soon)
	for _, d := range []*sim.Device{w.a, w.b, w.c} {
		d.Kill()
	}
	w.manager.Restore(sim.BackUpAndRestart(w.manager))
	w.Run(minute)
	w.Must(w.tryPost(w.manager))
}

func TestANewPhoneGetsItsTeamsOnceAMemberHasHeardFromIt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Run(minute)
	w.a.Destroy()
	w.a = w.replace(w.a)
	w.On(w.a, func() {
		w.a.Endpoint.Send(w.b.Identity.Name, []byte("New phone"), "", func(_ report.Outgoing, err error) { w.Must(err) })
	})
	w.awaitList(w.manager, w.a)
}

func TestATeamThatIsAcceptedAgainGetsItsListThoughItsFounderHasGone(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.On(w.c, func() { _, err := w.c.Endpoint.Teams().Leave(w.id); w.Must(err) })
	w.save(w.manager, team.Update{Remove: just(w.manager)})
	w.Run(sim.Soon)
	restartDevice(w.c)
	w.On(w.c, func() { _, err := w.c.Endpoint.Teams().Accept(w.id); w.Must(err) })
	w.awaitList(w.a, w.c)
}

func TestANewPhonesListStandsThoughItsSerialIsBelowTheLostOnes(t *testing.T) {
	w := startCrew(t)
	w.id = "south@" + w.manager.Identity.Name
	for range 2 {
		w.manager.Destroy()
		w.manager = w.replace(w.manager)
	}
	w.save(w.manager, only(w.a, w.c))
	w.awaitList(w.manager, w.a)
	w.disownAndAdopt()
	w.PublishCards(w.manager.Revoke()) // a desk ends the lost key, which proves that key's changes
	w.setFromNewPhone(w.a, w.b)
	w.Run(spread)
	w.awaitList(w.manager, w.a, w.b)
	w.expectOut(w.c, w.manager, w.a, w.b)
}

func TestAChangeGoesToEveryMemberOrIsRefusedHoweverLittleRoomIsLeft(t *testing.T) {
	w := startCrew(t)
	var absent []team.Member
	for i := range 300 {
		absent = append(absent, team.Member{Name: fmt.Sprint("absent", i), DisplayName: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))})
	}
	w.Must(w.update(w.manager, team.Update{Add: absent}))
	w.awaitList(w.manager, w.a)
	disk, sound := w.manager.Disk, w.manager.Disk.Capacity
	disk.Capacity = disk.Used()
	for w.Run(2 * second); w.update(w.manager, team.Update{Remove: just(w.c)}) != nil; {
		disk.Capacity += 64 << 10
		w.Run(2 * second)
	}
	disk.Capacity = sound
	w.expectOut(w.c, w.a, w.b)
}

func TestAFarewellThatOvertakesItsSignersAppointmentCountsOnlyIfItIsSigned(t *testing.T) {
	for _, isSigned := range []bool{true, false} {
		for _, hasList := range []bool{true, false} {
			w := startCrew(t)
			d := map[bool]*sim.Device{true: w.c, false: w.outsider}[hasList]
			list := w.list(w.a).With(w.signAfter(w.list(w.a).Heads(), w.manager, team.Appoint, w.a, w.outsider))
			removal := w.signAfter(list.Heads(), w.a, team.Remove, d)
			if !isSigned {
				removal.Signature[0]++
			}
			w.inject(w.b, d, team.Batch{Changes: []*team.Change{removal}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: list.ID}))
			w.offer(w.manager, d, list.Changes...)
			if state := w.team(d).State; (state == report.Removed) != isSigned {
				t.Errorf("signed %v, with a list %v: her team is %v", isSigned, hasList, state)
			}
		}
	}
}

func TestAnUpdateUndoesNoChangeThatItsUserCouldNotSee(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Run(sim.Soon)
	w.manager.Kill()
	w.save(w.a, team.Update{Remove: just(w.c), Add: membersOf(w.outsider)})
	w.manager.Start()
	w.Await("the change to come", minute, func() bool { return w.manager.Endpoint.Teams().Busy() })
	had := w.team(w.a).Version
	unseen, _ := errors.AsType[report.UnseenChanges](w.update(w.manager, only(w.a, w.b, w.c)))
	if want := []string{w.c.Identity.Name + " has been removed", w.outsider.Identity.Name + " has been added"}; !slices.Equal(unseen.Changes, want) {
		t.Errorf("she is told of %q", unseen.Changes)
	}
	if w.Run(spread); w.includes(w.b, w.c) || !w.includes(w.b, w.outsider) || w.team(w.manager).Version != had {
		t.Errorf("the members are %v", w.team(w.b).Members)
	}
	w.save(w.manager, only(w.a, w.b, w.c))
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.expectOut(w.outsider, w.b)
}

func TestChangesThatThreeManagersMadeInTurnRaiseNoDoubt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Must(w.update(w.manager, team.Update{Add: membersOf(w.outsider)}))
	w.awaitList(w.manager, w.a, w.b, w.c, w.outsider)
	w.b.Kill()
	for i, u := range []team.Update{{Remove: just(w.outsider)}, {Appoint: just(w.c)}, {Demote: just(w.a)}, {Remove: just(w.a)}} {
		w.save([]*sim.Device{w.a, w.a, w.c, w.manager}[i], u)
		w.Run(sim.Soon)
	}
	last := w.team(w.manager).Version
	for _, d := range []*sim.Device{w.manager, w.a, w.c} {
		d.Kill()
	}
	w.b.Start()
	w.Await("the last list", minute, func() bool { return w.team(w.b).Version == last })
}

func TestAnUpdateNamesNoRemovalThatItOnlyFetched(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	shown := w.manager.Endpoint.Teams().Shown()
	w.save(w.a, team.Update{Remove: just(w.c)})
	w.awaitList(w.a, w.manager)
	expect := func(u team.Update, want []string, wantErr error) {
		w.On(w.manager, func() {
			if got, err := w.manager.Endpoint.Teams().UpdateFrom(shown, w.id, u); !errors.Is(err, wantErr) || !slices.Equal(got.Dropped, want) {
				t.Errorf("%+v names %v, with %v", u, got.Dropped, err)
			}
		})
	}
	expect(team.Update{Add: membersOf(w.outsider)}, nil, nil)
	expect(team.Update{Add: membersOf(w.c)}, nil, report.ErrTeamChanged)
	expect(team.Update{Remove: just(w.b)}, just(w.b), nil)
}
