package endpoint_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

func (w *crew) lists(at, member *sim.Device) bool {
	return slices.ContainsFunc(w.team(at).Members, func(m team.Member) bool { return m.Name == member.Identity.Name })
}

func (w *crew) tryPost(from *sim.Device) (err error) {
	w.On(from, func() {
		from.Endpoint.Teams().Post("north", []byte("Gate code"), report.Terms{}, func(_ report.Outgoing, refusal error) { err = refusal })
	})
	return err
}

func (w *crew) setNamed(name string, members ...*sim.Device) (err error) {
	w.On(w.manager, func() { _, err = w.manager.Endpoint.Teams().Update(name, only(members...)) })
	return err
}

func (w *crew) briefRoster() {
	w.Sign(func(r *roster.Roster) { r.Expires = w.Time().Add(minute).Truncate(second) })
	w.Publish()
	w.Run(sim.Soon)
}

func TestARestoredManagersListStandsThoughItEqualsTheBackups(t *testing.T) {
	for name, skew := range map[string]time.Duration{"with a right clock": 0, "after a fast clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.ByCommand = true
			backup := sim.BackUpAndRestart(w.manager)
			w.manager.Skew = skew
			w.set(w.manager, w.a, w.b, w.c, w.outsider)
			w.manager.Skew = 0
			away := w.Confine(w.manager)
			w.manager.Restore(backup)
			w.acceptOldList()
			w.Must(w.setNamed("north", w.a, w.b, w.c))
			away.Heal()
			w.Run(spread)
			if w.lists(w.manager, w.outsider) || w.lists(w.a, w.outsider) {
				t.Errorf("the manager has %v, and a member %v", w.team(w.manager).Members, w.team(w.a).Members)
			}
		})
	}
}

func TestARestoredMemberPostsOnlyToAListThatIsConfirmed(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	w.briefRoster()
	backup := sim.BackUpAndRestart(w.a)
	w.Renew()
	w.Publish()
	w.Run(2 * minute) // the backup's roster expires
	w.set(w.manager, w.a, w.b)
	w.a.Restore(backup)
	w.Await("the newest list", minute, func() bool { return !w.lists(w.a, w.c) })
	w.Must(w.tryPost(w.a))

	backup = sim.BackUpAndRestart(w.a)
	w.Confine(w.a)
	w.a.Restore(backup)
	if err := w.tryPost(w.a); !errors.Is(err, report.ErrOldList) {
		t.Errorf("with nobody to ask, a post gave %v", err)
	}
	w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Accept("north"); w.Must(err) })
	w.Must(w.tryPost(w.a))
}

func TestATeamThatIsAcceptedAgainUnderAnExpiredRosterGetsItsList(t *testing.T) {
	w := startCrew(t)
	w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Leave("north"); w.Must(err) })
	w.briefRoster()
	w.Run(minute)
	w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Accept("north"); w.Must(err) })
	w.Renew()
	w.Publish()
	w.awaitList(w.manager, w.a)
}

func TestEndedTeamsTakeNoRoomAndAFullMemberIsNamed(t *testing.T) {
	w := startCrew(t)
	for i := range 70 {
		w.Must(w.setNamed(fmt.Sprint("ended", i), w.a))
		w.Must(w.setNamed(fmt.Sprint("ended", i)))
	}
	for i := range 63 {
		w.Must(w.setNamed(fmt.Sprint("open", i), w.a, w.outsider))
	}
	if err := w.setNamed("one-too-many", w.a); !errors.Is(err, report.ErrBadTeam) {
		t.Errorf("a team that its member would drop gave %v", err)
	}
	withLists := func(d *sim.Device) int {
		return len(slices.DeleteFunc(d.Endpoint.Teams().List(), func(t report.Team) bool { return len(t.Members) == 0 }))
	}
	w.Await("every open team at its members", spread, func() bool { return withLists(w.a) == 64 && withLists(w.outsider) == 63 })
}

func TestEveryReplacedMemberGetsTheListAfterAPost(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 21})
	w := &crew{Network: n, manager: n.Devices[0], id: "north@" + n.Devices[0].Identity.Name}
	members := slices.Clone(n.Devices[1:])
	for _, d := range n.Devices {
		d.Unwatched = true
	}
	w.set(w.manager, members...)
	for i, d := range members {
		d.Destroy()
		members[i] = w.replace(d)
	}
	w.post(w.manager, "Report in")
	w.awaitList(w.manager, members...)
}

func TestAReplacedMemberGetsTheListsOfAllItsTeams(t *testing.T) {
	w := startCrew(t)
	const teams = 12
	for i := range teams {
		w.Must(w.setNamed(fmt.Sprint("team", i), w.a, w.b))
	}
	w.Run(sim.Soon)
	w.b.Destroy()
	w.b = w.replace(w.b)
	w.b.Delay = 300 * milli
	for i := range teams {
		w.On(w.a, func() {
			w.a.Endpoint.Teams().Post(fmt.Sprint("team", i), []byte("Report in"), report.Terms{}, func(_ report.Outgoing, err error) { w.Must(err) })
		})
	}
	w.Await("the posts", minute, func() bool { return len(w.b.Endpoint.Inbox(0, teams)) == teams })
	w.a.Kill()
	w.Run(spread) // so that it answers every question at once
	w.a.Start()
	w.Await("every list", spread, func() bool { return len(w.b.Endpoint.Teams().List()) == teams+1 }) // and north
}

func TestSettingTheSameListAgainReachesANewPhone(t *testing.T) {
	w := startCrew(t)
	w.a.Destroy()
	w.a = w.replace(w.a)
	w.set(w.manager, w.a, w.b, w.c)
	w.awaitList(w.manager, w.a)
}

func TestARemovalThatWasSavedOutlivesTheManagersPhone(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	w.c.Kill()
	w.On(w.manager, func() {
		for _, d := range []*sim.Device{w.a, w.c} { // it holds the list back until they know of the new phone
			w.manager.Endpoint.Send(d.Identity.Name, make([]byte, 100_000), "", func(_ report.Outgoing, err error) { w.Must(err) })
		}
	})
	w.Must(w.setNamed("north", w.a, w.b))
	w.Await("all to be saved", minute, func() bool { return w.manager.Status().Unsaved == 0 })
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.On(w.manager, func() {
		for _, d := range []*sim.Device{w.a, w.c} {
			w.manager.Endpoint.Send(d.Identity.Name, []byte("New phone"), "", func(_ report.Outgoing, err error) { w.Must(err) })
		}
	})
	w.Run(sim.Soon)
	for _, d := range []*sim.Device{w.a, w.c} {
		sim.Thin(d)
		d.Start()
	}
	w.Await("the removal", spread, func() bool { return !w.lists(w.a, w.c) && w.team(w.c).State == report.Removed })
}

func TestAManagersNewPhoneTellsThoseWhomItLeavesOff(t *testing.T) {
	w := startCrew(t)
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.set(w.manager, w.a)
	w.Await("the farewells", spread, func() bool { return w.team(w.b).State == report.Removed && w.team(w.c).State == report.Removed })
}

func TestAManagerIsNoStrangerBecauseTheMailToHerHasGone(t *testing.T) {
	w := startCrew(t)
	w.On(w.outsider, func() {
		w.outsider.Endpoint.Send(w.manager.Identity.Name, []byte("Ready"), "", func(_ report.Outgoing, err error) { w.Must(err) })
	})
	w.Await("the delivery", minute, func() bool { return w.outsider.Status().Undelivered == 0 })
	w.On(w.outsider, func() { w.outsider.Endpoint.DeleteSent(1, w.Must) }) // as its timer would
	w.set(w.manager, w.outsider)
	if state := w.team(w.outsider).State; state != report.Accepted {
		t.Errorf("the team is %v", state)
	}
}

func TestASecondRestoreOverrulesNothingByItself(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	first := sim.BackUpAndRestart(w.manager)
	away := w.Confine(w.manager)
	w.manager.Restore(first)
	w.acceptOldList()
	w.Must(w.setNamed("north", w.a, w.b, w.c))
	away.Heal()
	w.Run(spread)
	second := sim.BackUpAndRestart(w.manager)
	w.set(w.manager, w.a, w.b)
	w.manager.Restore(second)
	w.Run(spread)
	if w.lists(w.manager, w.c) || w.lists(w.a, w.c) {
		t.Errorf("the manager has %v, and a member %v", w.team(w.manager).Members, w.team(w.a).Members)
	}
}

func TestTwoRestoredMembersConfirmNoListToEachOther(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backups := []sim.Backup{sim.BackUpAndRestart(w.a), sim.BackUpAndRestart(w.b)}
	w.set(w.manager, w.a, w.b)
	w.manager.Kill()
	w.a.Restore(backups[0])
	w.b.Restore(backups[1])
	w.Run(spread)
	if err := w.tryPost(w.a); !errors.Is(err, report.ErrOldList) {
		t.Errorf("a post to %v gave %v", w.team(w.a).Members, err)
	}
}

func TestARestoredManagersListStandsThoughHerBackupLacksTheTeam(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	w.set(w.manager)
	backup := sim.BackUpAndRestart(w.manager)
	w.manager.Skew = time.Hour
	w.set(w.manager, w.a, w.b, w.c)
	w.manager.Skew = 0
	w.manager.Restore(backup)
	w.set(w.manager, w.a, w.b)
	w.Run(spread)
	if w.lists(w.manager, w.c) || w.lists(w.a, w.c) || w.lists(w.c, w.c) {
		t.Errorf("the manager has %v, and a member %v", w.team(w.manager).Members, w.team(w.a).Members)
	}
}

func TestARestoredManagerCanTakeBackWhomAFastPhoneRemoved(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.manager)
	w.manager.Skew = time.Hour
	w.set(w.manager)
	w.manager.Skew = 0
	w.Run(2 * second) // or the lost store's serials may pass for a second restore, after which she must accept again
	w.manager.Restore(backup)
	w.acceptOldList()
	w.set(w.manager, w.a, w.b)
	w.Run(spread)
	if w.lists(w.manager, w.a) {
		t.Error("a removal was undone by a manager who had forgotten it")
	}
	w.set(w.manager, w.a, w.b)
	w.awaitList(w.manager, w.a, w.b)
	if !w.lists(w.a, w.b) {
		t.Error("she could not undo it once she had seen it")
	}
}

func TestARemovedMemberStaysOutThoughTheManagersBackupOwedItAList(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	away := w.Confine(w.manager)
	w.Must(w.setNamed("north", w.a, w.b, w.c))
	backup := sim.BackUpAndRestart(w.manager)
	away.Heal()
	w.Run(spread)
	w.set(w.manager, w.a, w.b)
	w.manager.Restore(backup)
	w.Run(spread)
	if state := w.team(w.c).State; state != report.Removed {
		t.Errorf("the removed member's team is %s", state)
	}
}

func TestACopyOfAOnceRestoredManagersFolderOverrulesNothing(t *testing.T) {
	w := startCrew(t)
	w.set(w.manager)
	w.ByCommand = true
	w.manager.Restore(sim.BackUpAndRestart(w.manager))
	w.Run(spread)
	w.ByCommand = false
	away := w.Confine(w.manager)
	w.Must(w.setNamed("north", w.a, w.b, w.c))
	copied := sim.BackUpAndRestart(w.manager)
	away.Heal()
	w.Run(spread)
	w.set(w.manager, w.a, w.b)
	w.manager.Restore(copied)
	w.Run(spread)
	if w.lists(w.manager, w.c) || w.lists(w.a, w.c) {
		t.Errorf("the manager has %v, and a member %v", w.team(w.manager).Members, w.team(w.a).Members)
	}
}

func TestAListThatIsSetOfflineAfterARestoreStandsAtTheNextStart(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.manager)
	for range 3 {
		w.Run(sim.Soon)
		sim.BackUpAndRestart(w.manager)
	}
	w.manager.Skew = time.Hour
	w.set(w.manager, w.a, w.b, w.c, w.outsider)
	w.manager.Skew = 0
	away := w.Confine(w.manager)
	w.manager.Restore(backup)
	w.acceptOldList()
	w.Must(w.setNamed("north", w.a, w.b, w.c))
	w.Run(sim.Soon)
	sim.BackUpAndRestart(w.manager)
	away.Heal()
	w.Run(spread)
	if w.lists(w.manager, w.outsider) || w.lists(w.a, w.outsider) {
		t.Errorf("the manager has %v, and a member %v", w.team(w.manager).Members, w.team(w.a).Members)
	}
}
