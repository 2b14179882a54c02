package expiry

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/envtest"
)

type countedScans struct {
	host.Store
	scans int
}

func (s *countedScans) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	s.scans++
	s.Store.Scan(prefix, from, visit)
}

func TestAStartErasesAllThatIsDueInOnePass(t *testing.T) {
	const count = 1000
	rig, erased := envtest.New(t, 1), 0
	store := &countedScans{Store: rig.Store}
	rig.Store = store
	for pos := range uint64(count) {
		store.Put(key(1, rows.InboxTable, pos), []byte{running})
	}
	New(rig.Env, func(byte, uint64) { erased++ }).Start()
	const forUnshown = 1
	rig.Expect(erased == count && store.scans == forUnshown+1, "it has erased %d in %d scans", erased, store.scans)
}

// syncedClock notes whether the clock's row had been written when a sync was last asked for.
type syncedClock struct {
	host.Store
	synced bool
}

func (s *syncedClock) Sync(done func()) {
	s.synced = s.Get(clockRow) != nil
	s.Store.Sync(done)
}

// A disk that fails a moment later would otherwise leave the next start to trust a wall clock that has jumped since.
func TestAStartStoresTheClockOfItsBootAtOnce(t *testing.T) {
	rig := envtest.New(t, 1)
	store := &syncedClock{Store: rig.Store}
	rig.Store = store
	s := New(rig.Env, nil)
	store.Put(key(s.Now().AddDate(0, 0, 1).UnixMilli(), rows.InboxTable, 1), []byte{running})
	s.Start()
	rig.Expect(store.synced, "the clock waits for some later commit")
}
