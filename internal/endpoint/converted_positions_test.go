package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAPositionWhoseMessageTheFirstReleaseDeletedStaysGood(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, sim.SendSome(from, to, 2, 100)[1])
	n.Run(sim.Soon)
	last := to.Endpoint.Inbox(1, 1)[0]
	to.Kill()
	table := to.Disk.Table()
	delete(table, string(rows.PositionKey(rows.InboxTable, last.Pos)))
	delete(table, string([]byte{rows.HistoryTable}))
	table[string(rows.Converted.Key())] = []byte{1}
	to.Unwatched = true
	to.Start()
	sim.AwaitDelivered(n, from.Send(to, 100))
	if err := to.Endpoint.CheckPosition(last.Pos, last.ID); err != nil {
		t.Error(err)
	}
	if to.Endpoint.CheckPosition(last.Pos+1, last.ID) == nil {
		t.Error("a position that only a later folder can have used passes too")
	}
}
