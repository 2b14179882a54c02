package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// All that is left of the first copy is its id, which a thief could have used too.
func TestKnownATextThatTheLastReleaseSentDoesNotComeAgainOnceDeleted(t *testing.T) {
	known.Bug(t, "Going back to 2.0.0 can hold up or repeat queued mail", "the deleted text has come again")
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Unwatched, from.Unwatched = true, true
	cut := n.Confine(from)
	m := from.Send(to, 100)
	n.Run(second)
	out := m.Outgoing()
	from.Kill()
	cut.Heal()
	sendBare(n, to, m, out, m.Body())
	first := to.Endpoint.Inbox(0, 9)[0]
	n.On(to, func() { to.Endpoint.Delete(first.Pos, func(bool) {}) })
	from.Start()
	n.Run(minute)
	if len(to.Endpoint.Inbox(0, 9)) != 0 {
		t.Error("the deleted text has come again")
	}
}

// Relays of 2.0.0 skip the frame that hands acks on. Here it is dropped before it reaches them.
func TestKnownACellThatIsRetiredOntoTheLastReleaseRepeatsNoFile(t *testing.T) {
	known.Bug(t, "A cell that is retired onto relays of 2.0.0 can repeat files", "the inbox of .* is")
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	for _, r := range to.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, skipped := f.(*wire.KeptClaimAcks); !skipped {
				l.Send(f)
			}
		}
	}
	sim.AwaitSettled(n)
	to.Kill()
	takeWhileAway(n, from, to, from.SendFile(to, 3000))
	retireHome(n, to)
	next := replace(n, to)
	n.Settle()
	sim.WantInbox(t, next)
}
