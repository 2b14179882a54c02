package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// mailBehindAnUnsavedBody has a sender's lost store leave a long text's letter without its body. The next text is saved.
func mailBehindAnUnsavedBody(t *testing.T, liarMends bool) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(from)
	to.Home()[0].Tap().Speak = func(l host.Link, f wire.Frame) {
		if chunks, ok := f.(*wire.Chunks); ok && liarMends && l.Peer() == to.Key {
			chunks.Mending = true
		}
		l.Send(f)
	}
	n.Run(minute)
	to.Kill()
	sim.Thin(from)
	long := from.Send(to, 4*sim.PhotoSize)
	n.Await("the long text's letter to be stored", minute, func() bool { return len(long.Letters) > 0 && len(long.Letters[0].On) == 3 })
	from.Restore(backup)
	next := from.Send(to, 100)
	n.AwaitSaved(2*minute, next)
	to.Start()
	n.AwaitReceived(2*minute, next)
}

func TestSavedMailPassesABodyThatNobodyHas(t *testing.T) { mailBehindAnUnsavedBody(t, false) }

func TestSavedMailPassesABodyThatOnlyALiarIsMending(t *testing.T) { mailBehindAnUnsavedBody(t, true) }
