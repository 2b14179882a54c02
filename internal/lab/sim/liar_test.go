package sim

import (
	"testing"

	"tideline.example/driftwood/internal/lab/sim/world"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

// An entry relay chooses which of the sender's cards the owners see.
func TestAnOldCardOnAnUploadDoesNotStrandItsSendersMail(t *testing.T) {
	n, from, to := start(t, Config{Cells: 2})
	old := from.Card.Bytes()
	n.ChangeEnroller(true)
	n.Publish()
	n.Run(soon)
	for _, d := range n.Devices {
		n.PublishCards(d.Reissue())
	}
	n.Run(soon)
	tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok {
			if upload, ok := forward.Frame.(*wire.Upload); ok && upload.Opening != nil {
				upload.Opening.Card = old
			}
		}
		return 0
	})
	to.Kill()
	saveAndVanish(n, from, to, 1)
	n.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil })
	n.Publish()
	n.Run(soon)
	n.Settle()
}
