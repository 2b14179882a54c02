package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// askAsRelease4 restarts devices so that relays hear from them what they would from 4.0.0: a plain roll, and a separate
// request for a proof that is in no hurry.
func askAsRelease4(devices ...*sim.Device) {
	for _, d := range devices {
		d.Kill()
		d.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
			switch f := f.(type) {
			case *wire.RollRequest:
				l.Send(&wire.RollRequest{Version: f.Version, Nonce: f.Nonce, Itemised: f.Itemised, Hurried: f.Hurried})
			case *wire.FreshnessRequest:
				l.Send(&wire.FreshnessRequest{Cell: f.Cell, Nonce: f.Nonce, All: f.All, Untimed: !f.All})
			default:
				l.Send(f)
			}
		}}).Layer
		d.Start()
	}
}

// answerAsRelease4 restarts relays so that they skip the roll's new fields, as 4.0.0 does.
func answerAsRelease4(relays ...*sim.Relay) {
	for _, r := range relays {
		r.Kill()
		r.Layer = (&sim.Meddler{Speak: host.Link.Send, Hear: func(_ host.Link, f wire.Frame) {
			switch f := f.(type) {
			case *wire.RollRequest:
				f.Proving = false
			case *wire.RollQuery:
				f.Proving = 0
			}
		}}).Layer
		r.Start()
	}
}

func TestARoutineKeepAliveIsOneQuestion(t *testing.T) {
	for _, cells := range []int{2, 4} {
		for _, l := range []link{lte, thinnest} {
			play(t, sim.Config{Cells: cells}, func(s *stage) {
				s.put(l, s.from)
				s.Confine(s.to.Home()[0])
				picks, rolls := count[*wire.FreshnessRequest](s, s.from, nil), count[*wire.RollRequest](s, s.from, nil)
				s.Never("it was cut off", 10*minute, func() bool { return s.from.Status().CutOff })
				if most := map[link]int{lte: 28, thinnest: 52}[l]; *picks > 0 || *rolls > most {
					t.Errorf("with %d cells on %v, it asked cells %d times, and called the roll %d times", cells, l, *picks, *rolls)
				}
			})
		}
	}
}

func TestDevicesKeepTheirProofsWhileRelaysAreUpgradedOneByOne(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		answerAsRelease4(s.Relays...)
		askAsRelease4(s.to)
		visits := s.watch(lte, s.from)
		cutOff := func() bool { return s.from.Status().CutOff || s.to.Status().CutOff }
		for _, i := range s.Perm(len(s.Relays)) {
			s.Never("a device was cut off", 90*second, cutOff)
			s.AwaitSaved(2*second, s.from.Send(s.to, 100), s.to.Send(s.from, 100))
			s.Relays[i].Tap()
		}
		s.Run(minute)
		picks := count[*wire.FreshnessRequest](s, s.from, nil)
		s.Never("it still asks cells", 5*minute, func() bool { return *picks > 0 })
		if slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial && v.relay[:2] != s.from.Home()[0].Cell }) {
			t.Error("it dialled another cell")
		}
	})
}

// Rule 6. The relays' queues are so long that nothing comes back for minutes, though their links stay alive.
func TestADeviceAsksThreeTimesInAKeepAliveHoweverLateTheAnswers(t *testing.T) {
	for _, late := range []time.Duration{4 * second, 10 * second, 20 * second, time.Hour} {
		play(t, sim.Config{Cells: 4}, func(s *stage) {
			s.put(lte, s.from)
			s.Confine(s.from, sim.Parties(s.from.Home())...)
			for _, r := range s.from.Home() {
				s.taps[r].Speak = func(l host.Link, f wire.Frame) {
					if isProof(f) {
						s.After(late, func() { l.Send(f) })
					} else {
						l.Send(f)
					}
				}
			}
			s.Run(minute)
			moments := make(map[time.Duration]bool)
			picks := count(s, s.from, func(*wire.FreshnessRequest) bool { moments[s.Elapsed()] = true; return true })
			rolls := count(s, s.from, func(*wire.RollRequest) bool { moments[s.Elapsed()] = true; return true })
			const keepAlives = 20
			s.Run(keepAlives * 26 * second)
			t.Logf("%v late: %d rolls, and %d cells asked", late, *rolls, *picks)
			if len(moments) > 3*keepAlives+3 {
				t.Errorf("with answers %v late, it asked %d times in %d keep-alives", late, len(moments), keepAlives)
			}
		})
	}
}
