package live

import (
	"sync"
	"time"
)

// A guessedBoot stands in for the uptime where, as in a browser, no clock runs during sleep and sleep looks like a clock
// that was set. A jump of the wall clock counts as sleep for the timers. For the roster's expiry it counts as a
// reboot, after which the device asks the relays what time it is.
type guessedBoot struct {
	mu           sync.Mutex
	id           string
	drift, slept time.Duration
}

// leastJump is more than a browser blurs its clocks by.
const leastJump = 2 * time.Second

// read is given how long the program has been awake, by a clock that cannot be set.
func (b *guessedBoot) read(wall time.Time, awake time.Duration) (uptime time.Duration, id string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	drift := time.Duration(wall.UnixNano()) - awake
	if b.id == "" {
		b.id, b.drift = unknownBoot(), drift
	} else if jump := drift - b.drift; jump.Abs() > leastJump {
		b.id, b.drift, b.slept = unknownBoot(), drift, b.slept+max(jump, 0)
	}
	return awake + b.slept, b.id
}
