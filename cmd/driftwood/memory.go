package main

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"tideline.example/driftwood/device"
)

// stayThin suits the runtime to a device, whose protocol runs on one thread and whose heap is
// small. The defaults would spend several times as much on caches for each core and on garbage.
func stayThin() {
	runtime.GOMAXPROCS(2)
	debug.SetGCPercent(50)
}

// trimWhenIdle gives memory back to the system after each burst of work. Left alone, the
// runtime takes minutes to, and keeps what a small heap has freed.
func trimWhenIdle(ctx context.Context, d *device.Device) {
	const lull = 5 * time.Second
	trim := time.AfterFunc(lull, debug.FreeOSMemory)
	defer trim.Stop()
	d.WaitStatus(ctx, func(device.Status) bool {
		trim.Reset(lull)
		return false
	})
}
