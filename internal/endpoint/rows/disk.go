package rows

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// Expendable reports whether a running device can go on when damage has cost this row. The store
// keeps the others twice.
func Expendable(key []byte) bool {
	switch key[0] {
	case InboxTable, PageTable, PartTable, SeenTable, GistTable, DeletedTable, FateTable, SealedTable, CarriedTable:
		return true
	}
	return false
}

// MayBeAway reports the other rows that a device can go on without, until their files are put back. They hold
// what its user has written, so they are still kept twice.
func MayBeAway(key []byte) bool { return key[0] == DraftTable || key[0] == UnsentTextTable }

// A Rewind is a way in which a store may have lost what its last run knew. Whoever causes one leaves
// its row, for the device's next start.
type Rewind byte

const (
	Restored Rewind = 'r' // from a backup
	Salvaged Rewind = 's' // from damaged files, so any row may be missing

	Converted Rewind = 'c' // from the first release, whose backups nothing else tells from the latest folder

	Unskipped Rewind = 'u' // a restore or a salvage has been dealt with, but for the inbox's positions
)

// Key names the row that marks a rewind.
func (r Rewind) Key() []byte { return []byte{RewindTable, byte(r)} }

// CopyKey names the sender's own copy of a message's body.
func CopyKey(id proof.MessageID) []byte { return record.Key(CopyTable, id[:]) }

// Take reports whether a rewind is marked, and removes the mark.
func (r Rewind) Take(store host.Store) bool {
	marked := store.Get(r.Key()) != nil
	if marked {
		store.Delete(r.Key())
	}
	return marked
}

// Recount raises each count to the last position in use, after a salvage.
func (v *Counts) Recount() {
	for count, tables := range map[*uint64][]byte{&v.inbox: {InboxTable, DeletedTable, ErasedInboxTable}, &v.outbox: {OutboxTable, ErasedOutboxTable}, &v.gaps: {GapTable}} {
		for _, table := range tables {
			for key := range record.Rows(v.store, []byte{table}, PositionKey(table, *count+1)) {
				*count = record.Number(key)
			}
		}
	}
	record.Put(v.store, []byte{CountsTable}, v)
}

// RememberedIDs is how many deleted messages leave their ids. A deletion drops the id that lies so far back.
const RememberedIDs = 1024

// Missing lists the keys of up to so many messages that the inbox has had, and that are neither there nor
// deleted. It is for a salvage that cannot tell what it has lost, and goes back only to the last skip.
func Missing(store host.Store, most int) (keys [][]byte) {
	counts := LoadCounts(store)
	last := counts.LastMessage()
	present, deleted := make(map[uint64]bool), make(map[uint64]bool)
	for table, set := range map[byte]map[uint64]bool{InboxTable: present, DeletedTable: deleted} {
		record.Each(store, table, func(row, _ []byte) {
			set[record.Number(row)], last = true, max(last, record.Number(row))
		})
	}
	for pos := last; !counts.MayHaveSkipped(pos) && len(keys) < most; pos-- {
		switch {
		case present[pos]:
		case deleted[pos] || deleted[pos+RememberedIDs]:
			deleted[pos] = true
		default:
			keys = append(keys, PositionKey(InboxTable, pos))
		}
	}
	return keys
}
