package legacy

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
)

const (
	// Format is that of the stores of releases 1.0.0 to 2.1.0.
	Format = 1
	// FormatWithoutFates is that of 3.0.0, and of what Convert leaves.
	FormatWithoutFates = 2
)

// firstTables are all that a store can have before its device has first run, and given it a format.
var firstTables = []byte{rows.RewindTable, rows.SeedTable, rows.TreeTable, rows.SkippedKeyTable, rows.CalendarTable, rows.SecretsMarkTable}

// FormatOf returns a store's format, or zero if it has never been used. Only damage takes that row from one that has.
// Such a store is marked as salvaged, and is given the earliest format that has such rows.
func FormatOf(store host.Store) (format byte) {
	if stored := store.Get(record.FormatKey); stored != nil {
		return stored[0]
	}
	for table := byte(1); table < 0xff; table++ {
		if slices.Contains(firstTables, table) || isEmpty(store, []byte{table}) {
			continue
		}
		format = Format
		if table >= rows.WaitingTable { // no release before 3.0.0 had such a table
			format = FormatWithoutFates
		}
	}
	if hasFates(store) {
		format = rows.Format
	}
	if format != 0 {
		store.Put(rows.Salvaged.Key(), []byte{1})
		store.Put(record.FormatKey, []byte{format})
	}
	return format
}

func hasFates(store host.Store) bool {
	for _, m := range record.Values[rows.Message](store, []byte{rows.OutboxTable}, nil) {
		if m.Delivered || m.SaltToSend != (letter.Salt{}) {
			return true
		}
	}
	return !isEmpty(store, []byte{rows.DeliveredTable})
}

// Losses are what a store has reported of the damage that it has been through.
type Losses struct {
	Keys    [][]byte
	Unnamed bool // other rows may be gone too
}

// Upgrade gives today's format to a new store or to one of 3.0.0, and leaves any other as it is. It writes
// only a few rows unless the disk has room for more.
func Upgrade(store host.Store, lost Losses) {
	switch FormatOf(store) {
	case FormatWithoutFates:
		convertFates(store, lost)
		fallthrough
	case 0:
		store.Put(record.FormatKey, []byte{rows.Format})
	}
}

func convertFates(store host.Store, lost Losses) {
	var doubted []uint64
	for _, key := range lost.Keys {
		// Release 3.0.0 sent a message again if either of these rows was left.
		isItsLetter := func(other []byte) bool { return other[0] == rows.SealedTable && slices.Equal(other[1:], key[1:]) }
		if key[0] == rows.WaitingTable && slices.ContainsFunc(lost.Keys, isItsLetter) {
			doubted = append(doubted, record.Number(key))
		}
	}
	// Release 3.0.0 did not convert an old store that had lost its format, and so never sent the mail in these tables.
	for _, table := range []byte{pendingTable, enclosureTable} {
		record.Each(store, table, func(row, _ []byte) { doubted = append(doubted, record.Number(row)) })
	}
	outbox.ConvertFates(store, doubted, lost.Unnamed || store.Get(rows.Salvaged.Key()) != nil)
}
