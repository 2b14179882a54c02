package trust

import "time"

// Now is the wall time, or the floor if that is later or the wall time is not to be believed. So it
// moves on though the clock is reset or turned back.
func (k *Keeper) Now() time.Time {
	now := k.host.Clock()
	k.held.clock.advance(now)
	if k.held.clock.contradicts(now.Wall, k.Roster()) {
		return k.held.clock.floor
	}
	return later(k.held.clock.floor, now.Wall)
}

// Told is the time by the home relays' clocks, less any that the machine has been off since they said it. It is zero
// until they have. This machine's wall clock has no part in it.
func (k *Keeper) Told() time.Time {
	k.held.clock.advance(k.host.Clock())
	return k.held.clock.told
}

// Latest is Now, or the time by the home relays' clocks if that is later.
func (k *Keeper) Latest() time.Time {
	now := k.Now()
	return later(now, k.held.clock.told)
}

// Agreed is the time that dates letters: what two home relays have agreed on since the machine booted, carried
// forward by its uptime. It reports false until they have.
func (k *Keeper) Agreed() (time.Time, bool) {
	told := k.Told()
	return told, !told.IsZero() && !k.held.clock.rebooted
}
