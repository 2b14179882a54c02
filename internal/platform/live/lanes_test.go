package live

import (
	"testing"
	"testing/synctest"

	"tideline.example/driftwood/internal/protocol/host"
)

func TestJobsThatHangHoldUpNoOtherLane(t *testing.T) {
	for free := range host.Lanes {
		synctest.Test(t, func(t *testing.T) {
			h := New(Config{})
			defer h.Close()
			release, ran := make(chan struct{}), false
			defer close(release)
			h.Do(func() {
				for lane := range host.Lanes {
					for i := 0; i < 100 && lane != free; i++ {
						h.InLane(lane, func() { <-release }, nil)
					}
				}
				h.InLane(free, func() {}, func() { ran = true })
			})
			synctest.Wait()
			if !ran {
				t.Errorf("a job of lane %d waits for those of others", free)
			}
		})
	}
}
