package rollcall

import (
	"cmp"
	"math"
	"slices"

	"tideline.example/driftwood/internal/protocol/address"
)

// A caller keeps a row for each device, and shows one for each person. Everyone has a row under her own name, and only those
// count in the census. The rows of her further devices are folded into that one.

// A standing is what one device's row means for its person's.
type standing struct {
	name  string
	state State
	doubt Doubt // none if it has been revoked
}

func (l listed) standing() standing { return standing{l.name, l.state, l.doubt} }

// A fold is the rows of a person who has several.
type fold []standing

// deciding is the row that tells most: any call for help, or else the furthest that a live device has come.
func (f fold) deciding() standing {
	rank := [states]int{Help: 5, Safe: 4, Seen: 3, Reached: 2, NotReached: 1}
	return slices.MaxFunc(f, func(a, b standing) int { return cmp.Compare(rank[a.state], rank[b.state]) })
}

// state is Safe only if no other device may hide a call for help.
func (f fold) state() State {
	state := f.deciding().state
	for _, row := range f {
		state, _ = state.unless(row.doubt)
	}
	return state
}

// hasAnswered reports whether her other devices need no reminder.
func (f fold) hasAnswered() bool {
	return f != nil && (f.deciding().state == Help || f.deciding().state == Safe)
}

// folds are all those of a call, and what they change in its counts.
type folds struct {
	byAddress map[string]fold
	shift     [states]int
}

func (all *folds) put(of string, row standing) {
	f := all.byAddress[of]
	all.count(f, -1)
	f = append(slices.DeleteFunc(f, func(old standing) bool { return old.name == row.name }), row)
	slices.SortFunc(f, func(a, b standing) int { return cmp.Compare(a.name, b.name) })
	all.byAddress[of] = f
	all.count(f, 1)
}

func (all *folds) count(f fold, by int) {
	if len(f) > 0 {
		all.shift[f.state()] += by
	}
	for _, row := range f {
		all.shift[row.state] -= by
	}
}

// foldsOf works them out when they are first needed.
func (s *Set) foldsOf(c *call) *folds {
	if c.folds == nil {
		c.folds = &folds{byAddress: make(map[string]fold)}
		if c.further > 0 {
			for _, row := range s.listing(c) {
				s.refold(c, row)
			}
		}
	}
	return c.folds
}

// refold follows a change to a row.
func (s *Set) refold(c *call, row listed) {
	all, of := c.folds, s.personOf(row)
	if all == nil || (!row.further && all.byAddress[of] == nil) {
		return
	}
	first, found := s.listingOf(c).find(of)
	if found && all.byAddress[of] == nil {
		all.put(of, first.standing())
	}
	if all.put(of, row.standing()); found {
		first.shown = all.byAddress[of].state()
		c.listing.put(first)
	}
}

// stateOf is that of the person whom a row belongs to.
func (s *Set) stateOf(c *call, name string, own State) State {
	if f := s.foldsOf(c).byAddress[name]; f != nil {
		return f.state()
	}
	return own
}

func (p *peer) person() string { return cmp.Or(p.address, p.name) }

// rowsOf returns a person's rows, with the deciding one first.
func (s *Set) rowsOf(c *call, of string) []*peer {
	f := s.foldsOf(c).byAddress[of]
	if f == nil {
		return []*peer{s.peer(c, of)}
	}
	rows := []*peer{s.peer(c, f.deciding().name)}
	for _, row := range f {
		if row.name != rows[0].name {
			rows = append(rows, s.peer(c, row.name))
		}
	}
	return rows
}

// enlistDevices gives a row to each of a person's devices that has none, and asks it. Each starts as a copy of a blank one.
func (s *Set) enlistDevices(c *call, of string, blank peer, v voice) {
	for _, name := range s.Persons.Devices(of) {
		s.enlistDevice(c, of, name, blank, v)
	}
}

func (s *Set) enlistDevice(c *call, of, name string, p peer, v voice) {
	if name != of && s.Env.Store.Get(peerKey(c.id, name)) == nil {
		p.name, p.address, p.unplaced = name, of, false
		s.savePeer(c, &p)
		s.owe(duty{c.id, name}, v)
	}
}

// completePerson follows the first note from a device that has no row. A lost store may have had a call for help from any of her others.
func (s *Set) completePerson(c *call, p *peer) {
	first := s.peer(c, p.person())
	if p.address != "" && first.stored {
		p.unasked = first.unasked
		return
	}
	if p.address != "" {
		first.unasked, first.unsure = p.unasked, !p.unasked
		s.followCard(c, first)
		s.savePeer(c, first)
	}
	if p.unasked {
		return
	}
	if p.address != "" {
		s.owe(duty{c.id, first.name}, quietly)
	}
	s.savePeer(c, p)
	s.enlistDevices(c, p.person(), peer{unsure: true, inherited: true}, quietly)
}

// Joined implements endpoint.RollCalls.
func (s *Set) Joined(of, name string) {
	if of == s.Persons.Own() {
		s.shareAnew(name)
	}
	for _, c := range s.calls {
		switch {
		case !s.mends(c):
		case !c.mine && of == s.Persons.Own():
			s.tellSiblings(c, s.peer(c, c.caller), name)
		case c.mine:
			s.enlistLate(c, of, s.Persons.Devices(of), math.MaxUint64)
		}
	}
}

// enlistLate asks devices that have been found late, if their person was told how a call stands before some position in the outbox.
func (s *Set) enlistLate(c *call, of string, names []string, before uint64) {
	isOpen, hasLostStore := s.phase(c) == Open, c.recovered || c.restored
	if !isOpen && !hasLostStore {
		return
	}
	if first := s.peer(c, of); first.stored && !first.unasked && !first.withdrawn && cmp.Or(first.closing, first.first) < before {
		for _, name := range names {
			s.enlistDevice(c, of, name, peer{unsure: hasLostStore, inherited: hasLostStore, opens: !hasLostStore}, aloudIf(isOpen))
		}
	}
}

// makeWayAt gives a device that is catching up each question and each end in its place among the texts.
func (s *Set) makeWayAt(of, name string, pos uint64) error {
	for _, c := range s.calls {
		if c.mine && s.mends(c) {
			s.enlistLate(c, of, []string{name}, pos)
		}
	}
	return s.MakeWay(name)
}

// hasReachedSibling reports whether another of a person's devices has all that the caller has said.
func (s *Set) hasReachedSibling(c *call, p *peer) bool {
	return c.further > 0 && slices.ContainsFunc(s.rowsOf(c, p.person()), func(other *peer) bool {
		return other.name != p.name && other.delivered && !other.revoked && !s.owes(duty{c.id, other.name})
	})
}

// personOf names the person whom a row belongs to.
func (s *Set) personOf(row listed) string {
	if row.further {
		of, _ := address.Split(row.name)
		return of
	}
	return row.name
}
