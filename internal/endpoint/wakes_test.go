package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A sleep is one way in which a phone spends the time between two wakes.
type sleep struct{ begin, end func(*sim.Device) }

var sleeps = map[string]sleep{
	"killed":       {(*sim.Device).Kill, (*sim.Device).Start},
	"frozen":       {(*sim.Device).Pause, (*sim.Device).Resume},
	"frozen, told": {(*sim.Device).Pause, func(d *sim.Device) { d.Resume(); d.NetworkChanged() }},
}

func eachSleep(t *testing.T, config sim.Config, scenario func(*stage, sleep)) {
	for name, sleep := range sleeps {
		t.Run(name, func(t *testing.T) {
			play(t, config, func(s *stage) {
				s.put(lte, s.from)
				s.to.Kill()
				scenario(s, sleep)
			})
		})
	}
}

// expectRosterFirst sends a message, which must not be saved before the device holds the newest roster.
func (s *stage) expectRosterFirst(size int, within time.Duration) {
	s.t.Helper()
	m := s.from.Send(s.to, size)
	s.Await("the roster", within, func() bool { return m.Saved || s.from.Current() })
	if !s.from.Current() {
		s.t.Error("it showed mail as saved under the old roster")
	}
}

func TestAPhonesShortWakeShowsNothingSavedBeforeItsSearch(t *testing.T) {
	for _, size := range []int{100, 5000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			eachSleep(t, sim.Config{Cells: 4}, func(s *stage, sleep sleep) {
				sleep.begin(s.from)
				s.hideAtOneRelay(s.from, s.foreign(s.from)[4])
				s.Run(2 * minute)
				sleep.end(s.from)
				s.expectRosterFirst(size, 10*second)
			})
		})
	}
}

// hideAtASlowMirrorAlone lets the recovery address answer at once with the old roster, so that nobody waits for it.
func (s *stage) hideAtASlowMirrorAlone() {
	old := s.Recovery.Page
	s.hideAtTheMirror(24 * second)
	s.Recovery.Page, s.Cuts = old, nil
}

func TestAWakeWaitsForASlowMirror(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.hideAtASlowMirrorAlone()
		s.from.Start()
		s.expectRosterFirst(100, minute)
	})
}

func TestAWakesSearchThatFellIntoABreakDoesNotCount(t *testing.T) {
	const down = 16 * second
	for place, hide := range hidingPlaces {
		t.Run(place, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				hide(s)
				s.from.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
					return start(lateHost{h, h.Now() + milli, h.Now() + down})
				}
				s.After(2*second, func() { s.After(down-2*second, s.Confine(s.from).Heal) })
				s.from.Start()
				s.expectRosterFirst(100, minute)
			})
		})
	}
}

// Each wake renews the proof, and is over before the usual visits begin.
func TestNapsShorterThanAProofsLifeHideNoRoster(t *testing.T) {
	for _, nap := range []time.Duration{0, 20 * second, 30 * second} {
		t.Run(fmt.Sprint(nap), func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				d := s.from
				s.put(lte, d)
				s.to.Kill()
				s.hideAtOneRelay(d, s.foreign(d)[4])
				for published := s.Elapsed(); s.Elapsed() < published+minute; s.Run(2 * second) {
					d.Pause()
					s.Run(nap)
					d.Resume()
					d.NetworkChanged()
				}
				s.expectRosterFirst(100, 10*second)
			})
		})
	}
}

// The roster between comes with the welcome, before the wake's first proof.
func TestAWakeSearchesTheRosterThatItTakes(t *testing.T) {
	eachSleep(t, sim.Config{Cells: 4}, func(s *stage, sleep sleep) {
		sleep.begin(s.from)
		added := s.Burn(s.foreign(s.from)[4])
		s.Publish(s.Seated()...)
		s.Run(5 * second)
		s.hideAtOneRelay(s.from, added)
		s.Run(2 * minute)
		sleep.end(s.from)
		s.expectRosterFirst(100, 20*second)
	})
}

func TestTextsBehindALongOneLeaveBeforeTheSearchIsComplete(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.to.Kill()
		s.from.Kill()
		s.Sever(s.from, s.Mirror)
		s.from.Start()
		s.from.Send(s.to, 5000)
		s.from.Send(s.to, 5000)
		last := s.from.Send(s.to, 100)
		s.Never("it was saved", 5*second, func() bool { return last.Saved })
		s.from.Kill()
		s.to.Start()
		s.Await("the last text", minute, func() bool { return last.Received })
	})
}

// wakesToSave counts the wakes of ten seconds that a new message needs.
func (s *stage) wakesToSave(sleep sleep) (wakes int) {
	for m := s.from.Send(s.to, 100); !m.Saved && wakes < 10; wakes++ {
		sleep.end(s.from)
		s.Run(10 * second)
		sleep.begin(s.from)
		s.Run(2 * minute)
	}
	return wakes
}

func TestEveryWakeGivesTheSilentTheirWholeTime(t *testing.T) {
	for name, c := range map[string]struct {
		silent        func(*stage) sim.Party
		after, within time.Duration
	}{
		"another cell's relay": {func(s *stage) sim.Party { return s.foreign(s.from)[4] }, 12 * second, 20 * second},
		"a home relay":         {func(s *stage) sim.Party { return s.from.Home()[0] }, 12 * second, 20 * second},
		"a mirror":             {func(s *stage) sim.Party { return s.Mirror }, 38 * second, 45 * second},
	} {
		t.Run(name, func(t *testing.T) {
			eachSleep(t, sim.Config{Cells: 4}, func(s *stage, sleep sleep) {
				sleep.begin(s.from)
				s.Confine(c.silent(s))
				for range 3 {
					s.Run(2 * minute)
					sleep.end(s.from)
					m := s.from.Send(s.to, 100)
					s.Never("it was saved early", c.after, func() bool { return m.Saved })
					s.Await("the message to be saved", c.within-c.after, func() bool { return m.Saved })
					sleep.begin(s.from)
				}
			})
		})
	}
}

// Until it answers, such a mirror looks as it did in all the wakes before.
func TestAWakeWaitsForAMirrorThatHasComeBackSlow(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.to.Kill()
		s.from.Kill()
		cut := s.Sever(s.from, s.Mirror)
		s.wakesToSave(sleeps["killed"])
		cut.Heal()
		s.hideAtASlowMirrorAlone()
		s.from.Start()
		s.expectRosterFirst(100, minute)
	})
}

func TestWhoeverWasSilentInEarlierWakesIsStillAsked(t *testing.T) {
	eachSleep(t, sim.Config{Cells: 4}, func(s *stage, sleep sleep) {
		honest := s.foreign(s.from)[4]
		sleep.begin(s.from)
		cut := s.Confine(honest)
		s.Run(2 * minute)
		for range 5 {
			s.wakesToSave(sleep)
		}
		cut.Heal()
		s.hideAtOneRelay(s.from, honest)
		s.Run(2 * minute)
		sleep.end(s.from)
		s.expectRosterFirst(100, 10*second)
	})
}

func TestAMirrorThatAnswersAgainGetsItsWholeTimeBack(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		killed := sleeps["killed"]
		s.to.Kill()
		s.from.Kill()
		cut := s.Sever(s.from, s.Mirror)
		s.wakesToSave(killed)
		cut.Heal()
		s.wakesToSave(killed)
		s.hideAtASlowMirrorAlone()
		s.from.Start()
		s.expectRosterFirst(100, minute)
	})
}

func TestOnlyADeviceThatHasJustStartedWaitsForASearch(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		s.to.Kill()
		s.Sever(s.from, s.Mirror, s.foreign(d)[4])
		visits := s.watch(lte, d)
		for range 10 {
			m := d.Send(s.to, 100)
			s.Await("the message to be saved", 2*second, func() bool { return m.Saved })
			s.Run(17 * second)
		}
		d.Kill()
		*visits = nil
		d.Start()
		s.Never("it hurried with nothing to show", 5*second, func() bool {
			return slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial && v.relay == s.foreign(d)[4].Name })
		})
	})
}

// That is what SyncUntil does.
func TestAWakeWithNothingToSendCanAskForASearch(t *testing.T) {
	eachSleep(t, sim.Config{Cells: 4}, func(s *stage, sleep sleep) {
		d := s.from
		sleep.begin(d)
		s.hideAtOneRelay(d, s.foreign(d)[4])
		s.Run(2 * minute)
		sleep.end(d)
		s.Run(milli)
		s.Await("the search", 10*second, func() bool { return d.Endpoint.Searched() && d.Status().Checked })
		if !d.Current() {
			t.Error("it has searched, and holds the old roster")
		}
	})
}

func TestAWakeGoesOnSearchingForARelayThatHasComeBackSlow(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d, honest := s.from, s.foreign(s.from)[4]
		s.to.Kill()
		d.Kill()
		d.NoDatagrams = true
		down := s.Confine(honest)
		for range 5 {
			s.wakesToSave(sleeps["killed"])
		}
		d.Start()
		s.Run(2 * minute)
		d.Pause()
		down.Heal()
		cut := s.Sever(d, honest)
		s.hideAtOneRelay(d, honest)
		s.Run(2 * minute)
		s.After(9*second, cut.Heal)
		d.Resume()
		d.NetworkChanged()
		s.Run(milli)
		s.Await("the search", 20*second, func() bool { return d.Endpoint.Searched() && d.Status().Checked })
		if !d.Current() {
			t.Error("it has searched, and holds the old roster")
		}
	})
}

func TestWakesOnAThinLinkShowSavedBesideTheSilent(t *testing.T) {
	for name, silent := range map[string]func(*stage) sim.Party{
		"a relay":  func(s *stage) sim.Party { return s.foreign(s.from)[4] },
		"a mirror": func(s *stage) sim.Party { return s.Mirror },
	} {
		for _, kbit := range []int{4, 8} {
			t.Run(fmt.Sprint(name, kbit), func(t *testing.T) {
				play(t, sim.Config{Cells: 3}, func(s *stage) {
					d := s.from
					s.to.Kill()
					s.put(link{second, kbit}, d)
					s.Confine(silent(s))
					for wake := range 3 {
						d.Kill()
						s.Run(2 * minute)
						d.Start()
						m := d.Send(s.to, 100)
						s.Run(minute - 2*second)
						if !m.Saved {
							t.Errorf("wake %d showed nothing as saved", wake)
						}
					}
				})
			})
		}
	}
}

// expectShortWakesToSave has a phone on a thin link wake for 28 s at a time, which is about what a phone's system allows.
func expectShortWakesToSave(t *testing.T, kbit int, silent string) {
	t.Run(fmt.Sprint(silent, kbit), func(t *testing.T) {
		play(t, sim.Config{Cells: 3}, func(s *stage) {
			d := s.from
			s.to.Kill()
			s.put(link{second, kbit}, d)
			s.Confine(map[string]sim.Party{"a relay": s.foreign(d)[4], "a mirror": s.Mirror}[silent])
			for wake := range 7 {
				d.Kill()
				s.Run(2 * minute)
				d.Start()
				m := d.Send(s.to, 100)
				if s.Run(28 * second); wake >= 3 && !m.Saved {
					t.Errorf("wake %d showed nothing as saved", wake)
				}
			}
		})
	})
}

func TestShortWakesOnAThinLinkShowSavedBesideASilentRelay(t *testing.T) {
	first := *sim.FirstSeed
	defer func() { *sim.FirstSeed = first }()
	for ; *sim.FirstSeed < first+60 && !t.Failed(); *sim.FirstSeed++ { // a search that is too slow still passes with some
		expectShortWakesToSave(t, 8, "a relay")
	}
}

// Each wake sends another message, and none is long enough for a whole search.
func TestShortWakesAddUpToSavedBesideTheSilent(t *testing.T) {
	for _, c := range []struct {
		link   link
		awake  time.Duration
		size   int
		within int // wakes
	}{{link{second, 4}, 28 * second, 100, 6}, {lte, 28 * second, 100, 2}, {lte, 10 * second, 5000, 6}} {
		for _, silent := range []string{"a relay", "a mirror"} {
			t.Run(fmt.Sprint(silent, c), func(t *testing.T) {
				eachSleep(t, sim.Config{Cells: 3}, func(s *stage, sleep sleep) {
					d := s.from
					s.put(c.link, d)
					s.Confine(map[string]sim.Party{"a relay": s.foreign(d)[4], "a mirror": s.Mirror}[silent])
					var sent []*sim.Message
					for wake := 1; wake <= c.within+3; wake++ {
						sleep.begin(d)
						s.Run(2 * minute)
						sleep.end(d)
						sent = append(sent, d.Send(s.to, c.size))
						if s.Run(c.awake); wake >= c.within && !sent[wake-c.within].Saved {
							s.t.Errorf("wake %d did not show %v as saved", wake, sent[wake-c.within])
						}
					}
				})
			})
		}
	}
}

// The first message has its receipts from before the burn, and the second has not.
func TestAnEarlierMessagesWaitDoesNotShortenThatOfALaterOne(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		s.to.Kill()
		d.Kill()
		cut := s.Sever(d, s.Mirror)
		d.Start()
		first := d.Send(s.to, 100)
		s.Never("it was saved early", 35*second, func() bool { return first.Saved })
		d.Kill()
		cut.Heal()
		s.hideAtASlowMirrorAlone()
		d.Start()
		s.expectRosterFirst(100, minute)
	})
}

func TestAMessageWhoseWaitIsNearlyOverStillNeedsItsWakesSearch(t *testing.T) {
	for _, noDatagrams := range []bool{false, true} {
		eachSleep(t, sim.Config{Cells: 4}, func(s *stage, sleep sleep) {
			d := s.from
			d.NoDatagrams = noDatagrams
			sleep.begin(d)
			s.Sever(d, s.Mirror)
			s.Run(2 * minute)
			sleep.end(d)
			m := d.Send(s.to, 100)
			s.Never("it was saved early", 38*second, func() bool { return m.Saved })
			sleep.begin(d)
			s.hideAtOneRelay(d, s.foreign(d)[4])
			s.foreign(d)[4].Delay = second
			s.Run(2 * minute)
			sleep.end(d)
			s.Await("the roster", 20*second, func() bool { return m.Saved || d.Current() })
			if !d.Current() {
				s.t.Error("it showed mail as saved under the old roster")
			}
		})
	}
}

// SyncUntil looks again only at an event.
func TestTheEndOfASearchBesideADeadRelayIsReported(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d, told := s.from, false
		d.Hear = func(report.Event) { told = d.Status().Checked }
		s.Confine(s.foreign(d)[4])
		for range 3 {
			d.Kill()
			d.Start()
			s.Run(milli)
			s.Await("the search", 20*second, func() bool { return d.Endpoint.Searched() && d.Status().Checked })
			if !told {
				t.Error("no event has told of it")
			}
		}
	})
}

// The pass over the silent relays lasts longer than the wake.
func TestMailLeavesInAShortWakeOnAThinLinkThoughManyRelaysAreSilent(t *testing.T) {
	play(t, sim.Config{Cells: 8}, func(s *stage) {
		d := s.from
		s.put(link{second, 4}, d)
		s.wait(d.Send(s.to, 100))
		for _, r := range s.foreign(d) {
			if !slices.Contains(s.to.Home(), r) {
				r.CutPower()
			}
		}
		d.Kill()
		s.Run(2 * minute)
		d.Start()
		s.Run(14 * second)
		s.AwaitReceived(8*second, d.Send(s.to, 100))
	})
}
