package rollcall

import (
	"slices"
	"time"
)

// A call for help may be saved in a cell that then goes down, while its sender's phone is off. So a caller whose own cell is down
// does as one that was restored: it begins a new era, and nobody is safe until her phone has answered in that.

// sameOutage allows for relays that find one outage at different times.
const sameOutage = time.Minute

// followOutage follows a change of the outlook. A run that has had its home knows that the outage is a new one.
func (s *Set) followOutage(c *call) {
	earliest, latest, down := s.HomeDown()
	if !down || !c.mine || !s.mends(c) || c.outage == s.outages {
		return
	}
	c.outage = s.outages
	if s.hadHome || c.outageMs == 0 || latest.After(time.UnixMilli(c.outageMs).Add(sameOutage)) {
		s.doubtSafety(c, earliest)
	}
}

// noteOutage is for a call that starts during one, and so has no answers in the cell that is down.
func (s *Set) noteOutage(c *call) {
	if earliest, _, down := s.HomeDown(); down && c.mine && !c.recovered {
		c.outage, c.outageMs = s.outages, max(earliest.UnixMilli(), 1)
	}
}

func (s *Set) doubtSafety(c *call, since time.Time) {
	c.era, c.outageMs, c.eraOfOutage = s.newEra(), max(since.UnixMilli(), 1), true
	s.save(c)
	for _, p := range slices.Collect(s.peers(c, "")) {
		// A device that has not answered may have called for help there, while another of hers says "safe".
		hasSiblings := s.foldsOf(c).byAddress[p.person()] != nil
		if counting := p.counting(); (counting != nil && !counting.help) || (counting == nil && hasSiblings && !p.revoked) {
			p.unsure = true
			s.savePeer(c, p)
			s.owe(duty{c.id, p.name}, quietly)
		}
	}
}

// doubtOf is a row's doubt as it is shown.
func (c *call) doubtOf(p *peer) Doubt {
	doubt := p.doubt()
	if doubt == MailLost && c.eraOfOutage {
		return CellDown
	}
	return doubt
}
