package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// One owner is down, and a liar denies a saved text. The third brings it as fast as the link allows, which takes far over four minutes.
func TestASavedBodyThatALiarDeniesBesideASilentOwnerKeepsItsPlace(t *testing.T) {
	for _, kbit := range []int{2, 30} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		n.ByCommand = true
		backup := sim.BackUpAndRestart(from)
		to.Kill()
		long := from.Send(to, kbit*1000/8*900)
		n.AwaitSaved(minute, long)
		from.Restore(backup)
		later := from.Send(to, 100)
		n.AwaitSaved(minute, later)
		to.Home()[0].Kill()
		to.Home()[1].Tap().Speak = func(l host.Link, f wire.Frame) {
			if chunks, is := f.(*wire.Chunks); is {
				f = &wire.Chunks{Handle: chunks.Handle}
			}
			l.Send(f)
		}
		sim.Radio(to, kbit, 600*time.Millisecond)
		to.Start()
		n.AwaitReceived(time.Hour, long, later)
		sim.WantInbox(t, to, long, later)
		if in := to.Endpoint.Inbox(0, 1)[0]; in.Late || len(to.Gaps()) > 0 {
			t.Errorf("at %d kbit/s the text is late: %v, and the gaps are %v", kbit, in.Late, to.Gaps())
		}
	}
}
