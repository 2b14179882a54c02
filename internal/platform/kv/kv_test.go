package kv_test

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/live"
)

func TestWriteBehindAgreesWithAMap(t *testing.T) {
	backend := new(diskless.Backend)
	kvtest.AgreesWithAMap(t, func() kv.Backend { return backend })
}

// A heldDisk finishes a commit only when the test gives it an outcome.
type heldDisk struct {
	kv.Backend
	outcomes chan error
	mu       sync.Mutex
	commits  [][]kv.Write
	readErr  error
}

func (d *heldDisk) Commit(writes []kv.Write) error {
	if err := <-d.outcomes; err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.commits = append(d.commits, slices.Clone(writes))
	return d.Backend.Commit(writes)
}

func (d *heldDisk) Get(key []byte) ([]byte, error) {
	if d.readErr != nil {
		return nil, d.readErr
	}
	return d.Backend.Get(key)
}

type rig struct {
	*testing.T
	*kv.Store
	host     *live.Host
	disk     *heldDisk
	answered []string
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, host: live.New(live.Config{}), disk: &heldDisk{Backend: new(diskless.Backend), outcomes: make(chan error)}}
		r.Store = kv.New(r.host, r.disk)
		defer r.Close()
		defer r.host.Close()
		defer close(r.disk.outcomes)
		test(r)
	})
}

func (r *rig) turn(f func()) {
	r.host.Do(f)
	synctest.Wait()
}

func (r *rig) put(key string) { r.Put([]byte(key), []byte(key)) }

func (r *rig) sync(name string) { r.Sync(func() { r.answered = append(r.answered, name) }) }

func (r *rig) finishCommit(outcome error, wantAnswered ...string) {
	r.Helper()
	r.disk.outcomes <- outcome
	synctest.Wait()
	r.expect(wantAnswered...)
}

func (r *rig) expect(answered ...string) {
	r.Helper()
	if !slices.Equal(r.answered, answered) {
		r.Fatalf("answered %q, not %q", r.answered, answered)
	}
}

func TestSyncWaitsForEveryEarlierWrite(t *testing.T) {
	withRig(t, func(r *rig) {
		r.turn(func() { r.sync("idle"); r.expect() })
		r.expect("idle")
		r.turn(func() { r.put("a"); r.sync("a") })
		r.turn(func() {
			if r.Get([]byte("a")) == nil || r.Unsynced() == 0 {
				r.Error("the write is not readable, or not counted")
			}
			r.sync("a again") // as for a duplicate: readable, but not yet synced
			r.put("b")
			r.sync("b")
		})
		r.turn(func() { r.put("c"); r.sync("c") })
		r.expect("idle")
		r.finishCommit(nil, "idle", "a", "a again")
		r.finishCommit(nil, "idle", "a", "a again", "b", "c")
		if len(r.disk.commits) != 2 || r.Unsynced() != 0 {
			r.Errorf("%d commits, %d bytes unsynced", len(r.disk.commits), r.Unsynced())
		}
	})
}

func TestAnUnaskedWriteIsCommittedWithinASecondAndOnlyOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.turn(func() { r.put("a") })
		r.turn(func() { r.Delete([]byte("a")) })
		began := time.Now()
		r.finishCommit(nil)
		if writes := r.disk.commits[0]; len(writes) != 1 || writes[0].Value != nil || time.Since(began) > time.Second {
			r.Errorf("after %v: %v", time.Since(began), writes)
		}
	})
}

func TestAPacedStoreWaitsOnlyWhenItIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := live.New(live.Config{})
		store := kv.NewPaced(h, new(diskless.Backend), kv.Pace{Gap: 3 * time.Millisecond})
		defer store.Close()
		defer h.Close()
		var waits []time.Duration
		for _, pause := range []time.Duration{1, 1, 9, 1} {
			began := time.Now()
			h.Do(func() {
				store.Put([]byte("k"), []byte("v"))
				store.Sync(func() { waits = append(waits, time.Since(began)/time.Millisecond) })
			})
			time.Sleep(pause * time.Millisecond)
		}
		h.Do(func() {
			if !slices.Equal(waits, []time.Duration{0, 2, 1, 0}) {
				t.Errorf("waited %d ms", waits)
			}
		})
	})
}

func TestFewSyncsWaitLongerForACommitThanMany(t *testing.T) {
	const gap, longer = 8 * time.Millisecond, 24 * time.Millisecond
	for eachMillisecond, want := range map[int]time.Duration{1: longer, 2: 2 * gap, 10: gap} {
		synctest.Test(t, func(t *testing.T) {
			h := live.New(live.Config{})
			store := kv.NewPaced(h, new(diskless.Backend), kv.Pace{Gap: gap, Longer: func() time.Duration { return longer }})
			defer store.Close()
			defer h.Close()
			commits, longest := make(map[time.Time]bool), time.Duration(0)
			for range 960 {
				began := time.Now()
				h.Do(func() {
					store.Put([]byte("k"), []byte("v"))
					for range eachMillisecond {
						store.Sync(func() { commits[time.Now()], longest = true, max(longest, time.Since(began)) })
					}
				})
				time.Sleep(time.Millisecond)
				synctest.Wait()
			}
			h.Do(func() {
				if most := int(960*time.Millisecond/want) + 1; len(commits) > most || longest > want {
					t.Errorf("with %d a millisecond: %d commits, and a wait of %v; want %d and %v", eachMillisecond, len(commits), longest, most, want)
				}
			})
		})
	}
}

func TestAFailedCommitIsRetriedWithLaterWrites(t *testing.T) {
	withRig(t, func(r *rig) {
		r.turn(func() { r.put("a"); r.sync("a") })
		r.finishCommit(syscall.ENOSPC)
		r.turn(func() {
			if r.Failing() != syscall.ENOSPC || r.Get([]byte("a")) == nil {
				r.Error("the failure is hidden, or the write is")
			}
			r.put("b")
			r.sync("b")
		})
		r.finishCommit(syscall.ENOSPC)
		r.finishCommit(nil, "a", "b")
		if r.Failing() != nil || len(r.disk.commits[0]) != 2 {
			r.Error(r.Failing(), r.disk.commits)
		}
	})
}

func TestWritesThatCancelOutStillAnswerTheirSyncs(t *testing.T) {
	withRig(t, func(r *rig) {
		r.turn(func() { r.put("a"); r.sync("a") })
		r.turn(func() { r.Insert([]byte("b"), []byte("b")); r.sync("b") })
		r.turn(func() { r.Delete([]byte("b")); r.sync("none") })
		r.expect()
		r.finishCommit(nil, "a", "b", "none")
		if len(r.disk.commits) != 1 {
			r.Error(r.disk.commits)
		}
	})
}

// The loop adds Syncs to a batch that is being committed. Run this with -race.
func TestSyncsMayJoinACommitOfNothing(t *testing.T) {
	h := live.New(live.Config{})
	store := kv.New(h, new(diskless.Backend))
	defer store.Close()
	defer h.Close()
	for range 300 {
		key, answered := []byte("k"), false
		h.Do(func() {
			store.Insert(key, key)
			store.Sync(func() { answered = true })
			store.Delete(key)
		})
		for done := false; !done; runtime.Gosched() {
			h.Do(func() { done = answered; store.Sync(func() {}) })
		}
	}
}

func TestAnInsertWhoseCommitFailedIsDeletedAllTheSame(t *testing.T) {
	withRig(t, func(r *rig) {
		r.turn(func() { r.Insert([]byte("a"), []byte("a")); r.sync("a") })
		r.disk.Backend.Commit([]kv.Write{{Key: []byte("a"), Value: []byte("a")}}) // only its sync fails
		r.turn(func() { r.Delete([]byte("a")) })
		r.finishCommit(syscall.EIO)
		r.finishCommit(nil, "a")
		if r.Get([]byte("a")) != nil {
			r.Error("the key came back")
		}
	})
}

func TestDamageStopsTheHostBeforeAWrongAnswerIsActedOn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.disk.readErr = kv.Damaged(errors.New("a flipped bit"))
		r.turn(func() {
			if r.Get([]byte("count")) == nil {
				r.put("count")
				r.sync("count")
			}
		})
		if err := r.Close(); err == nil || !errors.Is(r.host.Err(), kv.ErrDamaged) || len(r.disk.commits) > 0 {
			r.Error(err, r.host.Err(), r.disk.commits)
		}
		r.expect()
	})
}
