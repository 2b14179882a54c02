package endpoint_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

var longAndSlow = link{2 * second, 30}

// playBridged has a sender that has held three bridges for a while.
func playBridged(t *testing.T, cells int, l link, scenario func(*stage)) {
	t.Helper()
	play(t, sim.Config{Cells: cells}, func(s *stage) {
		s.Deal(s.from, false, s.AddBridges(3)...)
		s.Run(second)
		calls := s.calls(s.from, sim.Parties(s.Bridges)...)
		s.put(l, s.from)
		s.Run(s.Between(0, minute))
		if *calls > 0 {
			s.Failf("a device with a working network has called its bridges %d times", *calls)
		}
		scenario(s)
	})
}

func onQuickAndSlow(t *testing.T, test func(*testing.T, link)) {
	for _, l := range []link{lte, longAndSlow} {
		t.Run(fmt.Sprint(l.trip), func(t *testing.T) { test(t, l) })
	}
}

// calls counts a device's dials, polls and datagrams to some parties.
func (s *stage) calls(d *sim.Device, parties ...sim.Party) *int {
	count, called := new(int), s.Called
	s.Called = func(from, to *world.Node) {
		called(from, to)
		if from == d.Node && slices.Contains(sim.NodesOf(parties), to) {
			*count++
		}
	}
	return count
}

func (s *stage) awaitWay(kind report.WayKind, limit time.Duration) {
	s.t.Helper()
	s.Await(fmt.Sprint("two links by the way ", kind), limit, func() bool {
		status := s.from.Status()
		return status.Ways.Way.Kind == kind && len(status.Connected) >= 2
	})
}

// goOnBridge blocks the sender, and returns the bridge that it has settled on.
func (s *stage) goOnBridge() *sim.Bridge {
	s.Censor(s.from, true)
	s.awaitWay(report.Bridge, 2*minute)
	s.Run(2*minute + s.Between(0, minute))
	return s.Bridges[s.from.Status().Ways.Way.Bridge-1]
}

func (s *stage) addDeal(sealed *deal.Sealed) (err error) {
	s.On(s.from, func() { s.from.Endpoint.AddDeal(sealed, nil, func(result error) { err = result }) })
	return err
}

func TestBridgesBringABurnThatComesWithABlock(t *testing.T) {
	onQuickAndSlow(t, func(t *testing.T, l link) {
		playBridged(t, 3, l, func(s *stage) {
			began := s.Elapsed()
			s.Censor(s.from, true)
			s.Burn(s.from.Home()[0])
			s.Publish()
			sim.AwaitRoster(s.Network, sim.RosterBound, s.from)
			t.Logf("the roster came in %v", s.Elapsed()-began)
			s.AwaitReceived(minute, s.from.Send(s.to, 100), s.to.Send(s.from, 100))
		})
	})
}

// The recipient is idle, so only a missed heartbeat tells it of the block.
func TestBridgesCarryATextBetweenTwoThatAreBlockedTogether(t *testing.T) {
	playBridged(t, 3, longAndSlow, func(s *stage) {
		s.Deal(s.to, false, s.Bridges...)
		s.Run(second)
		s.put(longAndSlow, s.to)
		s.wait(s.from.Send(s.to, 100))
		s.Run(s.Between(0, 30*second))
		s.Censor(s.from, true)
		s.Censor(s.to, true)
		m, began := s.from.Send(s.to, 100), s.Elapsed()
		s.Await("the text to show as delivered", minute, func() bool { return m.Delivered })
		t.Logf("delivered in %v", s.Elapsed()-began)
	})
}

func TestBridgesServeIfOnlyTheLastIsInReach(t *testing.T) {
	onQuickAndSlow(t, func(t *testing.T, l link) {
		playBridged(t, 3, l, func(s *stage) {
			s.Censor(s.from, true)
			s.Sever(s.from, s.Bridges[0], s.Bridges[1])
			took := s.wait(s.from.Send(s.to, 100))
			t.Logf("the text came in %v", took)
			if took > minute {
				t.Errorf("that is over a minute")
			}
		})
	})
}

var vices = map[string]world.Passage{"drops": world.Drops, "refuses": world.Refuses, "stalls": world.Stalls, "disowns": world.Unlisted}

// The liars are the sender's whole cell and another, so it has its home relays and its proofs. Only the roll shows the lack.
func TestBridgesThatLeadOnlyToLiarsHideNoBurn(t *testing.T) {
	for name, vice := range vices {
		t.Run(name, func(t *testing.T) {
			onQuickAndSlow(t, func(t *testing.T, l link) {
				playBridged(t, 4, l, func(s *stage) {
					seized := s.goOnBridge()
					for _, r := range slices.Concat(s.from.Home(), s.to.Home()) {
						r.Hold.Set(true)
					}
					began := s.Elapsed()
					s.Seize(seized, vice, append(sim.Parties(slices.Concat(s.from.Home(), s.to.Home())), s.Mirror)...)
					s.Burn(s.from.Home()[0])
					s.Publish(s.Relays...)
					sim.AwaitRoster(s.Network, 3*minute, s.from)
					took := s.Elapsed() - began
					t.Logf("the roster came in %v", took)
					if took > sim.RosterBound {
						t.Errorf("that is over a minute")
					}
				})
			})
		})
	}
}

// P3, for a phone that froze as it started. docs/bridges.md allows 20 s more for a second bridge that stalls.
func TestTwoBridgesThatLeadOnlyToLiarsHideNoBurn(t *testing.T) {
	for vice, limit := range map[string]time.Duration{"drops": minute, "stalls": minute + 20*second} {
		t.Run(vice, func(t *testing.T) {
			for run := range uint64(64) {
				play(t, sim.Config{Cells: 4, Seed: run}, func(s *stage) {
					d, liars := s.from, slices.Concat(s.from.Home(), s.to.Home())
					s.Deal(d, true, s.AddBridges(3)...)
					s.Run(second)
					for _, b := range s.Bridges[:2] {
						s.Seize(b, vices[vice], sim.Parties(liars)...)
					}
					s.start(longAndSlow, d)
					s.Run(s.Between(0, 15*second))
					d.Pause()
					s.Run(14 * second)
					d.Resume()
					s.awaitHome(d)
					s.Run(s.Between(0, 30*second))
					for _, r := range liars {
						r.Hold.Set(true)
					}
					s.Burn(d.Home()[0])
					s.Publish(s.Relays...)
					s.Await("the burn", limit, d.Current)
				})
			}
		})
	}
}

// No datagram crosses a bridge, so each silent relay must be dialled.
func TestBridgesFindTheOneHonestRelayOfSixty(t *testing.T) {
	playBridged(t, 20, link{100 * milli, 300}, func(s *stage) {
		s.goOnBridge()
		honest := s.to.Home()[0]
		for _, r := range s.Relays {
			r.Hold.Set(r != honest)
			if r != honest && r.Cell != s.from.Home()[0].Cell {
				r.CutPower()
			}
		}
		began := s.Elapsed()
		s.Renew()
		s.Publish(honest)
		sim.AwaitRoster(s.Network, sim.RosterBound, s.from)
		t.Logf("the roster came in %v", s.Elapsed()-began)
	})
}

func TestBridgesThatHideTheMirrorHideNoRoster(t *testing.T) {
	onQuickAndSlow(t, func(t *testing.T, l link) {
		playBridged(t, 3, l, func(s *stage) {
			s.Seize(s.goOnBridge(), world.Drops, sim.Parties(s.Relays)...)
			s.Seize(s.Bridges[1], world.Drops, sim.Parties(s.Relays)...)
			began := s.Elapsed()
			for _, r := range s.Relays {
				r.Hold.Set(true)
			}
			s.Renew()
			s.Publish()
			sim.AwaitRoster(s.Network, sim.RosterBound, s.from)
			t.Logf("the roster came in %v", s.Elapsed()-began)
		})
	})
}

func TestBridgesAreAllTriedBeforeACommandShowsSaved(t *testing.T) {
	for name, vice := range vices {
		t.Run(name, func(t *testing.T) {
			// With no direct way to wait for, every try fails at once.
			for run, only := range []bool{false, true, false, true} {
				playBridged(t, 3, lte, func(s *stage) {
					s.Run(time.Duration(run) * minute) // other timings, since much depends on which cell is first asked for a proof
					s.Deal(s.from, only, s.Bridges...)
					seized, liars := s.goOnBridge(), slices.Concat(s.from.Home(), s.to.Home()[:2]) // enough for a proof and two receipts
					s.from.Kill()
					s.to.Kill()
					for _, r := range liars {
						r.Hold.Set(true)
					}
					s.Seize(seized, vice, append(sim.Parties(liars), s.Mirror, s.Recovery)...)
					s.Renew()
					s.Publish(s.Relays...)
					s.Run(2 * minute)
					s.from.Brief = true
					s.from.Start()
					m := s.from.Send(s.to, 100)
					s.Await("the roster, or a verdict", minute, func() bool { return m.Saved || s.from.Current() })
					if !s.from.Current() {
						t.Errorf("the message shows as saved under the old roster")
					}
				})
			}
		})
	}
}

func TestBridgesBringTheRosterWhenNothingInTheOldOneIsLeft(t *testing.T) {
	playBridged(t, 1, lte, func(s *stage) {
		s.from.Kill()
		sim.ReplaceHome(s.Network, s.from)
		s.Mirror.Page, s.Recovery.Page = nil, nil
		s.Run(minute)
		s.from.Start()
		sim.AwaitRoster(s.Network, sim.RosterBound, s.from)
	})
}

func TestBridgesAreNotCalledForOneBadRelay(t *testing.T) {
	for name, spoil := range map[string]func(*stage){
		"dead lead":      func(s *stage) { s.lead(s.from).CutPower() },
		"refusing lead":  func(s *stage) { s.lead(s.from).Kill() },
		"dead elsewhere": func(s *stage) { s.to.Home()[0].CutPower() },
		"lying lead":     func(s *stage) { s.lead(s.from).Turn("freeze", "drop") },
	} {
		t.Run(name, func(t *testing.T) {
			for _, l := range []link{lte, longAndSlow, thinnest} {
				for _, cells := range []int{1, 3} {
					playBridged(t, cells, l, func(s *stage) {
						calls := s.calls(s.from, sim.Parties(s.Bridges)...)
						spoil(s)
						s.Never(fmt.Sprint("a bridge was called on ", l), 5*minute, func() bool { return *calls > 0 })
						s.start(l, s.from)
						s.Never(fmt.Sprint("a bridge was called after a start on ", l), 5*minute, func() bool { return *calls > 0 })
					})
				}
			}
		})
	}
}

func TestBridgesAreNotTakenUpAfterABreak(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		for range 8 {
			cut := s.Confine(s.from)
			s.Run(s.Between(10*second, 100*second))
			cut.Heal()
			s.Run(minute + s.Between(0, minute))
			s.awaitWay(report.Direct, 0)
		}
	})
}

func TestBridgesAreNotCalledWhenTheDevicesOwnNetworkReturns(t *testing.T) {
	onQuickAndSlow(t, func(t *testing.T, l link) {
		playBridged(t, 3, l, func(s *stage) {
			for range 8 {
				cut := s.Confine(s.from)
				s.Run(s.Between(10*second, 200*second))
				cut.Heal()
				calls := s.calls(s.from, sim.Parties(s.Bridges)...)
				s.from.NetworkChanged()
				s.Never("a bridge was called", 2*minute, func() bool { return *calls > 0 })
			}
		})
	})
}

func TestBridgesThatAreIdleStayUncalled(t *testing.T) {
	onQuickAndSlow(t, func(t *testing.T, l link) {
		playBridged(t, 3, l, func(s *stage) {
			used := s.goOnBridge()
			calls := s.calls(s.from, sim.Parties(slices.DeleteFunc(slices.Clone(s.Bridges), func(b *sim.Bridge) bool { return b == used }))...)
			s.Never("another bridge was called", 10*minute, func() bool { return *calls > 0 })
		})
	})
}

// The simulation fails any direct call under that mode.
func TestBridgesOnlyNeverFallsBack(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		s.Deal(s.from, true, s.Bridges...)
		s.awaitWay(report.Bridge, 5*second)
		cut := s.Sever(s.from, sim.Parties(s.Bridges)...)
		m := s.from.Send(s.to, 100)
		s.Await("the device to say that it is blocked", 2*minute, func() bool { return s.from.Status().Ways.Blocked })
		s.from.NetworkChanged()
		s.start(lte, s.from)
		s.Never("the message left", 5*minute, func() bool { return m.Received })
		cut.Heal()
		s.AwaitReceived(minute, m)
	})
}

func TestBridgesFromALinkServeAtOnceAndAreLeftOnAnOpenNetwork(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		s.goOnBridge()
		s.Sever(s.from, sim.Parties(s.Bridges)...)
		s.Await("the device to say that it is blocked", 2*minute, func() bool { return s.from.Status().Ways.Blocked })
		s.Run(s.Between(0, 10*minute))
		s.Deal(s.from, false, s.AddBridges(3)...)
		s.awaitWay(report.Bridge, 10*second)

		s.from.NetworkChanged() // to one that is blocked too
		s.awaitWay(report.Bridge, 6*second)
		s.Censor(s.from, false)
		s.Never("an open link was given up", minute, func() bool { return s.from.Status().Ways.Way.Kind != report.Bridge })
		calls := s.calls(s.from, sim.Parties(s.Bridges)...)
		s.from.NetworkChanged()
		s.awaitWay(report.Direct, 2*second)
		s.Never("a bridge was called", 5*minute, func() bool { return *calls > 0 })
	})
}

func TestBridgesYieldToTheDirectWayAfterAnHour(t *testing.T) {
	playBridged(t, 1, lte, func(s *stage) {
		s.goOnBridge()
		s.Censor(s.from, false)
		s.from.ForgetFlows()
		s.Run(2 * minute)
		s.awaitWay(report.Bridge, 0)
		s.Run(time.Hour)
		s.awaitWay(report.Bridge, 0)
		s.from.ForgetFlows()
		s.awaitWay(report.Direct, minute)
		calls := s.calls(s.from, sim.Parties(s.Bridges)...)
		s.Never("a bridge was called", 5*minute, func() bool { return *calls > 0 })
	})
}

func TestBridgesAreRememberedFromOneCommandToTheNext(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		s.Sever(s.from, s.Bridges[0])
		s.goOnBridge()
		s.to.Kill()
		s.from.Brief = true
		s.start(lte, s.from)
		s.awaitWay(report.Bridge, 2*second)
		s.AwaitSaved(3*second, s.from.Send(s.to, 100))
	})
}

func TestBridgesThatAreTakenAwayAreLeftAtOnce(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		retired := s.goOnBridge()
		s.Deal(s.from, false, s.AddBridges(3)...)
		s.Run(second)
		calls := s.calls(s.from, retired)
		s.Sever(s.from, retired)
		s.AwaitReceived(6*second, s.from.Send(s.to, 100))
		s.Never("the retired bridge was called", 5*minute, func() bool { return *calls > 0 })
	})
}

func TestBridgesComeInAHiddenMessage(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		sealed := s.SealDeal(s.from, deal.Deal{Serial: 5, Bridges: []string{s.AddBridges(1)[0].URL()}})
		send := func() (sent report.Outgoing) {
			s.On(s.to, func() {
				s.to.Endpoint.SendDeal(s.from.Identity.Name, sealed, func(o report.Outgoing, err error) {
					s.Must(err)
					sent = o
				})
			})
			return sent
		}
		s.to.Unwatched = true
		s.from.Kill()
		first := send()
		s.Run(sim.Soon)
		if again := send(); again.ID != first.ID || again.State != report.Saved {
			t.Errorf("while its recipient is away, %+v is repeated as %+v", first, again)
		}
		s.from.Start()
		s.Run(sim.Soon)
		if again := send(); again.ID != first.ID || again.State != report.Delivered {
			t.Errorf("after its delivery, %+v is repeated as %+v", first, again)
		}
		if status := s.from.Status(); status.Ways.Serial != 5 || status.InboxPos != 0 {
			t.Errorf("the recipient has %+v", status)
		}
	})
}

func TestBridgesFollowTheHighestSerialOfAListedEnroller(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		dealOf := func(serial uint64) deal.Deal {
			return deal.Deal{Serial: serial, Bridges: []string{s.AddBridges(1)[0].URL()}}
		}
		try := func(what string, sealed *deal.Sealed, want error, serial uint64) {
			if err := s.addDeal(sealed); !errors.Is(err, want) || s.from.Status().Ways.Serial != serial {
				t.Errorf("%s gave %v and left %+v, want %v and serial %d", what, err, s.from.Status().Ways, want, serial)
			}
		}
		held := s.SealDeal(s.from, dealOf(9))
		try("the first deal", held, nil, 9)
		s.start(lte, s.from)
		try("the same again", held, nil, 9)
		try("an older one", s.SealDeal(s.from, dealOf(8)), report.ErrOldDeal, 9)
		try("another device's", s.SealDeal(s.to, dealOf(10)), deal.ErrForeign, 9)

		stolen := s.SealDeal(s.from, dealOf(11))
		s.ChangeEnroller(false)
		early := s.SealDeal(s.from, dealOf(2))
		try("that of an enroller who is not known yet", early, deal.ErrSigner, 9)
		s.to.Unwatched = true
		s.On(s.to, func() { s.to.Endpoint.SendDeal(s.from.Identity.Name, early, func(report.Outgoing, error) {}) })
		s.Run(sim.Soon)
		s.Publish()
		sim.AwaitRoster(s.Network, sim.Soon, s.from)
		try("that of the disowned enroller", stolen, deal.ErrSigner, 2)
	})
}

func TestALenderIsOneMoreWay(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		lender := s.AddBridges(1)[0]
		s.Censor(s.from, true)
		s.Run(5 * minute)
		s.from.Do(func() { s.from.Endpoint.SetLenders([]string{lender.URL()}) })
		s.awaitWay(report.Lender, 10*second)
		s.AwaitReceived(sim.Soon, s.from.Send(s.to, 100))
	})
}
