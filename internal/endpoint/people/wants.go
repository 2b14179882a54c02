package people

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The relays are asked about an address for its unchecked mail, on a hint, and while mail waits that none of her devices takes.
// A device also asks about its own each hour, since a thief's device would not tell it of itself.

// A haste says how much of the link a question may use.
type haste uint8

const (
	routine haste = iota // its background share
	bulk                 // for a send to many, whose letters it keeps ahead of
	prompt
	hastes
)

// wants are the addresses that have yet to be asked about.
type wants struct {
	byAddress map[string]want
	lines     [hastes][]string // a place counts only while its address has that haste
	alarm     host.Alarm
	place     budget.Place
	routineAt time.Duration // no routine question leaves before
	hourly    host.Alarm
}

type want struct {
	haste   haste
	isNoted bool   // the time of the answer is stored, for Watch
	cell    string // to ask first; empty for the entry relay's own
}

// A moment is when the relays were asked about an address.
type moment struct {
	want
	pos    uint64 // of the outbox
	atMs   int64
	closed address.Set
}

const (
	mostPrompt = 32 // addresses in that line; more must be from a send to many
	mostFlying = 4  // questions of one haste
	// routineGap lets one question serve many polls.
	routineGap = 30 * time.Second
	// untakenFor is how long mail waits before a poll for it has the relays asked again.
	untakenFor = 10 * time.Second
	ownEvery   = time.Hour
)

func (s *Set) want(of string, h haste) { s.wantAs(of, want{haste: h}) }

func (s *Set) wantAs(of string, w want) {
	all := &s.wants
	if w.haste == prompt && !w.isNoted && len(all.lines[prompt]) >= mostPrompt {
		w.haste = bulk
	}
	old, wasWanted := all.byAddress[of]
	all.byAddress[of] = want{max(w.haste, old.haste), w.isNoted || old.isNoted, cmp.Or(w.cell, old.cell)}
	if !wasWanted || w.haste > old.haste {
		all.lines[w.haste] = append(all.lines[w.haste], of)
		s.askSoon()
	}
}

func (s *Set) isWanted(of string) bool { return s.wants.byAddress[of].haste > routine }

// Watch has the relays asked about an address, unless that has been done for a Watch within some time.
func (s *Set) Watch(of string, within time.Duration, isUrgent bool) {
	switch {
	case s.nowMs()-s.lookedMs(of) < within.Milliseconds():
	case isUrgent:
		s.wantAs(of, want{haste: prompt, isNoted: true})
	default:
		s.wantAs(of, want{haste: routine, isNoted: true})
	}
}

// awaitNextSlot follows an urgent Watch, as for a call for help. Relays that have denied a name show its card as soon as it comes.
func (s *Set) awaitNextSlot(of string) {
	for n := 2; n <= address.Slots && len(of) <= address.LongestWithSlots; n++ {
		if name := address.Name(of, n); !s.Cards.Exists(name) {
			s.Cards.Lookup(name, func(error) {})
			return
		}
	}
}

// Polled implements outbox.People. It finds a device that was added while the message waited.
func (s *Set) Polled(m *rows.Message) {
	if !m.Fields.Automatic() && !m.IsOwnCopy() && (time.Duration(s.nowMs()-m.SentMs)*time.Millisecond).Abs() >= untakenFor {
		s.want(m.Person(), routine)
	}
}

// watchOwn counts a first device's start as a look, since a new name has no other.
func (s *Set) watchOwn() {
	isFirst := s.isFirstOfHerName()
	if !isFirst || (time.Duration(s.nowMs()-s.history.beganMs)*time.Millisecond).Abs() >= ownEvery {
		s.Watch(s.Own(), ownEvery, !isFirst && s.lookedMs(s.Own()) == 0)
	}
	s.env.After(&s.wants.hourly, ownEvery+time.Minute, s.watchOwn)
}

// isFirstOfHerName reports whether no device of the user's came before this one.
func (s *Set) isFirstOfHerName() bool { return s.Cards.Own().Serial <= 1 && s.Own() == s.self() }

func (s *Set) askSoon() {
	if s.started && len(s.wants.byAddress) > 0 {
		s.wants.alarm.NoLater(s.env.Host, s.env.Now(), s.askWanted)
	}
}

func (s *Set) askWanted() {
	all := &s.wants
	for _, h := range []haste{prompt, bulk, routine} {
		for len(all.lines[h]) > 0 && s.flying(h) < mostFlying {
			ways, mustLook := s.ways()
			if len(ways) == 0 && len(s.questions.unheard) > 0 && s.Links.Connected() { // a mute one may speak again with any frame
				all.alarm.NoLater(s.env.Host, s.env.Now()+time.Second, s.askWanted)
			}
			if (len(ways) == 0 && !mustLook) || !s.hasTurn(h) {
				break
			}
			most := wire.MostAddresses - 1
			if h == routine && mustLook {
				most = 1
			} else if s.Links.Budget().ThinForMail() {
				most /= 8
			}
			s.ask(s.nextWanted(h, most), ways, mustLook)
		}
	}
}

// hasTurn reports whether the link has room for a question. If not, askWanted follows once it may have.
func (s *Set) hasTurn(h haste) bool {
	all := &s.wants
	switch h {
	case bulk:
		return s.flying(h) == 0 || s.Links.HasRoom(budget.Letters, &all.alarm, s.askWanted)
	case routine:
		wait := all.routineAt - s.env.Now()
		if wait <= 0 {
			wait = s.Links.Budget().WaitInLine(&all.place)
		}
		if wait > 0 {
			all.alarm.NoLater(s.env.Host, s.env.Now()+wait, s.askWanted)
			return false
		}
		all.place.Leave()
		all.routineAt = s.env.Now() + routineGap
	}
	return true
}

// nextWanted takes some addresses from a line, behind the user's own. That is in every question, for the copies of what she has sent.
func (s *Set) nextWanted(h haste, most int) *question {
	all, q := &s.wants, &question{haste: h, open: make(map[string]subject)}
	addresses, isNeeded := []string{s.Own()}, false
	for ; len(all.lines[h]) > 0 && len(addresses) <= most; all.lines[h] = pace.Shift(all.lines[h]) {
		of := all.lines[h][0]
		if w, isWanted := all.byAddress[of]; isWanted && w.haste == h && !slices.Contains(addresses[1:], of) {
			if isNeeded = true; of != s.Own() {
				addresses = append(addresses, of)
			}
		}
	}
	if !isNeeded {
		return nil
	}
	for place, of := range addresses {
		asked := moment{want: all.byAddress[of], pos: s.Totals.Outbox(), atMs: s.nowMs()}
		if asked.haste = max(asked.haste, h); s.find(of) != nil {
			asked.closed = s.find(of).in(closed)
		}
		if u := s.checks.byAddress[of]; u != nil && h > routine {
			u.asked = asked.pos
		}
		q.frame.Cell, asked.cell = cmp.Or(q.frame.Cell, asked.cell), ""
		q.open[of] = subject{place, asked}
		delete(all.byAddress, of)
	}
	q.frame.Addresses = addresses
	return q
}

// lookedMs is when the relays were last asked about an address for a Watch, by this device's clock. It is zero if that has been put back since.
func (s *Set) lookedMs(of string) int64 {
	ms, _ := binary.Uvarint(s.env.Store.Get(record.Key(rows.LookedTable, of)))
	if int64(ms) > s.nowMs() {
		return 0
	}
	return int64(ms)
}

func (s *Set) noteLooked(of string, ms int64) {
	s.env.Store.Put(record.Key(rows.LookedTable, of), binary.AppendUvarint(nil, uint64(ms)))
	s.env.Store.Sync(func() {})
}
