package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Ordinary mail is taken without a question. The device asks all its owners about a letter only if another store
// of its own may have taken it, or another store of its sender's may have sealed mail before it.
//
// A reply holds only for letters that came before the question. So each owner has one question open about a name,
// and the letters that come meanwhile share the next.

// An inquiry is what the owners have been asked about one letter, and what they have said.
type inquiry struct {
	ids      []wire.ID // its own first, then those of its claims and Legacy's
	isLegacy bool
	keyMark  keyMark
	// predecessorHad says that Legacy has found that an earlier phone had all of the message.
	predecessorHad bool
	replies        map[roster.Key]reply
	formers        map[ownerAndID][]wire.Answer // the true acks by earlier phones of this name that each owner counts
	// formerAcked says that some owner, or its sender, has an earlier phone's ack of the message, whether or not that counts.
	formerAcked bool
	// lastLists has each owner's latest listing, even while it is being asked again.
	lastLists map[roster.Key]*listing
	// overruled says that its wait for earlier mail has run out.
	overruled bool
	doubted   bool // see doubtLists
	// passedLister says that one owner lists earlier mail, and has been waited for in vain.
	passedLister bool
	// passedLetter says that it is the first to go on without an earlier letter that is here, or that two owners list.
	passedLetter bool
	// mayPassEarlier says that its turn has come with no proof that all earlier mail has; see place.go.
	mayPassEarlier bool
	// wentAhead says that earlier letters wait for this very message, so that its turn says nothing of the letters behind it.
	wentAhead bool
}

// A reply is how much one owner has said about a letter.
type reply struct {
	wire.Takeover          // see place.go
	ids           int      // how many of them it has been asked about
	listing       *listing // of earlier mail, or nil
	unsure        bool     // it was still being given answers
	at            time.Duration
}

type ownerAndID struct {
	owner roster.Key
	id    wire.ID
}

// A question is an Ask that has no reply yet.
type question struct {
	way     Way
	frame   *wire.Ask
	covers  map[*held]int // how many of each letter's ids it completes
	askedAt time.Duration
	retry   retry
	implied bool // the owner has only brought the letters, which says nothing of their key marks
}

// isAfterBreak reports whether the letter itself shows that one of the two stores is not the one that had the mail before it.
// A sender of old mail may have forgotten its break.
func (h *held) isAfterBreak() bool {
	return (h.letter.Break && !h.continues) || h.followsUnknown || (h.isLegacy && h.letter.After.IsZero())
}

// A stretch is the letters of one box that were first sealed in it, or those that may not have been and so may have older dates.
type stretch struct {
	boxKey
	again bool
}

// A standIn is the latest letter of a stretch to have had its turn.
type standIn struct {
	until    wire.Date // see standsInUntil
	unplaced bool      // see isPlacedByOwners
}

func stretchOf(l *wire.Letter) stretch { return stretch{boxKey{l.Route, l.Box}, l.Again} }

// isInStretch requires a letter to open, since anyone can copy a box who lacks its secret.
func (h *held) isInStretch() bool {
	return h.letter.Break && h.letter.Form != wire.Converted && h.contents == opened
}

// continuesBox reports whether a letter's break has been waited for already, or will be by the letter before it. A box's
// secret ends with its sender's run, so no lost store has sealed anything between two letters of a stretch. But one that is
// marked again may bear a date from before the break, so it stands in only for those that are dated just after it.
func (in *Inbox) continuesBox(q *queue, h *held) bool {
	if !h.isInStretch() {
		return false
	}
	l := h.letter
	covers := func(date wire.Date) bool { return !l.Again || l.Date <= date.Add(time.Second) }
	if latest, waited := in.unbroken.Get(stretchOf(l)); waited && covers(latest.until) {
		return true
	}
	before := q.byID[l.After.ID]
	return before != nil && before != h && before.isInStretch() && stretchOf(before.letter) == stretchOf(l) && covers(before.ref.Date)
}

func (h *held) listsEarlier() bool { return (h.isAfterBreak() || h.behind) && !h.overruled }

func (i *inquiry) askAbout(ids []wire.ID) {
	for _, id := range ids {
		if !slices.Contains(i.ids, id) {
			i.ids = append(i.ids, id)
		}
	}
}

// listAfresh follows a letter that leaves the queue with its id unknown. Questions have named it, so the owners' lists leave it out.
func (q *queue) listAfresh() { q.listAfreshFor(func(*held) bool { return true }) }

func (q *queue) listAfreshFor(needs func(*held) bool) {
	clear(q.questions)
	for _, h := range q.letters {
		if !needs(h) {
			continue
		}
		for owner, r := range h.replies {
			r.listing = nil
			h.replies[owner] = r
		}
	}
}

func (h *held) hasReplyFrom(owner roster.Key) bool {
	r := h.replies[owner]
	return r.ids == len(h.ids) && (r.listing != nil || !h.listsEarlier())
}

func (in *Inbox) mustAsk(h *held) bool {
	return h.listsEarlier() || in.mayBeKnownElsewhere(h)
}

func (in *Inbox) mayBeKnownElsewhere(h *held) bool {
	return h.isLegacy || in.history.mayRepeat(h.letter) || in.mayBeResentToAnother(h)
}

func (in *Inbox) countReplies(h *held) (count int) {
	for _, owner := range in.env.Home().Relays {
		if h.hasReplyFrom(owner.Key) {
			count++
		}
	}
	return count
}

// lacksReplies reports whether a letter still waits for an owner. It does not wait for one that is away, once it has
// enough replies. And no letter waits for those for longer than it would for earlier mail.
func (in *Inbox) lacksReplies(q *queue, h *held) (lacks bool) {
	if (in.isOnlyRumoured(h) || h.hasWaitedEnough()) && !in.mayBeKnownElsewhere(h) {
		return false
	}
	for _, owner := range in.env.Home().Relays {
		if h.hasReplyFrom(owner.Key) {
			continue
		}
		askedAt := h.since
		if open := q.questions[owner.Key]; open != nil {
			askedAt = open.askedAt
		} else if in.owners.wayTo(owner.Key) != nil {
			askedAt = in.env.Now() // the question leaves at the end of this review
		}
		lacks = in.owners.awaitReply(owner.Key, askedAt) || in.history.keepsVigil() || lacks
	}
	short := !h.overruled && !in.hasEnoughReplies(h)
	if (short || (lacks && h.listsEarlier())) && in.hasRunOut(q, h, false) {
		h.overruled = true // as when every run ends before the replies come
		if short && in.countReplies(h) > 0 {
			in.owners.giveUpOnAllBut(h.hasReplyFrom)
		}
		return lacks && in.mayBeKnownElsewhere(h)
	}
	return lacks || short
}

// hasEnoughReplies allows for one liar. A busy device may take honest owners for away, and earlier mail may be on any two. But
// a relay's word alone, that a letter is behind others, needs only one: or a liar could hold back any letter. One must
// also do while the other two are mute, or each letter would wait for them in turn.
func (in *Inbox) hasEnoughReplies(h *held) bool {
	replies, linked := in.countReplies(h), len(in.owners.ways())
	switch {
	case replies > 0 && in.owners.allMuteBut(h.hasReplyFrom):
		return true
	case h.isAfterBreak() && (linked > 0 || h.wasOnlyCarried()):
		return replies >= 2
	case in.mayBeKnownElsewhere(h):
		return replies >= min(linked, 2)
	}
	return replies >= min(linked, 1)
}

// ask sends each owner a question, if it has none open and a letter needs one.
func (in *Inbox) ask(q *queue) {
	now, timeout := in.env.Now(), 2*in.links.Budget().RetryTimeout()
	for _, way := range in.owners.ways() {
		owner, _ := way.Owner()
		if open := q.questions[owner]; open != nil && open.way == way {
			if !in.links.Queued() && open.retry.due(now, timeout) {
				way.Send(open.frame)
			}
			continue
		}
		next := in.nextQuestion(q, owner, nil)
		if next == nil {
			delete(q.questions, owner)
			continue
		}
		next.way, next.askedAt = way, now+pace.Transfer(links.Cost(next.frame), in.links.Budget().Rate())
		next.retry.at = next.askedAt + timeout + timers.HoldLook
		if q.questions == nil {
			q.questions = make(map[roster.Key]*question)
		}
		q.questions[owner] = next
		in.owners.noteAsked(owner, next.frame.Question, next.askedAt)
		way.Send(next.frame)
	}
}

// nextQuestion leaves out the letters that other questions of the same pouch cover.
func (in *Inbox) nextQuestion(q *queue, owner roster.Key, covered map[*held]int) *question {
	f, covers := &wire.Ask{From: q.name, To: in.env.Identity.Name}, make(map[*held]int)
	var others []wire.Ref
	for _, h := range q.letters {
		if len(f.IDs) == wire.MaxRefs {
			break
		}
		list := h.replies[owner].listing
		outdated := list != nil && list.outdated
		if (h.hasReplyFrom(owner) && !outdated) || h.contents == unknownForm || !in.mustAsk(h) || covered[h] == len(h.ids) {
			others = append(others, h.ref)
			continue
		}
		covers[h] = in.addIDs(f, h, h.replies[owner])
		if h.listsEarlier() {
			f.Before = h.ref.Date
		}
		if in.needsLostAck(q, h) {
			f.Lost = wire.Leap{First: 1, Last: wire.MaxSerial}
		}
	}
	if len(covers) == 0 {
		return nil
	}
	if f.Before != 0 {
		for _, ref := range others {
			if ref.Date < f.Before {
				f.Done = append(f.Done, ref.ID)
			}
		}
		f.Done = append(f.Done, q.done...)
		f.Done = f.Done[max(len(f.Done)-wire.MaxRefs, 0):]
	}
	f.Question = in.env.Chance.Uint64()
	return &question{frame: f, covers: covers}
}

// addIDs adds as many of a letter's ids as fit, and returns how many its owner will then have been asked about.
func (in *Inbox) addIDs(f *wire.Ask, h *held, had reply) (asked int) {
	// An old letter has several. If only the listing is missing, it is enough that this leaves the letter out.
	if h.isLegacy && had.ids == len(h.ids) && !had.unsure && !h.keyMark.resent && !in.lostStoreMayHave(h) {
		f.IDs = append(f.IDs, h.ref.ID)
		return had.ids
	}
	for asked = had.ids % len(h.ids); asked < len(h.ids) && len(f.IDs) < wire.MaxRefs; asked++ {
		if !slices.Contains(f.IDs, h.ids[asked]) { // old letters share many with their neighbours
			f.IDs = append(f.IDs, h.ids[asked])
		}
	}
	return asked
}

// takeReply takes an owner's reply. The device's own answers count from anyone, and the rest only as the reply to an open question.
func (in *Inbox) takeReply(way Way, f *wire.Reply) {
	if f.IsForSender() {
		return
	}
	answers := make([]wire.Answer, len(f.Answers))
	for i, kept := range f.Answers {
		answers[i] = kept.Answer
	}
	needed := in.believeAll(answers)
	in.files.takeFormersAnswers(f)
	owner, isOwner := way.Owner()
	if isOwner {
		needed = in.owners.noteReply(owner, f.Question) || in.unreported.takeReply(owner, f) || needed
	}
	if needed {
		way.Account(f, links.Needed)
	}
	for _, q := range in.queues {
		if open := q.questions[owner]; isOwner && open != nil && open.frame.Question == f.Question {
			delete(q.questions, owner)
			in.noteReply(q, owner, open, f)
			in.reviewSoon(q)
			return
		}
	}
}

func (in *Inbox) noteReply(q *queue, owner roster.Key, asked *question, f *wire.Reply) {
	var list *listing
	if asked.frame.Before != 0 {
		list = &listing{incomplete: f.Incomplete, refs: f.Earlier, before: asked.frame.Before, at: in.env.Now()}
	}
	counted := make(map[wire.ID][]wire.Answer)
	wasOurs := func(c *card.Card) bool { return in.cards.Had(in.env.Identity.Name, c) }
	for _, a := range letter.CountedAcks(asked.frame, f, wasOurs) {
		if a.ToKey != in.keyID {
			counted[a.Ref.ID] = append(counted[a.Ref.ID], a)
		}
	}
	for h, ids := range asked.covers {
		if h.replies == nil {
			h.replies, h.formers = make(map[roster.Key]reply), make(map[ownerAndID][]wire.Answer)
			h.lastLists = make(map[roster.Key]*listing)
		}
		if in.needsLostAck(q, h) && asked.frame.Lost == (wire.Leap{}) {
			continue // the device has learned since that it went back, and must ask more
		}
		r := reply{Takeover: f.Takeover, ids: ids, unsure: f.Unsure, at: in.env.Now()}
		if list != nil && h.ref.Date <= list.before {
			r.listing, h.lastLists[owner] = list, list
		}
		h.replies[owner] = r
		h.formerAcked = h.formerAcked || (h.letter.Again && in.history.breaks > 0 && slices.ContainsFunc(f.Answers, func(k wire.KeptAnswer) bool {
			return k.Answer.Ref.ID == h.ref.ID && k.Answer.ToKey != in.keyID
		}))
		in.noteKeyMarks(h, f)
		if h.keyMark.resent && !asked.implied && ids == len(h.ids) && !f.Unsure {
			isSecond(&h.keyMark.searchedBy, owner)
		}
		for _, id := range h.ids {
			if acks := counted[id]; acks != nil {
				h.formers[ownerAndID{owner, id}] = acks
			}
		}
	}
}

// formerAcks returns one former phone's acks of all the ids, if two of the present owners count each. Phones that
// have a message only between them have not had it, as its sender sees it too.
func (in *Inbox) formerAcks(h *held, ids ...wire.ID) []wire.Answer {
	byPhone := make(map[wire.KeyID][]wire.Answer)
	for done, id := range ids {
		var byOthers []wire.Answer
		for _, owner := range in.env.Home().Relays {
			acks := h.formers[ownerAndID{owner.Key, id}]
			for _, a := range acks {
				other := slices.IndexFunc(byOthers, func(b wire.Answer) bool { return b.ToKey == a.ToKey })
				if other < 0 || len(byPhone[a.ToKey]) != done {
					continue
				}
				a.Kind = max(a.Kind, byOthers[other].Kind) // a file came only if both say so
				byPhone[a.ToKey] = append(byPhone[a.ToKey], a)
				if done+1 == len(ids) {
					return byPhone[a.ToKey]
				}
			}
			byOthers = append(byOthers, acks...)
		}
	}
	return nil
}
