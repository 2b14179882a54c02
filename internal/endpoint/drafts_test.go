package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func awaitAllDelivered(n *sim.Network, mail []*sim.Message) {
	n.Await("the deliveries", 5*minute, func() bool {
		return !slices.ContainsFunc(mail, func(m *sim.Message) bool { return !m.Delivered })
	})
}

// The backup has only drafts, and their ids follow from the old phone's card.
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
