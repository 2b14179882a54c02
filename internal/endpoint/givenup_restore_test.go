package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The owners have the text and the file's claim, but the sender hears nothing of that. The restored phone is not sent its notice again.
func TestAGivenUpTextsFileIsSoonLostAtARestoredPhoneToo(t *testing.T) {
	for name, noticeFirst := range map[string]bool{"the text comes first": false, "the notice comes first": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			sim.AwaitDelivered(n, from.Send(to, 100))
			backup := sim.BackUpAndRestart(to)
			from.Unwatched, to.Unwatched, from.Rate = true, true, 20_000
			muted := true
			for _, r := range to.Home() {
				r.Tap().Speak = func(l host.Link, f wire.Frame) {
					switch f.(type) {
					case *wire.Receipts, *wire.Delivered, *wire.ClaimStatus:
						if muted {
							return
						}
					}
					l.Send(f)
				}
			}
			n.Run(minute)
			if noticeFirst {
				to.Kill()
			}
			m := from.SendLongWithFile(to, 50_000, 20<<20)
			n.Run(30 * second)
			m.GiveUp()
			muted = false
			n.Run(minute)
			to.Start()
			isLost := func() bool {
				got := to.Endpoint.Inbox(1, 1)
				return len(got) == 1 && got[0].Attachments[0].State == report.Lost
			}
			n.Await("the file to show as lost", 5*minute, isLost)
			n.Run(minute)
			to.Restore(backup)
			n.Await("it to come again, and show so too", 5*minute, isLost)
		})
	}
}
