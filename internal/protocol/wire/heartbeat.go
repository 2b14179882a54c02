package wire

import "time"

// Heartbeat is the period of a relay's Ping to a device that has told it this. It is shorter on a slow
// link, where the device needs longer to check a missing one. A nil Prefer gives the usual period.
func (f *Prefer) Heartbeat() time.Duration {
	if f == nil {
		return Heartbeat
	}
	if f.Resting {
		return 3 * Heartbeat
	}
	return Heartbeat - min(max(f.RetryTimeout*3/2-2*time.Second, 0), 4*time.Second)
}
