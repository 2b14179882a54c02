package people

import (
	"encoding/binary"
	"errors"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// A look asks two relays about each of an address's slots that may have a device which this one lacks: those that are revoked,
// those that a hint has named, and the first that has never been used. The desk fills no later one.
type look struct {
	address string
	haste   haste
	hinted  address.Set
	vouched address.Set // by the first device, if the address has no row yet

	running bool
	again   bool // more has been heard since it began
	beganMs int64
	closed  address.Set // when it began
	whole   bool        // each question so far has been answered
	timeout host.Alarm
}

// A haste says how much of the link a look may use.
type haste uint8

const (
	routine haste = iota // its background share
	prompt               // a device probably waits for its mail
)

type looks struct {
	wanted     map[string]*look
	lines      [2][]*look // by haste
	running    int
	promptOnes int // of the wanted
	place      budget.Place
	ownTurn    time.Duration // when the first routine one has waited long enough to take a place
	alarm      host.Alarm
	hints      *recent.Map[claim, struct{}] // that have lately caused one
}

const (
	lookBytes   = 2 * (32 + budget.PacketOverhead) // two denials
	widestLooks = 64
	// lookPatience is how long an address whose cell is down keeps a place among those that are being asked about.
	lookPatience = 30 * time.Second
)

func (l *looks) vouch(of string, slots address.Set) {
	if wanted := l.wanted[of]; wanted != nil {
		wanted.vouched = slots
	}
}

func (l *looks) vouchedFor(of string) address.Set {
	if wanted := l.wanted[of]; wanted != nil {
		return wanted.vouched
	}
	return 0
}

// want has an address looked up.
func (s *Set) want(of string, h haste, hinted address.Set) {
	if len(of) > address.LongestWithSlots {
		return
	}
	l := s.looks.wanted[of]
	isNew := l == nil
	if isNew {
		l = &look{address: of}
		s.looks.wanted[of] = l
	}
	l.again, l.hinted = l.running && (l.again || h == prompt), l.hinted|hinted
	if h > l.haste {
		s.looks.promptOnes++
	}
	if isNew || h > l.haste {
		l.haste = h
		s.looks.lines[h] = append(s.looks.lines[h], l)
		s.lookSoon()
	}
}

// Watch has an address looked up, unless that has been done within some time.
func (s *Set) Watch(of string, within time.Duration, isUrgent bool) {
	switch {
	case s.nowMs()-s.lookedMs(of) < within.Milliseconds():
	case !isUrgent:
		s.want(of, routine, 0)
	case s.looks.wanted[of] == nil || s.looks.wanted[of].haste != prompt:
		s.want(of, prompt, 0)
	}
}

func (s *Set) lookSoon() {
	if s.started && len(s.looks.wanted) > s.looks.running {
		s.looks.alarm.NoLater(s.env.Host, s.env.Now(), s.beginLooks)
	}
}

func (s *Set) beginLooks() {
	all, link := &s.looks, s.Links.Budget()
	for s.Links.Connected() && all.running < widestLooks && (all.running == 0 || !link.Thin()) {
		h := prompt
		if len(all.lines[prompt]) == 0 {
			h = routine
		}
		if len(all.lines[h]) == 0 {
			return
		}
		l := all.lines[h][0]
		if all.wanted[l.address] != l || l.running || l.haste != h {
			all.lines[h] = all.lines[h][1:]
			continue
		}
		if h == routine {
			if wait := s.takeTurn(link); wait > 0 {
				s.env.After(&all.alarm, wait, s.beginLooks)
				return
			}
		}
		all.lines[h] = all.lines[h][1:]
		s.begin(l)
	}
}

// takeTurn pays for a routine look, or says how long that must wait. It uses what the search for lost mail leaves of
// the background share, and now and then a turn of its own.
func (s *Set) takeTurn(link *budget.Budget) (wait time.Duration) {
	const ownTurnEvery = 20 * time.Second
	all, now := &s.looks, s.env.Now()
	if all.ownTurn == 0 {
		all.ownTurn = now + ownTurnEvery
	}
	if link.Wait(budget.Background) > 0 || !link.Affords(budget.Background, 4*lookBytes) {
		if now < all.ownTurn {
			return time.Second
		}
		if wait = link.WaitInLine(&all.place); wait > 0 {
			return wait
		}
	}
	link.Charge(budget.Background, lookBytes)
	all.place.Leave()
	all.ownTurn = 0
	return 0
}

func (s *Set) begin(l *look) {
	l.running, l.whole, l.beganMs = true, true, s.nowMs()
	s.looks.running++
	if p := s.find(l.address); p != nil {
		l.closed = p.in(closed)
	}
	s.env.After(&l.timeout, lookPatience+8*s.Links.Budget().RetryTimeout(), func() {
		l.whole = false
		s.end(l)
	})
	s.env.Host.After(0, func() { s.ask(l, 1, true) })
}

// ask goes on from a slot. InUse says that none before it is unused.
func (s *Set) ask(l *look, n int, inUse bool) {
	if s.looks.wanted[l.address] != l {
		return
	}
	if n > address.Slots {
		s.end(l)
		return
	}
	name := address.Name(l.address, n)
	switch known := s.Cards.Exists(name); {
	case s.Cards.Usable(name) != nil || (!known && !inUse && !l.hinted.Has(n)):
		s.ask(l, n+1, inUse)
	case known && s.Cards.Awaits(name) && !l.closed.Has(n): // only a slot's retirement needs two relays' word afresh
		s.ask(l, n+1, inUse)
	case known:
		if l.haste == routine {
			s.Links.Budget().Charge(budget.Background, links.LookupBytes)
		}
		s.Cards.Refresh(name, func(fresh bool) {
			l.whole = l.whole && fresh
			s.env.Host.After(0, func() { s.ask(l, n+1, inUse) })
		})
	default:
		s.Cards.Lookup(name, func(err error) {
			s.env.Host.After(0, func() { s.ask(l, n+1, inUse && !errors.Is(err, report.ErrUnknownName)) })
		})
	}
}

func (s *Set) end(l *look) {
	all := &s.looks
	l.timeout.Stop()
	p := s.review(l.address)
	delete(all.wanted, l.address)
	if all.running--; l.haste == prompt {
		all.promptOnes--
	}
	switch {
	case !l.whole:
		s.env.Host.After(lookPatience, func() { s.want(l.address, routine, l.hinted) })
	case s.hasRoom():
		s.env.Store.Put(record.Key(rows.LookedTable, l.address), binary.AppendUvarint(nil, uint64(l.beganMs)))
		s.retire(p, l.closed)
		if !l.again && !s.errands.owed[l.address] && !p.owesOldMail() && s.env.Store.Get(errandKey(l.address)) != nil {
			s.env.Store.Delete(errandKey(l.address))
		}
		s.env.Store.Sync(func() {})
	}
	if l.whole && l.again {
		s.want(l.address, prompt, l.hinted)
	}
	s.lookSoon()
}

// retire follows two relays' word on some slots that were closed before they were asked.
func (s *Set) retire(p *person, asked address.Set) {
	if p == nil {
		return
	}
	for _, name := range p.names(asked & p.in(closed)) {
		p.slotOf(name).stage = retired
		s.save(p)
		s.Outbox.Retire(name)
	}
}

// lookedMs is when the last whole look at an address began, by this device's clock. It is zero if that has been put back since.
func (s *Set) lookedMs(of string) int64 {
	ms, _ := binary.Uvarint(s.env.Store.Get(record.Key(rows.LookedTable, of)))
	if int64(ms) > s.nowMs() {
		return 0
	}
	return int64(ms)
}
