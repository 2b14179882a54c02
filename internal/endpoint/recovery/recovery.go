// Package recovery fetches the mail that relays keep for a former phone of the device's name, and opens it with the keys
// of that phone's backup.
//
// Each owner gives its letters in the same order, a page at a time. A letter is taken once two have given it: saved mail is
// on two, and one alone may be a liar that replays what the former phone had. Whatever two owners hold, one of any two
// has it, so no earlier letter can then be missing.
//
// Nothing is stored but the messages, and the ids of those that the backup had. A recovery that is cut short is simply run again.
package recovery

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Backup is what a recovery needs of a former phone's store.
type Backup struct {
	Keys *grants.FormerKeys
	// Took, if it is set, is told of each message that the recovery puts into the inbox, before that is on disk.
	Took func(wire.ID)

	awaited []*inbox.Awaited
	record  *inbox.Record
}

// ReadBackup reads that. It serves for one recovery.
func ReadBackup(store host.Store, id *card.Identity) *Backup {
	awaited := inbox.ReadAwaited(store)
	return &Backup{Keys: grants.ReadFormerKeys(store, id), awaited: awaited, record: inbox.ReadRecord(store, id, awaited)}
}

// A Run is one recovery.
type Run struct {
	env   *env.Env
	links *links.Set
	inbox *inbox.Inbox
	keys  *grants.FormerKeys // nil once it has ended
	done  func(report.Recovered, error)
	took  func(wire.ID) // or nil

	former *inbox.Record

	awaited     []*inquiry
	inBackup    map[wire.ID]bool // the ids of those, decided or not
	cramped     error            // set if one of those did not fit
	listers     [3]lister        // by seat
	listAgainAt time.Duration    // or zero; see listAgainLater
	decided     wire.Bookmark
	taking      *inbox.Leftover // the letter there, while its body comes
	subject     message         // of that letter
	fetched     int64

	taken    int
	missed   map[message]miss
	bodiless map[message]*inbox.Leftover // a later letter may say that one was given up
	movedAt  time.Duration
	look     host.Alarm
}

// A message may have several letters, of which one is enough.
type message struct {
	from string
	id   wire.ID
}

// A miss is why a message has not been taken.
type miss uint8

const (
	unconfirmed miss = iota
	unopened
	incomplete
)

// mostMissed bounds what a liar's endless list can have counted, and mostBodiless what a sender can have kept in memory.
const mostMissed, mostBodiless = 1 << 16, 1 << 10

// Start begins a recovery. It calls done once what it has taken is on disk. Attachments come afterwards, as any do.
func Start(env *env.Env, paths *links.Set, in *inbox.Inbox, backup *Backup, done func(report.Recovered, error)) *Run {
	r := &Run{env: env, links: paths, inbox: in, keys: backup.Keys, former: backup.record, done: done, took: backup.Took, missed: make(map[message]miss), bodiless: make(map[message]*inbox.Leftover), movedAt: env.Now()}
	r.inBackup = make(map[wire.ID]bool)
	for _, a := range backup.awaited {
		r.awaited, r.inBackup[a.ID()] = append(r.awaited, &inquiry{Awaited: a}), true
	}
	r.advance()
	return r
}

// Running may be called on nil.
func (r *Run) Running() bool { return r != nil && r.keys != nil }

// Stop ends the recovery, and forgets the keys.
func (r *Run) Stop(cause error) {
	if !r.Running() {
		return
	}
	result, done := report.Recovered{Taken: r.taken}, r.done
	result.Unsure = cause == nil && r.count(func(l *lister) bool { return l.last && !l.unsure }) < 2
	for m, why := range r.missed {
		switch {
		case r.had(m), why == unconfirmed && r.inBackup[m.id], r.bodiless[m] != nil && r.bodiless[m].WasGivenUp():
		case why == incomplete:
			result.Incomplete++
		case why == unopened:
			result.Unopened++
		default:
			result.Unconfirmed++
		}
	}
	r.look.Stop()
	r.inbox.AfterCommit(func() { done(result, cause) })
	*r = Run{}
}

// TakePage takes an owner's answer. It may be called on nil.
func (r *Run) TakePage(p *links.Path, f *wire.Leftovers) {
	if !r.Running() || f.Key != r.keys.Identity.KeyID() {
		return
	}
	before := r.secondFurthest()
	for i := range r.listers {
		if l := &r.listers[i]; l.asked == p && l.takePage(f) {
			p.Account(f, links.Needed)
			// The backup's own copy of a message also says which of its files were declined.
			l.letters = slices.DeleteFunc(l.letters, func(g *given) bool { return g.Acked && r.inBackup[g.at.Ref.ID] })
			r.noteFinished(l.letters)
			if l.last || r.secondFurthest() != before {
				r.movedAt = r.env.Now()
			}
			r.advance()
			return
		}
	}
}

func (r *Run) noteFinished(letters []*given) {
	for _, g := range letters {
		if r.former.Finished(g.at.From, g.at.Ref.ID) {
			r.inbox.NoteFinished(g.at.From, g.at.Ref.ID)
		}
	}
}

// secondFurthest is as far as two owners have come. Only that is progress, since a liar's pages may have no end.
func (r *Run) secondFurthest() wire.Bookmark {
	var marks []wire.Bookmark
	for _, l := range r.listers {
		marks = append(marks, l.through)
	}
	slices.SortFunc(marks, wire.Bookmark.Compare)
	return marks[1]
}

func (r *Run) advance() {
	r.followOwners()
	r.takeAwaited()
	for r.finishTaking() && r.decideNext() {
	}
	if !r.Running() {
		return
	}
	still := r.env.Now() - r.movedAt
	ended := r.count(func(l *lister) bool { return l.last && len(l.letters) == 0 })
	switch {
	case r.taking == nil && len(r.awaited) == 0 && (ended == len(r.listers) || (ended >= 2 && still >= timers.ThirdLister)):
		r.Stop(r.cramped)
	case still >= timers.RecoveryStall:
		r.Stop(report.ErrUnfinished)
	default:
		for i := range r.listers {
			r.ask(&r.listers[i])
		}
		r.env.After(&r.look, timers.RecoveryLook, r.advance)
	}
}

func (r *Run) count(holds func(*lister) bool) (n int) {
	for i := range r.listers {
		if holds(&r.listers[i]) {
			n++
		}
	}
	return n
}

// followOwners has a relay that is new in its seat go on where the recovery is.
func (r *Run) followOwners() {
	for seat, owner := range r.env.Home().Relays {
		if r.listers[seat].owner != owner.Key {
			r.listers[seat] = lister{owner: owner.Key, through: r.decided}
		}
	}
}

// decideNext deals with the first letter that any owner has given, and reports false if there is none or it must wait.
func (r *Run) decideNext() bool {
	var first *given
	for i := range r.listers {
		l := &r.listers[i]
		for ; len(l.letters) > 0 && l.letters[0].at.Compare(r.decided) <= 0; l.letters = l.letters[1:] {
			// The other two may have passed it before this page came.
			if at := l.letters[0].at; at != r.decided && !r.had(message{at.From, at.Ref.ID}) {
				r.missOne(message{at.From, at.Ref.ID}, unconfirmed)
			}
		}
		if len(l.letters) > 0 && (first == nil || l.letters[0].at.Compare(first.at) < 0) {
			first = l.letters[0]
		}
	}
	if first == nil {
		return false
	}
	having := r.count(func(l *lister) bool { return len(l.letters) > 0 && l.letters[0].at == first.at })
	if having < 2 && r.count(func(l *lister) bool { return !l.last && l.through.Compare(first.at) < 0 }) > 0 {
		return false
	}
	if having < 2 && r.listAgainAt == 0 && !r.had(message{first.at.From, first.at.Ref.ID}) {
		r.listAgainLater()
		return false
	}
	r.decided, r.subject, r.fetched = first.at, message{first.at.From, first.at.Ref.ID}, 0
	switch {
	case r.had(r.subject):
	case having < 2:
		r.miss(unconfirmed)
	default:
		first.Acked = r.count(func(l *lister) bool { return len(l.letters) > 0 && l.letters[0].at == first.at && l.letters[0].Acked }) > 0 ||
			r.former.Acknowledged(r.subject.from, r.subject.id)
		first.GivenUp = r.count(func(l *lister) bool { return len(l.letters) > 0 && l.letters[0].at == first.at && l.letters[0].GivenUp }) >= 2
		if r.taking = r.inbox.OpenLeftover(first.by, first.Deliver, r.keys); r.taking == nil {
			r.miss(unopened)
		} else if before := (message{r.subject.from, first.Letter.After.ID}); !r.had(before) {
			if _, isMissed := r.missed[before]; isMissed {
				r.taking.Overtakes()
			}
		}
	}
	return true
}

// listAgainLater follows the first letter that one owner alone gives. Its other holder may be a liar, so the third is given the time to get it.
func (r *Run) listAgainLater() {
	r.listAgainAt = r.env.Now() + timers.LoneLeftover
	for i, l := range r.listers {
		r.listers[i] = lister{owner: l.owner, through: r.decided}
	}
}

// had reports whether this store or that of the backup has taken a message.
func (r *Run) had(m message) bool {
	return r.inbox.Took(m.from, m.id) || r.former.Finished(m.from, m.id)
}

func (r *Run) noteTaken(id wire.ID) {
	r.taken++
	if r.took != nil {
		r.took(id)
	}
}

func (r *Run) miss(why miss) { r.missOne(r.subject, why) }

func (r *Run) missOne(m message, why miss) {
	if len(r.missed) < mostMissed {
		r.missed[m] = max(r.missed[m], why)
	}
}

// awaitedAtOnce is as many bodies as one key may have under way.
const awaitedAtOnce = 8

// takeAwaited asks about several at once, and holds up no letter, since it takes seconds to learn that a file is gone.
func (r *Run) takeAwaited() {
	asking := 0
	r.awaited = slices.DeleteFunc(r.awaited, func(q *inquiry) (decided bool) {
		if asking == awaitedAtOnce {
			return false
		}
		if !r.inquire(q) {
			asking++
			return false
		}
		switch r.inbox.TakeAwaited(q.Awaited) {
		case inbox.AwaitsBody:
			asking++
			return false
		case inbox.DoesNotFit:
			r.cramped = report.ErrNoRoom
		case inbox.Taken:
			r.noteTaken(q.ID())
		}
		r.movedAt = r.env.Now()
		return true
	})
}

// finishTaking reports whether the next letter may have its turn.
func (r *Run) finishTaking() bool {
	if r.taking == nil {
		return true
	}
	switch r.taking.Take() {
	case inbox.AwaitsBody:
		if fetched := r.taking.Fetched(); fetched > r.fetched {
			r.fetched, r.movedAt = fetched, r.env.Now()
		}
		return false
	case inbox.DoesNotFit:
		r.Stop(report.ErrNoRoom)
		return false
	case inbox.BodyIsGone:
		r.miss(incomplete)
		if len(r.bodiless) < mostBodiless {
			r.bodiless[r.subject] = r.taking
		}
	case inbox.Taken:
		r.noteTaken(r.subject.id)
	}
	r.taking, r.movedAt = nil, r.env.Now()
	return true
}
