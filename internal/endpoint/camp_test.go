package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// inCamp plays a scenario in which the first few devices are in a camp that has lost its uplink.
func inCamp(t *testing.T, config sim.Config, members int, scenario func(s *stage, c *sim.Camp, uplink *sim.Cut)) {
	play(t, config, func(s *stage) {
		c := s.NewCamp(s.Devices[:members]...)
		uplink := c.Isolate()
		s.Run(second)
		scenario(s, c, uplink)
	})
}

func (s *stage) reboot(devices ...*sim.Device) {
	for _, d := range devices {
		d.CutPower()
	}
	for _, d := range devices {
		d.Start()
	}
}

func (s *stage) awaitShown(state report.State, limit time.Duration, messages ...*sim.Message) {
	s.T.Helper()
	s.Await(fmt.Sprint(messages, " to be shown ", state), limit, func() bool {
		return !slices.ContainsFunc(messages, func(m *sim.Message) bool { return !m.Accepted || m.Outgoing().State != state })
	})
}

func rowsIn(d *sim.Device, table byte) (count int) {
	for key := range d.Disk.Table() {
		if key[0] == table {
			count++
		}
	}
	return count
}

func TestNearbyMailOfEveryKindArrivesAfterAllRebootAndIsNeverSaved(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		a.Hear = func(e report.Event) {
			if e.Outgoing.State == report.Saved {
				s.Failf("message %d is shown as saved", e.Outgoing.Pos)
			}
		}
		s.reboot(a, b)
		s.awaitShown(report.Delivered, 2*second, a.Send(b, 100))
		mail := []*sim.Message{a.Send(b, 300_000), a.SendFile(b, 3<<20)}
		for range 300 {
			mail = append(mail, a.Send(b, 100))
		}
		s.awaitShown(report.Delivered, 15*second, mail...)
		if in := b.Endpoint.Inbox(0, 1)[0]; !in.Nearby || !in.CardConfirmed.IsZero() {
			s.Failf("nearby: %v, with a card that was confirmed at %v", in.Nearby, in.CardConfirmed)
		}

		uploads := count(s, a, func(*wire.Upload) bool { return true })
		uplink.Heal()
		s.Await("the owners to have the acks", 3*minute, func() bool { return rowsIn(a, rows.NearbyTable)+rowsIn(b, rows.UnreportedTable) == 0 })
		if *uploads > 0 {
			s.Failf("%d delivered letters were uploaded", *uploads)
		}
	})
}

func TestNearbyMailShowsWhenItsSendersCardWasConfirmed(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		a, b, confirmed := s.Devices[0], s.Devices[1], s.Time()
		uplink.Heal()
		c.Isolate(a)
		a.Send(b, 100)
		s.Run(10 * second)
		c.Isolate()
		s.Run(5 * minute)
		s.AwaitReceived(5*second, a.Send(b, 100))
		if in := b.Endpoint.Inbox(1, 1)[0]; !in.Nearby || in.CardConfirmed.Sub(confirmed).Abs() > 5*second {
			s.Failf("nearby: %v, confirmed at %v and not %v", in.Nearby, in.CardConfirmed, confirmed)
		}
	})
}

// One false relay can bring a revoked phone's letter or ack.
func TestMailThroughARelayConfirmsNoCard(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		a, b := s.Devices[0], s.Devices[1]
		s.awaitShown(report.Delivered, 5*second, a.Send(b, 100))
		s.Run(minute)
		s.NewCamp(a, b).Isolate()
		s.AwaitReceived(5*second, a.Send(b, 100), b.Send(a, 100))
		for _, in := range []report.Incoming{a.Endpoint.Inbox(0, 1)[0], b.Endpoint.Inbox(1, 1)[0]} {
			if !in.Nearby || !in.CardConfirmed.IsZero() {
				s.Failf("nearby: %v, and the card of %s was confirmed at %v", in.Nearby, in.From, in.CardConfirmed)
			}
		}
	})
}

func TestNothingLeavesNearbyAfterExpiryOnOneSlowClock(t *testing.T) {
	for name, skew := range map[string]time.Duration{"stood still": -2 * time.Hour, "found behind": -100 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			inCamp(t, sim.Config{Cells: 2, Life: time.Hour}, 3, func(s *stage, c *sim.Camp, _ *sim.Cut) {
				a, b := s.Devices[0], s.Devices[1]
				a.CutPower()
				s.Skip(2 * time.Hour)
				a.Skew = skew
				s.reboot(c.Devices...)
				m := a.Send(b, 100)
				s.Never("a letter left", minute, func() bool { return len(m.Letters) > 0 })
				if !a.Status().Camp.AwaitsClocks {
					s.Failf("the sender does not say what it waits for")
				}
				s.Renew()
				b.Import(s.Bundle)
				s.AwaitReceived(30*second, m)
			})
		})
	}
}

func TestAClockThatWasFoundBehindNeedsTwoOthers(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		a.CutPower()
		a.Skew = -1000 * time.Hour
		s.reboot(a, b)
		there, back := a.Send(b, 100), b.Send(a, 100)
		s.Never("a letter left on one clock", minute, func() bool { return len(there.Letters)+len(back.Letters) > 0 })
		c.Add(s.Devices[2])
		s.AwaitReceived(5*second, there, back)
	})
}

func TestAMemberWhoseClockIsAheadStopsOnlyItsOwnMail(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 3, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, b, fast := s.Devices[0], s.Devices[1], s.Devices[2]
		fast.Skew = 1000 * time.Hour
		s.reboot(c.Devices...)
		held := a.Send(fast, 100)
		s.Run(5 * second)
		s.AwaitReceived(5*second, a.Send(b, 100))
		s.Never("the letter left", minute, func() bool { return len(held.Letters) > 0 || a.Status().Expired })
	})
}

func TestAReplacementGetsWhatAThiefAcknowledgedNearby(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		a, stolen := s.Devices[0], s.Devices[1]
		before := a.Send(stolen, 100)
		s.awaitShown(report.Delivered, 5*second, before)
		uplink.Heal()
		away := c.Isolate(a)
		s.Run(minute)
		uplink = c.Isolate()
		away.Heal()

		s.PublishCards(stolen.Revoke())
		since := []*sim.Message{a.Send(stolen, 100), a.SendFile(stolen, 50_000), a.Send(stolen, 20_000)}
		s.awaitShown(report.Delivered, 5*second, since...)
		s.reboot(a)
		uplink.Heal()
		c.Isolate(stolen)
		s.awaitShown(report.Queued, 2*minute, since...)

		forged := stolen.Send(a, 100)
		s.Await("the stolen phone to be shown its end", minute, func() bool { return stolen.Status().Revoked })
		next := stolen.Replace()
		s.PublishCards(next.Card)
		s.AwaitReceived(2*minute, since...)
		s.awaitShown(report.Delivered, minute, append(since, before)...)
		if forged.Received || slices.Contains(next.Inbox, before) {
			s.Failf("the thief's mail arrived: %v; the replacement has %v", forged.Received, next.Inbox)
		}
	})
}

func TestARestoredPhoneTakesNoNearbyMailBeforeItsOwnersHaveAnswered(t *testing.T) {
	for name, byCommand := range map[string]bool{"by the command": true, "unawares": false} {
		t.Run(name, func(t *testing.T) {
			inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
				a, b := s.Devices[0], s.Devices[1]
				backup := b.Backup()
				s.awaitShown(report.Delivered, 5*second, a.Send(b, 100))
				s.ByCommand = byCommand
				b.Restore(backup)
				m := a.Send(b, 100)
				s.Never("it took the letter", 3*minute, func() bool { return m.Received })
				if !b.Status().Camp.AwaitsOwners || m.Outgoing().Where.Place != report.WithNeighbour {
					s.Failf("the ends do not say why: %+v, %q", b.Status().Camp, m.Outgoing().Where)
				}
				uplink.Heal()
				c.Isolate(a)
				s.awaitShown(report.Delivered, 2*minute, m)
			})
		})
	}
}

func TestAPhoneThatLostNearbyMailToARestoreReportsTheGap(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		backup := b.Backup()
		s.awaitShown(report.Delivered, 5*second, a.Send(b, 100))
		s.Run(minute)
		b.Restore(backup)
		uplink.Heal()
		s.Await("the gap", 3*minute, func() bool { return len(b.Gaps()) > 0 })
	})
}

func TestNearbyMailAfterABreakWaitsForSavedMail(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		uplink.Heal()
		backup, away := a.Backup(), s.Confine(b)
		first := a.Send(b, 100)
		s.AwaitSaved(2*minute, first)
		uplink, s.ByCommand = c.Isolate(), true
		away.Heal()
		a.Restore(backup)
		next := a.Send(b, 100)
		s.Never("it passed the saved message", 50*second, func() bool { return next.Received })
		s.AwaitReceived(30*second, next)
		uplink.Heal()
		s.AwaitReceived(2*minute, first)
		if !b.Endpoint.Inbox(1, 1)[0].Late {
			s.Failf("the saved message is not marked late")
		}
	})
}

func TestANewCodeShutsAMemberOutAtOnce(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, thief := s.Devices[0], s.Devices[1]
		s.Confine(a, thief)
		s.AwaitReceived(5*second, thief.Send(a, 100))
		a.Do(func() { a.Endpoint.SetCamp(camp.Code{1}, func(error) {}) })
		cards := count(s, a, func(f *wire.Introduction) bool { return len(f.Card) > 0 })
		there, back := thief.Send(a, 100), a.Send(thief, 100)
		s.Never("they met", 2*minute, func() bool { return there.Received || back.Received || *cards > 0 })
	})
}

func TestAnIdleCampKeepsNoLinks(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 3, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		s.AwaitReceived(5*second, a.Send(b, 100), b.Send(a, 100))
		s.Await("the links to close", 2*minute, func() bool { return a.Status().Camp == report.Camp{Joined: true, Members: 2} })
	})
}

// lieNearby restarts a device with its frames in the hands of speak.
func (s *stage) lieNearby(d *sim.Device, speak func(host.Link, wire.Frame)) {
	d.Layer = (&sim.Meddler{Speak: speak}).Layer
	s.reboot(d)
}

func TestAMemberCannotPassForAnother(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, liar := s.Devices[0], s.Devices[1]
		s.lieNearby(liar, func(l host.Link, f wire.Frame) {
			if in, ok := f.(*wire.Introduction); ok && len(in.Card) > 0 {
				in.Card = s.Devices[2].Card.Bytes()
			}
			l.Send(f)
		})
		liar.Send(a, 100)
		a.Send(liar, 100)
		dials := count(s, a, func(f *wire.Introduction) bool { return len(f.Card) == 0 })
		s.Never("it was let in, or dialled without end", 5*minute, func() bool { return a.Status().Camp.Linked > 0 || *dials > 200 })
	})
}

func TestAMembersLettersAreRationed(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		a.Delay, b.Delay = milli, milli
		for range 1000 {
			a.Send(b, 100)
		}
		s.Never("too many were taken", 2*second, func() bool { return len(b.Inbox) > 700 })
		s.AwaitReceived(10*second, s.Messages...)
	})
}

func TestAMemberThatFloodsIsHungUpOn(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 3, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, b, liar := s.Devices[0], s.Devices[1], s.Devices[2]
		s.lieNearby(liar, func(l host.Link, f wire.Frame) {
			_, isLetter := f.(*wire.Deliver)
			for i := 0; i == 0 || (isLetter && i < 5000); i++ {
				l.Send(f)
			}
		})
		// Until then each would first ask its relays about the other, for a second.
		s.Await("both to give up their relays", minute, func() bool { return len(a.Status().Connected)+len(b.Status().Connected) == 0 })
		answers := count(s, liar, func(*wire.Delivered) bool { return true })
		liar.Send(b, 100)
		s.Run(5 * second)
		s.AwaitReceived(2*second, a.Send(b, 100))
		if *answers > 500 {
			s.Failf("the flood got %d answers", *answers)
		}
	})
}

func TestAForgedAckOrChunkFromAMemberCountsForNothing(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		a, liar, lying := s.Devices[0], s.Devices[1], true
		s.lieNearby(liar, func(l host.Link, f wire.Frame) {
			if ack, ok := f.(*wire.Delivered); ok && lying {
				ack.Answer.Sig[0]++
			}
			if run, ok := f.(*wire.Chunks); ok && lying {
				run.Data = make([]byte, len(run.Data))
			}
			l.Send(f)
		})
		file := liar.SendFile(a, 100_000)
		s.AwaitReceived(5*second, file)
		s.Run(5 * second)
		text := a.Send(liar, 100)
		s.Never("a lie was believed", minute, func() bool { return text.Delivered || a.HasFiles(file) })
		lying = false
		s.awaitShown(report.Delivered, 2*minute, text, file)
	})
}

func TestAFileFromNearbyIsNotLostWhileItsSenderHasHadNoUplink(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		b.SetFetchLimit(1)
		m := a.SendFile(b, 100_000)
		s.AwaitReceived(5*second, m)
		a.CutPower()
		b.SetFetchLimit(0)
		s.Skip(80 * time.Hour)
		uplink.Heal()
		s.Never("it is shown as lost", 5*minute, func() bool { return b.Attachments(m)[0].State == report.Lost })
	})
}

func TestAWaryPhoneThatItsOwnersHaveGreetedTakesNewMailNearby(t *testing.T) {
	for name, renew := range map[string]func(*stage, *sim.Device) *sim.Device{
		"replacement": func(s *stage, d *sim.Device) *sim.Device {
			d.Destroy()
			next := d.Replace()
			s.PublishCards(next.Card)
			return next
		},
		"restored": func(s *stage, d *sim.Device) *sim.Device {
			s.ByCommand = true
			d.Restore(d.Backup())
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
				uplink.Heal()
				a, b := s.Devices[0], renew(s, s.Devices[1])
				s.Run(minute)
				c.Isolate()
				s.reboot(a, b)
				s.AwaitReceived(20*second, a.Send(b, 100))
				s.AwaitReceived(second, a.Send(b, 100))
			})
		})
	}
}

func TestNearbyMailOfARestoredPhoneWaitsForRelaysOnlyOnce(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, _ *sim.Camp, _ *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		s.ByCommand = true
		backup := sim.BackUpAndRestart(a)
		a.CutPower()
		a.Restore(backup)
		s.awaitShown(report.Delivered, 2*time.Minute, a.Send(b, 100))
		for range 3 {
			s.Run(20 * second)
			s.awaitShown(report.Delivered, 2*second, a.Send(b, 100))
		}
	})
}
