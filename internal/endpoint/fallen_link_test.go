package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3, for the first row of the threat model's table. No relay has been heard since the fall, so nothing has shown it.
// Few runs are late if no datagram is lost, and most are if one is. A real link loses some, since blocked dials cost it bytes.
func TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked(t *testing.T) {
	known.Bug(t, "A link that slows just as it is blocked can miss the minute", "in vain for the (burn|roster on the fallen link)")
	lossy := plight{lost: 1, blocked: true, fallsTo: thinnest}
	for run := range uint64(48) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { lossy.playOn(s, 20, lte) })
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			s.fallAndBlock(time.Duration(run) * second)
			s.Await("the roster on the fallen link", minute, s.from.Current)
		})
	}
}

// About nine runs in ten are in time. Without the early, slow datagrams of fresh/caution.go, hardly any was.
func TestMostSearchesAreInTimeOnALinkThatFellAsItWasBlocked(t *testing.T) {
	runs, late := 0, 0
	for run := range uint64(16) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			s.fallAndBlock(time.Duration(3*run) * second)
			runs++
			if !s.Within(minute, s.from.Current) {
				late++
			}
		})
	}
	t.Logf("%d of %d runs were late", late, runs)
	if 2*late > runs {
		t.Error("that is over half")
	}
}

// fallAndBlock waits, and then leaves the sender the thinnest link and one relay of 60, which alone has a new roster.
func (s *stage) fallAndBlock(wait time.Duration) {
	d := s.from
	honest := s.growAround(d, 20, 0, nil)
	s.put(lte, d)
	s.Run(wait)
	d.Delay, d.Radio.Rate = 800*milli, thinnest.kbit*125
	s.Confine(d, honest)
	s.hideAtOneRelay(d, honest)
}

// P3, for the last row of that table. The order of the dials is drawn by lot, so about half of the runs are in time.
func TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAfterTheLastRoll(t *testing.T) {
	known.Bug(t, "A link that has just slowed can miss the minute", "in vain for the burn")
	p := plight{noDatagrams: true, fallsTo: link{2 * second, 30}}
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { p.playOn(s, 20, lte) })
	}
}

// P3. The device still takes the link for a quick one. Only the three home relays lack the burn.
func TestABurnComesThoughMailWasSentAsTheLinkFell(t *testing.T) { burnBehindTexts(t, 12, minute) }

// The device takes the link for a quick one, and the simulation's link drops nothing.
func TestALinkThatSlowsUnderMailGetsTheRosterInAMinute(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.put(lte, s.from)
		s.from.Radio.Rate = thinnest.kbit * 125
		for range 8 {
			s.from.Send(s.to, 3000)
		}
		s.Run(2 * second)
		s.hideAtOneRelay(s.from, s.foreign(s.from)[4])
		s.Await("the roster", minute, s.from.Current)
	})
}

// P3. Their copies and retries would take the link for most of the minute.
func TestABurnComesThoughAFewTextsWereSentAsTheLinkFell(t *testing.T) { burnBehindTexts(t, 3, minute) }

func burnBehindTexts(t *testing.T, texts int, limit time.Duration) {
	for run := range uint64(8) {
		play(t, sim.Config{Cells: 7, Devices: 13, Seed: run}, func(s *stage) {
			d, team := s.from, s.Devices[1:]
			s.put(lte, d)
			for _, member := range team {
				s.wait(d.Send(member, 100))
			}
			s.wait(d.Send(s.to, 150_000)) // which shows it the link's rate
			s.Run(minute + s.Between(0, 30*second))
			d.Delay, d.Radio.Rate = 800*milli, thinnest.kbit*125
			for _, member := range team[:texts] {
				d.Send(member, 300)
			}
			for _, r := range d.Home() {
				r.Hold.Set(true)
			}
			s.Run(5 * second)
			s.Burn(d.Home()[0])
			s.Publish(s.Relays...)
			s.Await("the burn", limit, d.Current)
		})
	}
}
