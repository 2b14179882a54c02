// Package duty carries calls for help, between a person and the seats of her two duty addresses.
//
// A call is an ordinary text to both addresses, with a note beside it (note.go). Each device that has the call keeps a row for it,
// with each seat's last word on it, and works out from those how it stands (call.go). So no device depends on another to ring.
// People call (caller.go), and their calls follow their addresses (reach.go). Dispatchers put her notes together (telling.go, story.go),
// take and close (seat.go), and pass calls among themselves (handover.go). A timer repeats what may have been lost (tend.go).
package duty

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// MaxText is in bytes, so that every message fits in one letter.
const MaxText = 2000

// ErrNoDuty is for a call that has nowhere to go.
var ErrNoDuty = errors.New("this device has no duty address to call")

var (
	errNoDutyYet = fmt.Errorf("%w: USE THE RADIO, and ask your operator for one. The call is stored, and leaves then", ErrNoDuty)
	errSeatCalls = fmt.Errorf("%w, since it is a dispatcher's: use the radio, or your own device", ErrNoDuty)
)

// Errors for which nothing is stored.
var (
	ErrNotSeat  = errors.New("only a device of a duty address can take or close a call for help")
	ErrNotFound = errors.New("this device has no call for help with that id")
	ErrChanged  = errors.New("she has called again since then: read that first")
	ErrBadText  = fmt.Errorf("the text must be UTF-8, and of at most %d bytes", MaxText)

	errAmbiguous = fmt.Errorf("%w, but several whose ids start so: give more of it", ErrNotFound)
)

// A Set is the calls for help that a device knows of.
type Set struct {
	Changed func() // follows any change to a call; it must change none
	// Needed reports whether a seat must remember the time of a call that it would erase.
	Needed func(Trouble) bool
	// CatchingUp reports whether mail may be waiting at relays that the device can reach.
	CatchingUp func() bool

	env     *env.Env
	cards   *directory.Directory
	outbox  *outbox.Outbox
	persons *people.Set

	calls          map[string]*call // by the device that has called
	answerers      map[string]bool  // the seats that have had a word on one
	unstaffed      map[string]bool  // the addresses in which relays have lately shown no working device
	seeking        map[string]bool  // those that they are being asked about
	doubted        map[string]bool  // the seats whose void cards they are being asked about
	callersChecked int
	started        bool
	startedAt      time.Duration
	tending        host.Alarm
	ringing        host.Alarm
	telling        host.Alarm
	checkedAt      time.Duration // when the seats' cards were last asked for
	mailAwaitedTo  time.Duration // when her call goes to a new address though mail still waits; zero if it does not wait
}

// Open loads the calls.
func Open(env *env.Env, cards *directory.Directory, outbox *outbox.Outbox, persons *people.Set) *Set {
	s := &Set{Changed: func() {}, env: env, cards: cards, outbox: outbox, persons: persons, calls: make(map[string]*call), answerers: make(map[string]bool)}
	s.unstaffed, s.seeking, s.doubted = make(map[string]bool), make(map[string]bool), make(map[string]bool)
	s.Needed = func(Trouble) bool { return false }
	for key, c := range record.Values[call](env.Store, []byte{rows.HelpTable}, nil) {
		c.device = string(key[1:])
		s.convert(c)
		s.hold(c)
	}
	return s
}

// convert is for a row of release 5.0.0, which has only the names of devices, and words in the order of their coming.
func (s *Set) convert(c *call) {
	if c.from != "" || c.sinceMs == 0 && !slices.ContainsFunc(c.words, func(w word) bool { return w.of == "" }) {
		return
	}
	c.at = moment(cmp.Or(c.spokeMs, c.calledMs, 1))
	c.date(c.at)
	c.from, c.heardMs = s.cards.AddressOf(c.device), s.nowMs()
	if s.cards.Usable(c.device) == nil && s.cards.Exists(c.device) && c.from == c.device { // its card is void
		c.from, _ = address.Split(c.device)
	}
	for i := range c.words {
		w := &c.words[i]
		w.of, _ = address.Split(w.seat)
		w.rank = int64(i + 1)
	}
}

// IsSeat reports whether this device is one of a duty address.
func (s *Set) IsSeat() bool { return s.cards.Own().Terms().Role.Duty }

// Addresses are those that the user's calls go to, in turn. A seat has none.
func (s *Set) Addresses() []string {
	if s.IsSeat() {
		return nil
	}
	addresses, _ := s.cards.Duty()
	return addresses
}

func (s *Set) self() string { return s.env.Identity.Name }

func (s *Set) nowMs() int64 { return max(s.env.Host.Clock().Wall.UnixMilli(), 1) }

// since is how far this device's clock has moved from a time. It may have been put back.
func (s *Set) since(ms int64) time.Duration {
	return (time.Duration(s.nowMs()-ms) * time.Millisecond).Abs()
}

// all has a fixed order, so that a simulated run repeats.
func (s *Set) all() (calls []*call) {
	for _, name := range slices.Sorted(maps.Keys(s.calls)) {
		calls = append(calls, s.calls[name])
	}
	return calls
}

func (s *Set) callOf(device string) *call {
	if c := s.calls[device]; c != nil {
		return c
	}
	return &call{device: device}
}

func (s *Set) hold(c *call) {
	s.calls[c.device] = c
	for _, w := range c.words {
		s.answerers[w.seat] = true
	}
}

func (s *Set) save(c *call) {
	s.hold(c)
	record.Put(s.env.Store, record.Key(rows.HelpTable, c.device), c)
	s.tendWithin(tendEvery)
	s.awaitRing(c)
	s.announce()
	s.Changed()
}

// retire erases a call that is long over, but for its times while those are Needed.
func (s *Set) retire(c *call) {
	s.eraseNotices(c)
	switch {
	case !s.IsSeat() || c.sinceMs == 0 || !s.Needed(s.trouble(c)):
		s.erase(c)
	case c.press != id{} || len(c.words) > 0:
		s.save(&call{device: c.device, from: c.from, story: story{sinceMs: c.sinceMs}, spokeMs: c.spokeMs})
	}
}

// eraseNotices is for those with her words or her place, which may still wait for a device that is off.
func (s *Set) eraseNotices(c *call) {
	tellsOfIt := func(f label.Fields) bool {
		if h, found := handoverOf(f); found {
			return h.caller == c.device
		}
		n, found := noteOf(f)
		return found && !n.isWord && c.device == s.self()
	}
	for _, of := range append(c.addresses(), c.from) {
		for _, name := range directory.SlotNames(of) {
			s.outbox.EraseNotices(name, tellsOfIt)
		}
	}
}

func (s *Set) erase(c *call) {
	delete(s.calls, c.device)
	s.env.Store.Delete(record.Key(rows.HelpTable, c.device))
	s.announce()
	s.Changed()
}

// announce has a flood of calls share a few events.
func (s *Set) announce() {
	const gap = 100 * time.Millisecond
	s.telling.NoLater(s.env.Host, s.env.Now()+gap, func() {
		s.env.Store.Sync(func() { s.env.Notify(report.Event{Kind: report.HelpChanged}) })
	})
}

// seats names the other working devices of some duty addresses.
func (s *Set) seats(addresses []string) (names []string) {
	for _, of := range addresses {
		names = append(names, without(s.cards.Seats(of), s.self())...)
	}
	return names
}

// Take follows a new message, from a device with some key.
func (s *Set) Take(m *rows.Message, by wire.KeyID) {
	n, found := noteOf(m.Fields)
	switch {
	case m.Peer == s.self(), found && n.isDetour:
	case !found:
		if h, found := handoverOf(m.Fields); found {
			s.takeHandover(m, h, by)
		}
		m.BeforeCall = s.isOlder(m)
	case n.isWord && !s.IsSeat() && m.Person() == s.persons.Own():
		s.takeFromSibling(m.Peer, n, by)
	case n.isWord:
		s.takeWord(m, n, by)
	case s.IsSeat() && !m.IsOwnCopy() && slices.Contains(n.desks, s.persons.Own()), !s.IsSeat() && m.Person() == s.persons.Own():
		s.takeCall(m, n, by)
	}
}

// CardChanged follows any change to a name's card.
func (s *Set) CardChanged(name string) {
	of, isSeat := s.cards.AddressOf(name), s.cards.IsSeat(name)
	if isSeat {
		delete(s.unstaffed, of)
	}
	if len(s.calls) == 0 {
		return
	}
	view := s.cards.View(name)
	if c := s.calls[name]; c != nil && view.Excludes(c.key) {
		s.announce()
		s.env.Host.After(0, func() { s.handBack(c) })
	}
	if !isSeat && !s.answerers[name] && !s.cards.IsDutyAddress(of) {
		return
	}
	s.dropWords(name, view.Excludes)
	for _, c := range s.all() {
		if isSeat && name != s.self() && slices.Contains(c.addresses(), of) {
			s.env.Host.After(0, func() { s.restateTo(c, name) }) // the outbox has yet to follow the card
		}
	}
	s.Review()
}

// dropWords follows the end of some keys of a seat. Whoever has stolen it may have taken or closed calls that nobody attends to.
func (s *Set) dropWords(seat string, hasEnded func(wire.KeyID) bool) {
	isSuspect := func(w word) bool {
		return w.seat == seat && hasEnded(w.key) && (!w.closed || s.since(w.atMs) < suspectFor)
	}
	for _, c := range s.all() {
		if at := slices.IndexFunc(c.words, isSuspect); at >= 0 {
			c.dropTakesBefore(c.words[at])
			c.words, c.alerts, c.putAway = slices.DeleteFunc(c.words, isSuspect), c.alerts+1, false
			if c.device == s.self() {
				c.repeatedMs = 0 // the seat may only have been waiting to be adopted, and will then say it again
			}
			s.save(c)
			s.env.Host.After(0, func() { s.disclaim(c) }) // the outbox has yet to follow the card
			s.tendWithin(0)
		}
	}
}

func checkText(text string) error {
	if !utf8.ValidString(text) || len(text) > MaxText {
		return ErrBadText
	}
	return nil
}
