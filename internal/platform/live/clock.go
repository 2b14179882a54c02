package live

import (
	"crypto/rand"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// SystemClock reads this machine's clocks.
func SystemClock() host.Reading {
	return host.Reading{Wall: time.Now().Round(0), Uptime: uptime(), Boot: bootID()}
}

// A steadyClock is the runtime's monotonic clock plus the time spent asleep. Reading the uptime
// takes a system call, so it is read only when the wall clock has jumped, as it does after sleep.
type steadyClock struct {
	start       time.Time
	startUptime time.Duration
	drift       time.Duration // of the wall clock from the monotonic one, at the last jump
	slept       time.Duration
	stoppedAt   time.Duration // zero while it runs
}

// stop keeps the clock at one reading for the turn of a link or a timer, which may read it thousands of times.
func (c *steadyClock) stop(now time.Duration) { c.stoppedAt = now }

func (c *steadyClock) resume() { c.stoppedAt = 0 }

func newSteadyClock() steadyClock { return steadyClock{start: time.Now(), startUptime: uptime()} }

// Now implements host.Host.
func (h *Host) Now() time.Duration {
	c := &h.clock
	if c.stoppedAt != 0 {
		return c.stoppedAt
	}
	now := time.Now()
	awake := now.Sub(c.start)
	if drift := time.Duration(now.UnixNano()-c.start.UnixNano()) - awake; (drift - c.drift).Abs() > time.Second/2 {
		c.drift, c.slept = drift, max(c.slept, uptime()-c.startUptime-awake)
		h.timers.armed = false
		h.arm(awake + c.slept)
	}
	return awake + c.slept
}

var processStart = time.Now()

// elapsed measures work and pauses, on the loop or off it.
func elapsed() time.Duration { return time.Since(processStart) }

// unknownBoot makes every start look like a reboot, which is the careful guess.
func unknownBoot() string { return rand.Text() }
