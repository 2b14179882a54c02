package expiry

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A clock measures messages' lives. It runs with the machine's uptime, so no date in a roster and no
// change of the wall clock moves it. Only for the time that the machine was off must it ask the wall clock.
type clock struct {
	now time.Time

	uptime time.Duration
	boot   string

	// wall is the wall clock as last seen, and standing how that compared with the roster's time.
	wall     time.Time
	standing standing
	// owed is set from a reboot until the time that the machine was off is counted, or given up.
	owed bool
}

type standing uint8

const (
	plausible standing = iota
	behind
	ahead
)

// tolerance is how far a wall clock may be from another time before that means anything.
const tolerance = 5 * time.Minute

func standingOf(wall, rosterTime time.Time) standing {
	switch gap := wall.Sub(rosterTime); {
	case gap < -tolerance:
		return behind
	case gap > tolerance:
		return ahead
	}
	return plausible
}

func (c *clock) advance(r host.Reading, s standing) {
	if r.Boot == c.boot && r.Uptime >= c.uptime {
		c.now, c.wall = c.now.Add(r.Uptime-c.uptime), c.wall.Add(r.Uptime-c.uptime)
	} else {
		c.owed = true
	}
	c.uptime, c.boot = r.Uptime, r.Boot
	if c.owed && s != plausible && c.standing == plausible {
		return // the reboot reset the wall clock, which may yet be put right
	}
	// Two readings that differ in their standing differ by more than the time between them.
	if c.owed && s == c.standing {
		c.now = c.now.Add(max(r.Wall.Sub(c.wall), 0))
	}
	c.note(r, s)
}

// note takes the wall clock as it is, and gives up any time that is owed.
func (c *clock) note(r host.Reading, s standing) {
	// Round(0) drops Go's monotonic reading, which would hide a change of the wall clock.
	c.wall, c.standing, c.owed = r.Wall.Round(0), s, false
}

func (c *clock) Code(coder *wire.Coder) {
	for _, t := range []*time.Time{&c.now, &c.wall} {
		micros := max(t.UnixMicro(), 0)
		coder.Count(&micros)
		*t = time.UnixMicro(micros)
	}
	coder.Count((*int64)(&c.uptime))
	coder.String(&c.boot, 1024)
	wire.Int(coder, &c.standing, ahead)
	coder.Flags(&c.owed)
}
