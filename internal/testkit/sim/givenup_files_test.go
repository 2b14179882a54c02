package sim

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
)

// One owner has the text, so it arrives, though its sender gives it up as not saved.
func TestAFileOfATextThatWasGivenUpIsSoonShownAsLost(t *testing.T) {
	for name, noticeFirst := range map[string]bool{"the text comes first": false, "the notice comes first": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := Script(t, Config{Cells: 2})
			AwaitDelivered(n, from.Send(to, 100))
			from.Unwatched, to.Unwatched, from.Rate = true, true, 20_000
			away := to.Home()[1:]
			for _, r := range away {
				r.Kill()
			}
			if noticeFirst {
				to.Kill()
			}
			m := from.send(to, 50_000, []*File{{Size: 20 << 20, name: "film"}})
			n.Within(2*minute, func() bool { return !noticeFirst && len(to.Endpoint.Inbox(1, 1)) == 1 })
			m.GiveUp()
			for _, r := range away {
				r.Start()
			}
			n.Run(minute)
			to.Start()
			n.Run(5 * minute)
			if got := to.Endpoint.Inbox(1, 1); m.Outgoing().State != report.Abandoned || len(got) != 1 || got[0].Attachments[0].State != report.Lost {
				t.Errorf("its sender shows it as %v, and its recipient has %d messages, or still awaits the file", m.Outgoing().State, len(got))
			}
		})
	}
}
