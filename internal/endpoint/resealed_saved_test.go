package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Two stores each seal a file anew for a replacement, and a restore brings back the first of those sealings.
// The owners hold its letter, so it is not uploaded again. The ledger must still judge "saved" by it.
func TestARestoreBringsBackAnEarlierSealing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	file := from.SendFile(to, 3000)
	n.AwaitSaved(minute, file)
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if offer, isClaim := f.(*wire.OldOfferClaim); !isClaim || offer.Claim.ToKey == to.Card.KeyID() {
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
	n.Await("the file to be saved", minute, func() bool { return file.Outgoing().State == endpoint.Saved })
}
