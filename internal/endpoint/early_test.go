package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// greetings is how many a start sends by datagram: one to each owner.
const greetings = 3

// earlyDatagrams records the greetings and letters that a device sends in datagrams, as a function that sends each again.
func (s *stage) earlyDatagrams(d *sim.Device) *[]func(by *sim.Device) {
	recorded, watch := new([]func(*sim.Device)), s.WatchDatagram
	s.WatchDatagram = func(from, to *world.Node, datagram []byte) {
		if from != d.Node {
			return
		}
		if watch(from, to, datagram); probe.MayBeEarly(datagram) {
			*recorded = append(*recorded, func(by *sim.Device) { by.SendDatagram(to, datagram, func([]byte) {}) })
		}
	}
	return recorded
}

func TestAQueuedTextArrivesBeforeTheFirstLink(t *testing.T) {
	for l, limit := range map[link]time.Duration{satellite: satellite.trip * 2, longAndSlow: longAndSlow.trip * 2, thinnest: 9 * second} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				queued, _ := s.stopWithMail(l)
				s.from.Start()
				if took := s.wait(queued); took > limit {
					t.Errorf("it took %v", took)
				}
				s.Settle()
			})
		})
	}
}

func TestATextThatIsWrittenAtAStartOrOnANewNetworkGoesEarlyToo(t *testing.T) {
	for name, begin := range map[string]func(*sim.Device){"start": restartDevice, "network": (*sim.Device).NetworkChanged} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				s.put(longAndSlow, s.from)
				s.wait(s.from.Send(s.to, 60))
				s.Run(minute)
				begin(s.from)
				if took := s.wait(s.from.Send(s.to, 60)); took > 2*longAndSlow.trip {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestSomeStartsSendNoEarlyDatagram(t *testing.T) {
	for name, start := range map[string]func(*stage){
		"after a reboot":  func(s *stage) { s.from.Start(); s.from.CutPower(); s.Run(second) },
		"after a restore": func(s *stage) { s.ByCommand = true; s.from.PutBack(s.from.Snapshot()) },
		"with bridges": func(s *stage) {
			away := s.Confine(s.from)
			s.from.Start()
			s.Deal(s.from, false, s.AddBridges(3)...)
			s.Run(minute)
			s.from.Kill()
			away.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				queued, _ := s.stopWithMail(satellite)
				start(s)
				sent := s.earlyDatagrams(s.from)
				s.from.Start()
				if s.wait(queued); len(*sent) > 0 {
					t.Errorf("it has sent %d", len(*sent))
				}
			})
		})
	}
}

func TestAStartWithNoMailSendsNoEarlyDatagram(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		sent := s.earlyDatagrams(s.from)
		if s.put(satellite, s.from); len(*sent) > 0 {
			t.Errorf("it has sent %d", len(*sent))
		}
	})
}

func TestNoEarlyLetterFollowsAGreetingThatShowsACopy(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		queued, _ := s.stopWithMail(satellite)
		backup, away := s.from.Snapshot(), s.Confine(s.from)
		s.from.Start()
		s.Must(cancel(s.from, queued))
		away.Heal()
		s.Run(minute)
		sent := s.earlyDatagrams(s.from)
		s.from.PutBack(backup)
		if s.Run(minute); len(*sent) != greetings || queued.Received || queued.Outgoing().State != report.Cancelled {
			t.Errorf("it has sent %d datagrams, and the text is %v", len(*sent), queued.Outgoing().State)
		}
	})
}

func TestATextCanBeCancelledAfterAGreetingThatIsLost(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		queued, _ := s.stopWithMail(satellite)
		sent := s.earlyDatagrams(s.from)
		s.Confine(s.from)
		s.from.Start()
		s.Run(minute)
		restartDevice(s.from)
		if err := cancel(s.from, queued); err != nil || len(*sent) == 0 {
			t.Errorf("after %d greetings: %v", len(*sent), err)
		}
	})
}

// Whoever stops the letter and records it can deliver it only while its sender could still be waiting for that.
func TestARecordedLetterIsOfNoUseAfterAMinute(t *testing.T) {
	for wait, arrives := range map[time.Duration]bool{10 * second: true, 70 * second: false} {
		play(t, sim.Config{Cells: 4}, func(s *stage) {
			queued, _ := s.stopWithMail(satellite)
			sent, record := s.earlyDatagrams(s.from), s.WatchDatagram
			s.WatchDatagram = func(from, to *world.Node, datagram []byte) {
				record(from, to, datagram)
				s.from.NoDatagrams = len(*sent) == greetings+1
			}
			s.from.Start()
			for len(*sent) <= greetings && !queued.Received {
				s.Run(milli)
			}
			s.from.Kill()
			s.Run(wait)
			(*sent)[greetings](s.to)
			if s.Run(5 * second); queued.Received != arrives {
				t.Errorf("after %v, it has arrived: %v", wait, queued.Received)
			}
		})
	}
}
