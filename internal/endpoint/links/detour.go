package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// A detour is a path for the mail of one cell that no ranked path reaches. It goes to a relay of
// that cell, or of a third one. It carries nothing else, and lasts while it is useful.
type detour struct {
	cell   string
	path   *Path // nil between tries
	tries  int
	nextAt time.Duration
	expiry host.Alarm
}

// mostDetours bounds what a device whose own relays reach nobody spends on detours.
const mostDetours = 3

// detours keeps a device's detours, and decides when each is tried.
type detours struct {
	env       *env.Env
	crowd     *crowd
	dial      func(roster.Relay) *Path // nil if the relay has a path already
	dialGrace func() time.Duration
	close     func(...*Path)

	byCell map[string]*detour
	paths  []*Path

	timekeepers []*Path // see noteClock
}

// Ways lists the paths for mail to a cell, the best first. The caller must not change or keep the list.
func (l *Set) Ways(cell string) []*Path {
	if p := l.detours.to(cell); p != nil {
		return append([]*Path{p}, l.ranked...)
	}
	return l.ranked
}

// Detour looks for another way to a cell that has answered through no path, unless one was tried lately.
func (l *Set) Detour(cell *roster.Cell) { l.detours.open(cell) }

func (l *Set) dialDetour(relay roster.Relay) *Path {
	if l.hasPathTo(relay) {
		return nil
	}
	return l.dial(relay, nil, nil, host.Route{Limit: l.dialLimit()})
}

// to is the detour's path for a cell, once its relay has welcomed the device, or nil.
func (ds *detours) to(cell string) *Path {
	if d := ds.byCell[cell]; d != nil && d.path != nil && d.path.Welcomed() {
		return d.path
	}
	return nil
}

// list has every detour's path, open or not. The caller must not change or keep it.
func (ds *detours) list() []*Path { return ds.paths }

// due returns a cell's detour if it may be tried now, or nil.
func (ds *detours) due(cell string) *detour {
	d := ds.byCell[cell]
	if d == nil {
		// The devices of a cell all meet a cut at once, and must not all dial at once.
		d = &detour{cell: cell, nextAt: ds.env.Now() + ds.crowd.spread(0)}
		ds.byCell[cell] = d
	}
	if d.path != nil || ds.env.Now() < d.nextAt || len(ds.paths) == mostDetours {
		return nil
	}
	return d
}

func (ds *detours) open(cell *roster.Cell) {
	d := ds.due(cell.Name)
	if d == nil || cell.Name == ds.env.Home().Name {
		return
	}
	through := *cell
	thirds := slices.DeleteFunc(slices.Clone(ds.env.Roster().Cells), func(c roster.Cell) bool { return c.Name == cell.Name || c.Name == ds.env.Home().Name })
	if d.tries%2 == 1 && len(thirds) > 0 {
		through = thirds[ds.env.Chance.IntN(len(thirds))]
	}
	relay := through.Relays[ds.env.Chance.IntN(len(through.Relays))]
	if p := ds.dial(relay); p != nil {
		ds.begin(d, p)
	}
}

func (ds *detours) begin(d *detour, p *Path) {
	d.path, p.detour = p, d
	ds.paths = append(ds.paths, d.path)
	trial := timers.DetourTrial + ds.dialGrace()
	d.nextAt = ds.env.Now() + pace.Backoff(trial, d.tries/2, timers.SlowestDetour)
	d.tries++
	ds.keep(d, trial)
}

func (ds *detours) keep(d *detour, life time.Duration) {
	ds.env.After(&d.expiry, life, func() { ds.close(d.path) })
}

// answered keeps a detour that has been useful.
func (ds *detours) answered(d *detour) {
	d.tries, d.nextAt = 0, 0
	ds.keep(d, timers.IdleDetour)
}

// closeTo closes the detour that goes to a relay, if there is one.
func (ds *detours) closeTo(relay roster.Relay) {
	if at := slices.IndexFunc(ds.paths, func(p *Path) bool { return p.relay.Key == relay.Key }); at >= 0 {
		ds.close(ds.paths[at])
	}
}

// closed follows the end of a detour's path.
func (ds *detours) closed(d *detour) {
	d.path = nil
	d.expiry.Stop()
	ds.paths = slices.DeleteFunc(ds.paths, (*Path).Closed)
}
