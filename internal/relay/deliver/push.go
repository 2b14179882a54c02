package deliver

import (
	"slices"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// A pusher is a feed's window, and the streams that take turns at it.
type pusher struct {
	window     pace.Window
	nextBurst  host.Alarm
	turns      [classes]pace.Turns[*stream] // those that may have something to push
	flights    map[wire.Ref]pace.Flight
	mostAtOnce int // flights, since their map was made
	boxes      *recent.Map[box, struct{}]
	granted    int // large letters that a standby may still push, since the device last asked
	postponed  int // letters, in all streams

	backlog  int64 // bytes that waited when the feed started, less those pushed since
	rationed bool  // among the backlogs
}

const (
	// largeForAWant keeps bulk to one way. If a standby's letter is the first to come, the device makes it the
	// lead, and it pushes the rest. If not, the lead was only slow.
	largeForAWant = 1
	// skipsATurn bounds the search for a letter that does not follow a postponed one.
	skipsATurn = 512
	// mostPostponed is more than a full window of the smallest letters.
	mostPostponed = 1 << 14
	// Once all feeds together have allPostponed, only those with fewer than fewPostponed may add any.
	allPostponed = 1 << 19
	fewPostponed = 64
)

// sizeOf is about what a letter takes of the link.
func sizeOf(e mailbox.Entry) int { return e.Size - mailbox.LetterOverhead/2 }

func isText(e mailbox.Entry) bool { return e.Size <= pace.SmallSealed+mailbox.LetterOverhead }

func (f *Feed) isFlying(ref wire.Ref) bool {
	_, flying := f.flights[ref]
	return flying
}

// nextAsked is the first letter that is to go out of turn.
func (f *Feed) nextAsked(st *stream) (mailbox.Entry, bool) {
	for ; len(st.asked) > 0; st.asked = st.asked[1:] {
		e, waits := st.queue.Find(st.asked[0])
		if waits && !e.Void() && !f.isFlying(e.Ref) && (isText(e) || f.leads() || f.granted > 0) {
			return e, true
		}
	}
	st.asked = nil
	return mailbox.Entry{}, false
}

// nextInOrder is the first letter, by date, that the device has not been sent and could use.
func (f *Feed) nextInOrder(st *stream) (next mailbox.Entry, found bool) {
	next, found = st.queue.Next(st.passed)
	if !found || f.mayPush(st, next) {
		return next, found
	}
	found = false
	skips := 0
	st.queue.Each(next.Ref, func(e mailbox.Entry) bool {
		next, found = e, f.mayPush(st, e)
		if found {
			return false
		}
		st.pass(e)
		skips++
		return skips < skipsATurn
	})
	if skips == skipsATurn {
		st.search.NoLater(f.host, f.host.Now()+10*timers.Breather, func() {
			f.enqueue(st)
			f.pump()
		})
	}
	return next, found
}

func (f *Feed) mayPush(st *stream, e mailbox.Entry) bool {
	return !e.Void() && !f.isFlying(e.Ref) && !st.holdsBack(e) && !st.isShelved(e) && !f.awaitsQuiet(e)
}

// holdsBack reports whether a letter is postponed, or follows one that is. The letters before it must have been passed.
func (st *stream) holdsBack(e mailbox.Entry) bool {
	return st.postponed[e.Ref] || st.postponed[e.After] || st.heldBack[e.After]
}

// pass moves the lead past a letter that it does not push.
func (st *stream) pass(e mailbox.Entry) {
	if st.holdsBack(e) {
		if st.heldBack == nil {
			st.heldBack = make(map[wire.Ref]bool)
		}
		delete(st.heldBack, e.After)
		st.heldBack[e.Ref] = true
	}
	st.passed = e.Ref
}

// rewind has the lead look again at the letters from a ref on.
func (f *Feed) rewind(st *stream, to wire.Ref) {
	st.passed = wire.Ref{Date: min(to.Date, st.passed.Date)}
	if len(st.heldBack) > 0 {
		st.passed, st.heldBack = wire.Ref{}, nil // the chains that are held back must be traced from their starts
	}
	f.enqueue(st)
}

// goOn follows the end of a postponement.
func (f *Feed) goOn(st *stream) {
	f.rewind(st, wire.Ref{})
	f.pump()
}

func (f *Feed) push(st *stream, e mailbox.Entry, asked bool) {
	l := f.all.arriving
	if l == nil || f.all.arrivingRef != e.Ref {
		l = st.queue.Read(e.Ref)
	}
	if l == nil { // the store has found damage, and stops the relay after this turn
		st.passed, st.asked = st.queue.Last(), nil
		return
	}
	if l.Again && l != f.all.arriving && !asked && f.dropIfAnswered(st, e) {
		return
	}
	frame := &wire.Deliver{Letter: *l, Behind: st.queue.Behind(e)}
	if f.opensBox(l, e.SenderEnded()) || (asked && st.wanted) {
		frame.Card, frame.Ends = e.Sender().Bytes(), f.all.mail.EndsOf(e)
	}
	f.link.Send(frame)
	if !asked {
		st.passed = e.Ref
	}
	if !isText(e) {
		f.granted = max(f.granted-1, 0)
	}
	f.noteFlight(st, e.Ref, f.window.Launch(sizeOf(e), f.host.Now()))
	f.backlog -= int64(e.Size)
	f.all.node.Counters.Pushed++
}

func (f *Feed) noteFlight(st *stream, ref wire.Ref, flight pace.Flight) {
	if f.flights == nil {
		f.flights = make(map[wire.Ref]pace.Flight)
	}
	f.flights[ref] = flight
	f.mostAtOnce = max(f.mostAtOnce, len(f.flights))
	st.flying++
}

// dropIfAnswered is for a second sealing. The ack of the first gave another date, and so did not find it.
func (f *Feed) dropIfAnswered(st *stream, e mailbox.Entry) bool {
	mail := f.all.mail
	kept := mail.LikelyAnswerTo(st.queue.Place(e.Ref))
	acked := kept != nil && kept.Answer.Kind == wire.Acked
	if acked {
		st.passed = e.Ref
		f.host.After(0, func() { mail.TakeAnswer(&kept.Answer, mailbox.Arrival{Date: e.Ref.Date}) }) // it is not pushing then
	}
	return acked
}

func (f *Feed) endFlight(st *stream, ref wire.Ref) {
	delete(f.flights, ref)
	if st.flying--; st.flying == pace.SmallAtOnce-1 && st.turn.Waits() {
		f.enqueue(st) // its next letter may pass a full window again
	}
	if len(f.flights) == 0 && f.mostAtOnce > 8 { // maps never shrink
		f.flights, f.mostAtOnce = nil, 0
	}
}

// recall forgets that a letter was pushed, and reports whether it was.
func (f *Feed) recall(st *stream, ref wire.Ref) bool {
	flight, flying := f.flights[ref]
	if flying {
		f.window.Abandon(flight)
		f.endFlight(st, ref)
	}
	return flying
}

// Want pushes the letters that the device asks for, again if need be. It returns those that are not here.
func (f *Feed) Want(from string, refs []wire.Ref) (absent []wire.Ref) {
	q := f.mailbox.Queue(from)
	if q == nil {
		return refs
	}
	st, resumed := f.stream(q), false
	for _, ref := range refs {
		if _, waits := q.Find(ref); !waits {
			absent = append(absent, ref)
			continue
		}
		f.recall(st, ref)
		resumed = f.unpostpone(st, ref) || resumed
		st.ask(ref)
	}
	f.granted, st.wanted = largeForAWant, true
	if resumed {
		f.rewind(st, wire.Ref{})
	}
	f.enqueue(st)
	f.pump()
	return absent
}

// ask keeps the letters that go out of turn in order, so that each comes behind its after.
func (st *stream) ask(ref wire.Ref) {
	if len(st.asked) == 0 {
		st.wanted = false
	}
	if at, listed := slices.BinarySearchFunc(st.asked, ref, wire.Ref.Compare); !listed && len(st.asked) < mostAsked {
		st.asked = slices.Insert(st.asked, at, ref)
	}
}

const mostAsked = 4 * wire.MaxRefs

// Postpone hears that the device cannot take some letters yet. They leave the window with those that follow them,
// so that they hold up no other mail.
func (f *Feed) Postpone(from string, refs []wire.Ref) {
	q := f.mailbox.Queue(from)
	if q == nil {
		return
	}
	st := f.stream(q)
	for _, ref := range refs {
		e, waits := q.Find(ref)
		if !waits || st.postponed[ref] {
			continue
		}
		f.notePostponed(st, e)
		f.remember(st, e)
		st.asked = slices.DeleteFunc(st.asked, func(other wire.Ref) bool { return other == ref })
		if f.recall(st, ref) {
			f.recallChain(st, ref)
		}
	}
	f.pump()
}

// recallChain recalls the letters that were pushed behind one.
func (f *Feed) recallChain(st *stream, last wire.Ref) {
	first, others := last, 0
	st.queue.Each(first, func(e mailbox.Entry) bool {
		if e.After == last && f.recall(st, e.Ref) {
			last = e.Ref
		} else {
			others++
		}
		return st.flying > 0 && others < skipsATurn
	})
	if last != first {
		f.rewind(st, first)
	}
}

// remember notes a postponed letter. Past the bounds on memory it goes on the shelf, with its key's before it. If it stayed
// in the window, a thief's letters could stop the mailbox's other mail for good.
func (f *Feed) remember(st *stream, e mailbox.Entry) {
	if f.postponed >= fewPostponed && (f.postponed >= mostPostponed || f.all.postponed >= f.all.mostPostponed) {
		if !st.isShelved(e) && e.Ref.Compare(st.passed) <= 0 {
			st.shelveThrough(e.FromKey(), e.Ref)
		}
		return
	}
	if st.postponed == nil {
		st.postponed = make(map[wire.Ref]bool)
	}
	st.postponed[e.Ref] = true
	f.countPostponed(1)
}

func (f *Feed) countPostponed(letters int) {
	f.postponed += letters
	f.all.postponed += letters
}

// unpostpone reports whether the letter was postponed.
func (f *Feed) unpostpone(st *stream, ref wire.Ref) bool {
	was := st.postponed[ref]
	if was {
		delete(st.postponed, ref)
		f.countPostponed(-1)
	}
	return was
}

// reaches reports whether the device has, or is about to have, the letter before this one.
func (f *Feed) reaches(st *stream, e mailbox.Entry) bool {
	return !st.follows(e) || f.isFlying(e.After)
}
