package legacy

import (
	"crypto/rand"
	"maps"
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func convert(r *envtest.Rig, store host.Store) (needs int64) {
	return Convert(store, Device{Key: r.Env.Identity.Key, Random: func(p []byte) { rand.Read(p) }})
}

func TestEachBlobsHoldersAreCountedAgain(t *testing.T) {
	r := envtest.New(t, 1)
	blobs := shelf.Open(r.Env)
	sealed, draft := blobs.Seal([]byte("x"))
	blobs.Hold(sealed.Blob) // once, as 2.0.0 counted all that follow
	draft.Close()
	file := label.Attachment{Name: "tiny", Secret: blob.Secret{Blob: sealed.Blob}}
	once, twice := label.Fields{label.Attach([]label.Attachment{file})}, label.Fields{label.Attach([]label.Attachment{file, file})}
	record.Put(r.Store, rows.PositionKey(rows.OutboxTable, 1), &rows.Message{Fields: twice}) // which the outbox holds once
	record.Put(r.Store, rows.PositionKey(rows.OutboxTable, 2), &rows.Message{Fields: once, Cancelled: true})
	record.Put(r.Store, rows.PositionKey(rows.InboxTable, 1), &rows.Message{Fields: twice})
	record.Put(r.Store, rows.PositionKey(rows.InboxTable, 2), &rows.Message{Fields: once, Skipped: 1})
	convert(r, r.Store)
	for holders := 4; holders > 0; holders-- {
		if !blobs.Whole(sealed.Blob) {
			t.Fatalf("the file is gone, and %d still hold it", holders)
		}
		blobs.Release(sealed.Blob)
	}
	if blobs.Whole(sealed.Blob) {
		t.Error("the file outlasts its messages")
	}
}

// queue writes an old store's rows for a text that waits.
func queue(store host.Store, pos uint64, text string) {
	record.Put(store, rows.PositionKey(rows.OutboxTable, pos), &rows.Message{ID: messageID{byte(pos)}, Peer: "bilal", Size: len(text), Last: pos})
	store.Put(rows.PositionKey(pendingTable, pos), []byte{1})
	store.Put(textKey("bilal", pos), []byte(text))
	record.Put(store, record.Key(streamTable, "bilal"), &streamRow{numbered: pos})
}

func contents(store host.Store) map[string]string {
	all := make(map[string]string)
	store.Scan(nil, nil, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

type fullStore struct{ host.Store }

func (fullStore) Take(int64) bool { return false }

func TestAConversionWithoutRoomWritesNothing(t *testing.T) {
	r := envtest.New(t, 1)
	queue(r.Store, 1, "Road north is open")
	before := contents(r.Store)
	if needs := convert(r, fullStore{r.Store}); needs == 0 || !maps.Equal(before, contents(r.Store)) {
		t.Errorf("it needs %d bytes, or has written", needs)
	}
}

func TestADamagedOutboxIsConvertedAsFarAsItIsLeft(t *testing.T) {
	r := envtest.New(t, 1)
	for pos := range uint64(3) {
		queue(r.Store, pos+1, "Road north is open")
	}
	r.Store.Put(rows.Salvaged.Key(), []byte{1})
	r.Store.Delete(rows.PositionKey(pendingTable, 1))
	r.Store.Delete(textKey("bilal", 2))
	convert(r, r.Store)
	for pos, waits := range map[uint64]bool{1: true, 2: false, 3: true} {
		var m rows.Message
		record.Get(r.Store, rows.PositionKey(rows.OutboxTable, pos), &m)
		if waiting := r.Store.Get(rows.PositionKey(rows.WaitingTable, pos)) != nil; waiting != waits || m.Lost == waits {
			t.Errorf("message %d is %+v, and waits: %v", pos, m, waiting)
		}
	}
}

func TestEveryCopyOfAStoreGivesAMessageTheSameID(t *testing.T) {
	r := envtest.New(t, 1)
	queue(r.Store, 1, "Road north is open")
	backup := contents(r.Store)
	convert(r, r.Store)
	first := contents(r.Store)

	deleteAll(r.Store, nil)
	for key, value := range backup {
		r.Store.Put([]byte(key), []byte(value))
	}
	convert(r, r.Store)
	row := rows.PositionKey(rows.WaitingTable, 1)
	if again := string(r.Store.Get(row)); again == "" || again != first[string(row)] {
		t.Errorf("the message waits as %x, and waited as %x", again, first[string(row)])
	}
}
