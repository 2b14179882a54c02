package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Rule 16.
func TestAPhoneOnTheThinnestLinkGetsItsMailAndKeepsItsLinks(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.to.Kill()
		m := s.from.Send(s.to, 100)
		s.AwaitSaved(minute, m)
		hellos := count(s, s.to, func(f *wire.Hello) bool { return len(f.Card) > 0 })
		s.start(thinnest, s.to)
		s.After(16*second, func() {
			if s.to.Status().CutOff {
				t.Error("it called itself cut off while it connected")
			}
		})
		if took := s.wait(m); took > 20*second || *hellos > 2 {
			t.Errorf("the text took %v and %d handshakes", took, *hellos)
		}
		s.awaitHome(s.to)
		s.Run(minute)
		*hellos = 0
		pushes, uploads := count[*wire.Deliver](s, s.to, nil), count[*wire.Upload](s, s.to, nil)
		for _, pair := range [][2]*sim.Device{{s.from, s.to}, {s.to, s.from}} {
			large := pair[0].Send(pair[1], 5*wire.MaxPart)
			s.Never("it called itself cut off", 3*minute, func() bool { return s.to.Status().CutOff })
			s.AwaitReceived(0, large)
		}
		if *hellos > 1 || *pushes > 5 || *uploads > 5 {
			t.Errorf("five parts each way took %d pushes, %d uploads and %d handshakes", *pushes, *uploads, *hellos)
		}
	})
}

func TestARelayThatStallsAHandshakeHoldsUpNoOther(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.Handshake = func(*world.Node) time.Duration { return 0 }
		for _, r := range s.from.Home()[:2] {
			s.taps[r].Speak = func(host.Link, wire.Frame) {}
		}
		s.start(lte, s.from)
		s.Await("the third relay", second, func() bool { return len(s.from.Status().Connected) == 1 })
	})
}

func TestPollsForMuchWaitingMailTakeLittleOfTheLink(t *testing.T) {
	play(t, sim.Config{Cells: 2, Devices: 200}, func(s *stage) {
		for _, absent := range s.Devices {
			if absent != s.from && absent != s.to {
				absent.Destroy()
				sim.SendSome(s.from, absent, 2, 100)
			}
		}
		s.AwaitSaved(minute, s.Messages...)
		s.wait(s.from.Send(s.to, 100))
		s.start(throttled, s.from)
		polled := sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.Offer); ok && from == s.from.Node {
				return cost(f)
			}
			return 0
		})
		s.Run(3 * second)
		for range 60 {
			if took := s.wait(s.from.Send(s.to, 100)); took > 300*milli {
				t.Errorf("a text took %v", took)
			}
			s.Run(2 * second)
		}
		if *polled == 0 || *polled > 120*8000/20 {
			t.Errorf("polls took %d bytes in two minutes", *polled)
		}
	})
}

func TestASilentHomeLinkIsReplacedInThirtySeconds(t *testing.T) {
	for _, silent := range []string{"one", "all"} {
		t.Run(silent, func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				s.put(lte, s.from)
				for round := range 9 {
					s.Run(minute + time.Duration(round)*3*second)
					relays := s.from.Home()
					if silent == "one" {
						relays = relays[round%3:][:1]
					}
					renewed := s.silence(s.from, relays)
					s.Await("new links", 30*second, func() bool { return *renewed >= len(relays) })
				}
			})
		})
	}
}

// silence makes a device's present links to some relays swallow all that they say, and counts the new ones.
func (s *stage) silence(d *sim.Device, relays []*sim.Relay) *int {
	renewed := new(int)
	for _, r := range relays {
		var greeted bool
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			if _, first := f.(*wire.Version); first && l.Peer() == d.Key && !greeted {
				greeted = true
				*renewed++
			}
			if greeted || l.Peer() != d.Key {
				l.Send(f)
			}
		}
	}
	return renewed
}

func TestALinkThatIsSlowToWakeCostsOneHandshake(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.put(lte, s.from)
		hellos := count(s, s.from, func(f *wire.Hello) bool { return len(f.Card) > 0 })
		asleep := true
		count(s, s.from, func(*wire.Ping) bool {
			if asleep { // this heartbeat holds up all that follows it for five seconds
				asleep, s.from.Radio.Rate = false, 16
				s.After(0, func() { s.from.Radio.Rate = 1_000_000 })
			}
			return false
		})
		s.Run(minute)
		if *hellos > 1 {
			t.Errorf("it cost %d", *hellos)
		}
	})
}

func TestMailComesSoonAfterAChangeOfNetwork(t *testing.T) {
	for _, l := range []link{lte, throttled, satellite, {2 * second, 30}} {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			s.put(l, s.to)
			s.wait(s.from.Send(s.to, 100))
			s.to.ForgetFlows()
			m := s.from.Send(s.to, 100)
			s.AwaitSaved(second, m)
			s.to.NetworkChanged()
			if took, limit := s.wait(m), second+4*l.trip+2300*second/time.Duration(l.kbit*125); took > limit {
				t.Errorf("%v: the text took %v, not %v", l, took, limit)
			}
		})
	}
}

func TestATextWaitsForOnePartOfALargeBodyAtMost(t *testing.T) {
	for _, end := range []string{"sender", "recipient"} {
		t.Run(end, func(t *testing.T) {
			play(t, sim.Config{Cells: 2}, func(s *stage) {
				other := s.Devices[slices.IndexFunc(s.Devices, func(d *sim.Device) bool { return d != s.from && d != s.to })]
				other.Delay, s.from.Delay, s.to.Delay = milli, milli, milli
				text := func() *sim.Message { return s.from.Send(other, 100) }
				if end == "sender" {
					s.put(throttled, s.from)
				} else {
					s.put(throttled, s.to)
					text = func() *sim.Message { return other.Send(s.to, 100) }
				}
				s.wait(text())
				began, large := s.Elapsed(), s.from.Send(s.to, 240_000)
				var worst time.Duration
				for !large.Received {
					s.Run(1700 * milli)
					worst = max(worst, s.wait(text()))
				}
				if took := s.Elapsed() - began; worst > 800*milli || took > 45*second {
					t.Errorf("a text took %v, beside 30 s of bulk that took %v", worst, took)
				}
			})
		})
	}
}

func TestARelayThatFloodsTheDownlinkLosesItsLink(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(link{700 * milli, 30}, s.to)
		s.wait(s.from.Send(s.to, 100))
		var toDevice host.Link
		s.taps[s.lead(s.to)].Speak = func(l host.Link, f wire.Frame) {
			l.Send(f)
			if l.Peer() == s.to.Key {
				toDevice = l
			}
		}
		var flood func()
		flood = func() {
			s.After(100*milli, flood)
			if toDevice != nil && toDevice.Backlog() < 10_000 {
				toDevice.Send(&wire.Deliver{Letter: wire.Letter{Seal: make([]byte, 1000)}})
			}
		}
		flood()
		s.Run(3 * minute)
		slow := 0
		for range 50 {
			s.Run(3 * second)
			if s.wait(s.from.Send(s.to, 100)) > second {
				slow++
			}
		}
		if slow > 5 {
			t.Errorf("%d texts of 50 waited behind the flood", slow)
		}
	})
}

// P3. The first relay of the sweep welcomes the device and hangs up, or gives it good proofs of a stale roster.
func TestAGuestThatAnswersDoesNotEndTheSearchForARoster(t *testing.T) {
	for _, conduct := range []string{"hangs up", "is stale"} {
		t.Run(conduct, func(t *testing.T) {
			play(t, sim.Config{Cells: 8}, func(s *stage) {
				d := s.from
				foreign := slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return slices.Contains(d.Home(), r) })
				honest := foreign[len(foreign)/2]
				for _, r := range s.Seated() {
					r.Hold.Set(r != honest)
					if r != honest && conduct == "hangs up" {
						s.taps[r].Speak = func(l host.Link, f wire.Frame) {
							l.Send(f)
							if _, ok := f.(*wire.Welcome); ok && l.Peer() == d.Key {
								s.After(20*milli, l.Close)
							}
						}
					}
				}
				s.Confine(d, sim.Parties(foreign)...)
				s.Sever(honest, sim.Parties(slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return r == honest }))...)
				s.Renew()
				s.Publish(honest)
				s.Await("the roster", minute, d.Current)
			})
		})
	}
}

func TestADeviceThatIsKeptFromARosterSettlesDown(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.from.Hold.Set(true)
		s.Renew()
		s.Publish()
		s.Run(10 * minute)
		requests := count[*wire.FreshnessRequest](s, s.from, nil)
		hellos := count(s, s.from, func(f *wire.Hello) bool { return len(f.Card) > 0 })
		s.Run(10 * minute)
		if *requests > 50 || *hellos > 12 {
			t.Errorf("ten minutes took %d requests and %d handshakes", *requests, *hellos)
		}
		s.from.Hold.Set(false)
		s.Await("a good proof", 5*second, func() bool { return !s.from.Status().CutOff })
	})
}

// Two home links end first, so tunnels are dialled through the third, which only looks alive.
func TestADeviceThatReachesOneForeignRelaySoonTunnelsHome(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.from)
		for _, r := range s.from.Home()[:2] {
			r.Kill()
			s.After(second, r.Start)
		}
		s.Run(50 * milli)
		s.Confine(s.from, s.to.Home()[0])
		s.Await("a guest and three tunnels", 50*second, func() bool { return len(s.from.Status().Connected) == 4 })
	})
}
