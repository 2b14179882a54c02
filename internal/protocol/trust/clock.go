package trust

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// slack is how far honest clocks may differ before it matters.
const slack = time.Minute

// A clock is the time that gates sending (rule 4). A wall clock that is turned back does not turn
// it back, and one that was ahead can spoil no more than the roster of that moment.
type clock struct {
	// floor comes from signed issue times and measured running time alone, and outlasts rosters.
	floor time.Time
	// effective is the floor, raised by every wall time seen under the current roster. Once it
	// has passed the expiry, the roster stays expired unless relays say otherwise.
	effective time.Time
	// beforeJump is what effective would be, but for a wall time that jumped past the expiry. It is zero if none has.
	beforeJump time.Time
	// told is the time by the home relays' clocks, which a slow clock here cannot put back. It is zero until they say.
	told time.Time
	// expires is the current roster's, and is not stored.
	expires time.Time

	// All were last moved at this reading.
	uptime time.Duration
	boot   string

	// A machine cannot measure how long it was switched off. Relays' answers clear these (time.go).
	rebooted    bool // or is new, and no two home relays have since agreed on the time
	behind      bool // the reboot found the wall clock behind, so it tells nothing
	toldExpired bool // relays say that the roster has expired, whatever the clocks here say
}

func startClock(r *roster.Roster, now host.Reading) clock {
	c := clock{floor: r.Issued, effective: r.Issued, expires: r.Expires, uptime: now.Uptime, boot: now.Boot, rebooted: true}
	c.advance(now)
	return c
}

func (c *clock) advance(now host.Reading) {
	if now.Boot == c.boot && now.Uptime >= c.uptime {
		for _, t := range []*time.Time{&c.floor, &c.effective, &c.beforeJump, &c.told} {
			if !t.IsZero() {
				*t = t.Add(now.Uptime - c.uptime)
			}
		}
	} else {
		// The new uptime is not added: the state may come from another machine, or a backup.
		c.rebooted = true
		c.behind = c.behind || now.Wall.Before(c.effective.Add(-slack))
	}
	c.uptime, c.boot = now.Uptime, now.Boot
	if c.effective.Before(c.expires) && !now.Wall.Before(c.expires) {
		c.beforeJump = c.effective
	}
	// Round(0) drops Go's monotonic reading, which would hide a change of the wall clock.
	c.effective = later(c.effective, now.Wall.Round(0))
}

// adopt moves an advanced clock on to the next roster.
func (c *clock) adopt(old, next *roster.Roster, now host.Reading) {
	if newEpoch(old, next) {
		c.floor, c.effective = next.Issued, next.Issued
	}
	c.expires, c.beforeJump = next.Expires, time.Time{}
	c.floor = later(c.floor, next.Issued)
	// The floor lags by the moments that a roster takes to arrive. A lead that small is kept, so
	// that a clock which was turned back gains nothing. A larger one may be a glitch, and goes.
	if lead := c.effective.Sub(c.floor); lead < 0 || lead > min(slack, next.Expires.Sub(next.Issued)/4) {
		c.effective = c.floor
	}
	c.hearAs(*c, newEpoch(old, next))
	c.advance(now)
}

// catchUp takes the later time of two clocks that are at the same roster and reading, and the doubts of both.
func (c *clock) catchUp(other clock) {
	if other.effective.After(c.effective) {
		c.effective, c.beforeJump = other.effective, other.beforeJump
	}
	c.floor, c.told = later(c.floor, other.floor), later(c.told, other.told)
	c.rebooted, c.behind, c.toldExpired = c.rebooted || other.rebooted, c.behind || other.behind, c.toldExpired || other.toldExpired
}

// newEpoch reports whether a roster disowns the dates of those before it.
func newEpoch(old, next *roster.Roster) bool {
	return next.Version/roster.Window != old.Version/roster.Window || next.ClockEpoch != old.ClockEpoch
}

// hearAs carries what relays have said over to the next roster, which may have expired too. Their time
// rests on the rosters' dates, so it ends with an epoch.
func (c *clock) hearAs(old clock, newEpoch bool) {
	c.rebooted, c.behind, c.toldExpired = old.rebooted || old.toldExpired || newEpoch, old.behind, false
	c.told = old.told.Add(c.uptime - old.uptime)
	if newEpoch || old.told.IsZero() {
		c.told = time.Time{}
	}
}

func (c *clock) expired(r *roster.Roster) bool {
	return c.toldExpired || c.left(r) <= 0
}

// takeBackGlitch undoes an expiry that only a wrong clock caused, here or at the home relays, once relays call
// the roster current. They must have been asked well after that expiry. Otherwise a delayed answer and a clock
// that was turned back could undo a true one. Another cell can undo only a jump past the expiry.
func (c *clock) takeBackGlitch(r *roster.Roster, wall time.Time, age time.Duration, atHome bool) {
	if !atHome && c.beforeJump.IsZero() {
		return
	}
	askedAfterExpiry := func(t time.Time) bool { return t.Add(-age - slack).After(r.Expires) }
	if atHome && askedAfterExpiry(c.told) {
		c.told, c.rebooted = time.Time{}, true
	}
	// The floor is behind the true time by however long the roster took to arrive. A wall clock that is well
	// behind even the floor can't say how long that was, so the home relays must have said it.
	if wall.Before(c.floor.Add(-slack)) && c.rebooted {
		return
	}
	believed := wall.Round(0)
	if believed.Before(c.floor) {
		believed = c.floor.Add(slack) // the clock may be right, if the signer's was fast
	}
	believed = later(believed, c.beforeJump)
	if askedAfterExpiry(c.effective) && believed.Before(r.Expires) {
		c.effective, c.beforeJump = believed, time.Time{}
	}
}

// An expiry is stored this long beforehand, or a power cut just after it could undo it. No
// reboot is quicker, so a clock that was stored in these last moments has expired by the next boot.
const lastMoments = 2 * time.Second

func (c *clock) left(r *roster.Roster) time.Duration {
	return r.Expires.Sub(later(c.effective, c.told))
}

func (c *clock) expiring(r *roster.Roster) bool { return c.left(r) <= lastMoments }

// resume advances a clock that was stored.
func (c *clock) resume(r *roster.Roster, now host.Reading) {
	c.expires = r.Expires
	for _, t := range []*time.Time{&c.effective, &c.beforeJump, &c.told} {
		if now.Boot != c.boot && r.Expires.Sub(*t) <= lastMoments {
			*t = later(*t, r.Expires)
		}
	}
	c.advance(now)
}

// contradicts reports a wall time that is not to be believed: one before a signed date, one
// that has come back from beyond the expiry, or one that is years ahead.
func (c *clock) contradicts(wall time.Time, r *roster.Roster) bool {
	const behind, ahead = 5 * slack, 5 * 365 * 24 * time.Hour
	return c.floor.Sub(wall) > behind || wall.Sub(c.floor) > ahead ||
		c.expired(r) && r.Expires.Sub(wall) > behind
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (c *clock) Code(coder *wire.Coder) {
	codeInstant(coder, &c.floor)
	codeInstant(coder, &c.effective)
	coder.Count((*int64)(&c.uptime))
	coder.String(&c.boot, 1024)
	coder.Flags(&c.behind, &c.rebooted, &c.toldExpired)
}

// codeInstant keeps fractions of a second, or each restart would set the floor back a little.
func codeInstant(c *wire.Coder, t *time.Time) {
	micros := max(t.UnixMicro(), 0)
	c.Count(&micros)
	if micros > 0 {
		*t = time.UnixMicro(micros)
	}
}
