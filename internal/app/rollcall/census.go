package rollcall

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A caller that has lost rows knows only how many people it had asked. Someone whom it adds may be one of the missing, or
// one more. Her row is unplaced, and ends nobody's being unknown, until the list or her own phone shows which.

// A census says how many people a call has surely asked. Each phone keeps the largest that it is told.
type census struct {
	count int
	// sum tells the list of their names from another of that length. It is zero if it is not known, and too short for a
	// seized phone to show who else was asked.
	sum int
}

func (n *census) Code(c *wire.Coder) {
	wire.Int(c, &n.count, math.MaxInt32)
	wire.Int(c, &n.sum, math.MaxUint16)
}

// with adds names in any order.
func (n census) with(salt [16]byte, names ...string) census {
	for _, name := range names {
		if n.sum != 0 || n.count == 0 {
			hash := sha256.Sum256(append(salt[:], name...))
			n.sum = int((uint64(n.sum)+uint64(binary.BigEndian.Uint32(hash[:])))%math.MaxUint16) + 1
		}
		n.count = min(n.count, math.MaxInt32-1) + 1
	}
	return n
}

// unknown counts those who were asked, and may have no row.
func (c *call) unknown() int { return max(c.census.count-(c.rows()-c.unplaced), 0) }

// takeCensus keeps the larger. The phones of release 3.0.0 keep only the header's number.
func (c *call) takeCensus(n *note) {
	told := n.census
	if told.count == 0 && (n.asked > c.asked || c.uncounted) {
		told.count = n.asked
	}
	switch own := c.census; {
	case told.count > own.count, told.count == own.count && own.sum == 0:
		c.census = told
	case c.mine && told.count == own.count && told.sum != 0 && told.sum != own.sum:
		c.census = census{count: own.count}.with(c.salt, "") // two lists of one length have at least one more between them
	}
	c.asked = max(c.asked, n.asked, c.census.count)
}

// enlist gives rows to the added, who are those of the given names that had none. Each starts as a copy of a blank one.
func (s *Set) enlist(c *call, given, added []string, blank peer) {
	incomplete := c.unknown() > 0 || c.uncounted
	if !incomplete && len(added) > 0 {
		if placed := c.rows() - c.unplaced; placed > c.census.count {
			c.census = census{count: placed}
		}
		s.count(c, added...)
	}
	for _, name := range added {
		p := blank
		p.name, p.unsure, p.unplaced, p.inherited = name, c.recovered || incomplete, incomplete, incomplete
		further := p
		s.savePeer(c, &p)
		s.owe(duty{c.id, name}, aloud)
		s.enlistDevices(c, name, further, aloud)
	}
	if incomplete {
		c.unplaced += len(added)
		s.placeByList(c, given)
	}
	c.asked = max(c.asked, c.rows())
	s.save(c)
}

// count adds people who are new to the census.
func (s *Set) count(c *call, names ...string) {
	const together = time.Second // the witnesses are told once for all who are counted in this time
	if c.census.count > 0 {
		s.oweAfter(duty{c.id, witnesses}, quietly, together)
	}
	c.census = c.census.with(c.salt, names...)
	c.asked = max(c.asked, c.census.count)
}

// placeByList places those rows with which the table has the very list of the census: the ones just given, or else all.
func (s *Set) placeByList(c *call, given []string) {
	given = slices.Sorted(slices.Values(given))
	var placed census
	var named, all []string
	for p := range s.peers(c, "") {
		if p.address != "" {
			continue
		}
		if !p.unplaced {
			placed = placed.with(c.salt, p.name)
			continue
		}
		all = append(all, p.name)
		if _, found := slices.BinarySearch(given, p.name); found {
			named = append(named, p.name)
		}
	}
	for _, names := range [][]string{named, all} {
		if placed.with(c.salt, names...) != c.census {
			continue
		}
		for _, name := range names {
			p := s.peer(c, name)
			c.place(p)
			s.savePeer(c, p)
		}
		return
	}
}

// headerFor tells an unplaced person a start that is a millisecond later. Every release keeps the first start that it is
// told, or moves it by whole seconds, and repeats it in each note. So her phone's note shows whether it had the call before.
func (c *call) headerFor(p *peer) header {
	h := c.header
	if c.uncounted {
		h.asked = c.census.count
	}
	if p.unplaced {
		h.startMs = min(h.startMs+1, lastMs)
	}
	return h
}

// placeByNote follows a note from a person's phone.
func (s *Set) placeByNote(c *call, p *peer, n *note) {
	if !p.unplaced {
		return
	}
	switch p.newcomer = (n.startMs-c.startMs)%time.Second.Milliseconds() != 0; {
	case !p.newcomer:
		c.place(p)
	case !c.uncounted:
		c.place(p)
		s.count(c, p.name)
	}
}

// placeByWitness follows the first word that a restored caller has of its lost store's census. Its own has not grown until now,
// since the phones would have kept the larger, and forgotten that one.
func (s *Set) placeByWitness(c *call) {
	c.uncounted = false
	if c.unplaced > 0 {
		s.placeByList(c, nil)
		complete := c.unknown() == 0
		for _, p := range slices.Collect(s.peers(c, "")) {
			if p.unplaced && (complete || p.newcomer) {
				c.place(p)
				s.count(c, p.name)
				s.savePeer(c, p)
			}
		}
	}
	s.save(c)
}

func (c *call) place(p *peer) {
	p.unplaced, p.newcomer, c.unplaced = false, false, max(c.unplaced-1, 0)
}

// witnesses stands for a name in the duty that tellWitnesses does.
const witnesses = ""

// tellWitnesses has a few of those who were asked first keep the new census. A caller that loses its
// store would otherwise take their answers for everyone's.
func (s *Set) tellWitnesses(c *call) {
	for _, p := range witnessesAmong(slices.Collect(s.peers(c, ""))) {
		s.owe(duty{c.id, p.name}, quietly)
	}
}

const mostWitnesses = 16

// isUncounted reports whether no witness has spoken since the caller lost a store. In a recovered table the first names stand for them.
func (s *Set) isUncounted(c *call) bool {
	if c.uncounted || !c.recovered || c.unknown() > 0 {
		return c.uncounted
	}
	first := s.listing(c)
	return !slices.ContainsFunc(first[:min(len(first), mostWitnesses)], func(row listed) bool {
		p := s.peer(c, row.name)
		return !p.unsure || len(p.answers) > 0
	})
}

func witnessesAmong(all []*peer) []*peer {
	asked := slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return p.revoked })
	slices.SortStableFunc(asked, func(a, b *peer) int { return cmp.Compare(a.askedAt, b.askedAt) })
	return asked[:min(len(asked), mostWitnesses)]
}
