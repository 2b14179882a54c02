package inbox

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A History is what a device knows of the other stores that have borne its name: that it went back to a backup or
// a snapshot, that it replaces another phone, or that it runs twice.
//
// Such a store may have taken mail that this one does not know. So for a while the device is wary, and asks the
// owners before it takes any letter that could be a repeat.
type History struct {
	in *Inbox
	past

	// These list owners, by what they have said in this run.
	greeted, toldOfFormer, toldOfNoFormer, toldOfTwin []roster.Key
	greetedAt                                         time.Duration // when the last of them first greeted it

	startedAt  time.Duration
	ungreeted  *stopwatch // see awaitsGreetings
	unproved   []uint64   // positions; see ungreeted.go
	learnedNow bool       // it has found in this run that it went back
	// Until vigilUntil no owner counts as away. The lost store's last acks may still be at one owner alone.
	vigilUntil time.Duration
	twinGone   host.Alarm
	twinUnseen *stopwatch // see awaitTwinsEnd
}

// past is the part of a History that is stored.
type past struct {
	breaks      uint64 // see Breaks
	rollbacks   uint64 // those of the breaks at which the store went back
	formerKnown bool   // it has found out whether another phone had its name before
	wariness    wariness
	waryBefore  wire.Date // when it became dated
	brokeAt     wire.Date // when it last found a break
	leapDue     bool      // positions have yet to leap to the relays' time
	reusedLate  bool      // some that the lost store had used may have been used here too

	restoredWhen, copiedWhen time.Time
	unconfirmed              bool   // it is marked as having gone back, and two owners have yet to answer its greeting
	inherited                uint64 // the position of the last message that an earlier release took

	twinSplit wire.Serial // where its latest leap had ended when a twin was first seen; zero with no twin

	// timeRegained is when the relays first told the time after the last timeStamp that lacked it. It is unstamped until they have.
	timeRegained wire.Date
}

// wariness says which letters the device asks the owners about.
type wariness uint8

const (
	atEase  wariness = iota // none
	undated                 // all, until two owners have answered its greeting and it knows the time
	dated                   // for timers.Wary, those that are marked again or were sealed before it learned
)

func (p *past) Code(c *wire.Coder) {
	c.Uint(&p.breaks)
	c.Uint(&p.rollbacks)
	c.Flags(&p.formerKnown, &p.leapDue, &p.reusedLate, &p.unconfirmed)
	wire.Int(c, &p.wariness, dated)
	p.waryBefore.Code(c)
	c.Time(&p.restoredWhen)
	c.Time(&p.copiedWhen)
	c.Uint(new(uint64)) // a field of release 3.0.0
	if c.More() {
		c.Uint(&p.inherited)
		p.brokeAt.Code(c)
	}
	if c.More() {
		p.twinSplit.Code(c)
	}
	if c.More() {
		p.timeRegained.Code(c)
	}
	if c.More() {
		new(wire.Serial).Code(c) // no longer used
	}
}

// formerPast reads what still matters of the row that releases 2.0.0 and 2.1.0 kept.
type formerPast past

func (p *formerPast) Code(c *wire.Coder) {
	var number uint64
	c.Uint(&p.breaks)
	c.Flags()
	c.Uint(&number)
	c.Uint(&number)
	c.Time(&p.restoredWhen)
	c.Time(&p.copiedWhen)
	if c.More() {
		var keys []roster.Key
		wire.List(c, &keys, len(roster.Cell{}.Relays), func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
	}
	if c.More() {
		var fromFirstRelease, leapt bool
		c.Flags(&fromFirstRelease, &leapt, &p.unconfirmed)
		p.leapDue = fromFirstRelease && !leapt
	}
}

func loadHistory(in *Inbox) *History {
	h, store := &History{in: in, ungreeted: loadStopwatch(in.env, []byte{rows.OwnerTable})}, in.env.Store
	in.serials.twinned, h.twinUnseen = h.Twinned, loadStopwatch(in.env, []byte{rows.OwnerTable, 't'})
	if record.Get(store, []byte{rows.PastTable}, &h.past) {
		return h
	}
	if !record.Get(store, []byte{rows.HistoryTable}, (*formerPast)(&h.past)) && store.Get(rows.Converted.Key()) != nil {
		// Nothing tells a folder of the first release from its backups, so a later one may have used the next positions.
		h.leapDue = true
	}
	// A store that has had mail has dealt with its predecessor. One that has not may write before it hears from any relay.
	h.inherited = in.counts.LastMessage()
	h.formerKnown = h.inherited > 0
	if !h.formerKnown && in.cards.Own().Serial > 1 {
		h.formerKnown = true
		h.breakOff(false)
	}
	h.save()
	return h
}

func (h *History) save() { record.Put(h.in.env.Store, []byte{rows.PastTable}, &h.past) }

// Rewound follows the mark of a restore, or of a repair that may have cost rows. The lost store may run on until this
// one first connects, so the rest waits for that start.
func (h *History) Rewound(restored bool) {
	h.breaks++
	h.unconfirmed = true
	if restored {
		h.restoredWhen = h.in.env.Host.Clock().Wall
	}
	h.save()
	h.in.env.Store.Put(rows.Unskipped.Key(), present)
	h.in.hooks.WentBack()
}

func (h *History) start() {
	in := h.in
	h.startedAt = in.env.Now()
	if rows.Unskipped.Take(in.env.Store) {
		h.rollBack(in.serials.note(in.serials.last+1, in.now(), in.env.Chance), false)
	}
	if h.wariness == undated && in.serials.previous == (wire.StartID{}) {
		h.vigilUntil = in.env.Now() + timers.Vigil
	}
	if h.Twinned() {
		h.in.env.After(&h.twinGone, 0, h.awaitTwinsEnd)
	}
	h.followTime()
}

// breakOff is common to going back and to replacing another.
func (h *History) breakOff(reused bool) {
	h.breaks, h.brokeAt = h.breaks+1, h.in.now()
	h.wariness, h.leapDue, h.reusedLate = undated, true, h.reusedLate || reused
	h.save()
}

func (h *History) rollBack(at fork, reused bool) {
	h.rollbacks++
	h.learnedNow, h.vigilUntil = true, h.in.env.Now()+timers.Vigil
	h.breakOff(reused)
	h.in.lost.begin(at)
	h.in.unreported.disownArrears()
	h.in.files.checkAgain()
}

// wentBack follows the device's own answer that this store did not make.
func (h *History) wentBack(serial wire.Serial) {
	in := h.in
	fork := in.serials.note(serial, in.now(), in.env.Chance)
	if h.Copied() && h.learnedNow {
		h.seeTwin()
		in.hooks.Changed()
		return // or two live copies would leap over each other for ever
	}
	in.env.Log.Warn("this device was restored from a backup, or copied")
	h.restoredWhen = in.env.Host.Clock().Wall
	h.rollBack(fork, in.counts.LastMessage() > fork.position)
	for _, way := range in.owners.ways() { // the greeting recalls what the lost store has refused
		owner, _ := way.Owner()
		way.Send(&wire.Hello{Greeting: h.Greeting(owner), ReadsShared: true})
	}
	h.announce()
}

func (h *History) announce() {
	h.followTime()
	h.in.reviewAll()
	h.in.hooks.WentBack()
	h.in.hooks.Changed()
}

// followTime does what had to wait for the relays' time.
func (h *History) followTime() {
	now, known := h.in.env.Keeper.Agreed()
	if !known {
		return
	}
	if h.timeRegained == unstamped {
		h.timeRegained = wire.DateOf(now)
		h.save()
	}
	if h.brokeAt > wire.DateOf(now) { // a thief's roster or a fast clock has dated it, and it would never grow older
		h.brokeAt = wire.DateOf(now)
		h.save()
	}
	if h.leapDue {
		h.in.leapPositions(wire.DateOf(now), h.reusedLate)
		h.leapDue, h.reusedLate = false, false
		h.save()
	}
	h.dateGreeting(now)
}

// unstamped stands for a moment at which the device lacked the relays' time.
const unstamped = wire.MaxDate

// timeStamp notes the present for latestTimeOf. The device's own clock has no part in it, since that may be slow.
func (h *History) timeStamp() wire.Date {
	if now, known := h.in.env.Keeper.Agreed(); known {
		return wire.DateOf(now)
	}
	if h.timeRegained != unstamped {
		h.timeRegained = unstamped
		h.save()
	}
	return unstamped
}

// latestTimeOf is the latest that the relays' time can have been at a timeStamp.
func (h *History) latestTimeOf(stamp wire.Date) wire.Date {
	if stamp == unstamped {
		return h.timeRegained
	}
	return stamp
}

// dateGreeting takes a time by which two owners had answered the greeting, if they have.
func (h *History) dateGreeting(at time.Time) {
	if h.wariness == undated && len(h.greeted) >= 2 {
		h.wariness, h.waryBefore, h.unconfirmed = dated, wire.DateOf(at.Add(timers.WaryMargin)), false
		h.save()
	}
}

// beforePosition leaps by the device's own clock, if a message cannot wait for the relays' time. That clock may
// be slow, so the leap stays due.
func (h *History) beforePosition() {
	h.followTime()
	if h.leapDue && !h.reusedLate {
		h.in.leapPositions(wire.DateOf(h.in.env.Keeper.Latest()), false)
		h.reusedLate = true
		h.save()
	}
}

// keepsVigil reports whether no owner counts as away. A run that began after the break goes by its date.
func (h *History) keepsVigil() bool {
	if h.vigilUntil > 0 {
		return h.in.env.Now() < h.vigilUntil
	}
	return h.in.now().Time().Sub(h.brokeAt.Time()).Abs() < timers.Vigil
}

// wary reports whether another store may lately have taken this name's mail. A reboot can only make the relays'
// last time too early, so a period that is over by that time stays over.
func (h *History) wary() bool {
	if h.wariness == dated {
		return wire.DateOf(h.in.env.Keeper.Told()) < h.waryBefore.Add(timers.Wary)
	}
	return h.wariness == undated
}

// mayRepeat reports whether another store may have taken a letter's message. A date in the future does not show when it was sealed.
func (h *History) mayRepeat(l *wire.Letter) bool {
	switch {
	case h.Copied() || h.wariness == undated:
		return true
	case !h.wary():
		return l.Again && !h.formerKnown
	}
	return l.Again || l.Date < h.waryBefore || l.Date > h.in.now().Add(timers.DateMargin)
}

// Greeted reports whether two owners have answered this run's greeting.
func (h *History) Greeted() bool { return len(h.greeted) >= 2 }

// Greeting is for the Hello to an owner.
func (h *History) Greeting(owner roster.Key) *wire.Greeting { return h.in.serials.greeting(owner) }

// takeShown takes answers under the device's own key. An owner's first is its answer to the greeting.
func (in *Inbox) takeShown(way Way, f *wire.Shown) {
	h := in.history
	if in.believeAll(f.Answers) {
		way.Account(f, links.Needed)
	}
	owner, isOwner := way.Owner()
	if !isOwner {
		return
	}
	in.serials.clear(owner, f.Cleared, in.env.Home())
	if f.Replaces && isSecond(&h.toldOfFormer, owner) && !h.formerKnown {
		h.formerKnown, h.vigilUntil = true, in.env.Now()+timers.Vigil
		h.breakOff(in.counts.LastMessage() > 0)
		h.announce()
	}
	if !f.Replaces && !slices.Contains(h.greeted, owner) && isSecond(&h.toldOfNoFormer, owner) && !h.formerKnown {
		h.formerKnown = true
		h.save()
		in.reviewAll()
	}
	if len(h.greeted) == 0 && h.vigilUntil > 0 {
		h.vigilUntil = in.env.Now() + timers.Vigil
	}
	if !slices.Contains(h.greeted, owner) {
		h.greeted, h.greetedAt = append(h.greeted, owner), in.env.Now()
		if len(h.greeted) == 2 {
			h.ungreeted.reset()
			h.takeBackMarks()
			in.reviewAll()
		}
		// Each owner is given this start's mark by itself, since one that was left to pass it on might not.
		in.answers.ack(in.env.Identity.Name, wire.Ref{ID: wire.MarkOf(in.serials.current)}, way)
		h.followTime()
	}
	in.files.check(way)
	in.stranded.resume()
}

// isSecond adds an owner to a list, and reports whether that makes two. One of any two is honest.
func isSecond(owners *[]roster.Key, owner roster.Key) bool {
	if slices.Contains(*owners, owner) {
		return false
	}
	*owners = append(*owners, owner)
	return len(*owners) == 2
}

// takeTwin takes an owner's word that another copy of the device is running.
func (in *Inbox) takeTwin(way Way) {
	h := in.history
	owner, isOwner := way.Owner()
	if !isOwner || !isSecond(&h.toldOfTwin, owner) {
		return
	}
	if !h.Copied() {
		in.env.Log.Warn("a copy of this device runs on another machine")
	}
	h.toldOfTwin, h.copiedWhen = nil, in.env.Host.Clock().Wall
	h.save()
	h.seeTwin()
	in.hooks.Changed()
}

// believeAll takes the highest serial first, so that one rollback is noted once. It reports whether any answer was news.
func (in *Inbox) believeAll(answers []wire.Answer) (news bool) {
	answers = slices.Clone(answers)
	slices.SortStableFunc(answers, func(a, b wire.Answer) int { return cmp.Compare(b.Serial, a.Serial) })
	for i := range answers {
		news = in.believe(&answers[i]) || news
	}
	return news
}

func (in *Inbox) isOwn(a *wire.Answer) bool {
	return a.To == in.env.Identity.Name && a.ToKey == in.keyID && letter.AnswerSigned(roster.KeyOf(in.env.Identity.Key), a)
}

// believe takes an answer under the device's own key, whoever brings it, and reports whether it was news.
func (in *Inbox) believe(a *wire.Answer) (news bool) {
	lacked, claimLacked := false, false
	switch a.Kind {
	case wire.Acked:
		lacked = !a.Ref.ID.IsMark() && !in.ledger.knows(a.From, a.Ref.ID)
	case wire.Refused:
		lacked = !in.ledger.refused(a.From, a.Ref)
	default:
		// A claim that this store has answered can be owed again, so only the serial shows that another store did.
		// But if the owners lack the file, it does not matter which store had them delete it.
		claimLacked = in.files.Owes(a.Ref.ID) && (in.serials.mayBeAnothers(a.Serial) || in.files.OwesInVain(a.Ref.ID))
	}
	wentBack := in.serials.isNews(a.Serial, lacked)
	if (!wentBack && !lacked && !claimLacked) || !in.isOwn(a) {
		return false
	}
	if wentBack {
		in.history.wentBack(a.Serial)
	}
	switch {
	case claimLacked:
		in.files.answeredElsewhere(a)
	case !lacked:
	case a.Kind == wire.Acked:
		in.noteKnown(a.From, a.Ref.ID)
		in.ledger.noteLost(a.From, a.Ref.ID)
		in.unlink(a.From, a.Ref.ID)
		in.reportLost(a.From, false)
	default:
		in.ledger.refuse(a.From, a.Ref, 0)
	}
	in.Review(a.From)
	return true
}

// unlink follows a lost store's ack of a letter. That says nothing of what this store has taken, so the held
// letter that names it may still be behind others.
func (in *Inbox) unlink(from string, id wire.ID) {
	if q := in.queues[from]; q != nil {
		for _, h := range q.letters {
			h.behind = h.behind || h.letter.After.ID == id
		}
	}
}

// Breaks counts the times that the device has found that it does not continue the last store under its name.
func (h *History) Breaks() uint64 { return h.breaks }

// BreakUndated reports whether it has yet to hear the time since the last of those.
func (h *History) BreakUndated() bool {
	return h.wariness == undated || (h.wariness == dated && h.leapDue)
}

// Restored reports whether the device has lately found that it went back.
func (h *History) Restored() bool { return h.lately(h.restoredWhen) }

// Copied reports whether its folder is, or lately was, in use on another machine.
func (h *History) Copied() bool { return h.lately(h.copiedWhen) }

func (h *History) lately(when time.Time) bool {
	return !when.IsZero() && h.in.env.Host.Clock().Wall.Sub(when).Abs() < timers.HistoryNotice
}
