package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The cut is too short to end the owners' links. The letters and their acks come behind it, once their recipient's key has ended.
func TestAnOwnerThatMissedLettersSoonCountsTheirLateAcks(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	owners := to.Home()
	to.Kill()
	n.Run(30 * second)
	cut := n.Sever(owners[0], owners[1], owners[2], from, to)
	mail := sim.SendSome(from, to, 3, 100)
	n.AwaitSaved(minute, mail...)
	from.Kill()
	to.Start()
	n.AwaitReceived(minute, mail...)
	n.Run(second)
	to.Destroy()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(second)
	cut.Heal()
	n.Run(45 * second)
	owners[1].Kill()
	from.Start()
	text := from.Send(next, 100)
	n.AwaitReceived(2*minute, text)
	sim.WantInbox(t, next, text)
}
