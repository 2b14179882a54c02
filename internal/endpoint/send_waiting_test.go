package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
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
				if !arriving() && !m.Received { // it may come while the question is on its way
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

// absentees enrols phones that are then switched off.
func absentees(n *sim.Network, count int) (away []*sim.Device) {
	for i := range count {
		d := n.NewDevice(fmt.Sprint("away", len(n.Devices), "-", i), 1)
		n.PublishCards(d.Card)
		away = append(away, d)
	}
	n.Run(sim.Soon)
	return away
}

func TestShortWakesComeToAllTheMailThatWaits(t *testing.T) {
	const wakes = 12
	for name, c := range map[string]struct{ each, others, own int }{
		"a text among texts":              {250, 100, 100},
		"a large body among texts":        {250, 100, 5000},
		"a large body among large bodies": {100, 5000, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			// A poll that finds mail lost pays for others, so these are in the cell that stays.
			away := slices.DeleteFunc(absentees(n, 5*c.each), func(d *sim.Device) bool { return d.Home()[0] == to.Home()[0] })[:2*c.each]
			var mail []*sim.Message
			for i, d := range away {
				if i == c.each {
					mail = append(mail, from.Send(to, c.own))
				}
				mail = append(mail, from.Send(d, c.others))
			}
			n.AwaitSaved(5*minute, mail...)
			n.Run(second)
			from.Kill()
			n.Lossy = true
			old := to.Home()
			sim.DestroyAll(old)
			n.ReplaceCell(old[0].Cell)
			n.Publish()
			to.Start()
			to.Import(n.Bundle)
			n.Run(minute)
			for range wakes {
				from.Start()
				n.Run(15 * second)
				from.Kill()
				n.Run(minute)
			}
			sim.WantInbox(t, to, mail[c.each])
		})
	}
}

func TestAMessageWithOneFileSavedDoesNotWaitAmongThePolls(t *testing.T) {
	for name, doubt := range map[string]func(n *sim.Network, from, to *sim.Device){
		"a start": func(_ *sim.Network, from, _ *sim.Device) { from.Kill(); from.Start() },
		"a burn":  func(n *sim.Network, _, to *sim.Device) { n.Burn(to.Home()[0]); n.Publish() },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			to.Kill()
			var old []*sim.Message
			for _, d := range absentees(n, 150) {
				old = append(old, from.SendFile(d, 2000))
			}
			n.AwaitSaved(5*minute, old...)
			sim.Radio(from, 2000, second/20)
			m := from.SendFiles([]int{2000, 2_000_000}, to)[0]
			n.Run(3 * second)
			if out := m.Outgoing(); out.State != report.Queued || out.Attachments[0].Bytes != 2000 {
				t.Fatalf("one file should be under way: %+v", out)
			}
			doubt(n, from, to)
			n.Await("the message to be saved", 25*second, func() bool { return m.Outgoing().State == report.Saved })
		})
	}
}
