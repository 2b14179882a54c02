package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// P3, for the first row of the threat model's table. No relay has been heard since the fall, so nothing has shown it.
func TestTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked(t *testing.T) {
	fallAsBlocked(t, 0, 12)
}

// With a buffer, the link drops datagrams that meet a queue, and blocked dials cost it bytes.
func fallAsBlocked(t *testing.T, from, to uint64) {
	lossy := plight{lost: 1, blocked: true, fallsTo: thinnest}
	for run := from; run < to; run++ {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { lossy.playOn(s, 20, lte) })
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			s.fallAndBlock(time.Duration(7*run%48) * second)
			s.from.Radio.Buffer = []time.Duration{0, shortBuffer, 8 * second, 30 * second}[run%4]
			s.Await("the roster on the fallen link", minute, s.from.Current)
		})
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

func TestALinkWithoutDatagramsThatSlowsDuringABlockFindsTheRelayInReach(t *testing.T) {
	for _, place := range []int{4, 24, 44} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			d, honest := s.from, s.foreign(s.from)[place]
			d.NoDatagrams = true
			s.put(lte, d)
			cut := s.Confine(d)
			s.Run(3 * minute)
			d.Delay, d.Radio.Rate = 3*second, longAndSlow.kbit*125
			s.hideAtOneRelay(d, honest)
			cut.Heal()
			s.Confine(d, honest)
			s.Await("the roster", minute, d.Current)
		})
	}
}

// Their long dials all connect as the blackout ends.
func TestDevicesWithoutDatagramsLetEachOthersFirstLinksGoFirstAfterABlackout(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 8, Devices: 160})
	for _, d := range n.Devices {
		d.NoDatagrams = true
		d.Kill()
		d.Start()
	}
	n.Run(90 * second)
	slowDoors(n, 2000)
	blackout := n.Block(func(from, _ *world.Node) bool { _, isDevice := from.Role.(*sim.Device); return isDevice })
	n.Run(130 * second)
	blackout.Heal()
	n.Await("every device to have a home link", 10*second, allHave(n, 1))
}

// justFallen are the rows of that table that leave the least room. The home relays still answer.
var justFallen = []plight{{liarsInCell: 1, fallsTo: link{2 * second, 4}}, {noDatagrams: true, fallsTo: link{2 * second, 30}}}

// About one run in 14 is late, when jitter makes the new link seem much quicker or thinner than it is.
func TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAfterTheLastRoll(t *testing.T) {
	known.Bug(t, "A link that has just slowed can miss the minute", "in vain for the burn")
	for run := range uint64(250) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { justFallen[run%2].playOn(s, 20, lte) })
	}
}

// With the first, over half were late while a link that had turned thin waited for the roll as long as a quick one.
func TestMostSearchesAreInTimeOnALinkThatFellAfterTheLastRoll(t *testing.T) {
	sim.MaySkip(t)
	runs, late := 0, 0
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			justFallen[run%4/3].begin(s, 20, lte)
			if runs++; !s.Within(minute, s.from.Current) {
				late++
			}
		})
	}
	if 4*late > runs {
		t.Errorf("%d of %d runs were late", late, runs)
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
