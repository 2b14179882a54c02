package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// These tests play what the lab's workloads have shown on real links.

// shortBuffer is the queue behind which the lab's links drop a datagram.
const shortBuffer = 1500 * milli

// Their round trips do not grow fourfold, so only the queue shows the fall.
func TestABurnReachesAPhoneThatChatsOnALinkThatHasFallen(t *testing.T) {
	for _, from := range []link{satellite, longAndSlow} {
		for run := range uint64(3) {
			play(t, sim.Config{Cells: 7, Devices: 13, Seed: run}, func(s *stage) {
				s.burnAmidChat(from, 150, 3)
				s.Await("the burn", minute, s.from.Current)
			})
		}
	}
}

// About one run in seven is late.
func TestKnownABurnReachesAPhoneThatPostsToStrangersOnALinkThatHasFallen(t *testing.T) {
	known.Bug(t, "Mail sent just after a link slows can delay a burn", "in vain for the burn")
	for run := range uint64(100) {
		play(t, sim.Config{Cells: 7, Devices: 13, Seed: run}, func(s *stage) {
			s.burnAmidChat(lte, 3000, 12)
			s.Await("the burn", minute, s.from.Current)
		})
	}
}

// The photo comes as the link falls, so its download begins at the old rate.
func TestABurnReachesAPhoneThatDownloadsOnALinkThatHasFallen(t *testing.T) {
	for run := range uint64(12) {
		play(t, sim.Config{Cells: 7, Seed: run}, func(s *stage) {
			d := s.from
			s.put([]link{longAndSlow, lte, satellite}[run%3], d)
			s.Run(s.Between(0, 30*second))
			d.Delay, d.Radio.Rate, d.Radio.Buffer = 800*milli, thinnest.kbit*125, shortBuffer
			s.Run(s.Between(0, 20*second))
			s.to.Send(d, 130_000)
			s.Run(s.Between(0, 30*second))
			for _, r := range d.Home() {
				r.Hold.Set(run%2 == 0)
			}
			s.Burn(d.Home()[0])
			s.Publish(s.Relays...)
			s.Await("the burn", minute, d.Current)
		})
	}
}

func TestForgedRostersDoNotCrowdOutTheSearchOnASlowLink(t *testing.T) {
	for _, seed := range []uint64{1, 2} {
		play(t, sim.Config{Cells: 20, Seed: seed}, func(s *stage) {
			s.burnAmongForgers(longAndSlow)
			handshakes := count(s, s.from, func(f *wire.Hello) bool { return len(f.Card) > 0 })
			s.Await("the burn", minute, s.from.Current)
			if *handshakes > 8 { // which is more than it needs to look for a way in
				t.Errorf("it shook hands with %d relays", *handshakes)
			}
		})
	}
}

func TestTheOneRelayInReachIsFoundBehindATokenBucket(t *testing.T) {
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			s.burnBehindABucket()
			s.Await("the roster", minute, s.from.Current)
		})
	}
}

// Each phone's dials to the blocked relays keep its buffer full, and the roster waits behind them at every hop.
func TestKnownARosterCrossesAChainOfNeighboursWhoseLinksHaveJustFallen(t *testing.T) {
	known.Bug(t, "A link that falls to 2 kbit/s during a block can miss the minute", "in vain for the burn")
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		s.burnAtTheEndOfAChain()
		s.Await("the burn", minute, s.from.Current)
	})
}

// The least that P3 needs on a quick link, a dial and a datagram to each of 60 relays, takes all that 2 kbit/s carries. So the buffer slowly fills.
func TestKnownARelayThatComesIntoReachIsFoundOnALinkThatFellDuringABlock(t *testing.T) {
	known.Bug(t, "A link that falls to 2 kbit/s during a block can miss the minute", "in vain for the roster")
	for run := range uint64(100) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			s.fallDuringABlock(time.Duration(1+run%4) * minute)
			s.Await("the roster", minute, s.from.Current)
		})
	}
}

// Five in six were late while dials and knocks took twice what the link carries.
func TestMostSearchesAreInTimeOnALinkThatFellDuringABlock(t *testing.T) {
	runs, late := 0, 0
	for run := range uint64(16) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			s.fallDuringABlock(minute)
			if runs++; !s.Within(minute, s.from.Current) {
				late++
			}
		})
	}
	if 4*late > runs {
		t.Errorf("%d of %d runs were late", late, runs)
	}
}

// fallDuringABlock lets the sender's link fall unnoticed. After some time one relay of 60 comes into reach, which alone has a new roster.
func (s *stage) fallDuringABlock(after time.Duration) {
	d := s.from
	honest := s.growAround(d, 20, 0, nil)
	s.put(lte, d)
	cut := s.Confine(d)
	s.Run(s.Between(2*minute, 3*minute))
	d.Delay, d.Radio.Rate, d.Radio.Buffer = 800*milli, thinnest.kbit*125, 8*second
	s.Run(after)
	s.hideAtOneRelay(d, honest)
	cut.Heal()
	s.Confine(d, honest)
}

// burnAmidChat lets the sender's link fall while it chats with its team. It then posts to some of them, and soon
// afterwards there is a burn that its home relays lack.
func (s *stage) burnAmidChat(from link, post, members int) {
	d, team := s.from, s.Devices[1:]
	s.put(from, d)
	s.Run(s.Between(0, 30*second))
	d.Delay, d.Radio.Rate, d.Radio.Buffer = 800*milli, thinnest.kbit*125, shortBuffer
	for at := time.Duration(0); at < 3*minute; at += 20 * second {
		s.After(at+s.Between(0, 20*second), func() { d.Send(team[s.IntN(len(team))], 150) })
		s.After(at+s.Between(0, 20*second), func() { team[s.IntN(len(team))].Send(d, 150) })
	}
	s.Run(s.Between(0, 40*second))
	for _, member := range team[:members] {
		d.Send(member, post)
	}
	s.Run(s.Between(0, 20*second))
	for _, r := range d.Home() {
		r.Hold.Set(true)
	}
	s.Burn(d.Home()[0])
	s.Publish(s.Relays...)
}

// burnAmongForgers cuts the sender off from its home. All other relays but one forge rosters, by datagram and on every link.
func (s *stage) burnAmongForgers(l link) {
	d, foreign := s.from, s.foreign(s.from)
	s.put(l, d)
	s.Run(s.Between(0, 30*second))
	d.Radio.Buffer = shortBuffer
	s.Confine(d, sim.Parties(foreign)...)
	for _, r := range slices.Concat(d.Home(), foreign[1:]) {
		r.Turn("freeze", "rollback", "forge")
	}
	s.Burn(d.Home()[0])
	s.Publish(foreign[0])
}

// burnBehindABucket leaves the sender one relay of 60, behind a throttle that makes an idle link seem quick.
func (s *stage) burnBehindABucket() {
	d := s.from
	honest := s.growAround(d, 20, 0, nil)
	s.put(lte, d)
	d.Radio.Rate, d.Radio.Burst, d.Radio.Buffer = thinnest.kbit*125, 1600, 12*second
	s.Run(s.Between(minute, 2*minute))
	s.Confine(d, honest)
	s.hideAtOneRelay(d, honest)
}

// burnAtTheEndOfAChain leaves the sender only a chain of four neighbours, whose links all fall at about that time.
func (s *stage) burnAtTheEndOfAChain() {
	chain := s.Devices[:5]
	s.put(lte, chain...)
	for i, d := range chain[:4] {
		s.Confine(d, sim.Parties(chain[max(i-1, 0):i+2])...)
		d.Meet(chain[i+1])
		chain[i+1].Meet(d)
	}
	for _, d := range chain {
		s.After(s.Between(0, 45*second), func() { d.Delay, d.Radio.Rate, d.Radio.Buffer = 800*milli, thinnest.kbit*125, 30*second })
	}
	s.Run(45 * second)
	s.Burn(s.Relays[0])
	s.Publish()
}
