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
		c.outageMs = max(earliest.UnixMilli(), 1)
		s.doubtSafety(c)
	}
}

// noteOutage is for a call that starts during one, and so has no answers in the cell that is down.
func (s *Set) noteOutage(c *call) {
	if c.mine {
		c.owners = s.owners()
	}
	if earliest, _, down := s.HomeDown(); down && c.mine && !c.recovered {
		c.outage, c.outageMs = s.outages, max(earliest.UnixMilli(), 1)
	}
}

// An ownerID is the start of a relay's key.
type ownerID [8]byte

func (s *Set) owners() (owners []ownerID) {
	for _, relay := range s.Env.Home().Relays {
		owners = append(owners, ownerID(relay.Key[:]))
	}
	return owners
}

// followOwners is for a caller who was told of no outage, because it was off or its relays lied. If two of them have
// left the roster since it last looked, they may have taken a call for help with them. A cell that its mailbox has moved
// from may be down too, unless that served it until the move.
func (s *Set) followOwners(c *call) {
	now := s.owners()
	if !c.mine || !s.mends(c) || slices.Equal(c.owners, now) {
		return
	}
	const justNow = 10 * time.Second
	gone := slices.DeleteFunc(slices.Clone(c.owners), func(o ownerID) bool { return slices.Contains(now, o) })
	movedUnserved := len(gone) >= 2 && (!s.hadHome || s.Env.Now() > s.servedAt+justNow)
	for _, cell := range s.Env.Roster().Cells {
		for _, relay := range cell.Relays {
			gone = slices.DeleteFunc(gone, func(o ownerID) bool { return o == ownerID(relay.Key[:]) })
		}
	}
	c.owners = now
	endsKnownOutage := c.outage != 0 && c.outage == s.outages && s.Env.Now() < s.downAt+sameOutage
	if (len(gone) >= 2 || movedUnserved) && !endsKnownOutage {
		s.doubtSafety(c)
	} else {
		s.save(c)
	}
}

func (s *Set) doubtSafety(c *call) {
	c.era, c.eraOfOutage = s.newEra(), true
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
