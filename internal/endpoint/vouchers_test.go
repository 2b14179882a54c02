package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The attachment is saved before a restart, and the text's ack overtakes its receipts after it.
func TestAMessageSavedAcrossARestartNamesItsRelays(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	to.SetFetchLimit(1)
	away := n.Confine(to)
	for _, r := range n.Relays {
		r.Kill()
		r.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
			if _, isReceipt := f.(*wire.OldReceipts); !isReceipt {
				l.Send(f)
			}
		}}).Layer
		r.Start()
	}
	m := from.SendFile(to, sim.PhotoSize)
	n.Never("the text was saved", minute, func() bool { return m.Saved })
	from.Kill()
	from.Start()
	away.Heal()
	n.Await("the message to be shown as saved", 5*minute, func() bool { return len(m.Vouchers) >= 2 })
}
