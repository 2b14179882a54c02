package endpoint_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// sendBriefly starts a short command, and waits until its message is saved or it has a newer roster.
func (s *stage) sendBriefly(d *sim.Device) (m *sim.Message, took time.Duration) {
	d.Kill()
	d.Brief = true
	d.Start()
	began, old := s.Elapsed(), d.Version()
	m = d.Send(s.to, 100)
	s.Await("the message to be saved", minute, func() bool { return m.Saved || d.Version() > old })
	return m, s.Elapsed() - began
}

func (s *stage) stopBriefRun(d *sim.Device) {
	d.Do(func() { d.Endpoint.Stop(func() {}) })
	s.Run(second / 2)
	d.Kill()
}

// hideAtTheMirror leaves every relay on the old roster, and a mirror that takes so long with the new one.
func (s *stage) hideAtTheMirror(takes time.Duration) {
	s.Run(minute)
	s.Lossy = true
	for _, r := range s.Seated() {
		r.Turn("freeze")
	}
	s.Confine(s.from, append(sim.Parties(s.Seated()), s.Mirror)...)
	s.from.Kill()
	s.to.Kill()
	s.Mirror.Delay = takes / 6
	s.Renew()
	s.Publish()
	s.Run(2 * minute)
}

func TestAShortCommandShowsNothingSavedBeforeASlowMirrorHasAnswered(t *testing.T) {
	for _, takes := range []time.Duration{12 * second, 36 * second} {
		play(t, sim.Config{Cells: 4}, func(s *stage) {
			s.hideAtTheMirror(takes)
			if m, _ := s.sendBriefly(s.from); m.Saved {
				t.Errorf("it showed mail as saved before a mirror that takes %v", takes)
			}
		})
	}
}

// Commands with nothing to save stop sooner, and prove nothing for the next.
func TestSearchesThatWereCutShortSpareNoLaterSend(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.hideAtTheMirror(24 * second)
		for range 2 {
			s.from.Brief = true
			s.from.Start()
			s.Run(second)
			s.Await("the search to end", 20*second, func() bool { return !s.from.Status().Searching })
			s.stopBriefRun(s.from)
		}
		if m, _ := s.sendBriefly(s.from); m.Saved {
			t.Error("it showed mail as saved under the old roster")
		}
	})
}

// The roll is dropped and no datagram passes, so each relay must be dialled.
func TestAShortCommandShowsNothingSavedBeforeItHasDialledEveryRelay(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		s.from.NoDatagrams = true
		visits := s.watch(lte, s.from)
		s.Run(minute)
		change(s, s.from.Home(), func(*wire.Roll) bool { return false })
		s.to.Kill()
		*visits = nil
		s.sendBriefly(s.from)
		for _, r := range s.foreign(s.from) {
			if !slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial && v.relay == r.Name }) {
				t.Fatalf("%s was not dialled", r.Name)
			}
		}
	})
}

func TestSilenceHoldsUpOneShortSendAndNotTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		silent  func(*stage) []*sim.Relay
		mirrors bool
		limit   time.Duration
	}{
		"another cell's relay": {func(s *stage) []*sim.Relay { return s.foreign(s.from)[4:5] }, true, 10 * second},
		"a home relay":         {func(s *stage) []*sim.Relay { return s.from.Home()[:1] }, true, 16 * second},
		"a mirror":             {func(*stage) []*sim.Relay { return nil }, false, 41 * second},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				s.put(lte, s.from)
				s.Run(minute)
				silent := c.silent(s)
				reached := append(sim.Parties(slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return slices.Contains(silent, r) })), s.Recovery)
				if c.mirrors {
					reached = append(reached, s.Mirror)
				}
				s.Confine(s.from, reached...)
				s.to.Kill()
				_, first := s.sendBriefly(s.from)
				s.stopBriefRun(s.from)
				if _, next := s.sendBriefly(s.from); first > c.limit || next > 3*second {
					t.Errorf("they took %v and %v", first, next)
				}
			})
		})
	}
}

// A lateHost fails every dial, datagram and poll at once while its link is down. Open links outlast that.
type lateHost struct {
	host.Host
	downAt, upAt time.Duration
}

func (h lateHost) down() bool { return h.Now() >= h.downAt && h.Now() < h.upAt }

func (h lateHost) Dial(route host.Route) host.Link {
	if h.down() {
		route.Addresses, route.Via = []string{"nowhere.test:7443"}, nil
	}
	return h.Host.Dial(route)
}

func (h lateHost) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	if h.down() {
		answered = func([]byte) {}
	}
	return h.Host.Probe(address, datagram, answered)
}

func (h lateHost) Fetch(url, held string, done func([]byte, error)) {
	if h.down() {
		h.After(milli, func() { done(nil, errors.New("no route")) })
	} else {
		h.Host.Fetch(url, held, done)
	}
}

// hidingPlaces each leave a newer roster where only a search finds it, and the recipient absent.
var hidingPlaces = map[string]func(*stage){
	"at the mirror": func(s *stage) { s.hideAtTheMirror(3 * second) },
	"at one relay": func(s *stage) {
		s.from.Kill()
		s.to.Kill()
		s.hideAtOneRelay(s.from, s.foreign(s.from)[4])
		s.Run(2 * minute)
	},
}

func TestASearchFromBeforeTheLinkWasUpDoesNotCount(t *testing.T) {
	for place, hide := range hidingPlaces {
		for _, down := range []time.Duration{4 * second, 22 * second} {
			t.Run(fmt.Sprint(place, down), func(t *testing.T) {
				play(t, sim.Config{Cells: 4}, func(s *stage) {
					hide(s)
					s.from.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
						return start(lateHost{h, 0, h.Now() + down})
					}
					s.from.Hear = func(e report.Event) { // its first dial that works may be to the one relay
						if e.Kind == report.Vouched && !s.from.Current() {
							t.Error("it showed mail as saved under the old roster")
						}
					}
					s.sendBriefly(s.from)
				})
			})
		}
	}
}

// The newest roster is only at a relay that the one before it has added.
func TestAShortCommandSearchesTheRosterThatItNowHolds(t *testing.T) {
	for _, imported := range []bool{false, true} {
		t.Run(fmt.Sprint("imported=", imported), func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				d := s.from
				d.Kill()
				s.to.Kill()
				if imported {
					s.sendBriefly(d)
					s.stopBriefRun(d)
				}
				added := s.Burn(s.foreign(d)[4])
				between := s.Bundle
				s.Publish(s.Seated()...)
				s.Run(5 * second)
				s.hideAtOneRelay(d, added)
				s.Run(second)
				d.Brief = true
				if imported {
					cut := s.Confine(d, sim.Parties(d.Home())...) // or this run might find the newest already
					d.Start()
					d.Import(between)
					s.Await("the import", second, func() bool { return d.Version() == between.Roster.Version })
					s.stopBriefRun(d)
					cut.Heal()
				}
				d.Start()
				m := d.Send(s.to, 100)
				s.Await("the newest roster", minute, func() bool { return m.Saved || d.Current() })
				if !d.Current() {
					t.Error("it showed mail as saved under the roster between")
				}
			})
		})
	}
}

// A laptop's lid may be shut on a short command.
func TestABriefDeviceSearchesAgainAfterASleep(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		s.to.Kill()
		s.sendBriefly(d)
		s.Run(2 * minute)
		d.Pause()
		s.hideAtOneRelay(d, s.foreign(d)[4])
		s.Run(2 * minute)
		d.Resume()
		d.NetworkChanged()
		m := d.Send(s.to, 100)
		s.Await("the roster", 20*second, func() bool { return m.Saved || d.Status().Checked || d.Current() })
		if !d.Current() {
			t.Errorf("under the old roster, saved is %v and the status is %+v", m.Saved, d.Status())
		}
	})
}

func TestASearchThatFellIntoAShortBreakDoesNotCount(t *testing.T) {
	const down = 16 * second
	for place, hide := range hidingPlaces {
		t.Run(place, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				hide(s)
				d := s.from
				d.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
					return start(lateHost{h, h.Now() + milli, h.Now() + down})
				}
				// The home relays have answered by then.
				s.After(2*second, func() { s.After(down-2*second, s.Confine(d).Heal) })
				if m, _ := s.sendBriefly(d); m.Saved {
					t.Error("it showed mail as saved under the old roster")
				}
			})
		})
	}
}

// The roster names nobody new, so it completes the search as it comes. The receipts are of the cell that it retires.
func TestARosterThatCompletesTheSearchLetsNoOldOwnersReceiptsCount(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.hideAtTheMirror(12 * second)
		s.RetireCell(s.Bundle.Roster.Cells[s.Bundle.Roster.Home(s.to.Name)].Name)
		s.Mirror.Page = s.Bundle.Bytes()
		s.Recovery.Page = s.Mirror.Page
		s.Recovery.Delay = s.Mirror.Delay
		s.Cuts = nil
		s.Sever(s.Mirror, sim.Parties(s.Relays)...)
		s.Sever(s.Recovery, sim.Parties(s.Relays)...)
		if m, _ := s.sendBriefly(s.from); m.Saved {
			t.Error("it showed mail as saved as the roster came")
		}
	})
}
