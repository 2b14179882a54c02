package rollcall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// wakeUntil runs a device only as a phone's system does: briefly, and until it has no more to do.
func (s *scene) wakeUntil(d *sim.Device, what string, done func() bool) {
	s.T.Helper()
	for range 30 {
		d.Start()
		s.Run(time.Second)
		s.Await("the wake's work", 20*time.Second, func() bool { return !d.RollCalls.Busy() && !d.Endpoint.Saving() })
		s.Run(time.Second)
		d.CutPower()
		s.Run(10 * time.Second)
	}
	d.Start()
	if !done() {
		s.Failf("30 wakes did not bring %s", what)
	}
}

func TestShortWakesTakeACallForHelpToTheCallersNewPhone(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.her.CutPower()
	s.replaceCaller()
	s.wakeUntil(s.her, "her call for help", func() bool { return s.row().State == rollcall.Help })
}

func TestShortWakesReachTheEndOfTheList(t *testing.T) {
	s := newScene(t)
	var names []string
	for _, d := range s.Devices {
		if d != s.caller {
			names, s.her = append(names, d.Identity.Name), d
		}
	}
	s.start(0, names...)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.caller.CutPower()
	s.PublishCards(s.her.Revoke())
	s.wakeUntil(s.caller, "her revocation", func() bool { return s.row().State == rollcall.Revoked })
}

func TestNamesWithoutPhonesHideNoRevocation(t *testing.T) {
	s := newScene(t)
	var absent []string
	for i := range 600 {
		absent = append(absent, fmt.Sprint("absent", i))
	}
	s.start(0, absent...)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Revoked, rollcall.NoDoubt)
}

// crowd has a caller on a radio ask 40 people, of whom only the last by name answers.
func crowd(t *testing.T, kbit int, trip time.Duration) *scene {
	s, _ := crowdOnACable(t)
	s.restartOnRadio(kbit, trip)
	return s
}

func (s *scene) restartOnRadio(kbit int, trip time.Duration) {
	sim.Radio(s.caller, kbit, trip)
	s.caller.Kill()
	s.caller.Start()
}

// countLookUps adds up the bytes of the answers to the caller's look-ups of others.
func (s *scene) countLookUps(each func(name string)) (bytes *int) {
	return sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
		if lookup, is := f.(*wire.Lookup); is && from == s.caller.Node && lookup.Name != s.caller.Identity.Name {
			each(lookup.Name)
			return 350 + len(wire.Marshal(nil, &wire.Lookup{Screened: lookup.Screened}))
		}
		return 0
	})
}

func crowdOnACable(t *testing.T) (s *scene, names []string) {
	t.Parallel()
	n, caller, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 41, RollCalls: true})
	s = &scene{Network: n, caller: caller}
	for _, d := range s.Devices {
		if d == caller {
			continue
		}
		if names = append(names, d.Identity.Name); slices.Max(names) == d.Identity.Name {
			s.her = d
		}
	}
	s.start(0, names...)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	return s, names
}

func TestALongRoundTripDoesNotKeepARevokedPhoneSafe(t *testing.T) {
	s := crowd(t, 2000, 1500*time.Millisecond)
	s.Run(3 * time.Minute)
	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Revoked, rollcall.NoDoubt)
}

func TestOnAThinLinkTheSafeAreCheckedFirstAndTheLinkIsLeftToMail(t *testing.T) {
	const kbit, span = 4, 10 * time.Minute
	s := crowd(t, kbit, time.Second)
	var asked []string
	bytes := s.countLookUps(func(name string) { asked = append(asked, name) })
	s.Run(span)
	if len(asked) == 0 || asked[0] != s.her.Identity.Name {
		t.Errorf("the look-ups are for %v, and only %s is safe", asked, s.her)
	}
	if share := float64(*bytes) / (kbit * 1000 / 8 * span.Seconds()); share > 0.1 {
		t.Errorf("the look-ups take %.0f%% of the link", 100*share)
	}
}

func TestOnAThinLinkARevokedPhoneIsNotSafeForAWholeRound(t *testing.T) {
	const kbit, span = 2, 10 * time.Minute
	s, _ := crowdOnACable(t)
	for _, s.her = range s.Devices {
		if s.her != s.caller {
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		}
	}
	s.restartOnRadio(kbit, time.Second)
	s.Run(2 * time.Minute)
	bytes := s.countLookUps(func(string) {})
	s.Run(span)
	if share := float64(*bytes) / (kbit * 1000 / 8 * span.Seconds()); share > 0.1 {
		t.Errorf("the look-ups take %.0f%% of the link", 100*share)
	}
	// Each relay in turn hides the end.
	for i, liar := range s.caller.Home() {
		hides := true
		sim.Meddle(liar, func(l host.Link, f wire.Frame) {
			if _, isRecord := f.(*wire.Cards); !isRecord || !hides {
				l.Send(f)
			}
		})
		s.her = s.Devices[5+12*i]
		s.PublishCards(s.her.Revoke())
		s.Await("her row to change", 4*time.Minute, func() bool { return s.row().State == rollcall.Revoked })
		hides = false
	}
}

func TestOnAThinLinkARevocationIsFoundAsSoonInALargeTable(t *testing.T) {
	t.Parallel()
	n, caller, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 501, RollCalls: true})
	s := &scene{Network: n, caller: caller}
	asked := slices.DeleteFunc(slices.Clone(s.Devices), func(d *sim.Device) bool { return d == caller })
	var names []string
	for _, s.her = range asked {
		names = append(names, s.her.Identity.Name)
	}
	s.start(0, names...)
	s.Await("all to be asked", time.Minute, func() bool { return s.at(caller).Counts[rollcall.Reached] == len(asked) })
	for _, s.her = range asked {
		s.answer(rollcall.Safe)
	}
	s.Await("all to be safe", time.Minute, func() bool { return s.at(caller).Counts[rollcall.Safe] == len(asked) })
	s.Run(10 * time.Second)
	for _, d := range asked {
		d.Kill()
	}
	s.restartOnRadio(2, time.Second)
	s.Run(2 * time.Minute)
	for _, at := range []int{70, 410, 230, 20, 340} {
		s.her = asked[at]
		s.PublishCards(s.her.Revoke())
		began := s.Elapsed()
		// A rest takes two minutes here, and up to three of them may come first.
		s.Await("her row to change", 7*time.Minute, func() bool { return s.row().State == rollcall.Revoked })
		t.Log(s.Elapsed() - began)
	}
}

func TestManyOpenCallsTakeNoMoreOfAThinLinkThanOne(t *testing.T) {
	const kbit, span = 4, 10 * time.Minute
	s, names := crowdOnACable(t)
	for some := range slices.Chunk(names, 5) {
		s.On(s.caller, func() {
			_, err := s.caller.RollCalls.Start(rollcall.Question{Text: "Are you all safe?", To: some})
			s.Must(err)
		})
	}
	s.Run(time.Minute)
	s.restartOnRadio(kbit, time.Second)
	s.Run(time.Minute)
	bytes := s.countLookUps(func(string) {})
	s.Run(span)
	if share := float64(*bytes) / (kbit * 1000 / 8 * span.Seconds()); share == 0 || share > 0.1 {
		t.Errorf("the look-ups take %.0f%% of the link", 100*share)
	}
}

func TestChecksDoNotHoldUpACallForHelpWhenTheLinkTurnsThin(t *testing.T) {
	s, _ := crowdOnACable(t)
	s.Run(time.Minute)
	s.countLookUps(func(name string) { // just as a wide batch leaves
		if name != s.her.Identity.Name && s.caller.Radio == nil {
			sim.Radio(s.caller, 4, time.Second)
		}
	})
	s.Await("a round", time.Minute, func() bool { return s.caller.Radio != nil })
	for range 6 {
		given := len(s.row().Answers)
		s.answer(rollcall.Help)
		s.Await("her call for help", time.Minute, func() bool { return len(s.row().Answers) > given })
		s.Run(15 * time.Second)
	}
}

func TestARowIsCheckedOnlyWhenRelaysAnswer(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.Await("a check", time.Minute, func() bool { return !s.row().Checked.IsZero() })
	s.Run(time.Second)
	away, last := s.cutOff(s.caller), s.row().Checked
	s.Run(5 * time.Minute)
	if checked := s.row().Checked; last.IsZero() || !checked.Equal(last) {
		t.Errorf("with no link, her row's check has gone from %v to %v", last, checked)
	}
	away.Heal()
	s.Await("another check", 3*time.Minute, func() bool { return s.row().Checked.After(last.Add(5 * time.Minute)) })
}

// Look-ups that nobody answers have not kept a fast link busy.
func TestAShortOutageOfTheRelaysDoesNotPutTheChecksOff(t *testing.T) {
	s, _ := crowdOnACable(t)
	s.Run(time.Minute)
	mute := true
	for _, r := range s.Relays {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, isAnswer := f.(*wire.Cards); !isAnswer || !mute {
				l.Send(f)
			}
		}
	}
	asked := false
	s.countLookUps(func(string) { asked = true })
	s.Await("a look-up", time.Minute, func() bool { return asked })
	s.Run(8 * time.Second)
	mute = false
	s.PublishCards(s.her.Revoke())
	s.Await("her row to change", 45*time.Second, func() bool { return s.row().State == rollcall.Revoked })
}
