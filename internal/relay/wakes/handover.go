package wakes

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// mostHanded bounds the subscriptions that one turn hands on. The rest go at the next housekeeping.
const mostHanded = 500

func (s *Set) owners(name string) (keys []roster.Key) {
	current := s.node.Roster()
	for _, relay := range current.Cells[current.Home(name)].Relays {
		keys = append(keys, relay.Key)
	}
	return keys
}

// review notes whether a subscription is owed to any owner. It forgets one that has moved away and is owed to none.
func (s *Set) review(p *sleeper) {
	owners, before := s.owners(p.name), len(p.heldBy)
	// A relay that ceases to be an owner forgets it, and must be given it again if the mailbox moves back.
	p.heldBy = slices.DeleteFunc(p.heldBy, func(key roster.Key) bool { return !slices.Contains(owners, key) })
	if len(p.heldBy) < before {
		s.store(p)
	}
	// A "stop" is not signed, so no other relay could believe it.
	if !p.isOff() && slices.ContainsFunc(owners, func(key roster.Key) bool { return key != s.node.Key && !slices.Contains(p.heldBy, key) }) {
		s.owed[p.name] = p
		return
	}
	if delete(s.owed, p.name); !s.node.Owns(p.name) {
		s.drop(p)
	}
}

func (s *Set) handOn() {
	now, left := s.node.Host.Now(), mostHanded
	for _, name := range slices.Sorted(maps.Keys(s.owed)) {
		p := s.owed[name]
		if now < p.handAt {
			continue
		}
		if left--; left < 0 {
			return
		}
		frame, sent := wire.HandedWake{Name: name, Device: p.device, Wish: p.wish}, false
		frame.Wish.Tag = uint64(p.wish.Made.Unix())
		for _, peer := range s.mesh.Cell(s.node.Roster().Home(name)) {
			if peer != nil && peer.Version() == s.node.Version() && !slices.Contains(p.heldBy, peer.Key()) && peer.Send(new(frame)) {
				sent = true
			}
		}
		if sent {
			p.handAt = now + pace.Backoff(timers.Housekeeping, p.handed, timers.WakeHandAgain)
			p.handed++
		}
	}
}

// TakeHanded gives no answer while this relay cannot tell whether the wish is good, so the other asks again.
func (s *Set) TakeHanded(from *mesh.Contact, f *wire.HandedWake) {
	if !from.MayHandIn() || !s.node.Owns(f.Name) || s.post == nil {
		return
	}
	if !s.cards.View(f.Name).Ended(f.Device) {
		c := s.cards.View(f.Name).Holder
		if c == nil || f.Wish.Address == "" || c.KeyID() != f.Device || !curve.Verify(c.Key, f.Wish.SignedText(f.Name), f.Wish.Sig[:]) {
			return
		}
		// Its life runs from the device's own date, so handing it on does not lengthen that.
		next, p := s.subscriptionOf(f.Name, f.Device, f.Wish), s.byName[f.Name]
		isAhead := f.Wish.Made.After(next.renewed) // such a date says nothing of which wish came last
		if !isAhead {
			next.renewed = f.Wish.Made
		}
		if s.stands(&next) && (p == nil || p.device != f.Device || !p.isOff() && !isAhead && f.Wish.Made.After(p.wish.Made)) {
			s.watchWaiting(s.keep(f.Name, next))
		}
	}
	s.mesh.AnswerOnDisk(from, &wire.HandedWake{Name: f.Name, Wish: wire.Wake{Tag: f.Wish.Tag}})
}

// TakeAnswer notes that an owner needs a subscription no more.
func (s *Set) TakeAnswer(from *mesh.Peer, f *wire.HandedWake) {
	p := s.owed[f.Name]
	if p != nil && f.Wish.Tag == uint64(p.wish.Made.Unix()) && !slices.Contains(p.heldBy, from.Key()) && slices.Contains(s.owners(p.name), from.Key()) {
		p.heldBy = append(p.heldBy, from.Key())
		s.store(p)
		s.review(p)
	}
}
