package ways

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
)

// A dial is the link that the rest of the device sees. It becomes that of the first try on which the relay proves its key.
type dial struct {
	host.Link
	race
	number int
	route  host.Route
	way    *way // once it is open

	turn    turn
	shaking host.Alarm // for the next handshake
	putOff  bool
}

// A turn says whether a dial may shake hands. It asks once, for all its tries.
type turn uint8

const (
	unasked turn = iota
	awaited
	given
)

// Dial implements host.Host.
func (s *Set) Dial(route host.Route) host.Link { return s.dial(route, false) }

// Knock is Dial for one that will be given up in a moment, unless it connects. Until then it tries only one way.
func (s *Set) Knock(route host.Route) host.Link { return s.dial(route, true) }

func (s *Set) dial(route host.Route, held bool) *dial {
	s.dialled++
	d := &dial{number: s.dialled, route: route, race: race{held: held, canWait: route.Limit != 0}}
	d.failed = func(err error) { s.hooks.Failed(d, err) }
	if route.Connected == nil {
		d.turn = given
	}
	d.start(s, d.waysToTry, d.call)
	return d
}

// waysToTry has each visit begin with another way, once a gate has failed its trial by hiding relays. The next may stall
// every link that it opens, and P3's minute has no time to find that out about one gate after another.
func (d *dial) waysToTry() []*way {
	s := d.set
	hides := func(w *way) bool { return w.demoted && w != s.direct }
	if !d.canWait || s.state < searching || s.shortage != ofWord || !s.Indirect() || !slices.ContainsFunc(s.order, hides) {
		return s.inUse()
	}
	likely := slices.DeleteFunc(slices.Clone(s.usual), func(w *way) bool { return w == s.direct || w.demoted || w.silent })
	if len(likely) == 0 {
		return s.inUse()
	}
	first := likely[d.number%len(likely)]
	return append([]*way{first}, lists.Without(slices.Clone(s.inUse()), first)...)
}

func (d *dial) call(t *try) {
	s, route := d.set, d.route
	route.Way = t.way.url
	route.Reached = func() {
		if t.stage == calling {
			d.move(t, reached)
			s.trip, t.way.reachedAt, t.way.silent = t.trip, s.Now(), false
			d.callDirectAfresh()
			s.hastenLine(t)
		}
	}
	route.Connected = func(proceed func()) {
		t.way.fault, t.way.reachedAt, t.proceed = nil, s.Now(), proceed
		s.tryOut(t.way)
		d.move(t, connected)
		d.shakeHands()
	}
	if route.PutOff != nil {
		route.PutOff = func(wait time.Duration) {
			d.putOff = true
			d.route.PutOff(wait)
		}
	}
	t.link = s.Host.Dial(route)
	d.Link, s.dials[t.link] = t.link, d
}

// callDirectAfresh follows an answer from another way. The device's own network may only have come back, and a direct
// call then needs one round trip to connect, where the other way still needs two.
func (d *dial) callDirectAfresh() {
	s := d.set
	old := d.tryBy(s.direct)
	if old == nil || old.proceed != nil || s.order[0] != s.direct {
		return
	}
	old.link.Close()
	delete(s.dials, old.link)
	d.try(s.direct).repeat = false
}

// shakeHands lets the next try that has connected go on. A relay keeps one link to a device, so a
// handshake begins only when the one before has failed or has had its time.
func (d *dial) shakeHands() {
	waiting := slices.DeleteFunc(slices.Clone(d.tries), func(t *try) bool { return t.stage != connected })
	if d.over || len(waiting) == 0 || d.turn == awaited {
		return
	}
	next, s := slices.MinFunc(waiting, func(a, b *try) int { return cmp.Compare(a.stageAt, b.stageAt) }), d.set
	if d.turn == unasked {
		d.turn, d.held = awaited, true
		d.route.Connected(func() {
			d.turn, d.held = given, false
			d.shakeHands()
			d.advance()
		})
		return
	}
	for _, t := range d.tries {
		if end := t.stageAt + s.patience(t.stage); t.stage == shakingHands && end > s.Now() {
			d.shaking.Set(s.Host, end, d.shakeHands)
			return
		}
	}
	d.move(next, shakingHands)
	next.proceed()
}

// Timing is for a dial that has just connected after some time. It returns that time without the ways that were tried
// before, and the round trip, which also leaves out a bridge's own handshake.
func (s *Set) Timing(link host.Link, took time.Duration) (connecting, trip time.Duration) {
	if d, ours := link.(*dial); ours {
		for _, t := range d.tries {
			if t.stage == connected {
				return t.stageAt - t.beganAt, t.trip
			}
		}
	}
	return took, took
}

// Demoted reports whether a link has got through by a way that has just failed its trial. Several may fail together.
func (s *Set) Demoted(link host.Link) bool {
	d, ours := link.(*dial)
	last := s.order[len(s.order)-1]
	return ours && last.demoted && len(s.order) > 1 && slices.ContainsFunc(d.tries, func(t *try) bool {
		return t.way.demoted && t.way.demotedAt == last.demotedAt && t.stage > calling && t.stage < failed
	})
}

// Close implements host.Link.
func (d *dial) Close() { d.closeAllBut(nil) }

func (d *dial) closeAllBut(kept *try) {
	d.end()
	d.shaking.Stop()
	for _, t := range d.tries {
		if t != kept {
			t.link.Close()
			delete(d.set.dials, t.link)
		}
	}
	d.tries = slices.DeleteFunc(d.tries, func(t *try) bool { return t != kept })
}

func (d *dial) tryOn(link host.Link) *try {
	return d.tries[slices.IndexFunc(d.tries, func(t *try) bool { return t.link == link })]
}

// Find returns the link that Dial gave for one of the host's, or that very link if it is not ours.
func (s *Set) Find(link host.Link) host.Link {
	if d := s.dials[link]; d != nil {
		return d
	}
	return link
}

// Opened is Find for a link that has just opened.
func (s *Set) Opened(link host.Link) host.Link {
	d := s.dials[link]
	if d == nil {
		return link
	}
	won := d.tryOn(link)
	d.closeAllBut(won)
	d.Link, d.way = link, won.way
	s.worked(won.way)
	return d
}

// Closed takes the failure of one of the host's links. It calls Hooks.Failed, unless that link's dial goes on by other ways.
func (s *Set) Closed(link host.Link, err error) {
	d := s.dials[link]
	delete(s.dials, link)
	switch {
	case d == nil:
		s.hooks.Failed(link, err)
	case d.over || d.putOff: // a relay that is busy is so by every way
		d.Close()
		s.hooks.Failed(d, err)
	default:
		d.fail(d.tryOn(link), err)
		d.shakeHands()
	}
}
