package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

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
func TestAnEndnoteCoversOnlyTheMailOfItsOwnStore(t *testing.T) {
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

// An endnote speaks for letters. The acks of the claims that were made for the phone between have other ids.
func TestKnownARestoredSenderRepeatsNoFileAfterTwoReplacements(t *testing.T) {
	known.Bug(t, "A restored sender can repeat mail to a new phone", "the inbox of .* is")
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
