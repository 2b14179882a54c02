package endpoint_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARestoredMemberLearnsThatANewManagerHasRemovedHer(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.b)
	w.save(w.manager, team.Update{Appoint: just(w.a)})
	w.awaitList(w.manager, w.a, w.b)
	w.save(w.a, team.Update{Remove: just(w.b)})
	w.expectOut(w.b, w.manager, w.a)
	w.save(w.manager, team.Update{Demote: just(w.a)})
	w.Run(minute)
	w.b.Restore(backup)
	w.Await("her to be out", spread, func() bool { return w.team(w.b).State == report.Removed })
}

func TestAMemberWhoIsRestoredOftenStillGetsTheList(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.b)
	for range 8 {
		w.b.Restore(backup)
		w.Run(20 * second)
		w.Must(w.tryPost(w.b))
		w.Run(minute)
	}
}

func TestANewcomerLearnsThatHerManagerHadBeenDismissed(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.a)
	w.save(w.manager, team.Update{Add: membersOf(w.Devices[5])})
	w.save(w.manager, team.Update{Demote: just(w.a)})
	hers := w.list(w.a)
	hers = hers.With(w.signAfter(hers.Heads(), w.a, team.Add, w.outsider))
	w.a.Kill()
	away.Heal()
	for _, d := range []*sim.Device{w.manager, w.outsider} {
		w.On(d, func() {
			d.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, hers.Ref, team.Batch{Changes: hers.Changes}.Bytes(), 0)
		})
	}
	w.Run(minute)
	w.post(w.outsider, "Hello")
	w.Await("her to be out", spread, func() bool { return w.team(w.outsider).State == report.Removed })
}

func TestAManagerAsksForTheListOfAPosterWhomSheHasNeverHeardOf(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	old := w.list(w.a)
	w.offer(w.a, w.outsider, append(old.Changes, w.signAfter(old.Heads(), w.a, team.Add, w.outsider))...)
	w.a.Destroy()
	w.a = w.replace(w.a)
	w.save(w.manager, team.Update{Remove: just(w.b)})
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.post(w.outsider, "Hello")
	w.settleDoubt(w.manager, w.awaitDoubt(w.manager), false)
	w.Await("her to be out", spread, func() bool { return w.team(w.outsider).State == report.Removed })
}

func TestAManagerIsNotBroughtBackByOneWhoHasNotHeardThatSheRemovedHim(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	old := w.list(w.a)
	for _, d := range []*sim.Device{w.manager, w.b, w.c} {
		d.Kill()
	}
	removal := w.signAfter(old.Heads(), w.manager, team.Remove, w.a)
	his := old.With(removal, w.signAfter([]*team.Change{removal}, w.manager, team.Add, w.a))
	give := func(ref team.Ref, changes ...*team.Change) {
		w.On(w.a, func() {
			w.a.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, ref, team.Batch{Changes: changes}.Bytes(), 0)
		})
		w.Run(minute)
	}
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager)}))
	hers := w.list(w.a)
	give(team.Ref{ID: old.ID}, removal)
	if w.includes(w.a, w.a) {
		w.settleDoubt(w.a, w.awaitDoubt(w.a), true)
	}
	if give(his.Ref, his.Changes...); w.includes(w.a, w.manager) {
		t.Fatal("she lists someone whom she has removed")
	}
	declining, err := his.Plan(his.With(hers.Changes...).Declining(his), w.manager.Card, 1, 0)
	w.Must(err)
	declining[0].Sign(sim.NetworkName, w.manager.Identity)
	his = his.With(declining...)
	if give(his.Ref, his.Changes...); !w.includes(w.a, w.a) {
		t.Error("she stays out, though her change has been declined")
	}
}

// restoreUnanswered restores b from before a became a manager. Of those whom he asks, only c is left.
func (w *crew) restoreUnanswered(sync func()) {
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.b)
	w.save(w.manager, team.Update{Appoint: just(w.a)})
	sync()
	w.manager.Kill()
	w.b.Restore(backup)
}

func (w *crew) expectNoPostTo(removed *sim.Device) {
	if w.tryPost(w.b) == nil && w.lists(w.b, removed) {
		w.Failf("he posts to someone who was removed")
	}
}

func TestAWakingPhoneReadsItsMailBeforeItAnswersARestoredOne(t *testing.T) {
	for _, wake := range []string{"long", "short"} {
		t.Run(wake, func(t *testing.T) {
			w := startCrew(t)
			w.set(w.manager, w.b, w.c)
			w.restoreUnanswered(func() { w.awaitList(w.manager, w.a, w.b, w.c); w.c.Kill() })
			w.Run(sim.Soon)
			if wake == "short" { // it ends with only the question
				w.c.Start()
				w.Await("the question", minute, w.c.Endpoint.Teams().Busy)
				w.Run(100 * time.Millisecond)
				w.c.Kill()
			}
			w.removeUnheard()
			w.c.Start()
			w.Run(minute)
			w.expectNoPostTo(w.c)
		})
	}
}

// removeUnheard has a remove c, and tell only her.
func (w *crew) removeUnheard() {
	list := w.list(w.a)
	w.queue(w.a, w.c, append(list.Changes, w.signAfter(list.Heads(), w.a, team.Remove, w.c))...)
	w.Run(sim.Soon)
}

func TestAPhoneTakesAllOfAPouchBeforeItAnswersARestoredOne(t *testing.T) {
	v := newValley(t, sim.Config{})
	for _, d := range v.Devices {
		d.Unwatched = true
	}
	other := sim.Bystander(v.Network, v.member, v.second, v.courier, v.town, v.poster)
	w := &crew{Network: v.Network, id: "north@" + v.town.Identity.Name, manager: v.town, a: other, b: v.poster, c: v.member}
	w.save(w.manager, team.Update{Replace: true, Add: membersOf(w.b, w.c)})
	v.trips(w.c, 2, 0)
	w.restoreUnanswered(func() { v.trips(w.c, 2, 0) })
	w.Run(sim.Soon)
	w.a.Restore(sim.BackUpAndRestart(w.a)) // a restored sender's mail is taken after the others'
	w.removeUnheard()
	v.trips(w.c, 3, 0)
	w.expectNoPostTo(w.c)
}

func TestARestoredManagerGivesNobodyHerOldList(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.manager)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	away := w.Confine(w.manager)
	w.manager.Restore(backup)
	if err := w.update(w.manager, team.Update{Add: membersOf(w.outsider)}); !errors.Is(err, report.ErrOldList) {
		t.Errorf("her addition gave %v", err)
	}
	w.Must(w.update(w.manager, team.Update{Remove: just(w.b)}))
	away.Heal()
	w.expectOut(w.c, w.manager)
	w.Run(sim.Soon)
	w.Must(w.update(w.manager, team.Update{Add: membersOf(w.outsider)}))
}

// Hints and questions once shared a ration of three an hour.
func TestADeviceThatHasHintedOftenStillAsksForANewerList(t *testing.T) {
	w := startCrew(t)
	w.manager.Kill()
	held := w.list(w.b)
	newer := held.With(w.signAfter(held.Heads(), w.manager, team.Remove, w.c))
	hearPost := func(ref team.Ref) {
		w.On(w.b, func() { w.b.Endpoint.Teams().TakePost(w.a.Identity.Name, ref) })
		w.Run(sim.Soon)
	}
	for range 6 { // these earn more hints than the ration has
		hearPost(team.Ref{ID: held.ID, Version: 1})
	}
	w.On(w.a, func() {
		w.a.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, newer.Ref, team.Batch{Changes: newer.Changes}.Bytes(), 0)
	})
	hearPost(newer.Ref)
	w.Await("the newer list", spread, func() bool { return !w.lists(w.b, w.c) })
}

func TestAPausedPhoneReadsItsMailBeforeItAnswersARestoredOne(t *testing.T) {
	w := startCrew(t)
	w.set(w.manager, w.b, w.c)
	w.restoreUnanswered(func() { w.awaitList(w.manager, w.a, w.b, w.c); w.Run(sim.Soon); w.c.Pause() })
	w.Run(5 * second)
	w.backlog(w.a, w.c)
	w.removeUnheard()
	w.c.Resume()
	w.Run(minute)
	w.expectNoPostTo(w.c)
}

func TestAPausedPhoneTakesNoRemovalThatWasSavedAfterItsSignersDismissal(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Run(sim.Soon)
	old := w.list(w.a)
	late := w.signAfter(old.Heads(), w.a, team.Remove, w.c)
	w.b.Pause()
	w.backlog(w.manager, w.b)
	w.save(w.manager, team.Update{Remove: just(w.a)})
	w.queue(w.a, w.b, append(old.Changes, late)...)
	w.Run(5 * second)
	w.b.Resume()
	w.Never("it counts", minute, func() bool { return !w.lists(w.b, w.c) })
}

// crossWhileLost has a add someone with no word of a removal, which b takes before he is restored. Nobody can answer him.
func (w *crew) crossWhileLost(hers team.Update) {
	w.ByCommand = true
	backup, away := sim.BackUpAndRestart(w.b), w.Confine(w.a)
	w.c.Kill()
	w.Must(w.update(w.a, hers))
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.awaitList(w.manager, w.b)
	w.Run(sim.Soon)
	w.b.Kill()
	away.Heal()
	w.awaitList(w.manager, w.a)
	w.Run(sim.Soon)
	w.manager.Kill()
	w.a.Kill()
	w.b.Restore(backup)
	w.Run(minute)
}

func TestOneChangeEndsNoRestoredPhonesDoubt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.crossWhileLost(team.Update{Add: membersOf(w.outsider)})
	w.expectNoPostTo(w.c)
}

func TestAListThatWaitedEndsNoRestoredPhonesDoubt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.crossWhileLost(team.Update{Replace: true, Add: membersOf(w.a, w.b, w.c, w.outsider)})
	w.expectNoPostTo(w.c)
}

func TestAnAnswerToALostStoresQuestionEndsNoDoubt(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	w.set(w.manager, w.b, w.c)
	w.awaitList(w.manager, w.b, w.c)
	w.manager.Kill()
	w.c.Kill()
	w.b.Restore(sim.BackUpAndRestart(w.b))
	w.Run(20 * second)
	asking := sim.BackUpAndRestart(w.b)
	w.b.Kill()
	w.c.Start()
	w.Run(minute) // her answer waits for him
	w.c.Kill()
	w.b.Restore(asking)
	w.Run(minute)
	if err := w.tryPost(w.b); !errors.Is(err, report.ErrOldList) {
		t.Errorf("his post gave %v", err)
	}
	w.c.Start()
	w.Await("a new answer", spread, func() bool { return w.tryPost(w.b) == nil })
}

func TestARestoredPhoneAsksWhoeverSendsItAList(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	w.set(w.manager, w.b)
	w.awaitList(w.manager, w.b)
	backup := sim.BackUpAndRestart(w.b)
	w.save(w.manager, team.Update{Appoint: just(w.outsider)})
	w.awaitList(w.manager, w.b, w.outsider)
	w.manager.Kill()
	w.b.Restore(backup)
	w.Run(minute)
	w.save(w.outsider, team.Update{Add: membersOf(w.b)})
	w.Await("her answer", spread, func() bool { return w.tryPost(w.b) == nil })
}

func TestAnOldListThatOneUserHasAcceptedEndsNoOtherPhonesDoubt(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	hers, his := sim.BackUpAndRestart(w.a), sim.BackUpAndRestart(w.b)
	w.c.Kill()
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.awaitList(w.manager, w.a, w.b)
	w.Run(sim.Soon)
	w.manager.Kill()
	w.b.Kill()
	w.a.Restore(hers)
	w.On(w.a, func() { w.a.Endpoint.Teams().Accept(w.id) })
	w.b.Restore(his)
	w.Run(minute)
	w.expectNoPostTo(w.c)
}

func TestAPostThatComesBehindItsSendersRemovalIsMarked(t *testing.T) {
	for _, wake := range []string{"long", "short"} {
		t.Run(wake, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			w.post(w.c, "Before")
			w.awaitPost("Before", w.b)
			w.Run(sim.Soon)
			removal := w.signAfter(w.list(w.b).Heads(), w.manager, team.Remove, w.c)
			w.On(w.b, func() {
				w.b.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, w.list(w.b).With(removal).Ref, team.Batch{Changes: []*team.Change{removal}, Partial: true}.Bytes(), 0)
			})
			w.post(w.c, "After")
			if w.awaitPost("After", w.b); !w.lists(w.b, w.c) {
				t.Fatal("the removal did not wait")
			}
			if wake == "short" {
				restartDevice(w.b)
			}
			w.Await("her to be out", spread, func() bool { return !w.lists(w.b, w.c) })
			if before, after := w.awaitPost("Before", w.b), w.awaitPost("After", w.b); before.Unlisted || !after.Unlisted {
				t.Errorf("the marks are %v and %v", before.Unlisted, after.Unlisted)
			}
		})
	}
}

func TestAPhoneThatCannotReadItsMailInAMinuteEndsNoRestoredOnesDoubt(t *testing.T) {
	w := startCrew(t)
	w.set(w.manager, w.b, w.c)
	w.restoreUnanswered(func() { w.awaitList(w.manager, w.a, w.b, w.c); w.c.Kill() })
	w.On(w.a, func() {
		text := make([]byte, 600_000)
		rand.NewChaCha8([32]byte{}).Read(text)
		w.a.Endpoint.Send(w.c.Identity.Name, text, "", func(_ report.Outgoing, err error) { w.Must(err) })
	})
	w.awaitSaved(w.a)
	w.removeUnheard()
	sim.Thin(w.c)
	w.c.Start()
	w.Run(2 * minute)
	if !w.lists(w.c, w.c) {
		t.Fatal("her mail came too soon")
	}
	w.expectNoPostTo(w.c)
}

func TestAPhoneWhosePostsWaitEndsNoRestoredOnesDoubt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.ByCommand = true
	backup, list := sim.BackUpAndRestart(w.b), w.list(w.c)
	unsent := w.signAfter(list.Heads(), w.manager, team.Add, w.outsider)
	dismissal := w.signAfter([]*team.Change{unsent}, w.manager, team.Remove, w.a)
	w.a.Kill()
	w.manager.Kill()
	w.On(w.c, func() {
		packed := team.Batch{Changes: []*team.Change{dismissal}, Partial: true}.Bytes()
		w.c.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, list.With(unsent, dismissal).Ref, packed, 0)
	})
	w.Run(sim.Soon)
	w.b.Restore(backup)
	w.Run(minute)
	w.expectNoPostTo(w.a)
}

func TestAPostIsMarkedWhileItsSendersRemovalWaitsToBeJudged(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.Run(sim.Soon)
	removal := w.signAfter(w.list(w.b).Heads(), w.manager, team.Remove, w.c)
	w.On(w.b, func() {
		w.b.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, w.list(w.b).With(removal).Ref, team.Batch{Changes: []*team.Change{removal}, Partial: true}.Bytes(), 0)
	})
	w.post(w.c, "After")
	if in := w.awaitPost("After", w.b); !in.Unlisted || !w.lists(w.b, w.c) {
		t.Errorf("the mark is %v, and the members are %v", in.Unlisted, w.team(w.b).Members)
	}
}

func TestAPostThatOvertakesItsSendersRemovalIsMarked(t *testing.T) {
	w := startCrew(t)
	w.post(w.c, "Before")
	w.awaitPost("Before", w.b)
	w.Run(sim.Soon)
	away := w.Confine(w.manager)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.c)}))
	w.post(w.c, "After")
	w.awaitPost("After", w.b)
	away.Heal()
	w.expectOut(w.c, w.b)
	if before, after := w.awaitPost("Before", w.b), w.awaitPost("After", w.b); before.Unlisted || !after.Unlisted {
		t.Errorf("the marks are %v and %v", before.Unlisted, after.Unlisted)
	}
}

func TestAnUndoneRemovalMarksNoPost(t *testing.T) {
	w := startCrew(t)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.save(w.manager, team.Update{Add: membersOf(w.c)})
	w.awaitList(w.manager, w.b, w.c)
	w.post(w.c, "Back")
	w.awaitPost("Back", w.b)
	w.Run(sim.Soon)
	w.save(w.manager, team.Update{Posters: team.OnlyManagers})
	if w.awaitList(w.manager, w.b); w.awaitPost("Back", w.b).Unlisted {
		t.Error("her post is marked")
	}
}
