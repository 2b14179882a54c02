package endpoint_test

import (
	"maps"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/legacy"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// deliverOneAndQueueOne leaves the sender stopped, and cut off from its relays.
func deliverOneAndQueueOne(n *sim.Network, from, to *sim.Device) (had, owed *sim.Message, heal func()) {
	had = from.Send(to, 100)
	sim.AwaitDelivered(n, had)
	n.Run(second)
	from.Kill()
	cut := n.Confine(from)
	from.Start()
	owed = from.Send(to, 100)
	n.Run(second)
	from.Kill()
	return had, owed, cut.Heal
}

func wantOutbox(t *testing.T, d *sim.Device, want ...report.State) {
	t.Helper()
	var got []report.State
	for pos := range uint64(len(want)) {
		sent, _ := d.Endpoint.Outgoing(pos + 1)
		got = append(got, sent.State)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the outbox is %v, want %v", got, want)
	}
}

// stripFates rewrites the store of a stopped device as release 3.0.0 would have left it.
func stripFates(d *sim.Device) {
	table := d.Disk.Table()
	for key, value := range table {
		if key[0] == rows.OutboxTable {
			var row rows.Message
			record.Read(value, &row)
			row.Delivered, row.SaltToSend = false, letter.Salt{}
			table[key] = wire.Marshal(nil, &row)
		}
	}
	maps.DeleteFunc(table, func(key string, _ []byte) bool { return key[0] == rows.DeliveredTable })
	table[string(record.FormatKey)] = []byte{legacy.FormatWithoutFates}
}

func TestAMessageThatLosesAllItsProgressIsSentAndNotCalledDelivered(t *testing.T) {
	for name, upgraded := range map[string]bool{"written by this release": false, "written by 3.0.0": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			had, owed, heal := deliverOneAndQueueOne(n, from, to)
			if upgraded {
				stripFates(from)
				from.Start()
				n.Run(2 * second)
				wantOutbox(t, from, report.Delivered, report.Queued)
			}
			startSalvaged(from, rows.WaitingTable, rows.SealedTable)
			wantOutbox(t, from, report.Delivered, report.Queued)
			heal()
			n.Settle()
			sim.WantInbox(t, to, had, owed)
		})
	}
}

func TestADamagedStoreOfRelease3CallsDeliveredOnlyWhatItCanProve(t *testing.T) {
	for name, mark := range map[string]func(map[string][]byte){
		"it was salvaged":        func(table map[string][]byte) { table[string(rows.Salvaged.Key())] = []byte{1} },
		"it has lost its format": func(table map[string][]byte) { delete(table, string(record.FormatKey)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			deliverOneAndQueueOne(n, from, to)
			stripFates(from)
			maps.DeleteFunc(from.Disk.Table(), func(key string, _ []byte) bool { return key[0] == rows.WaitingTable || key[0] == rows.SealedTable })
			mark(from.Disk.Table())
			from.Unwatched = true
			from.Start()
			wantOutbox(t, from, report.Delivered, report.Abandoned)
		})
	}
}

func TestTheUpgradeOfADamagedStoreLeavesDeliveredFilesSo(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.SendFile(to, 3000))
	sim.AwaitDelivered(n, from.Send(to, 10_000))
	n.Run(second)
	from.Kill()
	stripFates(from)
	startSalvaged(from)
	wantOutbox(t, from, report.Delivered, report.Delivered)
}
