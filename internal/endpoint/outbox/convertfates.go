package outbox

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// ConvertFates fills the ledger of a store in the format of 3.0.0, which recorded a delivery only by deleting the
// message's waiting row. That is proof in a sound store. In a salvaged one a delivery needs other evidence, and
// Salvage then deals with the messages that have none. Doubted lists positions that are known to have lost their progress.
func ConvertFates(store host.Store, doubted []uint64) {
	unproved := make(map[uint64]bool)
	for _, pos := range doubted {
		unproved[pos] = true
	}
	for _, table := range []byte{rows.WaitingTable, rows.SealedTable, rows.CancelledTable} {
		record.Each(store, table, func(row, _ []byte) { unproved[record.Number(row)] = true })
	}
	if store.Get(rows.Salvaged.Key()) != nil {
		for _, pos := range provedDeliveries(store, unproved) {
			ledger{store}.add(pos)
		}
	} else {
		next := uint64(1)
		for _, pos := range append(slices.Sorted(maps.Keys(unproved)), rows.LoadCounts(store).Outbox()+1) {
			ledger{store}.put(span{next, pos - 1})
			next = pos + 1
		}
	}
	copySalts(store)
}

// provedDeliveries lists the messages of a salvaged store whose delivery some row still shows.
func provedDeliveries(store host.Store, unproved map[uint64]bool) (positions []uint64) {
	ackedUpTo := make(map[string]uint64)
	for key, addressee := range record.Values[addresseeRow](store, []byte{rows.AddresseeTable}, nil) {
		ackedUpTo[string(key[1:])] = addressee.ackedPos
	}
	for key, row := range record.Values[rows.Message](store, []byte{rows.OutboxTable}, nil) {
		pos := record.Number(key)
		if unproved[pos] || row.Cancelled || row.SaltToSend != (letter.Salt{}) {
			continue
		}
		// The upgrade to 3.0.0 gave the field Former to all older mail that was not delivered.
		older := row.LongID == wire.ID{} && !row.Fields.Has(label.Former)
		// A recipient takes a name's texts in order, so her newest ack answers for those before it. It says nothing of files.
		acked := pos <= ackedUpTo[row.Peer] && len(row.Fields.Blobs()) == 0
		ended := row.ExpiresMs != 0 || row.Skipped != 0
		if older || acked || ended {
			positions = append(positions, pos)
		}
	}
	return positions
}

// copySalts lets the waiting messages outlive the loss of their other rows, as far as the disk has room for that.
func copySalts(store host.Store) {
	var waiting []*message
	for key, m := range record.Values[message](store, []byte{rows.WaitingTable}, nil) {
		m.pos, waiting = record.Number(key), append(waiting, m)
	}
	for _, m := range waiting {
		if record.Get(store, rows.PositionKey(rows.OutboxTable, m.pos), &m.row) && store.Take(turnRoom) {
			m.list(store)
		}
	}
}
