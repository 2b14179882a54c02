package endpoint_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// These tests hold a change to what its user has asked for: it does all of that and nothing else, or it is refused.

func TestATeamThatWasEndedIsSetAgainWithTheSamePeople(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.save(w.manager, only())
	w.expectOut(w.c, w.a, w.b)
	w.set(w.manager, w.a, w.b, w.outsider)
	w.post(w.manager, "Leave the valley")
	w.awaitPost("Leave the valley", w.a, w.b, w.outsider)
	w.awaitList(w.manager, w.a, w.b, w.outsider)
}

func TestAnUpdateThatWouldUndoAnyKindOfUnseenChangeIsRefused(t *testing.T) {
	for said, updates := range map[string]func(w *crew) (theirs, hers team.Update){
		"has been removed": func(w *crew) (_, _ team.Update) {
			return team.Update{Remove: just(w.c)}, team.Update{Appoint: just(w.c), Remove: just(w.b)}
		},
		"has been added": func(w *crew) (_, _ team.Update) { return team.Update{Add: membersOf(w.outsider)}, only(w.a, w.b) },
		"another display name": func(w *crew) (_, _ team.Update) {
			return team.Update{Add: []team.Member{{Name: w.c.Identity.Name, DisplayName: "Chen"}}}, only(w.a, w.c)
		},
		"no longer a manager": func(w *crew) (_, _ team.Update) {
			return team.Update{Demote: just(w.a)}, team.Update{Appoint: just(w.a)}
		},
		"announcements": func(*crew) (_, _ team.Update) {
			return team.Update{Posters: team.OnlyManagers}, team.Update{Posters: team.AllMembers}
		},
	} {
		t.Run(said, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			theirs, hers := updates(w)
			shown := w.manager.Endpoint.Teams().Shown()
			w.save(w.a, theirs)
			w.awaitList(w.a, w.manager)
			w.On(w.manager, func() {
				_, err := w.manager.Endpoint.Teams().UpdateFrom(shown, w.id, hers)
				if !errors.Is(err, report.ErrTeamChanged) || !strings.Contains(err.Error(), said) || w.team(w.manager).Version != w.team(w.a).Version {
					t.Errorf("it gave %v, and left %+v", err, w.team(w.manager))
				}
			})
			w.Must(w.update(w.manager, hers))
		})
	}
}

func TestAFoundersNewPhoneSetsATeamThatHerLastOneHadEnded(t *testing.T) {
	w := startCrew(t)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.save(w.manager, only())
	w.expectOut(w.c, w.a, w.b)
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.Run(sim.Soon)
	unseen, _ := errors.AsType[report.UnseenChanges](w.setAsAUser(w.manager, "north", w.a, w.c, w.outsider))
	if len(unseen.Changes) != 2 {
		t.Fatalf("she is told of %q", unseen.Changes)
	}
	w.Must(w.setAsAUser(w.manager, "north", w.a, w.c, w.outsider))
	w.Never("a member to be dropped", spread, func() bool { return len(w.team(w.manager).Members) != 3 })
	w.awaitList(w.manager, w.a, w.c, w.outsider)
	w.save(w.manager, team.Update{Add: membersOf(w.b)})
	w.awaitList(w.manager, w.a, w.b, w.c, w.outsider)
}

func TestAFoundersNewPhoneCannotSetATeamThatAnotherManagerHasEnded(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.save(w.a, only())
	w.expectOut(w.manager, w.b, w.c)
	w.manager.Destroy()
	w.manager = w.replace(w.manager)
	w.Run(sim.Soon)
	for range 2 {
		if err := w.setAsAUser(w.manager, "north", w.b, w.c); !errors.Is(err, report.ErrBadTeam) {
			t.Errorf("setting it gave %v", err)
		}
	}
}

// sleepBesideAStandby cuts the manager's running device off, while a copy of it does something and is then lost.
func (w *crew) sleepBesideAStandby(backup sim.Backup, do func(standby *sim.Device)) {
	asleep := w.Confine(w.manager)
	standby := w.manager.Copy(backup)
	w.Run(minute)
	do(standby)
	w.On(w.b, func() { w.b.Endpoint.Send(standby.Identity.Name, []byte("Hello"), "", func(report.Outgoing, error) {}) })
	w.awaitPost("Hello", standby)
	w.Run(minute)
	standby.Kill()
	w.Run(minute)
	asleep.Heal()
	w.Await("the device to hear of its copy", spread, func() bool { return w.manager.Status().Restored })
}

func TestAnOldSetRemovesNobodyWhomAStandbyHasAdded(t *testing.T) {
	for _, when := range []string{"with a link", "before any link"} {
		t.Run(when, func(t *testing.T) {
			w := startCrew(t)
			backup := w.manager.Backup()
			if w.Run(minute); when == "before any link" {
				w.manager.Kill()
				w.After(4*minute, w.Confine(w.manager).Heal)
				w.manager.Start()
			} else {
				w.manager.Skew = time.Hour // so that no date can decide
			}
			w.Must(w.update(w.manager, only(w.a, w.b, w.c)))
			w.sleepBesideAStandby(backup, func(standby *sim.Device) {
				w.save(standby, team.Update{Add: membersOf(w.outsider)})
				w.awaitList(standby, w.a, w.outsider)
			})
			w.Never("the newcomer to be out", spread, func() bool { return !w.includes(w.a, w.outsider) })
			w.post(w.manager, "Back again")
			w.awaitPost("Back again", w.outsider)
		})
	}
}

func TestAFolderThatIsPutBackAndSetAtOnceDropsWhomItHasForgottenAndAsksForTheRest(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	backup := w.manager.Backup()
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.a)
	w.save(w.a, team.Update{Remove: just(w.c)})
	w.awaitList(w.a, w.manager)
	w.Run(minute)
	w.manager.Restore(backup)
	w.Must(w.update(w.manager, only(w.a, w.b, w.c)))
	w.Await("a post to be allowed", spread, func() bool { return w.manager.Status().Restored && w.tryPost(w.manager) == nil })
	w.neverPosted("Gate code", w.c)
	w.expectOut(w.outsider, w.manager, w.a, w.b)
}

func TestAnOldDismissalLetsNobodyDismissAManagerWhoHearsOfHerStandby(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	revenge := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.manager)
	w.save(w.manager, team.Update{Demote: just(w.a)})
	w.Run(minute)
	w.sleepBesideAStandby(w.manager.Snapshot(), func(*sim.Device) {})
	w.offer(w.a, w.manager, revenge)
	if !slices.Equal(w.team(w.manager).Managers, just(w.manager)) {
		t.Errorf("she has %+v", w.team(w.manager))
	}
}

// The id spares her the wait for members who are away, and not the question.
func TestAFoundersNewPhoneThatGivesTheIDHearsOfRemovalsFirst(t *testing.T) {
	for name, change := range map[string]func(*crew) team.Update{
		"one was removed": func(w *crew) team.Update { return team.Update{Remove: just(w.c)} },
		"it was ended":    func(*crew) team.Update { return only() },
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.save(w.manager, change(w))
			w.expectOut(w.c, w.a, w.b)
			w.manager.Destroy()
			w.manager = w.replace(w.manager)
			w.b.Kill()
			w.Run(sim.Soon)
			if err := w.setAsAUser(w.manager, w.id, w.a, w.b, w.c); !errors.Is(err, report.ErrTeamChanged) {
				t.Fatalf("setting it gave %v", err)
			}
			w.Must(w.setAsAUser(w.manager, w.id, w.a, w.b, w.c))
			w.b.Start()
			w.Run(spread)
			w.post(w.manager, "Leave the valley")
			w.awaitPost("Leave the valley", w.a, w.b, w.c)
		})
	}
}

// The end of the team did not name c, who was out by then. So only her own phone has her removal.
func TestAFoundersNewPhoneAsksAboutSomeoneWhomItListedAndAnOlderRemovalTakesOut(t *testing.T) {
	for name, stays := range map[string]bool{"she confirms": true, "she declines": false} {
		for _, everyoneIsAway := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", ", everyoneIsAway), func(t *testing.T) {
				w := startCrew(t)
				away := []*sim.Device{w.c}
				if w.save(w.manager, team.Update{Remove: just(w.c)}); everyoneIsAway {
					away = append(away, w.a, w.b)
				} else {
					w.save(w.manager, only())
				}
				w.expectOut(w.c, w.a, w.b)
				w.manager.Destroy()
				w.manager = w.replace(w.manager)
				for _, d := range away {
					d.Kill()
				}
				w.Run(sim.Soon)
				if err := w.setAsAUser(w.manager, w.id, w.a, w.b, w.c); !everyoneIsAway && !errors.Is(err, report.ErrTeamChanged) {
					t.Fatalf("setting it gave %v", err)
				}
				w.Must(w.setAsAUser(w.manager, w.id, w.a, w.b, w.c))
				for _, d := range away {
					d.Start()
				}
				w.Run(spread)
				w.manager.Kill()
				w.manager.Start()
				w.Run(spread)
				doubts := w.team(w.manager).Doubts
				if len(doubts) != 1 || !slices.Equal(doubts[0].Update.Added(), just(w.c)) {
					t.Fatalf("the command has succeeded, and she has %+v", w.team(w.manager))
				}
				w.settleDoubt(w.manager, doubts[0], stays)
				w.Run(spread)
				if left := w.team(w.manager).Doubts; left != nil {
					t.Errorf("she is still asked about %+v", left)
				}
				w.post(w.manager, "Leave the valley")
				if w.awaitPost("Leave the valley", w.a, w.b); stays {
					w.awaitPost("Leave the valley", w.c)
					w.awaitList(w.manager, w.a, w.b, w.c)
				} else {
					w.neverPosted("Leave the valley", w.c)
				}
			})
		}
	}
}
