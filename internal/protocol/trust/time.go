package trust

import (
	"slices"
	"time"
)

// What relays say of the time. A machine cannot measure how long it was switched off, and its wall
// clock may be wrong either way, so its home relays say the time, and freshness proofs whether the roster
// has expired (rule 4).

// HeardClocks takes the time by each home relay that has said it. Only what two of them say counts, and the
// time is known once two agree.
func (k *Keeper) HeardClocks(times []time.Time) {
	if len(times) < 2 {
		return
	}
	c := &k.held.clock
	c.advance(k.host.Clock())
	slices.SortFunc(times, time.Time.Compare)
	was := c.told
	c.told = later(c.told, times[len(times)-2])
	if c.told.Sub(times[1]) > slack { // less may only be an answer's delay
		c.told = times[1]
	}
	for i, t := range times[1:] {
		c.rebooted = c.rebooted && t.Sub(times[i]) > slack
	}
	k.dirty = k.dirty || c.told.Sub(was).Abs() > slack
	k.Gate()
	k.persist()
	k.schedule()
}

// Heard records that two relays call the roster current while the device has a good freshness proof (rule 6).
// They were asked so long ago, and may be of the home cell.
func (k *Keeper) Heard(age time.Duration, atHome bool) {
	c, now := &k.held.clock, k.host.Clock()
	c.advance(now)
	c.behind = false
	c.takeBackGlitch(k.Roster(), now.Wall, age, atHome)
	k.HeardOfExpiry(false)
}

// HeardOfExpiry records what two relays of one cell say of the roster's expiry.
func (k *Keeper) HeardOfExpiry(expired bool) {
	k.held.clock.toldExpired = expired
	k.Gate()
}

// HeardRumourOfExpiry records that two relays of another cell call the roster expired. That outweighs a clock
// which nobody has confirmed.
func (k *Keeper) HeardRumourOfExpiry() {
	c := &k.held.clock
	c.behind = c.behind || c.rebooted
	k.Gate()
}

// Time is what a relay tells devices. Unlike the gate, it forgets a wall clock that was ahead and has
// been put right, or two such glitches in one cell would stop its devices until the next roster.
func (k *Keeper) Time() time.Time {
	c, now := &k.held.clock, k.host.Clock()
	c.advance(now)
	return later(c.floor, now.Wall)
}

// SeemsExpired reports whether the roster has expired by that time.
func (k *Keeper) SeemsExpired() bool { return !k.Time().Before(k.Roster().Expires) }
