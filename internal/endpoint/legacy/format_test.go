package legacy

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestAStoreWithRowsAndNoFormatIsDamagedAndNotNew(t *testing.T) {
	for table, want := range map[byte]byte{rows.SeedTable: 0, pendingTable: Format, rows.OutboxTable: Format, rows.AddresseeTable: FormatWithoutFates} {
		store := envtest.New(t, 1).Store
		record.Put(store, rows.PositionKey(table, 1), &rows.Message{Peer: "bilal"})
		got, salvaged := FormatOf(store), store.Get(rows.Salvaged.Key()) != nil
		if got != want || salvaged != (want != 0) {
			t.Errorf("with table %#x it has format %d, want %d. It is salvaged: %v", table, got, want, salvaged)
		}
	}
}

func TestAnOldMessageWithNoSignOfItsFateIsNotCalledDelivered(t *testing.T) {
	r := envtest.New(t, 1)
	queue(r.Store, 1, "Road north is open")
	r.Store.Put(rows.Salvaged.Key(), []byte{1})
	for _, table := range []byte{pendingTable, textTable, streamTable} {
		deleteAll(r.Store, []byte{table})
	}
	convert(r, r.Store)
	var m rows.Message
	if record.Get(r.Store, rows.PositionKey(rows.OutboxTable, 1), &m); !m.Lost {
		t.Errorf("it is stored as %+v", m)
	}
}

func TestMailThatRelease3WronglyCalledDeliveredIsNotConvertedSo(t *testing.T) {
	for name, damage := range map[string]func(host.Store) Losses{
		"it skipped the upgrade": func(host.Store) Losses { return Losses{} },
		"it lost the progress": func(store host.Store) Losses {
			deleteAll(store, []byte{pendingTable})
			return Losses{Keys: [][]byte{rows.PositionKey(rows.WaitingTable, 1), rows.PositionKey(rows.SealedTable, 1)}}
		},
	} {
		store := envtest.New(t, 1).Store
		queue(store, rows.LoadCounts(store).NextOutbox(), "Road north is open")
		store.Put(record.FormatKey, []byte{FormatWithoutFates})
		Upgrade(store, damage(store))
		if !isEmpty(store, []byte{rows.DeliveredTable}) || FormatOf(store) != rows.Format {
			t.Errorf("%s: the message is in the ledger, or the store is not upgraded", name)
		}
	}
}
