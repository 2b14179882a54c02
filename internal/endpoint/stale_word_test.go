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

// A relay that is catching up welcomes a device without answering its greeting.
func TestAWelcomeThatAnswersNoGreetingFreesNothingThatACopyHasCancelled(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d := s.from
		queued, _ := s.stopWithMail(lte)
		backup, away := d.Snapshot(), s.Confine(d)
		d.Start()
		s.Must(cancel(d, queued))
		away.Heal()
		s.Run(minute)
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
