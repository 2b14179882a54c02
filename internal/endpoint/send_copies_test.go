package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Rule 17. A text's way is two half round trips, each of which the simulation stretches by up to a fifth.
func TestAFailingLeadCostsATextNoRoundTripAndLosesTheLead(t *testing.T) {
	const limit = 700*milli*6/5 + 300*milli // disks, bytes and the copy's delay
	for name, fail := range faults {
		for _, end := range []string{"sender", "recipient"} {
			t.Run(name+"/"+end, func(t *testing.T) {
				play(t, sim.Config{Cells: 2}, func(s *stage) {
					s.put(satellite, s.from, s.to)
					s.wait(s.from.Send(s.to, 100))
					s.Run(5 * second)
					d := map[string]*sim.Device{"sender": s.from, "recipient": s.to}[end]
					failed := s.lead(d)
					fail(s, failed)
					m := s.from.Send(s.to, 100)
					if took := s.wait(m); took > limit {
						t.Errorf("the text took %v", took)
					}
					s.Await("the sender to hear of it", limit, func() bool { return m.Delivered })
					s.Await("the lead to move", 4*second, func() bool { return s.lead(d) != failed })
				})
			})
		}
	}
}

func TestAFailingLeadCostsALookUpNoRoundTrip(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(satellite, s.from, s.to)
		faults["withholding"](s, s.lead(s.from))
		if took := s.wait(s.from.Send(s.to, 100)); took > 2*700*milli*6/5+400*milli {
			t.Errorf("a first text took %v", took)
		}
	})
}

func TestCopiesInACalmNetworkMoveNoLeadAndOvertakeNothing(t *testing.T) {
	// A disk that stalls for long is no calm: an ack is then overdue, which rightly brings the third way in.
	t.Run("usual disks that do not stall", func(t *testing.T) { talkCalmly(t, func(s *stage) { s.Steady = true }) })
	t.Run("quick disks that do", func(t *testing.T) { talkCalmly(t, (*stage).quicken) })
}

func talkCalmly(t *testing.T, prepare func(*stage)) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		prepare(s)
		s.put(link{150 * milli, 1000}, s.from, s.to)
		s.wait(s.from.Send(s.to, 100))
		leads := [2]*sim.Relay{s.lead(s.from), s.lead(s.to)}
		copies := count(s, s.from, func(f *wire.Upload) bool { return f.Copy })
		refusals, pushes := count[*wire.Rejected](s, s.from, nil), count[*wire.Deliver](s, s.to, nil)
		lastWay, restEnds := s.ranked(s.to, 2), time.Duration(0)
		var lastPushes, whileResting int
		var ended bool // the recipient has told the third relay to wait until an ack is overdue
		sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
			switch f := f.(type) {
			case *wire.Prefer:
				if from == s.to.Node {
					ended, restEnds = ended || f.CopyDelay > f.RetryTimeout, s.Elapsed()+timers.PreferenceRest
				}
			case *wire.Deliver:
				if from == lastWay.Node {
					lastPushes++
				}
			}
			return 0
		})
		// A link's first 40 texts take a third way too. After that it has proved clean, and none may. But a device
		// that has just told its relays of another change rests before it tells them that.
		for _, thirdWays := range []int{40, 0} {
			*copies, *pushes, lastPushes, whileResting = 0, 0, 0, 0
			for range 30 {
				s.AwaitReceived(10*second, sim.SendSome(s.from, s.to, 3, 100)...)
				resting := s.Elapsed()-second/5 < restEnds
				s.Run(second)
				if resting && !ended && lastPushes+3 > thirdWays {
					whileResting += 3 // the next burst
				}
			}
			if usual := *pushes - lastPushes; *copies < 80+thirdWays || usual < 170 || usual > 180 || *refusals > 0 {
				t.Errorf("90 texts had %d copies, %d pushes by the first two ways and %d refusals", *copies, usual, *refusals)
			}
			if lastPushes < thirdWays-10 || lastPushes > thirdWays+whileResting {
				t.Errorf("%d pushes took the third way, where %d should and %d more may", lastPushes, thirdWays, whileResting)
			}
		}
		if leads != [2]*sim.Relay{s.lead(s.from), s.lead(s.to)} {
			t.Error("a lead has moved")
		}
	})
}

// Rule 8: the text's copy would arrive before the larger letter, which has none.
func TestATextBehindBulkOfItsOwnStreamHasNoCopy(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(link{700 * milli, 8000}, s.from)
		s.wait(s.from.Send(s.to, 100))
		s.Run(5 * second)
		copies := count(s, s.from, func(f *wire.Upload) bool { return f.Copy })
		s.AwaitReceived(10*second, s.from.Send(s.to, 3000), s.from.Send(s.to, 100))
		if *copies > 0 {
			t.Errorf("%d copies went", *copies)
		}
	})
}

func TestLostPacketsCostFewTextsARoundTrip(t *testing.T) {
	var late, all int
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(satellite, s.from, s.to)
		s.wait(s.from.Send(s.to, 100))
		s.from.Radio.Loss, s.to.Radio.Loss = 0.05, 0.05
		for range 400 {
			s.Run(4 * second)
			all++
			if s.wait(s.from.Send(s.to, 100)) > 1400*milli {
				late++
			}
		}
	})
	if late > all/50 { // by one way it would be one in ten
		t.Errorf("%d of %d texts took over two round trips", late, all)
	}
}

// The relays' disks have become slow, as in an overload. A second upload of each text would make that worse.
func TestSlowRelaysAreNotSentACopyOfEveryText(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.from)
		s.to.Destroy()
		for _, r := range s.Relays {
			r.Disk.Latency = 2 * second
		}
		talk := func() {
			for range 50 {
				s.AwaitSaved(minute, s.from.Send(s.to, 100))
			}
		}
		talk()
		copies := count(s, s.from, func(f *wire.Upload) bool { return f.Copy })
		talk()
		if *copies > 15 {
			t.Errorf("50 texts had %d copies", *copies)
		}
	})
}

func TestAShortLinkSendsNoCopiesEvenWhenRelaysHiccup(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(link{4 * milli, 100_000}, s.from, s.to)
		s.wait(s.from.Send(s.to, 100))
		copies := count(s, s.from, func(f *wire.Upload) bool { return f.Copy })
		asked := count(s, s.to, func(f *wire.Prefer) bool { return f.CopyDelay > 0 })
		for range 10 {
			lead := s.lead(s.from)
			lead.Pause()
			s.After(200*milli, lead.Resume)
			s.AwaitReceived(3*second, s.from.Send(s.to, 100))
			s.Run(2 * second)
			s.AwaitReceived(second, sim.SendSome(s.from, s.to, 5, 100)...)
		}
		if *copies+*asked > 0 {
			t.Errorf("%d copies were sent, and %d asked for", *copies, *asked)
		}
	})
}

func TestCopiesKeepToTheirShareOfABusyLink(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(link{700 * milli, 30}, s.from)
		s.wait(s.from.Send(s.to, 100))
		copied := sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
			if up, ok := f.(*wire.Upload); ok && up.Copy && from == s.from.Node {
				return cost(f)
			}
			return 0
		})
		for range 480 { // two thirds of the link
			s.from.Send(s.to, 100)
			s.Run(125 * milli)
		}
		s.AwaitReceived(3*second, s.Messages...)
		if *copied > 60*3750*3/10 {
			t.Errorf("copies took %d bytes in a minute", *copied)
		}
	})
}

// Rule 18. The device's timeout is too short for its new link, so standbys step in though the lead works.
func TestBulkComesOneWayEvenIfAStandbyStepsIn(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.to)
		s.to.Radio.Rate = 8000
		pushes := count[*wire.Deliver](s, s.to, nil)
		s.AwaitReceived(2*minute, s.from.Send(s.to, 150*wire.MaxPart))
		if *pushes > 180 {
			t.Errorf("150 parts took %d pushes", *pushes)
		}
	})
}

// Every disk stalls now and then, as on a host with other tenants. That is no overload, and the
// relays must go on taking copies.
func TestAWithholderCostsNoRoundTripWhileDisksStall(t *testing.T) {
	play(t, sim.Config{Cells: 1, Devices: 40}, func(s *stage) {
		phones := s.Devices[2:]
		s.put(link{2 * second, 30}, phones...)
		for _, d := range phones {
			d.Send(s.to, 100)
		}
		s.AwaitReceived(minute, s.Messages...)
		s.to.Delay = milli
		for _, r := range s.Relays {
			r.Disk.Latency = 60 * milli
		}
		for _, d := range phones {
			s.AwaitReceived(minute, d.Send(s.to, 100))
		}
		s.Run(5 * second)
		faults["withholding"](s, s.Relays[0])
		var worst time.Duration
		for range 3 {
			var texts []*sim.Message
			began := s.Elapsed()
			for _, d := range phones {
				texts = append(texts, d.Send(s.to, 100))
			}
			s.AwaitReceived(minute, texts...)
			worst = max(worst, s.Elapsed()-began)
		}
		if worst > 2*second {
			t.Errorf("a text took %v", worst)
		}
	})
}

// stall holds up a device's connections of some ranks for a while, as a lost packet on each would.
func (s *stage) stall(d *sim.Device, pause time.Duration, ranks ...int) {
	for _, rank := range ranks {
		s.After(pause, s.Sever(d, s.ranked(d, rank)).Heal)
	}
}

// talking plays a scenario for each end of a conversation, over a link whose rate hardly counts.
func talking(t *testing.T, trip time.Duration, scenario func(s *stage, d *sim.Device)) {
	for _, end := range []string{"sender", "recipient"} {
		t.Run(end, func(t *testing.T) {
			play(t, sim.Config{Cells: 2}, func(s *stage) {
				d := map[string]*sim.Device{"sender": s.from, "recipient": s.to}[end]
				s.quicken()
				s.put(link{trip, 8000}, d)
				s.proveClean()
				scenario(s, d)
			})
		})
	}
}

// proveClean carries enough texts for both ends to trust their links.
func (s *stage) proveClean() {
	for range 80 {
		s.wait(s.from.Send(s.to, 100))
		s.Run(2 * second)
	}
}

// quicken takes away the delays that a test is not about.
func (s *stage) quicken() {
	for _, r := range s.Relays {
		r.Disk.Latency = milli / 4
	}
	for _, d := range s.Devices {
		d.Delay, d.Disk.Latency = milli, milli/4
	}
}

func TestATextWhoseTwoWaysStallTakesTheThirdOnceItIsOverdue(t *testing.T) {
	talking(t, 700*milli, func(s *stage, d *sim.Device) {
		retries := s.retries()
		s.stall(d, 5*second, 0, 1)
		if took := s.wait(s.from.Send(s.to, 100)); took > 1800*milli {
			s.t.Errorf("the text took %v", took)
		}
		s.Run(second)
		if len(*retries) > 0 {
			s.t.Error("a retry did not wait for the last copy's answer")
		}
	})
}

func TestAfterALostPacketTextsTakeAllThreeWaysUntilTheLinkProvesClean(t *testing.T) {
	talking(t, 700*milli, func(s *stage, d *sim.Device) {
		s.stall(d, 1300*milli, 0)
		s.wait(s.from.Send(s.to, 100))
		s.Run(30 * second)
		s.stall(d, 5*second, 0, 1)
		if took := s.wait(s.from.Send(s.to, 100)); took > 700*milli {
			s.t.Errorf("with two ways stalled, the text took %v", took)
		}
		s.Run(minute)
		s.proveClean()
		uploads, pushes := count[*wire.Upload](s, d, nil), count[*wire.Deliver](s, d, nil)
		for range 10 {
			s.wait(s.from.Send(s.to, 100))
			s.Run(2 * second)
		}
		if ways := *uploads + *pushes; ways > 22 {
			s.t.Errorf("once the link was calm, ten texts crossed it %d times", ways)
		}
	})
}

// A radio's fade takes all that is sent within 50 ms, and TCP holds up what follows on each connection.
func TestNewsOfADeliveryDoesNotComeDownTwoWaysAtOnce(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.quicken()
		s.put(link{700 * milli, 8000}, s.from, s.to)
		s.proveClean()
		var sent []time.Duration
		for _, tap := range s.taps {
			tap.Speak = func(l host.Link, f wire.Frame) {
				if _, ok := f.(*wire.Delivered); ok && !sim.OfKeyLetter(f) {
					sent = append(sent, s.Elapsed())
				}
				if forward, ok := f.(*wire.Forward); ok {
					if _, isShare := forward.Frame.(*wire.Receipts); isShare {
						return // so that the owners hear of both ways
					}
				}
				l.Send(f)
			}
		}
		s.from.Send(s.to, 100)
		s.Run(5 * second)
		if len(sent) != 2 || sent[1]-sent[0] < 30*milli {
			t.Errorf("the news came at %v", sent)
		}
	})
}
