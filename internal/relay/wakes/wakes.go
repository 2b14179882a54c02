// Package wakes has a push service wake a web device whose mail goes unanswered. Each of the three owners does so by itself,
// since any may be the only one that has the letter, or that reaches the service. No promise rests on it. See journal/waking.md.
package wakes

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A Set has the subscriptions of this cell's devices.
type Set struct {
	mailbox.NoObserver
	node  *node.Node
	mesh  *mesh.Mesh
	cards *cards.Directory
	mail  *mailbox.Store
	post  Poster

	byName   map[string]*sleeper
	owed     map[string]*sleeper // those that an owner may lack
	services map[string]*service // by the roster's word for each
	reviewAt time.Duration
}

// A subscription is a row of node.WakeTable.
type subscription struct {
	device  wire.KeyID
	wish    wire.Wake // without its tag
	renewed time.Time
	heldBy  []roster.Key // the owners that have been told, by the device or by a relay

	woken    bool       // the service has taken a post since her last letter came
	rejected addressSum // of the address that the service has ended or last refused; otherwise zero
}

// An addressSum lets the relay know an address again without keeping it.
type addressSum [8]byte

func sumOf(address string) addressSum {
	sum := sha256.Sum256([]byte(address))
	return addressSum(sum[:])
}

func (s *subscription) Code(c *wire.Coder) {
	c.Fixed(s.device[:])
	s.wish.CodeWish(c)
	c.Time(&s.renewed)
	wire.List(c, &s.heldBy, len(roster.Cell{}.Relays), func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
	if c.More() {
		c.Flags(&s.woken)
		c.Fixed(s.rejected[:])
	}
}

// isOff is true of the row that stands for a device's "stop", or for a subscription that its service has ended.
// It outlasts each wish that was signed before, so none can be handed back.
func (s *subscription) isOff() bool { return s.wish.Address == "" }

type sleeper struct {
	subscription
	name string

	// watched is the letter whose answer is awaited, and latest the last to come after it. Each is nil for none.
	watched, latest *mailbox.Place
	alarm           host.Alarm
	notBefore       time.Duration
	failures        int

	handed int // tries under this roster
	handAt time.Duration
}

// Load returns a set that takes no subscription if post is nil.
func Load(n *node.Node, mesh *mesh.Mesh, cards *cards.Directory, mail *mailbox.Store, post Poster) *Set {
	s := &Set{node: n, mesh: mesh, cards: cards, mail: mail, post: post, byName: make(map[string]*sleeper), owed: make(map[string]*sleeper),
		services: make(map[string]*service)}
	if post == nil {
		return s
	}
	record.Each(n.Store, node.WakeTable, func(name, value []byte) {
		p := &sleeper{name: string(name)}
		record.Read(value, &p.subscription)
		s.byName[p.name] = p
	})
	mail.Observe(s)
	return s
}

// Resume works out which wakes are owed, once the mail is loaded.
func (s *Set) Resume() {
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		if p := s.byName[name]; !p.isOff() && !p.woken {
			s.watchWaiting(p)
		}
	}
}

// HasRejected reports whether the push service has ended a device's subscription, or refused the last post to it.
// The browser may not know that, and needs to make another.
func (s *Set) HasRejected(from mailbox.Address, f *wire.Wake) bool {
	p := s.byName[from.Name]
	return p != nil && p.device == from.Key && p.rejected == sumOf(f.Address)
}

// Take heeds a device's wish, and reports whether it has. That is on disk after the store's next sync.
func (s *Set) Take(from mailbox.Address, f *wire.Wake) bool {
	next, p := s.subscriptionOf(from.Name, from.Key, *f), s.byName[from.Name]
	if next.isOff() && p != nil && !p.isOff() {
		s.drop(p) // and with it any wake that is due
		p = nil
	}
	switch {
	case s.post == nil || !s.node.Owns(from.Name) || !s.stands(&next):
		return next.isOff()
	case p == nil || p.device != next.device || p.wish.Address != f.Address || p.wish.Key != f.Key || next.renewed.Sub(p.renewed).Abs() > timers.WakeRenewal:
		if kept := s.keep(from.Name, next); p != nil && kept != p && p.watched != nil {
			s.watchWaiting(kept)
		}
	}
	return true
}

// subscriptionOf takes it that whoever tells this relay tells the other owners too.
func (s *Set) subscriptionOf(name string, device wire.KeyID, wish wire.Wake) subscription {
	wish.Tag, wish.Rejected = 0, false
	return subscription{device: device, wish: wish, renewed: s.node.Keeper.Time(), heldBy: s.owners(name)}
}

func (s *Set) keep(name string, next subscription) *sleeper {
	p := s.byName[name]
	// A new subscription waits for no pause that the last one has earned.
	if p == nil || p.wish.Address != next.wish.Address {
		s.drop(p)
		p = &sleeper{name: name}
		s.byName[name] = p
	}
	p.subscription = next
	delete(s.owed, name)
	s.store(p)
	return p
}

func (s *Set) store(p *sleeper) {
	record.Put(s.node.Store, record.Key(node.WakeTable, p.name), &p.subscription)
}

func (s *Set) stands(sub *subscription) bool {
	return (sub.isOff() || s.node.Roster().Web.MayPushTo(sub.wish.Address)) && s.node.Keeper.Time().Sub(sub.renewed) < timers.WakeLife
}

func (s *Set) drop(p *sleeper) {
	if p != nil && s.byName[p.name] == p {
		p.alarm.Stop()
		delete(s.byName, p.name)
		delete(s.owed, p.name)
		s.node.Store.Delete(record.Key(node.WakeTable, p.name))
	}
}

// FollowCard forgets the subscription of a device that has lost its name.
func (s *Set) FollowCard(name string) {
	if p := s.byName[name]; p != nil && s.cards.View(name).Ended(p.device) {
		s.drop(p)
	}
}

// FollowRoster forgets the subscriptions that the relay may no longer use, so that nobody can seize them. It first hands
// them to any new owners.
func (s *Set) FollowRoster() {
	s.reviewAt = s.node.Host.Now() + timers.WakeReview
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		if p := s.byName[name]; s.stands(&p.subscription) {
			p.handed, p.handAt = 0, 0
			s.review(p)
		} else {
			s.drop(p)
		}
	}
}

// Housekeep forgets those that have lapsed, and hands on those that are owed.
func (s *Set) Housekeep() {
	if s.node.Host.Now() >= s.reviewAt {
		s.FollowRoster()
	}
	s.handOn()
}
