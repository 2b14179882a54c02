package outbox

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// ConvertFates fills the ledger of a store in the format of 3.0.0, which recorded a delivery only by deleting the
// message's waiting row. That is proof unless the position is among those that are known to have lost rows. If
// rows may be lost that nobody has named, it also takes an ack. Salvage deals with the messages that have no proof.
func ConvertFates(store host.Store, lost []uint64, unnamed bool) {
	unproved := make(map[uint64]bool)
	for _, table := range []byte{rows.WaitingTable, rows.SealedTable, rows.CancelledTable} {
		record.Each(store, table, func(row, _ []byte) { unproved[record.Number(row)] = true })
	}
	if unnamed {
		lost = append(lost, unacknowledged(store)...)
	}
	for _, pos := range lost {
		if !unproved[pos] {
			store.Put(rows.Salvaged.Key(), []byte{1})
		}
		unproved[pos] = true
	}
	next, end := uint64(1), rows.LoadCounts(store).Outbox()+1
	for key := range record.Rows(store, []byte{rows.OutboxTable}, rows.PositionKey(rows.OutboxTable, end)) {
		end = record.Number(key) + 1 // damage has taken the count
	}
	unproved[end] = true
	for _, pos := range slices.Sorted(maps.Keys(unproved)) {
		ledger{store}.spans().Put(next, min(pos, end)-1)
		next = pos + 1
	}
	copySalts(store)
}

// unacknowledged lists the messages that are newer than the last which their recipient has acknowledged.
func unacknowledged(store host.Store) (positions []uint64) {
	ackedUpTo := make(map[string]uint64)
	for key, addressee := range record.Values[addresseeRow](store, []byte{rows.AddresseeTable}, nil) {
		ackedUpTo[string(key[1:])] = addressee.ackedPos
	}
	for key, row := range record.Values[rows.Message](store, []byte{rows.OutboxTable}, nil) {
		// The upgrade to 3.0.0 gave the field Former to all older mail that was not delivered.
		older := row.LongID == wire.ID{} && !row.Fields.Has(label.Former)
		ended := row.ExpiresMs != 0 || row.Skipped != 0
		if pos := record.Number(key); row.Cancelled || (pos > ackedUpTo[row.Peer] && !older && !ended) {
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
