package claims

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// Senders decide how many claims there are for one message, blob or name. So no list of them is searched, and none is
// gone through in one turn of the loop.

// A line is some claims, in the order of their admission.
type line []*claim

// from is the part of the line that does not come before an order.
func (l line) from(order uint64) line {
	at, _ := slices.BinarySearchFunc(l, order, func(c *claim, order uint64) int { return cmp.Compare(c.order, order) })
	return l[at:]
}

// without takes out a claim that is there. Most go in the order in which they came, and then no other moves.
func (l line) without(c *claim) line {
	at := len(l) - len(l.from(c.order))
	if at >= len(l)/2 {
		return slices.Delete(l, at, at+1)
	}
	copy(l[1:], l[:at])
	l[0] = nil
	return l[1:]
}

// An index has a line under each key, and none that is empty.
type index[K comparable] map[K]line

// Of returns a key's line, which is good until a claim comes or goes.
func (x index[K]) Of(key K) line { return x[key] }

func (x index[K]) add(key K, c *claim) { x[key] = append(x[key], c) }

func (x index[K]) remove(key K, c *claim) {
	x[key] = x[key].without(c)
	if len(x[key]) == 0 {
		delete(x, key)
	}
}

func (x index[K]) at(key K) func() line { return func() line { return x[key] } }

// A subject is a message or a claim, as its recipient answers it. Anybody can use another name's id, so that alone will not do.
type subject struct {
	to   mailbox.Address
	from string
	id   wire.ID
}

func (c *claim) subject(id wire.ID) subject { return subject{c.to(), c.Route.From, id} }

const (
	// fewClaims is more than one sealing of a message has. It suits a sweep of which one turn may begin many.
	fewClaims   = 32
	claimsATurn = 256
)

// A job names a sweep: what it does, and to which line.
type job struct {
	what string
	of   any
}

// A sweep visits the claims of a line, while others come and go.
type sweep struct {
	job
	line  func() line
	visit func(*claim)
	next  uint64 // the order at which it goes on
	again bool   // it has been called for since it began
}

// sweeps are those that have more to do. They take turns.
type sweeps struct {
	byJob   map[job]*sweep
	waiting []*sweep
	turn    host.Alarm
}

// sweep visits some of a line's claims at once, and the rest in later turns. A job that is under way is done once more instead.
func (t *Table) sweep(j job, line func() line, atOnce int, visit func(*claim)) {
	if running := t.sweeps.byJob[j]; running != nil {
		running.again = true
		return
	}
	s := &sweep{job: j, line: line, visit: visit}
	t.sweeps.byJob[j] = s
	t.goOn(s, atOnce)
}

func (t *Table) goOn(s *sweep, most int) {
	for range most {
		rest := s.line().from(s.next)
		switch {
		case len(rest) > 0:
			s.next = rest[0].order + 1
			s.visit(rest[0])
		case s.again:
			s.next, s.again = 0, false
		default:
			delete(t.sweeps.byJob, s.job)
			return
		}
	}
	t.sweeps.waiting = append(t.sweeps.waiting, s)
	t.sweepLater()
}

func (t *Table) sweepLater() {
	all, h := &t.sweeps, t.Node.Host
	all.turn.NoLater(h, h.Now()+timers.Breather, func() {
		s := all.waiting[0]
		all.waiting = pace.Shift(all.waiting)
		t.goOn(s, claimsATurn)
		if len(all.waiting) > 0 {
			t.sweepLater()
		}
	})
}
