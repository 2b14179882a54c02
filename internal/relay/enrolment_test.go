package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

func TestRevokingASenderStopsUploadsButNotWhatWasSaved(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	away := n.Confine(to)
	saved := sim.SendSome(from, to, 3, 100)
	n.AwaitSaved(sim.Soon, saved...)
	n.PublishCardsVia(n.Relays[:1], from.Revoke())
	n.Await("the phone to hear of it", sim.Soon, func() bool { return from.Status().Revoked })
	stolen := from.Send(to, 100)

	// Saved mail even moves on, to relays that only ever knew the sender as revoked.
	sim.ReplaceHome(n, to)
	away.Heal()
	n.AwaitReceived(minute, saved...)
	n.Never("a revoked phone sent mail", 2*minute, func() bool { return stolen.Saved || stolen.Received })
}

func TestMailForALostPhoneIsSealedAgainForItsReplacement(t *testing.T) {
	for _, revokeFirst := range []bool{true, false} {
		n, from, lost := sim.Script(t, sim.Config{Cells: 2})
		sim.AwaitDelivered(n, from.Send(lost, 100))
		away := n.Confine(lost)
		lost.ForgetFlows()
		waiting := []*sim.Message{from.Send(lost, 100), from.Send(lost, 300_000), from.Send(lost, 100)}
		n.AwaitSaved(minute, waiting...)
		if revokeFirst {
			n.PublishCards(lost.Revoke())
			n.Run(sim.Soon)
			waiting = append(waiting, from.Send(lost, 100))
			n.Run(sim.Soon)
		}
		next := lost.Replace()
		n.PublishCards(next.Card)
		n.Run(second)
		away.Heal()
		n.AwaitReceived(2*minute, append(waiting, next.Send(from, 100))...)
		n.Run(minute)
		if len(lost.Inbox) != 1 || len(next.Inbox) != len(waiting) {
			t.Errorf("the lost phone has %v, and its replacement %v", lost.Inbox, next.Inbox)
		}
		n.Settle()
	}
}

func TestARetiredEnrollersDevicesReceiveAndSendAgainOnceReissued(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	away := n.Confine(to)
	saved := sim.SaveAndVanish(n, sim.Bystander(n, from, to), to, 2)
	n.ChangeEnroller(true)
	n.Publish()
	sim.AwaitSettled(n)
	waiting := from.Send(to, 100)
	sim.AwaitReason(n, wire.EnrollerRetired, waiting)
	if from.Status().CanSend {
		t.Error("a retired enroller's device says that it can send")
	}
	away.Heal()
	n.AwaitReceived(minute, saved...)
	if waiting.Saved {
		t.Error("a retired enroller's device uploaded")
	}
	n.PublishCards(from.Reissue())
	n.AwaitReceived(minute, waiting)
}

func TestADisownedEnrollersCardsAreVoidUntilReissued(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	away := n.Confine(to)
	saved := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, saved)

	// The thief of the enroller takes over a name, under a serial that the operator's won't pass.
	victim := sim.Bystander(n, from, to)
	impostor := victim.Replace()
	n.AwaitSaved(minute, impostor.Send(to, 100))
	n.ChangeEnroller(false)
	n.Publish()
	n.Lossy = true // until their senders' cards are good again, letters prove nothing
	sim.AwaitRoster(n, minute, from, impostor)
	n.Run(sim.Soon)
	impostor.Revoked, victim.Revoked, n.Bearers[victim.Identity.Name] = true, false, victim
	void := []*sim.Message{impostor.Send(to, 100), from.Send(to, 100)}
	n.Never("a void card uploaded", minute, func() bool { return void[0].Saved || void[1].Saved })

	n.PublishCards(from.Reissue(), to.Reissue(), victim.Reissue())
	away.Heal()
	n.AwaitReceived(2*minute, saved, void[1])
	n.Await("the victim to have its name back", 2*minute, func() bool { return !victim.Status().Revoked })
	n.AwaitReceived(2*minute, victim.Send(to, 100), to.Send(victim, 100))
	n.Never("the impostor's mail arrived", minute, func() bool { return void[0].Received })
}

func TestMailSealedTwiceForAReplacementArrivesOnce(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(lost)
	waiting := []*sim.Message{from.Send(lost, 100), from.Send(lost, 9000)}
	n.AwaitSaved(sim.Soon, waiting...)
	backup := from.Backup()
	next := lost.Replace()
	n.AwaitReceived(2*minute, waiting...)
	from.Restore(backup)
	n.AwaitReceived(2*minute, from.Send(next, 100))
}

func TestARevocationOutlivesEveryRelayThatHeardIt(t *testing.T) {
	for name, move := range map[string]func(*sim.Network){
		"replaced": func(n *sim.Network) { n.ReplaceCell("c1") },
		"retired":  func(n *sim.Network) { n.AddCell(""); n.RetireCell("c1") },
	} {
		t.Run(name, func(t *testing.T) {
			n, stolen, to := sim.Script(t, sim.Config{Cells: 1})
			away := n.Confine(stolen)
			stolen.ForgetFlows()
			n.PublishCards(stolen.Revoke())
			n.Run(sim.Soon)
			old := n.Seated()
			move(n)
			var apart []*sim.Cut
			for _, r := range old {
				apart = append(apart, n.Sever(r, sim.Parties(n.Seated())...))
			}
			n.Publish()
			n.Never("relays with the only copies of cards were called safe to destroy", minute, n.Settled)
			for _, cut := range apart {
				cut.Heal()
			}
			sim.AwaitSettled(n)
			sim.DestroyAll(old)
			away.Heal()
			m := stolen.Send(to, 100)
			n.Never("a revoked phone sent mail", 3*minute, func() bool { return m.Received })
		})
	}
}

func TestOwnersThatNeverSawALostPhonesCardStillRedirectItsMail(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.Send(lost, 100))
	lost.Destroy()
	sim.DestroyAll(n.Seated())
	n.ReplaceCell("c1")
	n.Publish()
	m := from.Send(lost, 100)
	n.Published = nil // the desk has lost its ledger too
	n.Republish()
	n.AwaitSaved(2*minute, m)
	lost.Replace()
	n.AwaitReceived(2*minute, m)
}

func TestASenderHearsOfAReplacementWithoutAsking(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 2})
	lost.Destroy()
	m := from.Send(lost, 100)
	n.Run(20 * minute)
	n.PublishCards(lost.Revoke())
	n.Run(second)
	n.PublishCards(lost.Replace().Card)
	n.AwaitReceived(sim.Soon, m)
}

// A relay that has only a name's older card can't tell mail for the new phone from mail for a lost one.
func TestMailForANewPhoneIsHandedOnByRelaysThatKnowOnlyTheOld(t *testing.T) {
	n, from, old := sim.Script(t, sim.Config{Cells: 2})
	old.Destroy()
	to := old.Replace()
	n.PublishCards(to.Card)
	n.Run(sim.Soon)
	to.Kill()
	messages := sim.SaveAndVanish(n, from, to, 2)
	hidden := true
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && hidden {
			cards.Cards = [][]byte{old.Card.Bytes()}
		}
		return 0
	})
	for range 2 {
		owners := to.Home()
		n.ReplaceCell(owners[0].Cell)
		n.Publish()
		sim.AwaitSettled(n)
		sim.DestroyAll(owners)
		for _, r := range owners {
			n.WriteOff(r)
		}
	}
	hidden = false
	n.Settle()
	n.AwaitReceived(0, messages...)
}

func TestCardsThatCameBeforeTheirEnrollerAreShownAgainWithItsRoster(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Hold.Set(true)
	n.ChangeEnroller(true)
	n.Publish()
	sim.AwaitSettled(n)
	n.PublishCards(from.Reissue(), to.Reissue())
	n.Run(minute)
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	n.Never("mail arrived under a card that the recipient cannot check", 15*minute, func() bool { return m.Received })
	to.Hold.Set(false)
	sim.AwaitRoster(n, minute, to)
	n.AwaitReceived(10*second, m)
	n.Await("the recipient to have its new card", 10*second, func() bool { return to.Status().Cause == "" })
}

func TestLettersOnTheirWayToARevokedPhoneHoldUpNoOtherMail(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(lost, 100))
	n.PublishCards(lost.Revoke())
	n.Run(second)
	photo := from.Send(lost, 100_000)
	sim.AwaitReason(n, wire.RecipientRevoked, photo)
	n.AwaitReceived(sim.Soon, from.Send(sim.Bystander(n, from, lost), 100_000))
}

// The new owners can't check such mail, so the old ones settle without handing it on.
func TestMailUnderAVoidCardFollowsItsMailboxOnceTheCardIsAdopted(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	saved := sim.SaveAndVanish(n, from, to, 2)
	n.Lossy = true
	n.ChangeEnroller(false)
	sim.AddHomeFor(n, to)
	n.Publish()
	sim.AwaitSettled(n)
	n.PublishCards(from.Reissue(), to.Reissue())
	to.Start()
	n.AwaitReceived(minute, saved...)
}

func TestMailSealedForAnImpostorAndThenForTheTrueDeviceAgainArrivesOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if news, ok := f.(*wire.Acknowledge); ok && n.Bundle.Roster.Version == 1 {
			news.Answer.ToKey[0]++ // so no owner takes it
		}
		return 0
	})
	m := from.Send(to, 100)
	n.AwaitReceived(sim.Soon, m)

	impostor := to.Replace()
	impostor.Destroy()
	n.PublishCards(impostor.Card)
	n.Await("the mail to be sealed for the impostor", minute, func() bool { return len(m.Letters) == 2 })
	n.Run(second)
	delete(from.States, m) // it is saved for the impostor, and rightly stops being so
	n.Lossy, to.Revoked, n.Bearers[m.To] = true, false, to
	n.ChangeEnroller(false)
	n.Publish()
	n.PublishCards(from.Reissue(), to.Reissue())
	n.Await("the sender to see it delivered", 2*minute, func() bool { return m.Delivered })
	n.Run(second)
	if len(m.Letters) != 3 || len(to.Inbox) != 2 {
		t.Errorf("it was sealed %d times, and the inbox has %v", len(m.Letters), to.Inbox)
	}
}

// The recipient cannot check the card yet, and its owners back off.
func TestMailThatWasPostponedUnderAnOldRosterComesUnderTheNew(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Hold.Set(true)
	n.ChangeEnroller(true)
	n.Publish()
	sim.AwaitSettled(n)
	n.PublishCards(from.Reissue())
	n.Run(second)
	messages := sim.SendSome(from, to, 320, 100)
	n.AwaitSaved(minute, messages...)
	n.Run(2 * minute)
	to.Hold.Set(false)
	sim.AwaitRoster(n, minute, to)
	n.AwaitReceived(sim.Soon, messages...)
}

// A thief's roster can void a card, and its successors' bring it back.
func TestACardThatIsGoodAgainEndsItsSearchAndItsReason(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Lossy = true
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	first := n.ChangeEnroller(false)
	n.Publish()
	n.PublishCards(from.Reissue())
	n.Await("the sender to miss the card", minute, func() bool { return m.Outgoing().Reason != "" })
	n.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(first)) })
	n.Publish()
	n.Settle()
	n.AwaitRest()
	n.Confine(from)
	next := from.Send(to, 100)
	n.Run(second)
	if next.Outgoing().Reason != "" {
		t.Errorf("new mail is said to wait because %q", next.Outgoing().Reason)
	}
}

func TestARosterThatVoidsARecipientsCardLetsOtherMailGoOn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	void := sim.Bystander(n, from, to)
	n.ChangeEnroller(true)
	n.Publish()
	n.PublishCards(from.Reissue(), to.Reissue())
	n.Run(sim.Soon)
	sim.AwaitDelivered(n, from.Send(void, 100))
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	n.AwaitSaved(sim.Soon, from.Send(to, 100))
	n.Run(20 * minute) // so that its next poll is far off

	// The first photo fills the window, on a link so slow that nothing is late.
	from.Delay = 2 * second
	n.Run(3 * minute)
	from.Send(void, 100_000)
	photo := from.Send(to, 10_000)
	n.Run(second / 2)
	from.Import(n.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil }))
	n.Run(second / 2)
	if len(photo.Letters) == 0 {
		t.Error("the second photo has not begun to leave")
	}
}
