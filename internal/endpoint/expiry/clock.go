package expiry

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A clock measures messages' lives. It runs with the machine's uptime, so no date in a roster and no
// change of the wall clock moves it. Only for the time that the machine was off must it ask the wall clock (offtime.go).
type clock struct {
	now time.Time

	uptime time.Duration
	boot   string

	// wall is the wall clock as last seen, and lag how far that was behind the roster's time, if it can't be trusted.
	wall time.Time
	lag  time.Duration
	// owed is set from a reboot until the time that the machine was off is counted, or given up.
	owed bool
	// belated is all the time that was counted only after the clock had been read without it.
	belated time.Duration

	// told is the relays' time, less any that the machine has been off since they said it.
	told  time.Time
	claim claim
}

// tolerance is how far a wall clock may be from another time before that means anything.
const tolerance = 5 * time.Minute

// longestOff is the most that a wall clock which is not trusted may count for one reboot.
const longestOff = 31 * 24 * time.Hour

func (c *clock) advance(r host.Reading, rosterTime time.Time) {
	wasOwed := c.owed
	if r.Boot == c.boot && r.Uptime >= c.uptime {
		c.now, c.wall = c.now.Add(r.Uptime-c.uptime), c.wall.Add(r.Uptime-c.uptime)
		c.told = c.told.Add(r.Uptime - c.uptime)
	} else {
		c.owed = true
	}
	c.uptime, c.boot = r.Uptime, r.Boot
	lag := c.lagOf(r.Wall, rosterTime)
	switch {
	case !c.owed:
	case lag != 0 && c.lag == 0:
		return // the reboot reset the wall clock, which may yet be put right
	case lag == 0:
		// If the wall clock was off, it may have been put right meanwhile, by as much.
		c.claim.add(max(r.Wall.Sub(c.wall.Add(c.lag)), 0), wasOwed)
		c.claim.rough = c.claim.rough || c.lag != 0
	case r.Wall.Sub(c.wall) < longestOff:
		c.claim.add(max(r.Wall.Sub(c.wall), 0), wasOwed)
	}
	c.note(r, rosterTime)
}

// lagOf trusts a wall clock that agrees with the roster's time, or that was trusted and has neither gone back nor
// leapt since: then it is the roster's date that is wrong.
func (c *clock) lagOf(wall, rosterTime time.Time) time.Duration {
	lag := rosterTime.Sub(wall)
	steady := c.wall.Sub(wall) < tolerance && wall.Sub(c.wall) < longestOff
	if lag.Abs() < tolerance || lag > 0 && c.lag == 0 && steady {
		return 0
	}
	return lag
}

// note takes the wall clock as it is, and gives up any time that is owed.
func (c *clock) note(r host.Reading, rosterTime time.Time) {
	// Round(0) drops Go's monotonic reading, which would hide a change of the wall clock.
	c.wall, c.lag, c.owed = r.Wall.Round(0), c.lagOf(r.Wall, rosterTime), false
}

func (c *clock) Code(coder *wire.Coder) {
	codeInstant(coder, &c.now)
	codeInstant(coder, &c.wall)
	coder.Count((*int64)(&c.uptime))
	coder.String(&c.boot, 1024)
	ahead, lag := c.lag < 0, int64(c.lag.Abs())
	coder.Count(&lag)
	coder.Flags(&c.owed, &ahead)
	if c.lag = time.Duration(lag); ahead {
		c.lag = -c.lag
	}
	if coder.More() {
		coder.Count((*int64)(&c.belated))
	}
	if !coder.More() {
		c.told = c.wall.Add(c.lag) // releases up to 3.0.0 kept no other
		return
	}
	codeInstant(coder, &c.told)
	c.claim.Code(coder)
}

func codeInstant(coder *wire.Coder, t *time.Time) {
	micros := max(t.UnixMicro(), 0)
	coder.Count(&micros)
	*t = time.UnixMicro(micros)
}
