package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The claims leave the old owners while the letter still waits there, and reach the new ones after its ack has deleted it.
func TestAFilesKeyMovesThoughItsTextIsTakenAheadOfItsClaim(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup, old := sim.BackUpAndRestart(to), to.Home()
	to.SetFetchLimit(5000)
	for _, r := range old {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			switch f.(type) {
			case *wire.Deliver:
			case *wire.ClaimManifest:
				n.After(2*second, func() { r.Do(func() { l.Send(f) }) })
			default:
				l.Send(f)
			}
		}
	}
	m := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	n.Run(minute)
	from.Destroy()
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	n.AwaitReceived(minute, m)
	n.Await("the move to end", 2*minute, n.Settled)
	for _, r := range old {
		r.Destroy()
	}
	to.Restore(backup)
	n.Await("the saved file", 2*minute, func() bool { return to.HasFiles(m) })
}
