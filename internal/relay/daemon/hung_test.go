package daemon

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/relay/timers"
)

// A frozenDisk holds every commit until it thaws.
type frozenDisk struct {
	kv.Backend
	thawed chan struct{}
}

func (d frozenDisk) Commit([]kv.Write) error { <-d.thawed; return nil }
func (frozenDisk) Close() error              { return nil }

func TestADiskThatHangsIsCalledFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, in := frozenDisk{thawed: make(chan struct{})}, &instance{host: live.New(live.Config{})}
		in.store = kv.New(in.host, disk)
		defer in.close()
		watch := func(d time.Duration) (failing error) {
			for range d / time.Second {
				time.Sleep(time.Second)
				in.host.Do(func() { in.watchDisk(); failing = in.failing() })
			}
			return failing
		}
		if err := watch(2 * timers.HungDisk); err != nil {
			t.Errorf("an idle store: %v", err)
		}
		in.host.Do(func() { in.store.Put([]byte("key"), []byte("value")) })
		if err := watch(2 * timers.HungDisk); !errors.Is(err, errDiskHangs) {
			t.Errorf("a frozen store: %v", err)
		}
		close(disk.thawed)
		if err := watch(time.Second); err != nil {
			t.Errorf("a thawed store: %v", err)
		}
	})
}
