package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A refusal is believed after one timeout. A liar then answers every letter with another.
func TestFalseRefusalsDoNotKeepASenderSlow(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Delay = 150 * time.Millisecond
	n.AwaitReceived(minute, from.Send(to, 100))
	to.Kill()
	liar, other := to.Home()[0], to.Home()[1]
	liar.Disk.Latency, liar.Delay = time.Microsecond, time.Microsecond
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if back, ok := f.(*wire.Return); ok {
			if receipts, ok := back.Frame.(*wire.OldReceipts); ok {
				f = &wire.Return{Ticket: back.Ticket, Frame: &wire.Refusal{Segment: receipts.Segment, Reason: wire.SenderQuota}}
			}
		}
		l.Send(f)
	})
	n.Run(minute)
	other.Pause()
	sim.AwaitReason(n, wire.SenderQuota, from.Send(to, 100))
	other.Resume()
	n.AwaitSaved(30*second, sim.SendSome(from, to, 300, 100)...) // one a round trip would take 90 s
}
