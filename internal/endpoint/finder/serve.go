package finder

import (
	"maps"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A tally is the row of one person's searches in the day that began with her first.
type tally struct {
	since    time.Time // by this device's clock
	searches int
	// A store that went back has forgotten up to a day's searches. So the next are an advance on the following day.
	lastsTwoDays bool
}

func (t *tally) Code(c *wire.Coder) {
	c.Time(&t.since)
	wire.Int(c, &t.searches, math.MaxInt32)
	if c.More() {
		c.Flags(&t.lastsTwoDays)
	}
}

func (t *tally) isOver(now time.Time) bool {
	const day = 24 * time.Hour
	age := now.Sub(t.since).Abs()
	return age >= 2*day || age >= day && !t.lastsTwoDays
}

const (
	// mostTried is how many matches a directory looks through for those who have joined.
	mostTried = 100
	// siftTime bounds its wait for the relays. It is less than an asker waits before she turns to another of its devices.
	siftTime = 2 * time.Second
)

// serve counts a search in the transaction that takes it, so no crash gives one for nothing.
func (s *Set) serve(m *rows.Message, search *note) {
	if s.Outbox.MayKeep(wire.MaxPart, 1) != nil {
		return
	}
	asker := m.Person()
	if s.Cards.IsSeat(m.Peer) {
		asker = m.Peer // each dispatcher is a person
	}
	var t tally
	key, now, answer := record.Key(rows.SearchesTable, asker), s.Env.Host.Clock().Wall, &note{id: search.id, isAnswer: true}
	if record.Get(s.Env.Store, key, &t); t.isOver(now) {
		t = tally{since: now}
	}
	t.lastsTwoDays = t.lastsTwoDays || s.WasRestored()
	answer.spent, answer.noList = t.searches >= MostInADay, len(s.heldBook().Entries) == 0
	if !answer.spent && !answer.noList {
		t.searches++
		record.Put(s.Env.Store, key, &t)
		matches, more := s.book.find(search.words, mostTried)
		s.sift(matches, func(joined []listing.Entry) {
			answer.entries, answer.more = joined[:min(len(joined), MostEntries)], more || len(joined) > MostEntries
			if s.Outbox.MayKeep(wire.MaxPart, 1) == nil {
				s.send(m.Peer, answer)
			}
		})
	} else if !s.Outbox.Holds(m.Peer, isRefusal) { // a phone that takes no refusals must not fill the outbox with them
		s.send(m.Peer, answer)
	}
}

// sift leaves out the matches that have no device, so that those take no place in an answer from one that has. It asks the relays
// about the rest only if some of the best have none. A match that they say nothing of stays, since the asker checks it too.
func (s *Set) sift(matches []listing.Entry, done func([]listing.Entry)) {
	if len(matches) <= MostEntries {
		done(matches)
		return
	}
	var deadline host.Alarm
	absent, isDone := make(map[string]bool), false
	finish := func() {
		if !isDone {
			isDone = true
			deadline.Stop()
			done(slices.DeleteFunc(slices.Clone(matches), func(e listing.Entry) bool { return absent[e.Name] }))
		}
	}
	ask := func(some []listing.Entry, then func()) {
		left := len(some)
		for _, e := range some {
			s.checkSlots(e.Name, 1, func(works bool, err error) {
				absent[e.Name] = !works && err == nil
				if left--; left == 0 {
					s.Env.Host.After(0, then)
				}
			})
		}
	}
	deadline.NoLater(s.Env.Host, s.Env.Now()+siftTime, finish)
	ask(matches[:MostEntries], func() {
		if isDone || !slices.Contains(slices.Collect(maps.Values(absent)), true) {
			finish()
		} else {
			ask(matches[MostEntries:], finish)
		}
	})
}

func isRefusal(f label.Fields) bool {
	n, found := noteOf(f)
	return found && (n.spent || n.noList)
}
