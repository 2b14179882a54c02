package wakes

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// An Outcome is what a push service has made of a post.
type Outcome int

const (
	Taken Outcome = iota
	Failed
	Gone    // the subscription has ended
	Refused // the service finds fault with the subscription, and has not ended it
)

// A Poster does not block, and calls done on the loop, with any pause that the service asks for. The contact is the web app's site.
type Poster func(address string, key [32]byte, contact string, done func(_ Outcome, pause time.Duration))

// mostAtOnce bounds the posts under way to one service, since one alert may wake thousands.
const mostAtOnce = 64

// A service has a line of its own, so that a silent one holds up no other.
type service struct {
	due     []*sleeper
	posting int
}

// LetterAdded implements mailbox.Observer. A link proves nothing, since a phone freezes an app and leaves its sockets open.
func (s *Set) LetterAdded(q *mailbox.Queue, e mailbox.Entry) {
	to := q.Place(e.Ref).To
	if p := s.byName[to.Name]; p != nil && !p.isOff() && p.device == to.Key && !e.Ref.IsKeyLetter() {
		if p.woken {
			p.woken = false
			s.store(p)
		}
		if p.latest = new(q.Place(e.Ref)); p.watched == nil {
			s.watchLatest(p)
		}
	}
}

// watchWaiting is for mail that has come ahead of its subscription, or of this start.
func (s *Set) watchWaiting(p *sleeper) {
	m := s.mail.Mailbox(mailbox.Address{Name: p.name, Key: p.device})
	if m == nil || p.isOff() {
		return
	}
	for _, q := range m.Queues() {
		e, found := q.Find(q.Last())
		if !found || e.Ref.IsKeyLetter() { // which stands behind every message
			e, found = q.Next(wire.Ref{})
		}
		if found {
			s.LetterAdded(q, e)
		}
	}
}

func (s *Set) watchLatest(p *sleeper) {
	if p.watched, p.latest = p.latest, nil; p.watched != nil {
		p.alarm.Set(s.node.Host, max(s.node.Host.Now()+timers.WakeAfter, p.notBefore), func() {
			listed := s.node.Roster().Web.PushServiceOf(p.wish.Address)
			if s.services[listed] == nil {
				s.services[listed] = new(service)
			}
			line := s.services[listed]
			line.due = append(line.due, p)
			s.postDue(line)
		})
	}
}

func (s *Set) postDue(line *service) {
	for len(line.due) > 0 && line.posting < mostAtOnce {
		p := line.due[0]
		line.due = line.due[1:]
		switch {
		case s.byName[p.name] != p:
		case !s.stands(&p.subscription):
			s.drop(p)
		case !s.node.Owns(p.name), !s.mail.Holds(*p.watched):
			s.watchLatest(p)
		default:
			s.wake(line, p)
		}
	}
}

func (s *Set) wake(line *service, p *sleeper) {
	line.posting++
	covered := p.latest // whoever opens the app gets all that waits by now
	s.post(p.wish.Address, p.wish.Key, s.node.Roster().Web.Site, func(outcome Outcome, pause time.Duration) {
		line.posting--
		defer s.postDue(line)
		switch {
		case s.byName[p.name] != p:
			return
		case outcome == Gone:
			ended := s.subscriptionOf(p.name, p.device, wire.Wake{})
			ended.rejected = sumOf(p.wish.Address)
			s.keep(p.name, ended)
			return
		case outcome == Taken:
			if p.latest == covered {
				p.latest = nil
			}
			p.failures, p.woken, p.rejected = 0, p.latest == nil, addressSum{}
			s.store(p)
		default:
			pause = max(min(pause, timers.WakeLastRetry), pace.Backoff(timers.WakeAfter, p.failures, timers.WakeLastRetry))
			if p.failures++; p.latest == nil {
				p.latest = p.watched
			}
			if outcome == Refused {
				p.rejected = sumOf(p.wish.Address)
				s.store(p)
			}
		}
		// A post that has failed may still have reached the phone, or added to the service's load.
		p.notBefore = s.node.Host.Now() + max(pause, timers.WakeGap)
		s.watchLatest(p)
	})
}
