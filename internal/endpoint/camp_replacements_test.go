package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAMemberHeedsOwnersThatKnowOfALaterPhoneThanItDoes(t *testing.T) {
	n, from, first := sim.Script(t, sim.Config{Cells: 2})
	n.NewCamp(from, sim.Bystander(n, from, first))
	mute, asked := true, false
	from.Kill()
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if ask, ok := f.(*wire.Ask); ok && mute && ask.To == first.Identity.Name {
			asked = true
			return
		}
		l.Send(f)
	}}).Layer
	from.Start()
	first.Destroy()
	m := from.Send(first, 100)
	n.AwaitSaved(minute, m)
	next := first.Replace()
	next.Destroy()
	n.PublishCards(next.Card)
	n.Await("the sender to hear of the second phone", 5*minute, func() bool { return asked })
	backup := sim.BackUpAndRestart(from)

	n.PublishCards(next.Replace().Card)
	mute = false
	isDelivered := func() bool { return m.Outgoing().State == report.Delivered }
	n.Await("the third phone's ack", 5*minute, isDelivered)
	from.Restore(backup)
	n.Await("the restored sender to hear of it", 2*minute, isDelivered)
}

func TestMailThatAFormerPhoneTookNearbyIsMarkedAtTheNext(t *testing.T) {
	for name, nearby := range map[string]bool{"through relays": false, "nearby": true} {
		t.Run(name, func(t *testing.T) {
			inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
				from, lost := s.Devices[0], s.Devices[1]
				read := from.Send(lost, 100)
				s.awaitShown(report.Delivered, 5*second, read)
				lost.Destroy()
				unread := from.Send(lost, 100)
				s.Run(second)
				from.Kill()
				next := lost.Replace()
				s.PublishCards(next.Card)
				uplink.Heal()
				s.Run(minute)
				if from.Kill(); nearby {
					from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
						if _, isUpload := f.(*wire.Upload); !isUpload {
							l.Send(f)
						}
					}}).Layer
				} else {
					s.Sever(from, next)
				}
				from.Start()
				s.AwaitReceived(3*minute, read, unread)
				s.Run(minute)
				s.AwaitReceived(minute, from.Send(next, 100))
				if got := next.Endpoint.Inbox(0, 3); !got[0].MayRepeat || !got[1].MayRepeat || got[2].MayRepeat || got[0].Nearby != nearby {
					s.Failf("the next phone has %+v", got)
				}
				s.awaitShown(report.Delivered, minute, read, unread)
			})
		})
	}
}

// Neither its sender nor a relay can tell such mail from mail that never came. See the threat model.
func TestMailWhoseAckWasLostWithTheFormerPhoneComesToTheNext(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		from, lost := s.Devices[0], s.Devices[1]
		lost.Kill()
		lost.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
			if _, isAck := f.(*wire.Acknowledge); !isAck {
				l.Send(f)
			}
		}}).Layer
		lost.Start()
		m := from.Send(lost, 100)
		s.AwaitReceived(minute, m)
		lost.Destroy()
		s.PublishCards(lost.Replace().Card)
		uplink.Heal()
		s.AwaitReceived(3*minute, m)
	})
}

func TestBothEndsAreToldOfAnErasedTextThatOnlyAStolenPhoneTookNearby(t *testing.T) {
	for _, isStolen := range []bool{true, false} {
		inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, _ *sim.Camp, uplink *sim.Cut) {
			from, to := s.Devices[0], s.Devices[1]
			m := from.Send(to, 100)
			s.awaitShown(report.Delivered, 5*second, m)
			from.Unwatched = true
			s.On(from, func() { from.Endpoint.DeleteSent(1, s.Must) })
			if listed := from.Endpoint.Outbox(0, 9); len(listed) > 0 || hasOnDisk(from, string(m.Body())) {
				t.Errorf("its text is on the disk, or the outbox lists %+v", listed)
			}
			if isStolen {
				from.Kill()
				to = breaks["replaced"](to, sim.Backup{})
				to.Unwatched = true
			}
			uplink.Heal()
			s.Run(minute)
			from.Start()
			if !isStolen {
				s.Await("its last row to go", 5*minute, func() bool { return from.Row(rows.PositionKey(rows.OutboxTable, 1)) == nil })
				return
			}
			s.Await("both ends to be told", 5*minute, func() bool { return len(to.Gaps()) == 1 && outgoing(from, 1).State == report.Abandoned })
		})
	}
}
