package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// queueOffline has a sender write two texts with no link, and backs it up.
func queueOffline(n *sim.Network, from, to *sim.Device) (texts []*sim.Message, backup sim.Backup, cut *sim.Cut) {
	from.Kill()
	cut = n.Confine(from)
	from.Start()
	texts = sim.SendSome(from, to, 2, 100)
	return texts, sim.BackUpAndRestart(from), cut
}

func wantNoRepeat(t *testing.T, n *sim.Network, from, to *sim.Device, backup sim.Backup, text *sim.Message) {
	n.Await("the delivery", 2*minute, func() bool { return text.Delivered })
	next := replace(n, to)
	from.Unwatched, next.Unwatched = true, true
	from.Restore(backup)
	n.Run(5 * minute)
	for _, m := range next.Endpoint.Inbox(0, 9) {
		if n.Marked(m.Body) == text {
			t.Error("the new phone has what the old one had acknowledged")
		}
	}
}

// The texts behind a cancelled one take a segment that the backup knows nothing of.
func TestKnownTextsBehindACancelledOneDoNotComeAgain(t *testing.T) {
	known.Bug(t, "A restored sender can repeat mail to a new phone", "the new phone has")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	texts, backup, cut := queueOffline(n, from, to)
	n.On(from, func() {
		from.Endpoint.Cancel(texts[0].Outgoing().Pos, func(_ endpoint.Outgoing, err error) { n.Must(err) })
	})
	cut.Heal()
	wantNoRepeat(t, n, from, to, backup, texts[1])
}
