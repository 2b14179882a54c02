package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// An owner's word that no copy has run counts from when it was asked for, since whoever carries the answer can hold it back.
func TestALateAnswerToAGreetingFreesNothingThatACopyHasCancelledSince(t *testing.T) {
	for _, c := range []struct {
		answer, link time.Duration
		size         int // of the text that is cancelled; a long one takes no datagram
	}{{13 * second, 20 * second, 60}, {9 * second, 13 * second, 1000}} {
		play(t, sim.Config{Cells: 4}, func(s *stage) {
			d := s.from
			first, _ := s.stopWithMail(satellite)
			away := s.Confine(d)
			d.Start()
			if c.size == 60 {
				s.Must(cancel(d, first))
			}
			text := d.Send(s.to, c.size)
			s.Run(minute)
			d.Kill()
			backup := d.Snapshot()
			d.Layer = filteredHost{
				blocksDial: func(string) bool { return false },
				answer:     func(string) (time.Duration, bool) { return c.answer, false },
			}.layer
			s.DatagramsPassBlocks = true
			d.Start()
			s.Run(second)
			s.DatagramsPassBlocks = false
			standby := d.Copy(backup)
			standby.NoDatagrams = true
			hidden := s.Confine(standby)
			s.Run(9500 * milli)
			s.DatagramsPassBlocks = true
			standby.Do(func() {
				standby.Endpoint.Cancel(text.Outgoing().Pos, func(_ report.Outgoing, err error) { s.Must(err) })
			})
			s.Run(100 * milli)
			hidden.Heal()
			standby.NetworkChanged()
			s.Run(c.link - 10600*milli)
			standby.Kill()
			away.Heal()
			d.NetworkChanged()
			if s.Run(minute); text.Received {
				t.Errorf("with an answer after %v, the cancelled text has arrived", c.answer)
			}
		})
	}
}

// cancelAfterBackup leaves the sender's relays with the mark of a message that its backup still has as queued.
func (s *stage) cancelAfterBackup() (queued *sim.Message, backup sim.Backup) {
	d := s.from
	queued, _ = s.stopWithMail(lte)
	backup = d.Snapshot()
	away := s.Confine(d)
	d.Start()
	s.Must(cancel(d, queued))
	away.Heal()
	s.Run(minute)
	return queued, backup
}

// A relay that is catching up welcomes a device without answering its greeting.
func TestAWelcomeThatAnswersNoGreetingFreesNothingThatACopyHasCancelled(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		queued, backup := s.cancelAfterBackup()
		for i, r := range d.Home() {
			if i == 0 {
				r.Delay = 100 * milli
				continue
			}
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				switch f := f.(type) {
				case *wire.Shown:
					return
				case *wire.Welcome:
					f.Ready = false
				}
				l.Send(f)
			}
		}
		d.NoDatagrams = true
		d.PutBack(backup)
		if s.Run(minute); queued.Received {
			t.Error("the cancelled text has arrived")
		}
	})
}

// Release 4.0.0 says that it has caught up just before it answers the greeting, and any relay says so while it cannot yet speak for the mailbox.
func TestAReadyWelcomeAheadOfTheAnswerFreesNothingThatACopyHasCancelled(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		queued, backup := s.cancelAfterBackup()
		for _, r := range d.Home() {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				if _, isAnswer := f.(*wire.Shown); isAnswer {
					s.After(200*milli, func() { r.Do(func() { l.Send(f) }) })
				} else {
					l.Send(f)
				}
			}
		}
		d.NoDatagrams = true
		d.PutBack(backup)
		if s.Run(minute); queued.Received {
			t.Error("the cancelled text has arrived")
		}
	})
}

func TestARelayThatCatchesUpAnswersAGreetingBeforeItSaysSo(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		r := s.from.Home()[0]
		apart := s.Sever(r, sim.Parties(s.from.Home()[1:])...)
		r.Kill()
		r.Start()
		answered, waited, ready := make(map[host.Link]bool), false, false
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			switch f := f.(type) {
			case *wire.Shown:
				answered[l] = true
			case *wire.Welcome:
				if l.Peer() == s.from.Card.Key {
					if waited, ready = waited || !f.Ready, f.Ready; ready && !answered[l] {
						t.Error("it is ready before it has answered")
					}
				}
			}
			l.Send(f)
		}
		s.Await("a welcome", minute, func() bool { return waited })
		apart.Heal()
		s.Await("a ready welcome", 2*minute, func() bool { return ready })
	})
}

func TestOneLyingOwnerFreesNothingThatACopyHasCancelled(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		queued, backup := s.cancelAfterBackup()
		for _, honest := range d.Home()[1:] {
			honest.Delay = 100 * milli
		}
		s.taps[d.Home()[0]].Speak = func(l host.Link, f wire.Frame) {
			if _, isAnswer := f.(*wire.Shown); isAnswer {
				f = new(wire.Shown)
			}
			l.Send(f)
		}
		d.NoDatagrams = true
		d.PutBack(backup)
		if s.Run(minute); queued.Received {
			t.Error("the cancelled text has arrived")
		}
	})
}

func TestItTakesTwoOwnersToFreeALetterByDatagram(t *testing.T) {
	for owner := range 3 {
		for _, alone := range []bool{true, false} {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				d := s.from
				queued, _ := s.stopWithMail(satellite)
				d.Layer = filteredHost{
					blocksDial: func(string) bool { return true },
					answer:     func(relay string) (time.Duration, bool) { return 0, (relay == d.Home()[owner].Name) != alone },
				}.layer
				d.Start()
				if s.Run(20 * second); queued.Received == alone {
					t.Errorf("with only owner %d heard: %v, the text has arrived: %v", owner, alone, queued.Received)
				}
			})
		}
	}
}
