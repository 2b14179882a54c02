package endpoint_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// wantGaps checks whether each gap that a device reports is unsure.
func wantGaps(t *testing.T, d, from *sim.Device, unsure ...bool) {
	t.Helper()
	gaps := d.Gaps()
	if len(gaps) != len(unsure) {
		t.Fatalf("the gaps are %+v, want %d", gaps, len(unsure))
	}
	for i, gap := range gaps {
		if gap.From != from.Identity.Name || gap.Unsure != unsure[i] {
			t.Errorf("gap %d is %+v", i, gap)
		}
	}
}

// Only one owner has heard the lost folder's ack, and it is the last that the restored device reaches.
func TestAnOwnerThatLacksAnAckGivesARestoredDeviceNothingTwice(t *testing.T) {
	for _, count := range []int{2, 66} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		first := from.Send(to, 100)
		sim.AwaitDelivered(n, first)
		backup := sim.BackUpAndRestart(to)
		n.Run(sim.Soon)
		to.Kill()
		had := sim.SendSome(from, to, count, 100)
		n.AwaitSaved(minute, had...)
		n.Run(sim.Soon)
		informed, lagging := to.Home()[0], to.Home()[1:]
		n.Sever(informed, sim.Parties(lagging)...)
		sim.Tally(n, func(sender, receiver *world.Node, f wire.Frame) int {
			if ack, ok := f.(*wire.Acknowledge); ok && ack.Date != 0 && sender == to.Node && receiver != informed.Node && !to.Restored {
				ack.Answer.ToKey[0]++
			}
			return 0
		})
		to.Start()
		n.AwaitReceived(minute, had...)
		n.Await("the one owner to have the acks", minute, func() bool { return informed.Status().Queued == 0 })
		from.Kill()
		if !lagging[0].Holds(had[0]) {
			t.Fatal("the other owners have the ack too")
		}

		informed.Pause()
		to.Restore(backup)
		n.Run(5 * second)
		informed.Resume()
		from.Start()
		next := from.Send(to, 100)
		n.AwaitReceived(minute, next)
		sim.WantInbox(t, to, first, next)
		wantGaps(t, to, from, false)
	}
}

func TestALiarGivesARestoredDeviceNothingTwice(t *testing.T) {
	for _, wait := range []int{0, 2} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		backup := sim.BackUpAndRestart(to)
		var recorded []wire.Frame
		var toDevice host.Link
		sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.Deliver); ok && !to.Restored {
				recorded = append(recorded, f)
			}
			return 0
		})
		restartAndSend(n, from, to, 3)
		n.Run(sim.Soon)
		sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
			hideAnswers(f)
			l.Send(f)
			if _, welcomes := f.(*wire.Welcome); welcomes && l.Peer() == to.Key {
				toDevice = l
			}
		})
		to.Restore(backup)
		n.Run(sim.Soon)
		for range wait {
			n.Skip(day)
			n.Run(2 * minute)
		}
		for _, f := range recorded {
			toDevice.Send(f)
		}
		n.Run(minute)
		sim.WantInbox(t, to)
		wantGaps(t, to, from, false)
	}
}

func TestADeadOwnerDelaysARestoredDeviceOnlyOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(to)
	n.Run(sim.Soon)
	to.Home()[0].CutPower()
	to.Restore(backup)
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	other := sim.Bystander(n, from, to)
	n.Run(minute)
	n.AwaitReceived(2*second, other.Send(to, 100))
	wantGaps(t, to, from)
}

// The sender offers again what the owners have forgotten, before either end has anything newer.
func TestNothingComesTwiceWhenBothEndsAreRestored(t *testing.T) {
	for _, senderFirst := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sender, recipient := backUpWithMailWaiting(n, from, to, 3)
		restartAndSend(n, from, to, 3)
		n.Run(minute)
		n.ByCommand = true
		to.Kill()
		if !senderFirst {
			to.Restore(recipient)
		}
		from.Restore(sender)
		n.Run(minute)
		if senderFirst {
			to.Restore(recipient)
		}
		next := from.Send(to, 100)
		n.AwaitReceived(minute, next)
		n.Settle()
		sim.WantInbox(t, to, n.Messages[0], next)
		wantGaps(t, to, from, false)
	}
}

func TestARestoredRecipientReportsAGapFromASenderThatBrokeOffToo(t *testing.T) {
	for how, lose := range breaks {
		for _, cellLost := range []bool{false, true} {
			t.Run(fmt.Sprint(how, " ", cellLost), func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				n.ByCommand = true
				sim.AwaitDelivered(n, from.Send(to, 100))
				sender, recipient := sim.BackUpAndRestart(from), sim.BackUpAndRestart(to)
				sim.AwaitDelivered(n, sim.SendSome(from, to, 3, 100)[2])
				n.Run(sim.Soon)
				from = lose(from, sender)
				to.Kill()
				if old := to.Home(); cellLost {
					n.Lossy = true
					sim.DestroyAll(old)
					n.ReplaceCell(old[0].Cell)
					n.Publish()
					n.PublishCards(from.Card, to.Card)
				}
				to.Restore(recipient)
				n.AwaitReceived(2*minute, sim.SendSome(from, to, 2, 100)...)
				wantGaps(t, to, from, cellLost)
			})
		}
	}
}

// The lost stores may have met in a camp, of which neither the owners nor the backups have heard.
func TestAGapIsOnlySuspectedWhereTheOwnersKnowOfNone(t *testing.T) {
	for how, lose := range breaks {
		t.Run(how, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.ByCommand = true
			sim.AwaitDelivered(n, from.Send(to, 100))
			sender, recipient := sim.BackUpAndRestart(from), sim.BackUpAndRestart(to)
			from = lose(from, sender)
			to.Restore(recipient)
			n.AwaitReceived(minute, from.Send(to, 100))
			from.Kill()
			from.Start()
			n.AwaitReceived(minute, from.Send(to, 100))
			wantGaps(t, to, from, true)
		})
	}
}

// Neither the replacement nor the backup knows what the old phone had.
func TestARestoredSenderGivesAReplacementNothingThatTheOldPhoneHad(t *testing.T) {
	for _, uploadedAgain := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Kill()
		old := []*sim.Message{from.Send(to, 100), from.SendFile(to, 5000), from.Send(to, 20_000)}
		n.AwaitSaved(sim.Soon, old...)
		backup := from.Backup()
		to.Start()
		n.Settle()
		restartAndSend(n, from, to, 3)
		n.Run(minute)
		to.Destroy()
		if uploadedAgain {
			from.Restore(backup)
			n.Run(minute)
			from.Kill()
		}
		next := breaks["replaced"](to, sim.Backup{})
		n.Run(sim.Soon)
		from.Restore(backup)
		latest := from.Send(next, 100)
		n.AwaitReceived(minute, latest)
		n.Settle()
		n.AwaitRest()
		sim.WantInbox(t, next, latest)
	}
}

func TestAReplacementGetsOnlyTheFilesThatTheOldPhoneHadNotFetched(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	had := []*sim.Message{from.SendFile(to, 5000), from.Send(to, 20_000)}
	putOff := from.SendFile(to, 100_000)
	n.AwaitSaved(minute, append(had, putOff)...)
	from.Kill()
	to.Start()
	to.SetFetchLimit(50_000)
	n.AwaitReceived(minute, putOff)
	n.Run(sim.Soon)
	next := breaks["replaced"](to, sim.Backup{})
	n.Run(sim.Soon)
	// The sender hears of the replacement before it hears any ack of a claim.
	deafUntil := n.Elapsed() + 2*second
	sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if ack, ok := f.(*wire.Delivered); ok && ack.Answer.Kind != wire.Acked && receiver == from.Node && n.Elapsed() < deafUntil {
			ack.Answer.Ref.ID[0]++
		}
		return 0
	})
	from.Start()
	n.Await("the file that was put off", minute, func() bool { return next.HasFiles(putOff) })
	n.Settle()
	sim.WantInbox(t, next, putOff)
	if files := had[0].Outgoing().Attachments; files[0].State != report.Complete {
		t.Errorf("its sender shows the first file as %+v", files[0])
	}
}

// Each of two lost phones has answered for one file, so neither has had the message whole.
func TestAReplacementGetsAMessageThatTwoPhonesHadOnlyBetweenThem(t *testing.T) {
	n, from, phone := sim.Script(t, sim.Config{Cells: 2})
	phone.SetFetchLimit(1)
	m := from.SendFiles([]int{5000, 6000}, phone)[0]
	for file := range m.Files {
		n.AwaitReceived(minute, m)
		phone.Decline(m, file)
		n.Run(sim.Soon)
		from.Kill()
		phone = replace(n, phone)
		phone.SetFetchLimit(1)
		from.Start()
	}
	n.Settle()
	if !phone.HasFiles(m) {
		t.Errorf("the third phone lacks it, and its sender shows %+v", m.Outgoing())
	}
}

// The sender is away until long after the replacement, and none of the owners of that time is left.
func TestALostPhonesAcksFollowItsName(t *testing.T) {
	for name, change := range map[string]func(n *sim.Network, d *sim.Device){
		"to a new cell": sim.ReplaceHome,
		"to another cell": func(n *sim.Network, d *sim.Device) {
			sim.AddHomeFor(n, d)
			n.Publish()
			sim.AwaitSettled(n)
		},
		"through three burns": func(n *sim.Network, d *sim.Device) {
			for _, r := range d.Home() {
				n.Burn(r)
				r.Destroy()
				n.Publish()
				sim.AwaitSettled(n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			had := append(sim.SendSome(from, to, 69, 100), from.Send(to, 20_000))
			n.AwaitSaved(minute, had...)
			from.Kill()
			to.Start()
			n.AwaitReceived(minute, had...)
			n.Run(sim.Soon)
			next := breaks["replaced"](to, sim.Backup{})
			n.Run(minute)
			change(n, next)
			n.Run(sim.Soon)
			from.Start()
			latest := from.Send(next, 100)
			n.AwaitReceived(2*minute, latest)
			sim.WantInbox(t, next, latest)
		})
	}
}

func TestAReceiptForMailThatAFormerPhoneTookDoesNoHarm(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	away := n.Confine(from)
	old := sim.SendSome(from, to, 3, 100)
	n.Run(2 * second)
	backup := from.Snapshot()
	away.Heal()
	n.AwaitReceived(minute, old...)
	restartAndSend(n, from, to, 3)
	n.Run(minute)
	next := breaks["replaced"](to, sim.Backup{})
	toSender := latestLink(from.Home()[0], from)
	from.Restore(backup)
	n.Await("the sender to see it all delivered", minute, func() bool { return from.Status().Undelivered == 0 })
	last := old[2].Letters[0]
	toSender().Send(&wire.Receipts{Ref: last.Ref})
	n.Run(second)
	m := from.Send(next, 100)
	n.AwaitReceived(minute, m)
	sim.WantInbox(t, next, m)
}

// The phone runs for only a few seconds at a time, as one in a pocket does.
func TestADeadOwnerDoesNotKeepMailFromARestoredPhoneThatOnlyWakesBriefly(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(to)
	n.Run(sim.Soon)
	to.Home()[0].CutPower()
	to.Restore(backup)
	n.Run(5 * second)
	to.Kill()
	m := from.Send(to, 100)
	n.Run(15 * minute)
	to.Start()
	n.AwaitReceived(5*second, m)
}

// The link breaks just after a liar has pushed old mail, for longer than the device waits for an answer.
func TestAnOutageDoesNotCountAsTheOwnersSilence(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(to)
	var recorded *wire.Deliver
	var outage *sim.Cut
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		switch f := f.(type) {
		case *wire.Deliver:
			recorded = cmp.Or(recorded, f)
		case *wire.Senders:
			f.Items = nil // so that only the question can find the lost ack
		case *wire.Ask:
			if outage == nil && slices.Contains(f.IDs, recorded.Letter.ID) {
				outage = n.Confine(to)
				n.After(0, to.NetworkChanged)
			}
		}
		return 0
	})
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	to.Start() // so that the greeting shows a later answer than that ack
	n.Run(sim.Soon)
	toDevice := latestLink(to.Home()[0], to)
	to.Restore(backup)
	n.Run(5 * second)
	toDevice().Send(recorded)
	n.Run(2 * minute)
	outage.Heal()
	next := from.Send(to, 100)
	n.AwaitReceived(minute, next)
	sim.WantInbox(t, to, next)
}

// The honest owners are silent for long once, and from then on a little slower than the liar.
func TestARestoredDeviceWaitsAgainForOwnersThatHaveAnsweredLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(to)
	var recorded *wire.Deliver
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if letter, ok := f.(*wire.Deliver); ok {
			recorded = cmp.Or(recorded, letter)
		}
		return 0
	})
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(sim.Soon)
	var toDevice host.Link
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		hideAnswers(f)
		if _, welcomes := f.(*wire.Welcome); welcomes && l.Peer() == to.Key {
			toDevice = l
		}
		l.Send(f)
	})
	delay := 12 * second
	for _, honest := range to.Home()[1:] {
		honest.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, answers := f.(*wire.Reply); answers {
				n.After(delay, func() { honest.Do(func() { l.Send(f) }) })
			} else {
				l.Send(f)
			}
		}
		n.Run(5 * second)
	}
	to.Restore(backup)
	other := sim.Bystander(n, from, to).Send(to, 100)
	n.AwaitReceived(minute, other)
	n.Run(sim.Soon)
	delay = second / 2
	toDevice.Send(recorded)
	n.Run(sim.Soon)
	sim.WantInbox(t, to, other)
	wantGaps(t, to, from, false)
}

// The backup is like one taken between a letter's commit and the moment when the user sees it.
func TestMailThatABackupHoldsUnseenIsNoRepeat(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := to.Snapshot()
	m := from.Send(to, 100)
	sim.AwaitDelivered(n, m)
	n.Run(sim.Soon)
	backup.Disk = to.Disk.Clone()
	n.ByCommand = true
	to.Restore(backup)
	n.Settle()
}

// latestLink returns a function that gives the link over which a relay last welcomed a device.
func latestLink(r *sim.Relay, d *sim.Device) func() host.Link {
	var latest host.Link
	sim.Meddle(r, func(l host.Link, f wire.Frame) {
		l.Send(f)
		if _, welcomes := f.(*wire.Welcome); welcomes && l.Peer() == d.Key {
			latest = l
		}
	})
	return func() host.Link { return latest }
}

// hideAnswers takes a device's own answers out of what a liar tells it.
func hideAnswers(f wire.Frame) {
	switch f := f.(type) {
	case *wire.Reply:
		f.Answers = nil
	case *wire.Shown:
		f.Answers = nil
	case *wire.Senders:
		f.Items = nil
	}
}

func TestAReplacementGetsOnlyWhatTheOldPhoneHadNotAcknowledged(t *testing.T) {
	for name, trouble := range map[string]func(n *sim.Network, to *sim.Device){
		"calm":                  func(*sim.Network, *sim.Device) {},
		"with an owner down":    func(_ *sim.Network, to *sim.Device) { to.Home()[0].CutPower() },
		"after an owner's burn": func(n *sim.Network, to *sim.Device) { n.Burn(to.Home()[0]); n.Publish(); sim.AwaitSettled(n) },
		"through a relay that drops acks": func(n *sim.Network, _ *sim.Device) {
			sim.Meddle(n.Devices[0].Home()[0], func(l host.Link, f wire.Frame) {
				if _, isAck := f.(*wire.Delivered); !isAck {
					l.Send(f)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			had := sim.SendSome(from, to, 69, 100)
			n.AwaitSaved(minute, had...)
			from.Kill()
			to.Start()
			n.AwaitReceived(minute, had...)
			n.Run(2 * second)
			to.Destroy()
			away := n.Confine(from)
			from.Start()
			waiting := from.Send(to, 100)
			next := breaks["replaced"](to, sim.Backup{})
			n.Run(sim.Soon)
			trouble(n, next)
			away.Heal()
			n.AwaitReceived(2*minute, waiting)
			sim.WantInbox(t, next, waiting)
			sim.AwaitDelivered(n, had[len(had)-1])
		})
	}
}

// The phone takes its mail before a second relay has told it the time.
func TestOwnersKeepTheAcksOfAPhoneWhoseClockIsDaysFast(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Life: 30 * day})
	to.CutPower()
	had := sim.SendSome(from, to, 3, 100)
	n.AwaitSaved(minute, had...)
	from.Kill()
	to.Skew = 3 * day
	to.Start()
	n.AwaitReceived(minute, had...)
	n.Run(sim.Soon)
	next := replace(n, to)
	from.Start()
	n.Settle()
	sim.WantInbox(t, next)
}

// The restored sender's new letter names one that its backup had not seen delivered, and that the restored recipient has.
func TestAGapIsReportedBeforeALetterThatNamesMailFromBeforeIt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	to.Kill()
	first := from.Send(to, 100)
	n.AwaitSaved(minute, first)
	sender := sim.BackUpAndRestart(from)
	to.Start()
	sim.AwaitDelivered(n, first)
	recipient := sim.BackUpAndRestart(to)
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()

	from.Layer = without[*wire.Offer]()
	from.Restore(sender)
	next := from.Send(to, 100)
	n.AwaitSaved(minute, next)
	if next.Letters[0].Sent.After.ID != first.Letters[0].Ref.ID {
		t.Fatal("the new letter does not name the first")
	}
	to.Layer = without[*wire.Senders]() // the survey would find the gap too, but it can take long
	to.Restore(recipient)
	n.AwaitReceived(minute, next)
	if gaps := to.Gaps(); len(gaps) != 1 || gaps[0].From != from.Card.Name || gaps[0].After != to.Places[0] {
		t.Errorf("the gaps are %+v, and the inbox's positions %v", gaps, to.Places)
	}
}

// The thief's roster is dated 2100, and so is the restore.
func TestAPhoneThatWasRestoredUnderAThiefsRosterSearchesEverMoreRarely(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	sim.AwaitDelivered(n, from.Send(to, 100))
	cut := n.Confine(to)
	stolen, _ := n.Steal()
	to.Import(stolen)
	to.Restore(sim.BackUpAndRestart(to))
	n.Succeed()
	n.Publish()
	cut.Heal()
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(5 * minute)

	asked := 0
	sim.Tally(n, func(by, _ *world.Node, f wire.Frame) int {
		if f, is := f.(*wire.Senders); is && by == to.Node && f.After == "" {
			asked++
		}
		return 0
	})
	n.Run(55 * minute)
	if rounds := asked / len(to.Home()); rounds < 3 || rounds > 4 {
		t.Errorf("it searched %d times while the restore's age doubled three or four times", rounds)
	}
}

// without is a layer that keeps a device from sending one type of frame.
func without[F wire.Frame]() host.Layer {
	return (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if _, isThatType := f.(F); !isThatType {
			l.Send(f)
		}
	}}).Layer
}
