package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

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
		uploads, pushes := count[*wire.OldUpload](s, d, nil), count[*wire.OldDeliver](s, d, nil)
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
		sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
			if back, ok := f.(*wire.Return); ok {
				if _, ok := back.Frame.(*wire.OldDelivered); ok {
					sent = append(sent, s.Elapsed())
				}
			}
			return 0
		})
		s.from.Send(s.to, 100)
		s.Run(5 * second)
		if len(sent) != 2 || sent[1]-sent[0] < 30*milli {
			t.Errorf("the news came at %v", sent)
		}
	})
}
