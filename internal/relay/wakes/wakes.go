// Package wakes has a push service wake a web device whose mail goes unanswered. Each of the three owners does so by itself,
// since any may be the only one that has the letter, or that reaches the service. No promise rests on it. See journal/waking.md.
package wakes

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// An Outcome is what a push service has made of a post.
type Outcome int

const (
	Taken Outcome = iota
	Failed
	Gone // the subscription has ended
)

// A Poster does not block, and calls done on the loop. The contact is the web app's site.
type Poster func(address string, key [32]byte, contact string, done func(Outcome))

// mostAtOnce bounds the posts under way, since one alert may wake thousands.
const mostAtOnce = 64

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
	due      []*sleeper
	posting  int
	reviewAt time.Duration
}

// A subscription is a row of node.WakeTable.
type subscription struct {
	device  wire.KeyID
	wish    wire.Wake // without its tag
	renewed time.Time
	heldBy  []roster.Key // the owners that have been told, by the device or by a relay
}

func (s *subscription) Code(c *wire.Coder) {
	c.Fixed(s.device[:])
	s.wish.Code(c)
	c.Time(&s.renewed)
	wire.List(c, &s.heldBy, len(roster.Cell{}.Relays), func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
}

// isOff is true of the row that stands for a device's "stop". It outlasts each wish that was signed before, so none can be handed back.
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
	s := &Set{node: n, mesh: mesh, cards: cards, mail: mail, post: post, byName: make(map[string]*sleeper), owed: make(map[string]*sleeper)}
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
		s.keep(from.Name, next)
	}
	return true
}

// subscriptionOf takes it that whoever tells this relay tells the other owners too.
func (s *Set) subscriptionOf(name string, device wire.KeyID, wish wire.Wake) subscription {
	wish.Tag = 0
	return subscription{device, wish, s.node.Keeper.Time(), s.owners(name)}
}

func (s *Set) keep(name string, next subscription) *sleeper {
	p := s.byName[name]
	if p == nil {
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

// LetterAdded implements mailbox.Observer. A link proves nothing, since a phone freezes an app and leaves its sockets open.
func (s *Set) LetterAdded(q *mailbox.Queue, e mailbox.Entry) {
	to := q.Place(e.Ref).To
	if p := s.byName[to.Name]; p != nil && !p.isOff() && p.device == to.Key && !e.Ref.IsKeyLetter() {
		if p.latest = new(q.Place(e.Ref)); p.watched == nil {
			s.watchLatest(p)
		}
	}
}

func (s *Set) watchLatest(p *sleeper) {
	if p.watched, p.latest = p.latest, nil; p.watched != nil {
		p.alarm.Set(s.node.Host, max(s.node.Host.Now()+timers.WakeAfter, p.notBefore), func() {
			s.due = append(s.due, p)
			s.postDue()
		})
	}
}

func (s *Set) postDue() {
	for len(s.due) > 0 && s.posting < mostAtOnce {
		p := s.due[0]
		s.due = s.due[1:]
		switch {
		case s.byName[p.name] != p:
		case !s.stands(&p.subscription):
			s.drop(p)
		case !s.node.Owns(p.name), !s.mail.Holds(*p.watched):
			s.watchLatest(p)
		default:
			s.wake(p)
		}
	}
}

func (s *Set) wake(p *sleeper) {
	s.posting++
	covered, wish := p.latest, p.wish // whoever opens the app gets all that waits by now
	s.post(wish.Address, wish.Key, s.node.Roster().Web.Site, func(outcome Outcome) {
		s.posting--
		defer s.postDue()
		wait := timers.WakeGap
		switch {
		case s.byName[p.name] != p:
			return
		case outcome == Gone && p.wish.Address == wish.Address:
			s.drop(p)
			return
		case outcome != Taken:
			wait = pace.Backoff(timers.WakeAfter, p.failures, timers.WakeLastRetry)
			if p.failures++; p.latest == nil {
				p.latest = p.watched
			}
		default:
			if p.failures = 0; p.latest == covered {
				p.latest = nil
			}
		}
		p.notBefore = s.node.Host.Now() + wait
		s.watchLatest(p)
	})
}
