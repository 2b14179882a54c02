package trust

import (
	"time"
)

// GateTime is the time that gates sending, for a neighbour to compare with its own roster's expiry. Behind says that a
// reboot found the clock behind, so that the true time may be much later.
func (k *Keeper) GateTime() (now time.Time, behind bool) {
	c := &k.held.clock
	c.advance(k.host.Clock())
	now = later(c.effective, c.told)
	if c.toldExpired {
		now = later(now, k.Roster().Expires)
	}
	return now, c.behind
}
