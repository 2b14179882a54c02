package main

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeAsleepCountsTowardsLockingTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slept atomic.Int64
		ctx, extend := lockFlag{LockAfter: time.Hour}.untilLockedBy(t.Context(), func() time.Time { return time.Now().Add(time.Duration(slept.Load())) })
		time.Sleep(50 * time.Minute)
		extend()
		time.Sleep(50 * time.Minute)
		if ctx.Err() != nil {
			t.Fatal("it locked although somebody had joined")
		}
		slept.Store(int64(20 * time.Minute))
		time.Sleep(2 * time.Second)
		if ctx.Err() == nil {
			t.Error("the key is still unlocked after the machine woke")
		}
	})
}
