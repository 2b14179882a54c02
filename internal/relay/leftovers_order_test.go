package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The first text is saved by a liar and an honest owner, and the third has missed it.
func TestARecoveryTakesNoLetterUnmarkedAheadOfOneThatALiarHides(t *testing.T) {
	for _, isMended := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		backup, home := to.Backup(), to.Home()
		to.Kill()
		cut := n.Sever(home[2], home[0], home[1], from)
		l := leftMail{Network: n, from: from, lost: to, backup: backup, messages: sim.SendSome(from, to, 2, 100)}
		n.AwaitSaved(minute, l.messages...)
		from.Destroy()
		sim.Tally(n, func(source, _ *world.Node, f wire.Frame) int {
			if page, is := f.(*wire.Leftovers); is && source == home[0].Node && page.After == (wire.Bookmark{}) {
				page.Letters = page.Letters[1:]
			}
			return 0
		})
		l.next = replaced(n, to)
		l.next.Unwatched = true
		if isMended {
			n.After(5*second, cut.Heal)
			l.expect(t, report.Recovered{Taken: 2}, nil)
		} else if l.expect(t, report.Recovered{Taken: 1, Unconfirmed: 1}, nil); !l.next.Endpoint.Inbox(0, 1)[0].OrderUnknown {
			t.Error("the second text is not marked")
		}
	}
}
