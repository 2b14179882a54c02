package admit

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// An owner reads its links in turn, so in an overload each entry relay gets an equal share, however many senders wait there.
// So an owner that sees many senders get little at one relay, while a few get much at another, asks that other to rest for
// part of each second. A relay rests if two of a cell's owners ask it to.
//
// The owner counts only letters that it has checked and stored, so a liar cannot make senders up. It could still leave the
// freed time unused. So the owner stops asking, for restBan, once the rests cost more letters
// than those who wait bring. See journal/bugs/shares-are-equal-only-at-one-relay.md.
const (
	sharePeriod = time.Second
	// A shorter rest does nothing, since the owners are still busy with what the relay had sent.
	leastRest, mostRest, restStep = sharePeriod / 2, 7 * sharePeriod / 8, sharePeriod / 8
	// A relay is asked to rest for one whose senders are this many times as many, and each get this many times less.
	inequality = 2
	restBan    = 10 * sharePeriod
	// After so many periods of rests, and then now and again, one has none.
	trialAfter, trialEvery = 3, 20
)

// shares is an owner's count of the present period.
type shares struct {
	entries      []*entry // in order of arrival, so that a simulation replays exactly
	byLink       map[host.Link]*entry
	period       host.Alarm
	stored, best int // in this period, and in the overload's best
	wasted       int // letters that the rests have cost beyond those that they helped
	rested       int // periods in which some relay has rested
	bannedUntil  time.Duration
}

// An entry is a relay that brings this one letters.
type entry struct {
	link    host.Link // nil for this relay
	letters int
	senders map[string]struct{}
	hasLine bool
	rest    time.Duration // that it was last asked for
}

// outdoes reports whether the entry's senders are far fewer than another's, and each get far more.
func (e *entry) outdoes(other *entry) bool {
	own, others := len(e.senders), len(other.senders)
	return own > 0 && others >= inequality*own && e.letters*others >= inequality*other.letters*own
}

// entryOn returns nil unless the cell is overloaded.
func (g *Gate) entryOn(link host.Link) *entry {
	s := &g.shares
	if !g.node.CellOverloaded() {
		return nil
	}
	if s.byLink == nil {
		s.byLink = make(map[host.Link]*entry)
		s.period.Set(g.node.Host, g.node.Host.Now()+sharePeriod, g.reviewShares)
	}
	if s.byLink[link] == nil {
		s.byLink[link] = &entry{link: link, senders: make(map[string]struct{})}
		s.entries = append(s.entries, s.byLink[link])
	}
	return s.byLink[link]
}

// NoteStored takes a new letter that came over an entry relay's link, or with nil through this relay.
func (g *Gate) NoteStored(link host.Link, sender string) {
	if e := g.entryOn(link); e != nil {
		e.senders[sender] = struct{}{}
		e.letters++
		g.shares.stored++
	}
}

func (g *Gate) reviewShares() {
	s, now := &g.shares, g.node.Host.Now()
	if !g.node.CellOverloaded() {
		*s = shares{bannedUntil: s.bannedUntil}
		return
	}
	if s.best == 0 { // the first period shows too little of what the cell can carry
		s.bannedUntil = max(s.bannedUntil, now+sharePeriod/2)
	}
	s.best = max(s.best, s.stored)
	waiting := slices.DeleteFunc(slices.Clone(s.entries), func(e *entry) bool { return !e.hasLine })
	helped, resting := 0, false
	for _, e := range s.entries {
		if resting = resting || e.rest > 0; e.rest == 0 {
			helped += e.letters
		}
	}
	if resting {
		s.wasted, s.rested = max(s.wasted+s.best-s.stored-helped, 0), s.rested+1
	}
	// The best period may be from before the senders had got up to speed, and rests would then hide what they cost.
	isTrial := resting && s.rested%trialEvery == trialAfter
	if s.wasted > s.best/2 { // one period alone varies too much
		s.wasted, s.bannedUntil = 0, now+restBan
	}
	for _, e := range s.entries {
		switch {
		case isTrial && e.link == nil:
			g.TakeRest(nil, 0)
			continue
		case isTrial:
			e.link.Send(&wire.SlowDown{Wait: time.Millisecond})
			continue
		case now < s.bannedUntil:
			e.rest = 0
		case slices.ContainsFunc(waiting, e.outdoes):
			e.rest = min(max(e.rest+restStep, leastRest), mostRest)
		default:
			e.rest = max(e.rest-restStep/2, 0)
		}
		if e.link == nil {
			g.TakeRest(nil, e.rest)
		} else if e.rest > 0 {
			e.link.Send(&wire.SlowDown{Wait: e.rest})
		}
	}
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool {
		gone := e.letters == 0 && e.rest == 0
		if gone {
			delete(s.byLink, e.link)
		}
		e.letters, e.hasLine = 0, false
		clear(e.senders)
		return gone
	})
	s.stored = 0
	s.period.Set(g.node.Host, now+sharePeriod, g.reviewShares)
}

// TakeRest takes an owner's request to rest for so much of each period. The owner is nil for this relay.
func (g *Gate) TakeRest(owner *mesh.Peer, rest time.Duration) {
	if w := g.windows[owner]; w != nil {
		w.rest, w.restUntil = min(rest, mostRest), g.node.Host.Now()+sharePeriod*5/4
	}
}

// rests reports whether the line's busy senders must wait now.
func (l *line) rests() bool {
	now := l.gate.node.Host.Now()
	asking := 0
	for _, w := range l.windows {
		if now < w.restUntil && now%sharePeriod < w.rest {
			asking++
		}
	}
	return asking >= 2
}
