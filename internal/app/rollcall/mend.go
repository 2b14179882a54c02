package rollcall

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// mendFor is how long after its end a call is still put right after a restore or a replacement.
const mendFor = 48 * time.Hour

func (s *Set) mends(c *call) bool {
	return !c.deleted && (s.phase(c) == Open || s.earliestMs() < cmp.Or(c.closedMs, c.untilMs)+mendFor.Milliseconds())
}

// shared yields the calls that are still mended and have a name as a peer.
func (s *Set) shared(name string) iter.Seq2[*call, *peer] {
	return func(yield func(*call, *peer) bool) {
		for _, c := range s.calls {
			if !s.mends(c) || (!c.mine && c.caller != name) {
				continue
			}
			if p := s.peer(c, name); p.stored && !yield(c, p) {
				return
			}
		}
	}
}

// Gap implements endpoint.RollCalls. The lost mail may have been of a call that this store has never heard of, so its sender is always told.
func (s *Set) Gap(from string) {
	for c, p := range s.shared(from) {
		if c.mine {
			p.unsure = true
			s.savePeer(c, p)
		}
	}
	if from != s.Env.Identity.Name {
		s.oweSparingly(duty{name: from})
	}
}

// followWaits stores the doubt that a name's waiting mail casts, since the table is also read by a program that does not connect.
func (s *Set) followWaits(from string, waits bool) {
	if waits != s.waiting[from] {
		if s.waiting[from] = true; !waits {
			delete(s.waiting, from)
		}
		s.concernsChanged(s.Cards.AddressOf(from))
	}
	for c, p := range s.shared(from) {
		if c.mine && waits != p.mailWaits && (!waits || s.stateOf(c, p.person(), p.state) == Safe) && s.hasRoomForRow() {
			p.mailWaits = waits
			s.savePeer(c, p)
		}
	}
}

// concernsChanged follows waiting mail of a person's, in the tables in which that may matter.
func (s *Set) concernsChanged(of string) {
	matters := func(i id, rows *listing) bool {
		row, found := rows.find(of)
		return found && (row.state == Safe || row.shown == Safe || s.reports[i][of] != nil)
	}
	for _, c := range s.calls {
		if c.mine && s.mends(c) && (matters(c.id, s.listingOf(c)) || c.doubtedBeside[of]) {
			c.concernsChanged = true
			s.touch(c)
		}
	}
	for _, m := range s.mirrors {
		if s.isRecent(m) && matters(m.id, s.mirrorListing(m)) {
			s.announce(m.id)
		}
	}
}

// restateTo follows a name's word that it has lost mail.
func (s *Set) restateTo(name string) {
	const gap = 10 * time.Second // between two live copies of a device, the losses never end
	d := duty{id{1}, name}       // which stands for no call
	if next, _ := s.mended.Get(d); !s.restating[name] {
		s.restating[name] = true
		s.mended.Put(d, max(next, s.Env.Now())+gap)
		s.Env.Host.After(max(next-s.Env.Now(), 0), func() {
			delete(s.restating, name)
			s.Duty.Restate(name)
			if slices.Contains(s.Persons.Siblings(), name) {
				s.Joined(s.Persons.Own(), name)
			}
		})
	}
	for c, p := range s.shared(name) {
		if p.invited {
			p.invited = false
			s.savePeer(c, p)
		}
		s.oweSparingly(duty{c.id, name})
	}
}

// repeatHelp is for a device that has reached its relays. A call for help that was delivered without them may be known only to a lost store,
// and the next one cannot ask for what it has never heard of.
func (s *Set) repeatHelp(c *call) {
	if c.mine || !s.mends(c) {
		return
	}
	p := s.peer(c, c.caller)
	if p.owesAhead {
		s.tellAheadIfOwed(c, p)
		s.savePeer(c, p)
	}
	if p.deliveredAway && needsHelp(c, p) {
		p.deliveredAway = false
		s.savePeer(c, p)
		s.oweSparingly(duty{c.id, p.name})
	}
}

// oweSparingly is for a duty that another device has caused. Two live copies of one phone each lose what the other
// takes, and would otherwise ask for it as fast as the network allows.
func (s *Set) oweSparingly(d duty) {
	const gap, atOnce = 30 * time.Second, 3
	if s.owes(d) {
		return
	}
	free, _ := s.mended.Get(d)
	free = max(free, s.Env.Now()) + gap
	s.mended.Put(d, free)
	s.oweAfter(d, quietly, free-s.Env.Now()-atOnce*gap)
}

// An era is a number that a caller draws when it may have lost answers. Each phone repeats the last one that it was told. An answer of
// an earlier era may have waited at the relays while the lost store got a later one in a camp, so it makes nobody safe.
type era uint64

func (e *era) Code(c *wire.Coder) { c.Uint((*uint64)(e)) }

func (s *Set) newEra() era {
	var drawn [4]byte
	s.Env.Host.Random(drawn[:])
	return era(binary.BigEndian.Uint32(drawn[:])) + 1
}

// isOfEra reports whether a person's note was written since the caller last lost answers.
func (c *call) isOfEra(n *note) bool { return c.era == 0 || n.era == c.era }

// WentBack implements endpoint.RollCalls. The lost store may have had later answers, so no answer is sure until it is
// confirmed: a caller's by each device, and an answerer's own by her.
func (s *Set) WentBack() {
	for _, name := range s.Persons.Siblings() { // what they had told this device may be out of date
		s.oweSparingly(duty{name: name})
	}
	s.doubtSharing()
	for _, c := range s.calls {
		if s.doubtLastWord(c); !s.mends(c) {
			continue
		}
		if c.restored, c.uncounted = c.mine, c.mine; c.mine {
			c.era, c.eraOfOutage = s.newEra(), false
		}
		c.counts, c.unplaced, c.further, c.folds = [states]int{}, 0, 0, nil // a repair may have cost rows
		all := slices.Collect(s.peers(c, ""))
		told := witnessesAmong(all)
		for _, p := range all {
			p.unsure, p.stored, p.witness = true, false, c.mine && slices.Contains(told, p)
			if p.unplaced {
				c.unplaced++
			}
			s.savePeer(c, p)
			if c.mine {
				s.owe(duty{c.id, p.name}, quietly)
			}
		}
	}
}

// CardChanged implements endpoint.RollCalls.
func (s *Set) CardChanged(name string) {
	if holder := s.Cards.Usable(name); holder != nil && holder.Serial == 1 && len(s.Cards.View(name).Keys()) == 1 {
		return // a name's first card, of which a large call fetches thousands
	}
	s.followSeat(name)
	for c, p := range s.shared(name) {
		s.followCard(c, p)
		s.savePeer(c, p)
	}
}

// followCard notes who holds a peer's name. A new phone has none of the old one's mail, so it is told
// again of an open call, or of a call for help.
func (s *Set) followCard(c *call, p *peer) {
	defer func(before State) {
		if c.mine && before != Help && p.judge() == Help { // the phone that said "safe" has lost her name
			c.alertToHelp()
		}
	}(p.judge())
	view := s.Cards.View(p.name)
	p.revoked = view.Holder == nil && len(view.EndedKeys()) > 0
	if view.Holder == nil || view.Holder.KeyID() == p.key {
		return
	}
	replaced := p.key != (wire.KeyID{}) || (p.pos != 0 && (view.Holder.Serial > 1 || len(view.Keys()) > 1))
	if replaced && (s.phase(c) == Open || needsHelp(c, p) || (c.mine && slices.ContainsFunc(p.answers, func(a answer) bool { return a.help }))) {
		s.owe(duty{c.id, p.name}, quietly)
		if c.mine {
			p.reached, p.seen, p.witness, p.askedAt = false, false, false, 0
		}
	}
	p.key, p.invited = view.Holder.KeyID(), p.invited && !replaced
}
