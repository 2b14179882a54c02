package endpoint_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

func granted(t *testing.T) (n *sim.Network, from, to *sim.Device) {
	n, from, to = sim.Script(t, sim.Config{Cells: 1})
	n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
	return n, from, to
}

func secrecyAt(d, with *sim.Device) report.Secrecy {
	return d.Endpoint.Conversation(with.Identity.Name).Protected
}

func awaitProtected(n *sim.Network, protected bool, messages ...*sim.Message) {
	n.T.Helper()
	n.AwaitReceived(2*minute, messages...)
	for _, m := range messages {
		if m.Protected() != protected {
			n.Failf("%s is protected: %v", m, !protected)
		}
	}
}

// passDays has all devices that run connect on each of so many days.
func passDays(n *sim.Network, days int) {
	for range days {
		n.Skip(day - minute)
		n.Renew()
		n.Publish()
		n.Run(minute)
	}
}

func TestASecondMessageBringsAGrantThatNobodySees(t *testing.T) {
	n, from, other := sim.Script(t, sim.Config{Cells: 2})
	for pairs, to := range []*sim.Device{other, from} {
		awaitProtected(n, false, from.Send(to, 100))
		n.Run(minute)
		if n.Asks != pairs || secrecyAt(from, to) != (report.Secrecy{}) {
			n.Failf("after one message there are %d asks, and it shows %+v", n.Asks, secrecyAt(from, to))
		}
		sim.AwaitDelivered(n, from.Send(to, 100))
		if !secrecyAt(from, to).Asked {
			n.Failf("it does not show that it waits for a grant")
		}
		n.Run(minute)
		awaitProtected(n, true, from.Send(to, 100), from.Send(to, 3*wire.MaxPart), from.SendFile(to, 5000))
		if n.Asks != pairs+1 || n.Grants != pairs+1 || !secrecyAt(to, from).Receiving || secrecyAt(to, from).Sending != (to == from) {
			n.Failf("after %d asks and %d grants, the recipient shows %+v", n.Asks, n.Grants, secrecyAt(to, from))
		}
		if in, out := to.Status().InboxPos, from.Status().OutboxPos; in != 5 || out != uint64(5*pairs+5) || other.Status().OutboxPos != 0 {
			n.Failf("the inbox is at %d and the outbox at %d", in, out)
		}
	}
}

func TestProtectedMailOutlivesItsSenderThroughARestoreOfEitherEnd(t *testing.T) {
	for _, byCommand := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.ByCommand = byCommand
		beforeTheGrant := to.Backup()
		n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
		earlier := from.Backup()
		awaitProtected(n, true, sim.SendSome(from, to, 400, 100)...) // so its ticks are ahead of the time
		to.Kill()
		from.Restore(earlier)
		saved := sim.SaveAndVanish(n, from, to, 3)
		to.Restore(beforeTheGrant)
		awaitProtected(n, true, saved...)
		tick := letter.TickIn(&saved[0].Letters[0].Sent)
		if !slices.ContainsFunc(n.Messages[2:402], func(m *sim.Message) bool { return letter.TickIn(&m.Letters[0].Sent) == tick }) {
			n.Failf("the two stores of the sender did not share a tick")
		}
	}
}

func TestAsksAndGrantsLeaveNoGap(t *testing.T) {
	t.Run("after a restore", func(t *testing.T) {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		sim.AwaitDelivered(n, sim.SendSome(from, to, 2, 100)[1])
		backups := []sim.Backup{from.Backup(), to.Backup()}
		n.Await("a grant", minute, func() bool { return from.Protects(to) })
		n.Run(second)
		from.Restore(backups[0])
		to.Restore(backups[1])
		n.Run(2 * minute)
		if gaps := append(from.Gaps(), to.Gaps()...); len(gaps) > 0 || !to.Status().Restored {
			n.Failf("the gaps are %v", gaps)
		}
	})
	t.Run("for a new phone", func(t *testing.T) {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		sim.AwaitDelivered(n, sim.SendSome(from, to, 2, 100)[1])
		to.Destroy()
		n.Run(minute)
		n.PublishCards(from.Revoke(), to.Revoke())
		next := to.Replace()
		n.PublishCards(next.Card)
		n.Run(2 * minute)
		if n.Asks != 1 || len(next.Gaps()) > 0 {
			n.Failf("after %d asks, the gaps are %v", n.Asks, next.Gaps())
		}
	})
}

func TestANewPhoneGetsWaitingMailAndThenGrantsAfresh(t *testing.T) {
	n, from, to := granted(t)
	to.Destroy()
	waiting := from.Send(to, 100)
	n.AwaitSaved(minute, waiting)
	next := to.Replace()
	n.PublishCards(to.Revoke(), next.Card)
	awaitProtected(n, false, waiting)
	n.Acquaint([]*sim.Device{from}, []*sim.Device{next})
	awaitProtected(n, true, from.Send(next, 100))
}

func TestADeviceThatLostItsSeedGetsItsMailAndGrantsAfterThirtyDays(t *testing.T) {
	t.Run("with its store", func(t *testing.T) { loseSeedAndWait(t, (*sim.Device).LoseKeys) })
	t.Run("to damage", func(t *testing.T) { loseSeedAndWait(t, (*sim.Device).LoseTrees) })
}

func loseSeedAndWait(t *testing.T, lose func(*sim.Device)) {
	n, from, to := granted(t)
	to.Kill()
	waiting := sim.SendSome(from, to, 5, 100)
	n.AwaitSaved(minute, waiting...)
	lose(to)
	awaitProtected(n, false, waiting...)
	n.Run(minute) // for the ask
	passDays(n, 29)
	if wait := secrecyAt(to, from).NotBefore.Sub(n.Time()); from.Protects(to) || wait < day-time.Hour || wait > day {
		n.Failf("after 29 days the sender shows %+v, and the recipient a wait of %v", secrecyAt(from, to), wait)
	}
	passDays(n, 2)
	awaitProtected(n, true, from.Send(to, 100))
}

func TestARestoreStartsAYoungSeedsWaitAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.LoseKeys()
	passDays(n, 3)
	backup := to.Backup()
	passDays(n, 1)
	to.Restore(backup)
	n.Run(minute)
	if wait := secrecyAt(to, from).NotBefore.Sub(n.Time()); wait < timers.RestoreReach-time.Hour {
		n.Failf("it waits only %v", wait)
	}
}

func TestSkippedKeysGoOnlyAfterEnoughConnectedDays(t *testing.T) {
	n, from, to := granted(t)
	sim.AwaitDelivered(n, sim.SendSome(from, to, 5, 100)[4])
	skipped := rowsIn(to, rows.SkippedKeyTable) // a long span takes two rows
	to.Kill()
	n.Skip(5 * day)
	to.Start()
	n.Run(minute)
	passDays(n, timers.SkippedKeyDays-2)
	if kept := rowsIn(to, rows.SkippedKeyTable); kept != skipped || kept < 5 {
		n.Failf("it has %d of its %d rows of skipped keys", kept, skipped)
	}
	passDays(n, 1)
	if kept := rowsIn(to, rows.SkippedKeyTable); kept != 0 {
		n.Failf("it still has the skipped keys of %d letters", kept)
	}
	awaitProtected(n, true, from.Send(to, 100))
}

// writeInTheFuture sends mail on two days under a roster that is dated so far ahead. It arrives once the time is put right.
func writeInTheFuture(n *sim.Network, from, to *sim.Device, ahead time.Duration) {
	renewAhead(n, ahead)
	to.Kill()
	var sent []*sim.Message
	for range 2 {
		n.Skip(day)
		n.Run(minute)
		m := from.Send(to, 100)
		n.AwaitSaved(minute, m)
		if letter.TickIn(&m.Letters[0].Sent) < letter.TickOf(wire.DateOf(n.Bundle.Roster.Issued)) {
			n.Failf("the tick of %s is not in the future", m)
		}
		sent = append(sent, m)
	}
	n.Sign(func(r *roster.Roster) { r.ClockEpoch++ })
	n.Publish()
	n.Run(minute)
	to.Start()
	awaitProtected(n, true, sent...)
}

func TestKeysThatWereSkippedInTheFutureOpenSavedMailWhenTheirTimeComes(t *testing.T) {
	n, from, to := granted(t)
	backup, betweenTheTwo := from.Backup(), n.Time().Add(101*day+day/2)
	writeInTheFuture(n, from, to, 100*day)
	from.Restore(backup)
	passDays(n, timers.SkippedKeyDays+1)
	n.Skip(betweenTheTwo.Sub(n.Time()) - day)
	passDays(n, 1)
	to.Kill()
	saved := sim.SaveAndVanish(n, from, to, 1)
	to.Start()
	awaitProtected(n, true, saved...)
}

func TestMailStaysProtectedAfterARosterFromTheFuture(t *testing.T) {
	n, from, to := granted(t)
	// The first ack has the sender give up its grant and ask for another, so the next message is sealed before that.
	acks := n.Block(func(_, end *world.Node) bool { return end == from.Node && to.Up() && n.Bundle.Roster.ClockEpoch > 0 })
	writeInTheFuture(n, from, to, 100*day)
	if secrecyAt(from, to).Sending || secrecyAt(to, from).Receiving {
		n.Failf("mail whose keys must stay is shown as protected")
	}
	awaitProtected(n, true, from.Send(to, 100))
	acks.Heal()
	n.Run(minute) // for a new grant
	awaitProtected(n, true, from.Send(to, 100))
	if !secrecyAt(from, to).Sending || !secrecyAt(to, from).Receiving {
		n.Failf("the recipient still keeps the keys")
	}
}

func TestASenderThatGivesUpAGrantFromTheFutureSaysSoAndGetsAnother(t *testing.T) {
	n, from, to := granted(t)
	writeInTheFuture(n, from, to, 100*day)
	sim.AwaitDelivered(n, n.Messages[len(n.Messages)-1])
	if secrecyAt(from, to).Sending {
		n.Failf("mail without a grant is shown as protected")
	}
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(minute)
	awaitProtected(n, true, from.Send(to, 100))
}

func TestALetterThatRestedInABackupTakesANewKey(t *testing.T) {
	restInABackup(t, func(*sim.Network, *sim.Device) {})
}

func TestALetterThatRestedInABackupTakesANewKeyBeforeTheTimeIsKnown(t *testing.T) {
	restInABackup(t, func(n *sim.Network, from *sim.Device) {
		n.After(2*second, n.Confine(from, from.Home()[0]).Heal)
	})
}

func restInABackup(t *testing.T, afterRestore func(*sim.Network, *sim.Device)) {
	n, from, to := granted(t)
	earlier := from.Snapshot()
	cut := n.Confine(from)
	rested := from.Send(to, 100)
	n.Run(second)
	holding := from.Snapshot()
	from.Restore(earlier)
	n.Run(5 * minute) // so that nothing of the first letter is still on its way
	cut.Heal()
	awaitProtected(n, true, from.Send(to, 100))
	passDays(n, timers.SkippedKeyDays+1)
	to.Kill()
	from.Restore(holding)
	afterRestore(n, from)
	from.DestroyWhenSaved()
	n.AwaitSaved(2*minute, rested)
	to.Start()
	awaitProtected(n, true, rested)
}

func TestALostAskIsRepeatedByLaterMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	asks := 0
	from.Kill()
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if _, isUpload := f.(*wire.Upload); isUpload && sim.OfKeyLetter(f) {
			asks++
		}
		if asks != 1 || !sim.OfKeyLetter(f) {
			l.Send(f)
		}
	}}).Layer
	from.Start()
	for range 13 {
		from.Send(to, 100)
		n.Run(minute)
	}
	if asks != 2 || !from.Protects(to) {
		n.Failf("after %d asks it shows %+v", asks, secrecyAt(from, to))
	}
}

func TestNoAskTakesAThinLinkThatIsInUse(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(thinnest, s.from)
		for range 20 {
			s.wait(s.from.Send(s.to, 100))
			s.Run(20 * second)
		}
		if s.Asks > 0 {
			s.Failf("an ask left between texts")
		}
		s.Await("a grant", 10*minute, func() bool { return s.from.Protects(s.to) })
	})
}

func TestAsksAfterMailToManyTrickle(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 2, Devices: 41})
	sim.Radio(from, 30, 700*milli)
	from.Kill()
	from.Start()
	var mail []*sim.Message
	for _, to := range slices.Repeat(n.Devices[1:], 6) {
		mail = append(mail, from.Send(to, 100))
	}
	sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if sender == from.Node && sim.OfKeyLetter(f) && slices.ContainsFunc(mail, func(m *sim.Message) bool { return !m.Received }) {
			n.Failf("an ask leaves while mail waits")
		}
		return 0
	})
	n.AwaitReceived(5*minute, mail...)
	n.Run(minute)
	if n.Asks == 0 || n.Asks > 10 {
		n.Failf("%d asks left in a minute", n.Asks)
	}
	n.Await("all the grants", 10*minute, func() bool { return n.Grants == 40 })
}

func TestProtectedMailCrossesACampWithoutTheRelaysTime(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, _ *sim.Camp, uplink *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		uplink.Heal()
		s.Acquaint(s.Devices[:1], s.Devices[1:2])
		s.Sever(a, sim.Parties(s.Relays)...)
		s.Sever(b, sim.Parties(s.Relays)...)
		a.Skew = time.Hour
		s.reboot(a, b)
		m := a.Send(b, 100)
		s.awaitShown(report.Delivered, minute, m)
		if !secrecyAt(b, a).Receiving {
			s.Failf("%s came unprotected", m)
		}
	})
}

func TestATeamIsProtectedOnlyOnceEveryMemberHasGranted(t *testing.T) {
	w := startCrew(t)
	for _, member := range []*sim.Device{w.a, w.b, w.c} {
		w.On(w.manager, func() { // its list was the first message
			w.manager.Endpoint.Send(member.Identity.Name, []byte("Welcome"), "", func(report.Outgoing, error) {})
		})
		w.Run(minute)
		if shown := w.manager.Endpoint.Conversation(w.id).Protected; shown != (report.Secrecy{Sending: member == w.c}) {
			w.Failf("after the grant of %s, the team shows %+v", member, shown)
		}
	}
}

func TestTheKeyOfAnOvertakenLetterOutlastsABadPage(t *testing.T) {
	n, from, to := granted(t)
	backup := from.Backup()
	to.Kill()
	overtaken := from.Send(to, 100)
	n.AwaitSaved(minute, overtaken)
	slow := true
	for _, r := range to.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if deliver, ok := f.(*wire.Deliver); !ok || !slow || deliver.Letter.ID != overtaken.Letters[0].Sent.ID {
				l.Send(f)
			}
		}
	}
	from.Restore(backup)
	n.Run(minute)
	later := sim.SaveAndVanish(n, from, to, 1)
	to.Start()
	awaitProtected(n, true, later...)
	n.Run(second)
	to.Kill()
	maps.DeleteFunc(to.Disk.Table(), func(key string, _ []byte) bool { return key[0] == rows.SkippedKeyTable && rows.Expendable([]byte(key)) })
	slow = false
	to.Start()
	awaitProtected(n, true, overtaken)
}

func TestAFloodsKeysLeaveRoomForOtherMail(t *testing.T) {
	n, flooder, to := sim.Script(t, sim.Config{Cells: 1, Devices: 3})
	other := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != flooder && d != to })]
	n.Acquaint([]*sim.Device{flooder, other}, []*sim.Device{to})
	to.Disk.Capacity = 4 << 20
	n.AwaitReceived(5*minute, sim.SendSome(flooder, to, 5000, 16)[4999])
	awaitProtected(n, true, other.Send(to, 100))
	if secrecyAt(to, flooder).Receiving || !secrecyAt(to, other).Receiving {
		n.Failf("it shows %+v for the flood, and %+v for the other", secrecyAt(to, flooder), secrecyAt(to, other))
	}
}
