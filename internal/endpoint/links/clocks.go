package links

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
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
	l.detours.noteClock(from)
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

// SecondedClock is the time by two or more relays of any cells: the middle one of their clocks, with the device's own to break a tie.
// So no one clock can move it. Two that are far apart need a third, if the network has another cell.
func (l *Set) SecondedClock() (said time.Time, found bool) {
	const farApart = time.Minute
	byRelay := make(map[roster.Key]time.Time)
	for _, p := range slices.Concat(l.detours.timekeepers, l.ranked) {
		if c := p.clock; !c.time.IsZero() && c.version >= l.env.Roster().Version {
			byRelay[p.relay.Key] = c.time.Add(l.env.Now() - c.at)
		}
	}
	times := slices.SortedFunc(maps.Values(byRelay), time.Time.Compare)
	if len(times) < 2 || (len(times) == 2 && times[1].Sub(times[0]) > farApart && len(l.env.Roster().Cells) > 1) {
		return time.Time{}, false
	}
	if len(times)%2 == 0 {
		times = append(times, l.env.Host.Clock().Wall)
		slices.SortFunc(times, time.Time.Compare)
	}
	return times[len(times)/2], true
}

// SeekClock asks a relay of another cell for the time, through one that the device reaches, unless that was tried lately.
// The path is a detour for no cell's mail.
func (l *Set) SeekClock() {
	carriers := slices.DeleteFunc(slices.Clone(l.ranked), func(p *Path) bool { return !p.direct() || !p.Welcomed() })
	others := slices.DeleteFunc(slices.Clone(l.env.Roster().Cells), func(c roster.Cell) bool { return c.Name == l.env.Home().Name })
	d := l.detours.due("")
	if d == nil || len(carriers) == 0 || len(others) == 0 || l.Queued() {
		return
	}
	cell := others[l.env.Chance.IntN(len(others))]
	if relay := cell.Relays[l.env.Chance.IntN(len(cell.Relays))]; !l.hasPathTo(relay) {
		l.detours.begin(d, l.dial(relay, nil, carriers[d.tries%len(carriers)], host.Route{}))
	}
}

// noteClock keeps the last few detours that have told the time, for after they have closed. One that went only for that ends.
func (ds *detours) noteClock(p *Path) {
	const mostKept = 3
	if p.detour == nil || slices.Contains(ds.timekeepers, p) {
		return
	}
	ds.timekeepers = append(ds.timekeepers[max(len(ds.timekeepers)-mostKept+1, 0):], p)
	if p.detour.cell == "" {
		p.detour.nextAt = ds.env.Now() + timers.DialGrace
		ds.keep(p.detour, 0)
	}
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
