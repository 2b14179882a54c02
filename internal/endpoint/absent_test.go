package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// Old mail for people who are away must not hold up new mail.

func TestLargeBodiesForTheAbsentDoNotHoldUpTheNextText(t *testing.T) {
	doubts := map[string]func(n *sim.Network, from, to *sim.Device){
		"a start":   func(_ *sim.Network, from, _ *sim.Device) { from.Kill(); from.Start() },
		"one burn":  func(n *sim.Network, _, to *sim.Device) { burnOwners(n, to, 1) },
		"two burns": func(n *sim.Network, _, to *sim.Device) { burnOwners(n, to, 2) },
	}
	for name, doubt := range doubts {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			to.Kill()
			n.AwaitSaved(5*minute, sim.SendSome(from, to, 100, 5000)...)
			n.Run(second)
			doubt(n, from, to)
			n.AwaitSaved(5*second, from.Send(to, 100))
		})
	}
}

func TestPollsForTheAbsentLeaveAThinLinkToNewTexts(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		s.to.Kill()
		shortSends(s.Network, s.from, s.to, 300)
		s.start(thinnest, s.from)
		s.AwaitSaved(minute, s.from.Send(sim.Bystander(s.Network, s.from, s.to), 100))
	})
}

func TestALongListOfUnknownNamesDoesNotHideAReplacement(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	open := 5000
	from.Do(func() {
		for i := range open {
			from.Endpoint.Lookup(fmt.Sprint("staff", i), func(error) { open-- })
		}
	})
	n.Await("the look-ups", 5*minute, func() bool { return open == 0 })
	n.PublishCards(to.Revoke())
	n.Run(second)
	text := from.Send(to, 100)
	n.Run(minute)
	replace(n, to)
	n.AwaitReceived(sim.Soon, text)
}

func TestMailThatIsCrossingASlowLinkCountsAsArriving(t *testing.T) {
	for _, size := range []int{4000, 20_000} {
		play(t, sim.Config{Cells: 1}, func(s *stage) {
			s.put(link{600 * milli, 8}, s.to)
			arriving := func() (arriving bool) {
				var watch func() (bool, bool)
				s.On(s.to, func() { watch = s.to.Endpoint.WatchArrivals() })
				s.Await("the lead's answer", minute, func() (known bool) { known, arriving = watch(); return known })
				return arriving
			}
			m := s.from.Send(s.to, size)
			s.AwaitSaved(minute, m)
			for !m.Received {
				if !arriving() {
					t.Fatalf("nothing is said to be on its way, though %d bytes are", size)
				}
				s.Run(second)
			}
			s.Run(sim.Soon)
			if arriving() {
				t.Error("mail is said to be on its way after it has come")
			}
		})
	}
}
