package endpoint_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAWaitingAskIsNotCountedAsMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, sim.SendSome(from, to, 2, 100)[1])
	to.Kill()
	for texts := range int64(2) {
		n.Run(minute)
		to.Home()[0].Kill()
		to.Home()[0].Start()
		n.Run(minute)
		for _, r := range to.Home() {
			if s := r.Status(); n.Asks != 1 || s.Queued != texts || s.QueuedBytes > texts*1000 {
				n.Failf("with %d asks and %d texts, %s counts %d letters of %d bytes", n.Asks, texts, r, s.Queued, s.QueuedBytes)
			}
		}
		from.Send(to, 100)
	}
}

// slowestText is the longest wait among some texts that follow each other as in a conversation.
func slowestText(s *stage, from, to *sim.Device) (longest time.Duration) {
	for range 20 {
		longest = max(longest, s.wait(from.Send(to, 100)))
		s.Run(5 * second)
	}
	return longest
}

func TestNoAskOrGrantComesDownAThinLinkThatIsInUse(t *testing.T) {
	const oneText = 5 * second // an ask or a grant alone takes longer
	t.Run("an ask", func(t *testing.T) {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			s.put(thinnest, s.to)
			took := slowestText(s, s.from, s.to)
			t.Log(took)
			if s.Asks == 0 || took > oneText {
				s.Failf("beside %d asks, a text took %v", s.Asks, took)
			}
			s.Await("a grant", 10*minute, func() bool { return s.from.Protects(s.to) })
		})
	})
	t.Run("many that waited", func(t *testing.T) {
		play(t, sim.Config{Cells: 2, Devices: 12}, func(s *stage) {
			askers := slices.DeleteFunc(slices.Clone(s.Devices), func(d *sim.Device) bool { return d == s.to })
			leaveAsksFor(s, askers)
			s.start(thinnest, s.to)
			s.awaitHome(s.to)
			took := slowestText(s, s.from, s.to)
			t.Log(took)
			if took > oneText {
				s.Failf("a text took %v", took)
			}
			s.Await("all the grants", time.Hour, func() bool { return s.Grants >= len(askers) })
		})
	})
}

// leaveAsksFor stops the recipient just before some devices ask it for grants.
func leaveAsksFor(s *stage, askers []*sim.Device) {
	for _, d := range askers {
		sim.SendSome(d, s.to, 2, 100)
	}
	s.Run(3 * second)
	s.to.Kill()
	s.Await("the asks", minute, func() bool { return s.Asks == len(askers) })
	s.Run(second)
}

func TestALeadCannotKeepAnAskFromAThinLink(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		leaveAsksFor(s, []*sim.Device{s.from})
		for r, tap := range s.taps {
			tap.Speak = func(l host.Link, f wire.Frame) {
				_, isNotice := f.(*wire.Offer)
				ofAsk := (isNotice || sim.OfKeyLetter(f)) && l.Peer() == s.to.Key
				if !ofAsk || slices.Index(s.to.Status().Connected, r.Name) > 0 {
					l.Send(f)
				}
			}
		}
		s.put(thinnest, s.to)
		s.Await("a grant", 10*minute, func() bool { return s.from.Protects(s.to) })
	})
}

func TestAMessageThatOnceLeftUnprotectedIsNeverShownAsProtected(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	recording := false // a relay keeps what is uploaded, and passes none of it on
	from.Kill()
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if _, isUpload := f.(*wire.Upload); !isUpload || !recording {
			l.Send(f)
		}
	}}).Layer
	from.Start()
	sim.AwaitDelivered(n, sim.SendSome(from, to, 2, 100)[1])
	to.Kill()
	n.Run(minute)
	recording = true
	recorded := from.Send(to, 100)
	to.Start()
	n.Await("a grant", minute, func() bool { return from.Protects(to) })
	n.Run(second)
	from.Kill()
	maps.DeleteFunc(from.Disk.Table(), func(key string, _ []byte) bool { return key[0] == rows.SealedTable })
	recording = false
	from.Start()
	n.AwaitReceived(minute, recorded)
	if secrecyAt(to, from).Receiving {
		n.Failf("%s is shown as protected", recorded)
	}
}
