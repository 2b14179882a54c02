package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownPartOfABodyWhoseSenderIsGoneIsShownOrErased(t *testing.T) {
	known.Bug(t, "Part of a long text can stay on a phone unseen", "of a body that no message shows")
	const size = 900_000
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	stored := func() (bytes int) {
		for key, value := range to.Disk.Table() {
			if key[0] == rows.PageTable {
				bytes += len(value)
			}
		}
		return bytes
	}
	sim.Thin(from)
	from.Send(to, size)
	n.Await("part of the body to be stored", 30*minute, func() bool { return stored() > 0 })
	from.Destroy()
	n.PublishCards(from.Revoke())
	n.Run(minute)

	n.Skip(7 * 24 * time.Hour)
	to.Kill()
	to.Start()
	n.Run(5 * minute)
	if stored() > 0 && len(to.Endpoint.Inbox(0, 1)) == 0 {
		t.Errorf("after a week the recipient has %d bytes of a body that no message shows", stored())
	}
}
