package endpoint_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestLookUpsDoNotOutliveTheirRelay(t *testing.T) {
	play(t, sim.Config{Cells: 1, Devices: 150}, func(s *stage) {
		s.put(link{2 * second, 8000}, s.from)
		for _, to := range s.Devices[1:] {
			s.from.Send(to, 64)
		}
		s.Run(500 * milli)
		lead := s.lead(s.from)
		lead.Kill()
		s.After(second, lead.Start)
		s.AwaitReceived(20*second, s.Messages...)
	})
}

func TestMailForARevokedNameRestsUntilTheNameHasADevice(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.to.Destroy()
		m := s.from.Send(s.to, 100)
		s.AwaitSaved(minute, m)
		s.PublishCards(s.to.Revoke())
		s.Run(minute)
		lookups, offers := count[*wire.Lookup](s, s.from, nil), count[*wire.Offer](s, s.from, nil)
		s.Run(90 * minute)
		if *lookups+*offers > 0 {
			t.Errorf("%d look-ups and %d offers went for a revoked name", *lookups, *offers)
		}
		s.PublishCards(s.to.Replace().Card)
		s.AwaitReceived(15*second, m)
	})
}

// The relays that denied the name have forgotten the question.
func TestARestingSearchAsksAgainOnNewLinks(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.to.Destroy()
		s.PublishCards(s.to.Revoke())
		m := s.from.Send(s.to, 100)
		s.Run(10 * minute)
		away := s.Confine(s.from)
		s.Run(5 * minute)
		s.PublishCards(s.to.Replace().Card)
		s.Run(minute)
		away.Heal()
		s.AwaitReceived(minute, m)
	})
}

func TestMailTakesTheWayThatWorksBetweenCellsThatAreCutApart(t *testing.T) {
	for _, reach := range []string{"the owners", "a third cell"} {
		t.Run(reach, func(t *testing.T) {
			play(t, sim.Config{Cells: 5}, func(s *stage) {
				s.wait(s.from.Send(s.to, 100))
				for _, r := range s.from.Home() {
					s.Sever(r, sim.Parties(s.to.Home())...)
				}
				if reach == "a third cell" {
					s.Sever(s.from, sim.Parties(s.to.Home())...)
				}
				s.AwaitReceived(2*minute, s.from.Send(s.to, 100))
				s.Run(minute)
				s.AwaitReceived(2*second, s.from.Send(s.to, 50_000))
			})
		})
	}
}

// One stream's receipt shows that the cell is back, long before the other's next retry.
func TestAnAnswerFromACellEndsEveryWaitForIt(t *testing.T) {
	play(t, sim.Config{Cells: 4, Devices: 20}, func(s *stage) {
		other := s.Devices[slices.IndexFunc(s.Devices, func(d *sim.Device) bool { return d != s.to && d.Home()[0] == s.to.Home()[0] })]
		for _, r := range s.to.Home() {
			r.Kill()
		}
		s.to.Kill() // or another cell would pass her mail on
		old := s.from.Send(s.to, 100)
		offers := count[*wire.Offer](s, s.from, nil)
		s.Run(10 * minute)
		seen := *offers
		s.Await("a retry", 2*minute, func() bool { return *offers > seen })
		for _, r := range s.to.Home() {
			r.Start()
		}
		s.AwaitSaved(20*second, s.from.Send(other, 100))
		s.AwaitSaved(second, old)
	})
}

func TestNewMailDoesNotInheritALongWait(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		for _, r := range s.to.Home() {
			r.Kill()
		}
		s.to.Kill() // or another cell would pass her mail on
		s.from.Send(s.to, 100)
		offers := count[*wire.Offer](s, s.from, nil)
		s.Run(10 * minute)
		seen := *offers
		s.Await("a retry", 2*minute, func() bool { return *offers > seen })
		seen = *offers
		s.from.Send(s.to, 100)
		s.Await("the next", 10*second, func() bool { return *offers > seen })
	})
}

func TestAFullMailboxIsTriedEverLessOften(t *testing.T) {
	play(t, sim.Config{Cells: 2, Limits: relay.Limits{MailboxBytes: 2000}}, func(s *stage) {
		away := s.Confine(s.to)
		sim.SendSome(s.from, s.to, 10, 1000)
		s.Run(time.Hour)
		uploads := count[*wire.Upload](s, s.from, nil)
		s.Run(time.Hour)
		if *uploads > 5 {
			t.Errorf("%d uploads were refused in the second hour", *uploads)
		}
		away.Heal()
		s.AwaitReceived(minute, s.Messages...)
	})
}

// A letter of 1.5 kB has no copy. Offering its number first, or a notice of it, would cost a round trip more.
func TestAFirstRetryOfASmallLetterCarriesIt(t *testing.T) {
	for _, end := range []string{"sender", "recipient"} {
		t.Run(end, func(t *testing.T) {
			play(t, sim.Config{Cells: 2}, func(s *stage) {
				s.put(link{700 * milli, 8000}, s.from, s.to)
				s.wait(s.from.Send(s.to, 100))
				s.Run(5 * second)
				d := map[string]*sim.Device{"sender": s.from, "recipient": s.to}[end]
				s.lead(d).Pause()
				wants := count[*wire.Want](s, d, nil)
				s.AwaitReceived(5*second, s.from.Send(s.to, 1500))
				if *wants > 0 {
					t.Errorf("the letter had to be asked for %d times", *wants)
				}
			})
		})
	}
}

// The acks were lost with the sender's links, and its share for polls would take a minute to fetch them.
func TestPollsThatBringNewsAreNotHeldBack(t *testing.T) {
	play(t, sim.Config{Cells: 2, Devices: 120}, func(s *stage) {
		var cuts []*sim.Cut
		for _, to := range s.Devices[1:] {
			cuts = append(cuts, s.Confine(to))
			s.from.Send(to, 100)
		}
		s.AwaitSaved(minute, s.Messages...)
		s.from.Kill()
		for _, cut := range cuts {
			cut.Heal()
		}
		s.AwaitReceived(2*minute, s.Messages...)
		s.from.Start()
		s.Await("every ack", 10*second, func() bool { return s.from.Status().Undelivered == 0 })
	})
}

func TestADetoursRelayCanBecomeTheOnlyWayIn(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.wait(s.from.Send(s.to, 100))
		only := s.to.Home()[0]
		for _, r := range s.from.Home() {
			s.Sever(r, sim.Parties(slices.DeleteFunc(s.Seated(), func(other *sim.Relay) bool { return other.Cell == r.Cell }))...)
		}
		s.Confine(s.from, append(sim.Parties(s.from.Home()), only)...)
		s.AwaitReceived(5*minute, s.from.Send(s.to, 100))
		s.Confine(s.from, only)
		s.Run(90 * second)
		s.AwaitSaved(5*second, s.from.Send(s.to, 100))
	})
}

// Rule 8. The first message went with its cell, and the sender is lost as soon as the second is saved.
func TestMailIsNotSavedBehindLettersThatAReplacedCellTookWithIt(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		away := s.Confine(s.to)
		s.AwaitSaved(minute, s.from.Send(s.to, 100))
		s.Run(second)
		s.Lossy = true
		for _, r := range s.to.Home() {
			r.Destroy()
			s.WriteOff(r)
		}
		s.ReplaceCell(s.to.Home()[0].Cell)
		s.Publish()
		s.Await("the roster", minute, s.from.Current)
		s.Run(500 * milli)
		s.from.Send(s.to, 100)
		s.from.DestroyWhenSaved()
		s.AwaitSaved(minute, s.Messages...)
		away.Heal()
		s.AwaitReceived(2*minute, s.Messages...)
	})
}

// A refusal is believed after one timeout. A liar then answers every letter with another.
func TestFalseRefusalsDoNotKeepASenderSlow(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Delay = 150 * time.Millisecond
	n.AwaitReceived(minute, from.Send(to, 100))
	to.Kill()
	liar, other := to.Home()[0], to.Home()[1]
	liar.Disk.Latency, liar.Delay = time.Microsecond, time.Microsecond
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if back, ok := f.(*wire.Return); ok {
			if receipts, ok := back.Frame.(*wire.Receipts); ok {
				f = &wire.Return{Ticket: back.Ticket, Frame: &wire.Rejected{Ref: receipts.Ref, Reason: wire.SenderQuota}}
			}
		}
		l.Send(f)
	})
	n.Run(minute)
	other.Pause()
	sim.AwaitReason(n, wire.SenderQuota, from.Send(to, 100))
	other.Resume()
	n.AwaitSaved(30*second, sim.SendSome(from, to, 300, 100)...) // one a round trip would take 90 s
}

func TestASavedMessageNoLongerSaysWhyItWaited(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	from.Unwatched = true
	n.On(from, func() {
		from.Endpoint.Send("newcomer", []byte("Welcome"), "", func(_ report.Outgoing, err error) { n.Must(err) })
	})
	shown := func() report.Outgoing { return from.Endpoint.Outbox(0, 1)[0] }
	n.Await("a reason", minute, func() bool { return shown().Reason != "" })
	n.PublishCards(n.NewDevice("newcomer", 1).Card)
	n.Await("it to be saved", 10*minute, func() bool { return shown().State == report.Saved })
	if reason := shown().Reason; reason != "" {
		t.Errorf("it is saved, and says %q", reason)
	}
}

func TestMailThatHasLongWaitedForACardGoesSoonAfterItsRelaysAreReplaced(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	late := n.NewDevice("late", 1)
	m := from.Send(late, 100)
	n.Run(3 * time.Hour)
	for range 2 { // the first has it ask again, so that the denial is fresh at the second
		n.ReplaceCell(from.Home()[0].Cell)
		n.Publish()
		sim.AwaitSettled(n)
		n.Run(minute)
	}
	n.PublishCards(late.Card)
	late.Start()
	n.Await("the message", minute, func() bool { return len(late.Endpoint.Inbox(0, 1)) == 1 })
	sim.AwaitDelivered(n, m)
}

// An entry relay adds the sender's card to each offer, so it can make honest owners refuse one.
func TestAnEntryThatSpoilsOffersCannotKeepAFileFromBeingSaved(t *testing.T) {
	for seat := range 3 {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sim.Meddle(from.Home()[seat], func(l host.Link, f wire.Frame) {
			if forward, ok := f.(*wire.Forward); ok {
				if offer, ok := forward.Frame.(*wire.OfferClaim); ok {
					spoiled, wrapped := *offer, *forward
					spoiled.Card, wrapped.Frame = nil, &spoiled
					f = &wrapped
				}
			}
			l.Send(f)
		})
		n.Run(minute)
		// The liar becomes the relay through which the last upload worked.
		apart := n.Confine(from, from.Home()[seat])
		first := from.SendFile(to, 2000)
		n.Run(minute)
		apart.Heal()
		n.AwaitSaved(2*minute, first)
		n.Run(minute)
		n.AwaitSaved(minute, from.SendFile(to, 2_000_000))
	}
}

// Each roster that an honest relay names and that never arrives makes the device shun it for longer.
func TestADeviceWithNoLinkTriesARelayThatItHadBlamed(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(from, sim.Parties(n.Relays)...)
	from.Hold.Set(true)
	n.Renew()
	n.Publish()
	n.Run(10 * minute)
	n.Confine(from, to.Home()[0])
	n.Run(minute) // its other links time out
	from.Hold.Set(false)
	sim.AwaitRoster(n, minute, from)
}

func TestAStoreThatTakesNoWritesSaysWhy(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Run(minute)
	to.Disk.Failing = true
	from.Send(to, 100)
	n.Await("the store's error", minute, func() bool { return strings.Contains(to.Status().Cause, "the disk took no write") })
}
