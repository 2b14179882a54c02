package standin

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/wire"
)

// outages is what the device's relays have said.
type outages struct {
	words    []word
	down     []string // the cells that the device believes to be down, in order
	homeless homelessness
}

// A homelessness is an outage of the device's own cell. It outlasts the links that told of it, and ends only when owners serve the device.
type homelessness struct {
	cell             string    // empty while there is none
	earliest, latest time.Time // at which relays found it
}

// A word is one relay's latest.
type word struct {
	path  *links.Path
	cells []wire.Outage
}

func (w word) since(cell string) (since time.Time, down bool) {
	at := slices.IndexFunc(w.cells, func(o wire.Outage) bool { return o.Cell == cell })
	if at < 0 {
		return time.Time{}, false
	}
	return w.cells[at].Since, true
}

func (s *Service) takeOutages(p *links.Path, f *wire.Outages) {
	s.words = slices.DeleteFunc(s.words, func(w word) bool { return w.path == p })
	if len(f.Cells) > 0 && p.Welcomed() {
		s.words = append(s.words, word{p, f.Cells})
	}
	p.NoteHomeDown(s.says(p, s.env.Home().Name))
	s.reviewing.NoLater(s.env.Host, s.env.Now(), s.review)
}

// says reports whether a relay has said that a cell is down.
func (s *Service) says(p *links.Path, cell string) bool {
	return slices.ContainsFunc(s.words, func(w word) bool {
		_, down := w.since(cell)
		return down && w.path == p
	})
}

// witnesses lists the ranked paths whose relays have, the best first.
func (s *Service) witnesses(cell string) []*links.Path {
	return slices.DeleteFunc(slices.Clone(s.Links.Ranked()), func(p *links.Path) bool { return !s.says(p, cell) })
}

// reviewOutages believes two relays, or the only one that the device has.
func (s *Service) reviewOutages() {
	s.words = slices.DeleteFunc(s.words, func(w word) bool { return w.path.Closed() })
	welcomed, named := 0, make(map[string]int)
	for _, p := range s.Links.Ranked() {
		if p.Welcomed() {
			welcomed++
		}
	}
	for _, cell := range s.env.Roster().Cells {
		if count := len(s.witnesses(cell.Name)); count > 0 && count >= min(welcomed, 2) {
			named[cell.Name] = count
		}
	}
	before, wasHomeless := s.down, s.Homeless()
	s.down = slices.Sorted(maps.Keys(named))
	s.reviewHome(named[s.env.Home().Name])
	for _, cell := range s.env.Roster().Cells {
		if down := s.isDown(cell.Name); down != slices.Contains(before, cell.Name) {
			s.Outbox.FollowOutage(cell.Name, down)
		}
	}
	if !slices.Equal(before, s.down) || wasHomeless != s.Homeless() {
		s.Changed()
	}
}

// reviewHome is given how many relays, of those that are believed, say that the device's cell is down.
func (s *Service) reviewHome(witnesses int) {
	home := s.env.Home().Name
	if s.Owners() >= 2 || s.homeless.cell != home {
		s.homeless = homelessness{}
	}
	if s.Owners() >= 2 || witnesses == 0 || witnesses == 1 && !s.Homeless() && s.Links.HomeUntried() {
		return
	}
	var times []time.Time
	for _, w := range s.words {
		if since, down := w.since(home); down {
			times = append(times, since)
		}
	}
	s.homeless = homelessness{home, slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)}
}

func (s *Service) isDown(cell string) bool { return slices.Contains(s.down, cell) }

// Owners counts those that give the device its mail. It takes two to be sure of all that is saved, since any one may lack some.
func (s *Service) Owners() (count int) {
	for _, relay := range s.env.Home().Relays {
		if slices.ContainsFunc(s.Links.Ranked(), func(p *links.Path) bool { return p.Relay().Key == relay.Key && p.AtHome() && p.Ready() }) {
			count++
		}
	}
	return count
}

// Down lists the cells that are down. The caller must not change the list.
func (s *Service) Down() []string { return s.down }

// LacksHome reports whether a name's cell is down.
func (s *Service) LacksHome(name string) bool {
	return len(s.down) > 0 && s.isDown(s.env.CellOf(name).Name)
}

// Homeless reports whether the device's own cell is down, and at most one of that cell serves it. One relay's word counts only once the dials to all three have ended.
func (s *Service) Homeless() bool { return s.homeless.cell != "" }

// HomelessSince gives the earliest and the latest time at which those relays found it.
func (s *Service) HomelessSince() (earliest, latest time.Time, homeless bool) {
	return s.homeless.earliest, s.homeless.latest, s.Homeless()
}
