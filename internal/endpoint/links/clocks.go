package links

import (
	"slices"
	"time"
)

// A clock is a relay's, as of its latest Welcome.
type clock struct {
	time    time.Time
	at      time.Duration
	version uint64 // of the relay's roster, whose date may have moved it
}

// takeClock tells the keeper the time by each home relay (rule 4).
func (l *Set) takeClock(from *Path, said time.Time) {
	now := l.env.Now()
	from.clock = clock{said, now, l.env.Keeper.PeerVersion(from.link)}
	var times []time.Time
	for _, p := range l.ranked {
		if c := p.clock; p.AtHome() && !c.time.IsZero() && c.version >= l.env.Roster().Version {
			times = append(times, c.time.Add(now-c.at))
		}
	}
	l.env.Keeper.HeardClocks(times)
}

// AskTheTime asks the home relays that have taken the device's roster since they last said the time, if that is not known.
// A new root or epoch makes the device forget it, and an open link would never say it again.
func (l *Set) AskTheTime() {
	if _, known := l.env.Keeper.Agreed(); known {
		return
	}
	held := l.env.Roster().Version
	for _, p := range l.ranked {
		if p.AtHome() && p.clock.version < held && l.env.Keeper.PeerVersion(p.link) >= held {
			p.ask()
		}
	}
}

// SecondedClock is the latest time on which two relays of any cells agree, within some slack.
func (l *Set) SecondedClock(slack time.Duration) (said time.Time, found bool) {
	var times []time.Time
	for _, p := range l.ranked {
		if p.Welcomed() {
			times = append(times, p.clock.time.Add(l.env.Now()-p.clock.at))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for i := 1; i < len(times); i++ {
		if times[i].Sub(times[i-1]) <= slack {
			said, found = times[i], true
		}
	}
	return said, found
}

// ClockOffset is how far the middle one of the relays' clocks is ahead of the device's, which may have been set since they spoke.
func (l *Set) ClockOffset() time.Duration {
	var offsets []time.Duration
	for _, p := range l.ranked {
		if p.Welcomed() {
			relays := p.clock.time.Add(l.env.Now() - p.clock.at)
			offsets = append(offsets, relays.Sub(l.env.Host.Clock().Wall).Round(time.Second))
		}
	}
	slices.Sort(offsets)
	if len(offsets) == 0 {
		return 0
	}
	return offsets[len(offsets)/2]
}
