package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A state is what a held letter waits for. They are tested in this order, at each review.
type state uint8

const (
	arrived       state = iota // its first review
	awaitsUpgrade              // a version that knows its form
	awaitsAfter                // the letter that it names, or an answer to that
	awaitsSealing              // a new sealing of that letter, which was refused, or of itself; or that letter's lost body
	awaitsOwners               // two owners' replies, since it was carried and may be a repeat
	awaitsReplies              // the owners' word on whether another store has taken it, and on earlier mail
	awaitsQuorum               // two owners that are sure of their replies, since it is late and may be a replay
	awaitsEarlier              // mail from its name that was sealed before it, by another store
	awaitsTrip                 // the pouch that brings the rest of an earlier text
	awaitsRoom                 // free space on the disk
	awaitsBody                 // its large body
	awaitsVerdict              // Legacy's
	ready                      // nothing
)

// A retry spaces out the requests of one state.
type retry struct {
	at    time.Duration // of the next
	tries int
}

// due reports whether it is time for a request. The first is after one timeout.
func (r *retry) due(now, timeout time.Duration) bool {
	due := r.at != 0 && now >= r.at
	if due {
		r.tries++
	}
	if due || r.at == 0 {
		r.at = now + pace.Backoff(timeout, r.tries, timers.SlowestWant)
	}
	return due
}

// advance answers a letter if it can, and reports whether it has. Otherwise it sets the letter's state.
func (in *Inbox) advance(q *queue, h *held) (answered bool) {
	if h.known {
		in.noteAnswered(q, h)
		in.files.dropBody(h)
		in.answers.ack(q.name, h.ref, h.carriers()...)
		return true
	}
	if in.refuseIfGivenUp(q, h) {
		return true
	}
	if h.state < awaitsRoom { // after that it may itself be the letter that was asked about
		h.continues = in.continuesBox(q, h)
	}
	next := in.turnOf(q, h)
	ungreeted := in.awaitsGreetings(h) // that wait runs beside any other
	if next == ready {
		h.mayPassEarlier, h.message.MayRepeat, h.unproved = !in.leavesNothingOut(h), in.mayBeRepeat(h), in.mayBeRepeatUnawares(h)
		if h.isInStretch() && !h.wentAhead {
			in.unbroken.Put(stretchOf(h.letter), standIn{in.standsInUntil(h), h.mayPassEarlier})
		}
		next = in.decide(q, h, ungreeted)
	}
	if next != h.state && next != awaitsAfter && next != awaitsReplies && next != awaitsVerdict {
		h.retry = retry{}
	}
	h.state = next
	return next == ready
}

// turnOf is ready once all that must come before a letter has come, or has been passed over.
func (in *Inbox) turnOf(q *queue, h *held) state {
	if h.contents == unknownForm {
		return awaitsUpgrade
	}
	if after := in.checkAfter(q, h); after != ready {
		return after
	}
	switch {
	case in.needsOwners(h):
		return awaitsOwners
	case !in.mustAsk(h):
		return ready
	case in.lacksReplies(q, h), in.awaitsThirdOwner(q, h), in.awaitsTakeover(q, h):
		return awaitsReplies
	case in.lacksQuorum(q, h):
		return awaitsQuorum
	case h.listsEarlier() && in.followsSavedBody(q, h):
		return awaitsTrip
	case h.listsEarlier() && in.hasEarlier(q, h):
		return awaitsEarlier
	case h.state < awaitsRoom && in.lostStoreMayHave(h) && in.forgetStaleReplies(q, h):
		return awaitsReplies
	}
	return ready
}

// checkAfter is ready once the device is done with the letter that this one names.
func (in *Inbox) checkAfter(q *queue, h *held) state {
	after := h.letter.After
	if after.IsZero() {
		return ready
	}
	if h.contents == falseSeal && in.ledger.refused(q.name, after) && !q.hasOpened(after) {
		return ready // another store's sealing of that message may be here, and wait for this letter
	}
	if before := q.byID[after.ID]; before != nil && before != h && !before.known {
		return in.checkHeldAfter(q, h, before)
	}
	switch {
	case in.ledger.knows(q.name, after.ID):
		return ready
	case !in.ledger.refused(q.name, after):
		if h.retry.due(in.env.Now(), in.links.Budget().RetryTimeout()) {
			for _, way := range in.owners.ways() {
				in.want(way, q.name, []wire.Ref{after})
			}
		}
		return awaitsAfter
	case in.ledger.passed(q.name, after.ID):
		return ready
	}
	if in.awaitsNewSealing(q, h) {
		return awaitsSealing
	}
	in.ledger.pass(q.name, after.ID)
	in.addGap(q.name, true)
	return ready
}

// checkHeldAfter waits for a letter that is here. But a store that went back may be pushed one whose body the lost store
// had fetched, by an owner that missed the ack. That body is gone for good, and must not block what follows.
func (in *Inbox) checkHeldAfter(q *queue, h, before *held) state {
	switch {
	case before.state != awaitsBody || !in.history.wary():
		return awaitsAfter
	case !in.files.lacksBody(before):
		return awaitsAfter
	case !before.givenUp && !h.hasWaitedEnough() && (in.awaitsMending(q, h, before) || !in.hasRunOut(q, h, true)):
		return awaitsSealing
	}
	if !before.givenUp {
		before.givenUp = true
		in.pass(q, before)
		in.addGap(q.name, true)
	}
	return ready
}

// decide deals with a letter whose turn has come. It returns ready if it has answered it.
func (in *Inbox) decide(q *queue, h *held, ungreeted bool) state {
	switch acks := in.formerPhoneTook(h); {
	case acks != nil:
		in.answerAsFormerPhone(q, h, acks[1:])
		return ready
	case h.contents == falseSeal && in.expectsSoundSealing(q, h):
		return awaitsSealing
	case h.contents == falseSeal:
		in.refuse(q, h)
		return ready
	case h.isLegacy && in.legacy.IsRepeat(h.letter, h.from, &h.message, in.evidenceFor(q, h)):
	case !in.hasRoom(h):
		return awaitsRoom
	case !in.files.fillBody(h):
		return awaitsBody
	}
	if ungreeted {
		return awaitsReplies
	}
	if h.isLegacy {
		return in.decideLegacy(q, h)
	}
	in.take(q, h, !in.absorbResend(h))
	return ready
}

func (in *Inbox) refuse(q *queue, h *held) {
	in.env.Log.Warn("a letter does not open", "from", q.name)
	in.ledger.refuse(q.name, h.ref, in.serials.noted)
	in.noteAnswered(q, h)
	if q.stuck != nil && !q.hasRefused { // the wait for a new sealing begins now, but a thief may not begin it again and again
		q.stuck.reset()
	}
	q.hasRefused = true
	if !q.hasOpened(h.ref) {
		// A sound letter may bear the same id. Only those that will be shown must learn of it before their turn.
		q.listAfreshFor(func(other *held) bool { return other.contents != falseSeal })
		after := h.letter.After
		if extendsGap := in.stillRefuses(q.name, after) && !in.ledger.knows(q.name, after.ID); !extendsGap {
			in.addGap(q.name, true)
		}
	}
	in.answers.refuse(q.name, h.ref, h.carriers()...)
}

// take stores a letter's id and its message in one transaction, and acknowledges it once that is on disk.
func (in *Inbox) take(q *queue, h *held, show bool) {
	in.suspectGap(q, h)
	if h.isAfterBreak() && in.stranded.needed() { // the sender's lost store may have left mail for this phone's predecessor
		in.stranded.lookSoon()
	}
	q.remembered = true
	in.noteKnown(q.name, h.ref.ID)
	if show {
		in.show(h, in.markInTurn)
	} else {
		in.noteUnshown(h)
	}
	in.taken++
	in.noteAnswered(q, h)
	in.answers.ack(q.name, h.ref, h.carriers()...)
	in.files.took(h, show)
	in.followNotice(h)
}

func (in *Inbox) markInTurn(h *held, from *correspondent) {
	in.mark(h, from)
	from.takenAfter = in.history.rollbacks
	if in.history.Copied() {
		from.gapAfter = 0 // the copy may take the next one
	}
}

// formerPhoneTook returns an earlier phone's acks of a message and then of each of its files, or nil if none has given them all.
func (in *Inbox) formerPhoneTook(h *held) []wire.Answer {
	if !h.letter.Again || h.contents != opened {
		return nil
	}
	ids := []wire.ID{h.ref.ID}
	for _, b := range h.message.Fields.Blobs() {
		ids = append(ids, letter.ClaimID(h.from.Key, h.ref.ID, b))
	}
	return in.formerAcks(h, ids...)
}

func (in *Inbox) answerAsFormerPhone(q *queue, h *held, ofClaims []wire.Answer) {
	in.noteUnshown(h)
	in.noteKnown(q.name, h.ref.ID)
	in.noteAnswered(q, h)
	in.files.dropBody(h)
	in.answers.ack(q.name, h.ref, h.carriers()...)
	for _, a := range ofClaims {
		in.ledger.noteClaimAnswer(q.name, a.Ref.ID, a.Kind)
		in.files.answer(fetch.Claim{From: q.name, Message: h.ref.ID, ID: a.Ref.ID}, a.Kind, nil)
	}
}

func (in *Inbox) consultLegacy(h *held) {
	if in.legacy == nil {
		return
	}
	ids := in.legacy.AskAbout(h.letter, h.from, &h.message)
	h.isLegacy = h.isLegacy || ids != nil || h.letter.Form == wire.Converted
	h.askAbout(ids)
}

func (in *Inbox) evidenceFor(q *queue, h *held) Evidence {
	return Evidence{
		Mine:       func(id wire.ID) bool { return in.ledger.knows(q.name, id) },
		Formers:    func(id wire.ID) bool { return in.formerAcks(h, id) != nil },
		AllReplied: in.countReplies(h) == len(in.env.Home().Relays),
		Overruled:  h.overruled,
	}
}

func (in *Inbox) decideLegacy(q *queue, h *held) state {
	in.consultLegacy(h)
	if in.lacksReplies(q, h) {
		return awaitsReplies
	}
	verdict, alsoAck := in.legacy.Take(h.letter, h.from, &h.message, in.evidenceFor(q, h))
	if verdict == Show && in.hasShownOld(&h.message) {
		verdict = Hide
	}
	if verdict == Wait {
		h.overruled = in.countReplies(h) >= 2 && in.hasRunOut(q, h, false)
		if h.retry.due(in.env.Now(), in.links.Budget().RetryTimeout()) {
			clear(h.replies)
		}
		return awaitsVerdict
	}
	for _, id := range alsoAck {
		in.noteKnown(q.name, id)
	}
	h.predecessorHad, h.mayPassEarlier = verdict == PredecessorHad, h.mayPassEarlier || h.message.OrderUnknown
	in.take(q, h, verdict == Show)
	// While mail moves, the known letters in a listing were only taken after it was made. Naming them would crowd out those that are held.
	q.done = slices.DeleteFunc(q.done, func(id wire.ID) bool { return in.ledger.knows(q.name, id) })
	if verdict == Show && len(alsoAck) > 0 {
		in.files.oweUnder(h, alsoAck[len(alsoAck)-1])
	}
	for _, id := range alsoAck {
		in.answers.ack(q.name, wire.Ref{ID: id}, h.carriers()...)
	}
	return ready
}
