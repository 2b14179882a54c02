package sim

import "testing"

// Relays that forgot the mark would ask the sender for its old mail, and the recipient would
// take that again, behind newer mail.
func TestRestoringBothEndsRepeatsNothingFromARecentConversation(t *testing.T) {
	n, from, to := start(t, Config{Cells: 2})
	awaitDelivered(n, from.Send(to, 100))
	away := n.Confine(to)
	old := from.Send(to, 100)
	n.AwaitSaved(soon, old)
	n.Run(2 * second)
	sender, recipient := from.Backup(), to.Backup()
	away.Heal()
	awaitDelivered(n, old)
	from.CutPower()
	from.Start()
	awaitDelivered(n, from.Send(to, 100))

	to.Restore(recipient)
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(soon)
	read := len(to.inbox)
	from.Restore(sender)
	if n.Run(minute); len(to.inbox) != read {
		t.Errorf("old mail came after new: %v", to.inbox)
	}
}
