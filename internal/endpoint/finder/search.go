package finder

import (
	"cmp"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Colleague is someone who was found, as the desk has signed it.
type Colleague struct {
	Name                   string // the address to write to
	DeskName, Job, Station string
}

// Found is the best matches that have a working device.
type Found struct {
	Colleagues []Colleague
	More       bool // others match too, and further words would find them
}

const lookEvery = 200 * time.Millisecond

// isOverdue reports whether another device should be asked too. On a thin link its answer would only delay the first.
func (s *Set) isOverdue(q *search) bool {
	return s.Env.Now() >= q.askedAt+3*time.Second+4*s.Links.Budget().RetryTimeout()
}

// A search is kept only in memory, so that it leaves no trace of what was typed once it is delivered.
type search struct {
	note
	done     func(Found, error)
	answered map[string]bool // has each device that was asked
	askedAt  time.Duration   // the last of them
	refusal  error
	alarm    host.Alarm
}

// Find calls done once, unless it is stopped first. It goes on for as long as the directory is silent.
func (s *Set) Find(words string, done func(Found, error)) (stop func()) {
	q := &search{note: note{words: words}, done: done, answered: make(map[string]bool)}
	s.Env.Host.Random(q.id[:])
	switch of := s.Cards.StaffDirectory(); {
	case of == "":
		done(Found{}, ErrNoDirectory)
	case len(words) > MaxWords || !utf8.ValidString(words) || len(wordsOf(words)) == 0:
		done(Found{}, ErrBadWords)
	default:
		if s.searches == nil {
			s.searches = make(map[id]*search)
		}
		s.searches[q.id] = q
		s.advance(q)
	}
	return func() { s.end(q) }
}

func (s *Set) end(q *search) {
	q.alarm.Stop()
	delete(s.searches, q.id)
}

func (s *Set) fail(q *search, err error) {
	s.end(q)
	q.done(Found{}, err)
}

// advance asks the next device that is due. It passes over one that has yet to take an earlier search, so those never pile up for a
// directory that is off.
func (s *Set) advance(q *search) {
	of := s.Cards.StaffDirectory()
	if of == "" {
		s.fail(q, ErrNoDirectory)
		return
	}
	isAwaiting := false
	for _, answered := range q.answered {
		isAwaiting = isAwaiting || !answered
	}
	q.alarm.NoLater(s.Env.Host, s.Env.Now()+lookEvery, func() { s.advance(q) })
	if isAwaiting && !s.isOverdue(q) {
		return
	}
	unasked := slices.DeleteFunc(s.Persons.Devices(of), func(name string) bool { _, asked := q.answered[name]; return asked })
	next := slices.IndexFunc(unasked, func(name string) bool {
		return !s.Outbox.Holds(name, func(f label.Fields) bool { return f.Has(label.Finder) })
	})
	switch {
	case next >= 0:
		if err := s.Outbox.MayKeep(len(q.words), 1); err != nil {
			s.fail(q, err)
			return
		}
		q.answered[unasked[next]], q.askedAt = false, s.Env.Now()
		s.send(unasked[next], &q.note)
	case q.refusal != nil && (s.isOverdue(q) || len(unasked) == 0 && len(q.answered) > 1):
		s.fail(q, q.refusal)
	default:
		s.Persons.Watch(of, time.Minute, true) // it may have a device that this one has not heard of
	}
}

func (s *Set) takeAnswer(from string, answer *note) {
	q := s.searches[answer.id]
	if q == nil {
		return
	}
	if answered, asked := q.answered[from]; answered || !asked {
		return
	}
	q.answered[from] = true
	switch isUnsigned := func(e listing.Entry) bool { return !e.IsSigned(s.Env.Roster()) }; {
	case answer.spent:
		q.refusal = ErrSpent
	case answer.noList || slices.ContainsFunc(answer.entries, isUnsigned):
		q.refusal = cmp.Or(q.refusal, ErrNoList)
	default:
		s.end(q)
		s.Env.Host.After(0, func() { s.check(answer, q.done) })
	}
}

// check leaves out those who have no working device, since the list may be older than a revocation.
func (s *Set) check(answer *note, done func(Found, error)) {
	works, left, failure := make([]bool, len(answer.entries)), len(answer.entries)+1, error(nil)
	finish := func() {
		if left--; left > 0 {
			return
		}
		if failure != nil {
			done(Found{}, failure)
			return
		}
		found := Found{More: answer.more}
		for i, e := range answer.entries {
			if works[i] {
				s.Cards.TakeNameplate(e.Name, wire.Marshal(nil, &e.Plate)) // her conversation needs a name before she has written
				found.Colleagues = append(found.Colleagues, Colleague{e.Name, s.Cards.Nameplate(e.Name).Text, e.Job, e.Station})
			}
		}
		done(found, nil)
	}
	for i, e := range answer.entries {
		s.checkSlots(e.Name, 1, func(has bool, err error) {
			works[i], failure = has, cmp.Or(failure, err)
			finish()
		})
	}
	finish()
}

// checkSlots asks the relays for an address's cards, from one slot on, until one works or has never been used.
func (s *Set) checkSlots(of string, slot int, done func(works bool, err error)) {
	name := address.Name(of, slot)
	judge := func(isFresh bool) {
		switch c := s.Cards.Usable(name); {
		case !isFresh:
			done(false, ErrUnchecked)
		case c != nil && address.Of(c) == of:
			done(true, nil)
		case !s.Cards.Exists(name) || slot == address.Slots || len(of) > address.LongestWithSlots:
			done(false, nil)
		default:
			s.Env.Host.After(0, func() { s.checkSlots(of, slot+1, done) })
		}
	}
	if s.Cards.Exists(name) { // a look-up would answer from memory
		s.Cards.Refresh(name, judge)
	} else {
		s.Cards.Lookup(name, func(err error) { judge(err == nil || errors.Is(err, report.ErrUnknownName)) })
	}
}
