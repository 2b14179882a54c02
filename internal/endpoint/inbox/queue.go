package inbox

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A letter that cannot be taken yet is held in memory, and stays with its relays until it is answered. So a crash
// loses nothing. It is let go when every way that had it has closed, since they push it again on their next links.

// waiting is all the letters that are held.
type waiting struct {
	queues map[string]*queue // by sender's name
	count  int
	shed   []*shedLetters
	// overruledAt is when a name's wait for earlier mail last ran out, and unsealedAt the same of its wait for a new sealing.
	overruledAt, unsealedAt *recent.Map[string, time.Duration]
	// unbroken has the stretches of letters after a break that have had their turn.
	unbroken   *recent.Map[stretch, standIn]
	watchWaits func(from string, waits bool)
	roomWanted int64
	linkTime   time.Duration // what the thinnest link would have needed for the mail of this run; see noteBrought
}

func newWaiting() waiting {
	return waiting{
		queues: make(map[string]*queue), unbroken: recent.New[stretch, standIn](1024),
		overruledAt: recent.New[string, time.Duration](64), unsealedAt: recent.New[string, time.Duration](64),
	}
}

// A queue is the held letters of one name.
type queue struct {
	name    string
	letters []*held // by date
	byID    map[wire.ID]*held
	alarm   host.Alarm

	questions  map[roster.Key]*question // that each owner has yet to reply to
	done       []wire.ID                // the latest that were passed over, or listed though known; questions name them
	stuck      *stopwatch               // how long no earlier mail has made progress; see stopwatchOf
	movedAt    time.Duration            // when some last did
	lag        *stopwatch               // how far it has fallen behind the thinnest link; loaded with stuck
	credited   time.Duration            // how much of linkTime has been taken off that
	turnedPage []roster.Key             // see notePageTurned
	listedTo   map[roster.Key]wire.Ref  // likewise
	// remembered says that some of the name's mail has been taken since the queue began.
	remembered bool
	hasRefused bool // likewise, that a letter which does not open has been refused
}

// A held is a letter that its sender has signed, and that has no answer yet.
type held struct {
	letter   *wire.Letter
	ref      wire.Ref
	from     *card.Card
	contents contents
	message  rows.Message // if it is opened
	ways     []carrier    // that have brought it, or given notice of it
	since    time.Duration

	state  state
	behind bool // earlier mail from its name may be on another chain
	// followsUnknown says that the device did not know the message that its sender last saw delivered.
	followsUnknown bool
	// continues says that another letter of its box has been, or will be, asked about in its place.
	continues bool
	unproved  bool // see ungreeted.go
	known     bool // its id has become known meanwhile
	passed    bool // later letters no longer wait for it
	// givenUp says that even the letter which names it goes on without it.
	givenUp bool
	inquiry
	retry     retry // of whatever its state asks for
	fetched   int64 // how much of its large body has been counted by noteBrought
	vainWaits int   // how many of its name's waits have run out while it was held
	// vainSealings is how many of those were for a new sealing.
	vainSealings int
}

// contents is what was found in a letter.
type contents uint8

const (
	opened      contents = iota
	falseSeal            // it is refused, in its turn
	unknownForm          // it waits for an upgrade
)

// A carrier is a way that has a letter.
type carrier struct {
	Way
	postponed bool
}

func (q *queue) search(ref wire.Ref) (at int, found bool) {
	return slices.BinarySearchFunc(q.letters, ref, func(h *held, ref wire.Ref) int { return h.ref.Compare(ref) })
}

// find may be called on nil.
func (q *queue) find(ref wire.Ref) *held {
	if q == nil {
		return nil
	}
	if at, found := q.search(ref); found {
		return q.letters[at]
	}
	return nil
}

// hasOpened reports whether a sound letter with a ref's date and id is held. A sender that seals again keeps both.
func (q *queue) hasOpened(ref wire.Ref) bool {
	at, _ := q.search(wire.Ref{Date: ref.Date, ID: ref.ID})
	for _, h := range q.letters[at:] {
		if h.ref.Date != ref.Date || h.ref.ID != ref.ID {
			break
		}
		if h.contents == opened {
			return true
		}
	}
	return false
}

func (h *held) carriers() (ways []Way) {
	for _, c := range h.ways {
		ways = append(ways, c.Way)
	}
	return ways
}

// enqueue takes a letter at once if it can. Letters that join others share one review.
func (in *Inbox) enqueue(h *held) {
	name := h.letter.From
	q := in.queues[name]
	if q == nil {
		q = &queue{name: name, byID: make(map[wire.ID]*held), movedAt: in.env.Now()}
		in.queues[name] = q
	}
	at, _ := q.search(h.ref)
	if at > 0 && !q.letters[at-1].passed && q.letters[at-1].ref != h.letter.After {
		h.behind = true // whatever the relay says
	}
	h.passed = in.ledger.passed(name, h.ref.ID)
	q.letters, q.byID[h.ref.ID] = slices.Insert(q.letters, at, h), h
	in.count++
	if len(q.letters) == 1 {
		in.review(q)
	} else {
		in.reviewSoon(q)
	}
}

// heardAgain follows a copy of a held letter, or a notice of it. Only a copy takes up its relay's window again.
func (in *Inbox) heardAgain(h *held, way Way, pushed bool) {
	if at := slices.IndexFunc(h.ways, func(c carrier) bool { return c.Way == way }); at < 0 {
		h.ways = append(h.ways, carrier{Way: way})
	} else if pushed {
		h.ways[at].postponed = false
	}
	in.Review(h.letter.From)
}

// noteKnown stores an id, and marks the letters that bear it.
func (in *Inbox) noteKnown(from string, id wire.ID) {
	in.ledger.note(from, id)
	q := in.queues[from]
	if q == nil {
		return
	}
	for _, h := range q.letters {
		h.known = h.known || h.ref.ID == id
	}
}

func (q *queue) noteDone(id wire.ID) {
	q.done = append(q.done[max(len(q.done)-wire.MaxRefs+1, 0):], id)
}

func (in *Inbox) reviewSoon(q *queue) { in.reviewIn(q, 0) }

func (in *Inbox) reviewIn(q *queue, wait time.Duration) {
	q.alarm.NoLater(in.env.Host, in.env.Now()+wait, func() { in.review(q) })
}

func (in *Inbox) reviewAll() {
	for _, q := range in.sortedQueues() {
		in.reviewSoon(q)
	}
}

// sortedQueues has a fixed order, so that a simulation can be replayed.
func (in *Inbox) sortedQueues() (queues []*queue) {
	for _, name := range slices.Sorted(maps.Keys(in.queues)) {
		queues = append(queues, in.queues[name])
	}
	return queues
}

// review is the only place where a queue's letters move on. Whatever else happens only calls for another review.
func (in *Inbox) review(q *queue) {
	q.alarm.Stop()
	in.useCarriedReplies(q)
	waits := false // some of its mail is held, or has been let go without an answer
	for moved := true; moved; {
		moved = false
		for at := 0; at < len(q.letters); {
			h := q.letters[at]
			h.ways = slices.DeleteFunc(h.ways, func(c carrier) bool { return c.Closed() })
			if len(h.ways) == 0 {
				if h.state == awaitsSealing && q.stuck != nil { // its sender is owed the whole wait, however often the link breaks
					q.stuck.putDown()
				}
				q.listAfresh()
				waits = waits || in.mayHoldNews(h)
			} else if !in.advance(q, h) {
				at++
				continue
			}
			if h.known {
				in.eraseKeyOf(h)
			}
			in.remove(q, at)
			moved = moved || at > 0 // a letter before it may be a rival with the same id
		}
	}
	if in.watchWaits != nil {
		in.watchWaits(q.name, waits || slices.ContainsFunc(q.letters, in.mayHoldNews))
	}
	if len(q.letters) == 0 {
		q.alarm.Stop()
		delete(in.queues, q.name)
	} else {
		in.ask(q)
		in.postpone(q)
		in.reviewIn(q, in.nextLook(q))
	}
	in.keepBound()
	in.followRoom()
}

func (in *Inbox) remove(q *queue, at int) {
	h := q.letters[at]
	if at == 0 {
		q.letters[0], q.letters = nil, q.letters[1:]
	} else {
		q.letters = slices.Delete(q.letters, at, at+1)
	}
	if q.byID[h.ref.ID] == h {
		delete(q.byID, h.ref.ID)
	}
	in.count--
}

func (in *Inbox) nextLook(q *queue) time.Duration {
	wait := timers.SlowestWant
	for _, h := range q.letters {
		switch h.state {
		case awaitsReplies, awaitsEarlier, awaitsSealing, awaitsVerdict:
			return timers.HoldLook
		case awaitsQuorum:
			if h.hasUnsureReply() {
				return timers.HoldLook
			}
		case awaitsRoom:
			wait = min(wait, timers.RoomLook)
		case awaitsAfter:
			if q.byID[h.letter.After.ID] == nil {
				wait = min(wait, h.retry.at-in.env.Now())
			}
		}
		if slices.ContainsFunc(h.ways, func(c carrier) bool { return !c.postponed }) {
			wait = min(wait, in.links.Budget().RetryTimeout())
		}
	}
	return max(wait, time.Millisecond)
}

// postpone frees the relays' windows of letters that will not be answered soon, so that other names' mail can pass.
func (in *Inbox) postpone(q *queue) {
	var ways []Way
	refs := make(map[Way][]wire.Ref)
	link := in.links.Budget()
	long, patience := false, 2*link.RetryTimeout()
	// Where one part takes longer than two timeouts, a relay's window is two timeouts of the rate that this device has named.
	// Letters that stay in it for that long, as those with a question do, could never show that the link is quicker.
	needsQuestion := slices.ContainsFunc(q.letters, func(h *held) bool { return h.state == awaitsReplies })
	if needsQuestion && pace.Transfer(wire.MaxPart, link.BestRate()) > patience {
		patience /= 4
	}
	for _, h := range q.letters {
		long = long || h.state == awaitsBody || h.state == awaitsRoom || h.state == awaitsUpgrade
		if !long && in.env.Now() < h.since+patience {
			continue
		}
		for i := range h.ways {
			c := &h.ways[i]
			if c.postponed {
				continue
			}
			if refs[c.Way] == nil {
				ways = append(ways, c.Way)
			}
			c.postponed, refs[c.Way] = true, append(refs[c.Way], h.ref)
		}
	}
	for _, way := range ways {
		for some := range slices.Chunk(refs[way], wire.MaxRefs) {
			way.Send(&wire.Postpone{From: q.name, Refs: some})
		}
	}
}

// Holding reports whether any letter waits, for a minute at most, for the owners' replies or for earlier mail.
func (in *Inbox) Holding() bool {
	for _, q := range in.queues {
		if slices.ContainsFunc(q.letters, func(h *held) bool { return h.state == arrived || h.isTimed() }) {
			return true
		}
	}
	return false
}

// WatchWaits has f told, at each review of a name's mail, whether any from its present phone is known of and not taken yet.
func (in *Inbox) WatchWaits(f func(from string, waits bool)) { in.watchWaits = f }

// mayHoldNews is false for a letter that only lacks its large body, since all before it has been taken, and it is no short note.
func (in *Inbox) mayHoldNews(h *held) bool {
	return !h.passed && !h.known && h.state != awaitsBody && !in.cards.View(h.letter.From).Excludes(h.letter.FromKey)
}
