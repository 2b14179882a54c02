package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func awaitAllDelivered(n *sim.Network, mail []*sim.Message) {
	n.Await("the deliveries", 5*minute, func() bool {
		return !slices.ContainsFunc(mail, func(m *sim.Message) bool { return !m.Delivered })
	})
}

func TestFirstMailInABackupDoesNotComeAgain(t *testing.T) {
	for name, later := range map[string]func(n *sim.Network, from, to *sim.Device){
		"nothing follows":   func(*sim.Network, *sim.Device, *sim.Device) {},
		"the run goes on":   func(n *sim.Network, from, to *sim.Device) { awaitAllDelivered(n, sim.SendSome(from, to, 70, 100)) },
		"other runs follow": func(n *sim.Network, from, to *sim.Device) { awaitAllDelivered(n, shortSends(n, from, to, 3)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			from.Kill()
			cut := n.Confine(from)
			from.Start()
			mail := append(sim.SendSome(from, to, 66, 100), from.SendFile(to, 3000))
			n.Run(minute)
			backup := sim.BackUpAndRestart(from)
			cut.Heal()
			awaitAllDelivered(n, mail)
			later(n, from, to)
			next := replace(n, to)
			from.Restore(backup)
			fresh := from.Send(next, 100)
			n.Settle()
			sim.WantInbox(t, next, fresh)
		})
	}
}

func TestFirstTextsThatTheOldPhoneNeverTookGoToTheNewOne(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	texts, backup, cut := queueOffline(n, from, to)
	cut.Heal()
	n.AwaitSaved(2*minute, texts...)
	from.Kill()
	next := replace(n, to)
	from.Restore(backup)
	n.Settle()
	sim.WantInbox(t, next, texts...)
}

// The old phone's acks are for a store from an older backup, which never had the drafts.
func TestAnotherStoresAcksDeliverNoDraft(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	older := sim.BackUpAndRestart(from)
	texts, newer, cut := queueOffline(n, from, to)
	from.Restore(older)
	cut.Heal()
	awaitAllDelivered(n, sim.SendSome(from, to, 3, 100))
	next := replace(n, to)
	from.Restore(newer)
	n.Settle()
	sim.WantInbox(t, next, texts...)
}

func TestDraftsThatThePresentPhoneTookDoNotComeAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	next := replace(n, to)
	texts, backup, cut := queueOffline(n, from, next)
	cut.Heal()
	awaitAllDelivered(n, texts)
	next.Home()[0].Kill()
	from.Restore(backup)
	fresh := from.Send(next, 100)
	sim.AwaitDelivered(n, fresh)
	sim.WantInbox(t, next, append(texts, fresh)...)
}

func TestARestoredSenderSendsWhatThePhoneBetweenNeverTook(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	backup := sim.BackUpAndRestart(from)
	to.Destroy()
	second := to.Replace()
	second.Kill()
	n.PublishCards(second.Card)
	n.Run(minute)
	from.Kill()
	third := replace(n, second)
	from.Restore(backup)
	n.Settle()
	sim.WantInbox(t, third, text)
}

// The store that wrote to the phone between came from an older backup, which lacks the second text.
func TestAcksCoverOnlyTheMailOfTheStoreThatSentIt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	first := from.Send(to, 100)
	n.AwaitSaved(minute, first)
	older := sim.BackUpAndRestart(from)
	later := from.Send(to, 100)
	n.AwaitSaved(minute, later)
	newer := sim.BackUpAndRestart(from)
	from.Restore(older)
	second := replace(n, to)
	sim.AwaitDelivered(n, from.Send(second, 100))
	third := replace(n, second)
	from.Restore(newer)
	n.Settle()
	sim.WantInbox(t, third, later)
}

func TestARestoredSenderRepeatsNoFileAfterTwoReplacements(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	file := from.SendFile(to, 3000)
	n.AwaitSaved(minute, file)
	backup := sim.BackUpAndRestart(from)
	second := replace(n, to)
	sim.AwaitDelivered(n, file)
	third := replace(n, second)
	from.Restore(backup)
	n.Settle()
	sim.WantInbox(t, third)
}

// Two stores each seal a file anew for a replacement, and a restore brings back the first of those sealings.
// The owners hold its letter, so it is not uploaded again. The ledger must still judge "saved" by it.
func TestARestoreBringsBackAnEarlierSealing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	file := from.SendFile(to, 3000)
	n.AwaitSaved(minute, file)
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if offer, isClaim := f.(*wire.OfferClaim); !isClaim || offer.Claim.Route.ToKey == to.Card.KeyID() {
			l.Send(f)
		}
	}}).Layer
	older := sim.BackUpAndRestart(from)
	to.Destroy()
	second := to.Replace()
	second.Kill()
	n.PublishCards(second.Card)
	n.Await("the first new sealing", 10*minute, func() bool { return len(file.Letters) == 2 })
	newer := sim.BackUpAndRestart(from)
	from.Restore(older)
	n.Await("the second new sealing", 10*minute, func() bool { return len(file.Letters) == 3 })
	n.Run(sim.Soon)
	from.Layer = nil
	from.Restore(newer)
	n.Await("the file to be saved", minute, func() bool { return file.Outgoing().State == report.Saved })
}

// A lost phone that knew its replacement's secret could read mail in its place.
func TestAReplacementNeverSharesASecretWithTheLostPhone(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(lost)
	offline := n.Confine(from)
	waiting := from.Send(lost, 100) // not sealed, for want of a card
	n.Run(second)
	backup := from.Backup()
	offline.Heal()
	n.AwaitSaved(minute, waiting)

	next := lost.Replace()
	n.PublishCards(next.Card)
	from.Restore(backup)
	n.AwaitReceived(2*minute, waiting)
	sealedTo := make(map[any]*sim.Device)
	for _, l := range waiting.Letters {
		sealedTo[l.Sent.Box] = l.To
	}
	if len(waiting.Letters) < 2 || len(sealedTo) != len(waiting.Letters) {
		t.Errorf("%d letters have %d boxes", len(waiting.Letters), len(sealedTo))
	}
}
