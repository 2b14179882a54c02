package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A sender that was restored or replaced cannot name the letters that its lost store sealed. So its letter waits until
// the owners list none with an earlier date. Every saved letter is on two owners, so one liar cannot hide it.
//
// Nobody may block the sender with this. The wait ends once the earlier mail has made no progress for timers.LongestHold,
// or only trickles (progress.go), and what is stuck is then passed over. It is still taken if it ever can be, and is marked late.

// A listing is an owner's first few letters from a name, apart from those that the question named.
type listing struct {
	incomplete bool // its owner has not been handed all of the mailbox
	refs       []wire.Ref
	before     wire.Date
	at         time.Duration // when it came
	wanted     time.Duration // when its letters were asked for, or zero
	lacked     int           // how many of them were missing at the last look
	retry      retry
	// outdated says that the owner is to be asked again. The list holds until it has replied.
	outdated bool
}

// hasEarlier reports whether a letter still waits for earlier mail, which it asks for.
func (in *Inbox) hasEarlier(q *queue, h *held) bool {
	var before []*held
	waiters, last := q.waitingFor(h), in.ledger.correspondent(q.name).last
	h.wentAhead, h.passedLetter = false, false
	for _, e := range q.letters {
		if e.ref.Date >= h.ref.Date {
			break
		}
		if waiters[e.ref.ID] {
			h.wentAhead = true
			continue
		}
		switch {
		case e.passed:
		case e.state == awaitsBody && in.files.lacksBody(e):
			if in.awaitsMending(q, h, e) {
				return true
			}
			in.pass(q, e) // it was never saved, and its sender may be gone
		case e.contents == unknownForm:
			in.pass(q, e) // no wait brings the version that can open it
		}
		if !e.passed && !e.known && e.state != awaitsQuorum {
			before = append(before, e)
		}
		h.passedLetter = h.passedLetter || (e.passed && !e.known && in.wouldBeMissed(e) && !in.ledger.overtaken(q.name, e.ref.ID, last))
	}
	listed, byTwo := in.isListed(q, h)
	inState := func(s state) bool {
		return slices.ContainsFunc(before, func(e *held) bool { return e.state == s })
	}
	hasOwnEnd := func(e *held) bool { // but a thief can always add one more that has yet to wait
		return (e.state == awaitsReplies || e.state == awaitsEarlier) && (e.hasWaitedEnough() || !h.hasWaitedEnough())
	}
	switch {
	case len(before) == 0 && !listed:
		return false
	case inState(awaitsRoom), slices.ContainsFunc(before, hasOwnEnd):
		return true
	case h.hasWaitedEnough():
	case byTwo && in.takesTurns(q, h, in.arrivedAt):
		return true
	case !in.hasRunOut(q, h, inState(awaitsBody)):
		return true
	}
	for _, e := range before {
		in.pass(q, e)
	}
	h.overruled, h.passedLetter = true, h.passedLetter || slices.ContainsFunc(before, in.wouldBeMissed) || byTwo
	return false
}

// waitingFor has the ids of a letter's message, and of the held ones that follow it. Another sealing of any of those may bear
// an earlier date. It is no earlier mail, and a letter that waited for it would wait for itself.
func (q *queue) waitingFor(h *held) map[wire.ID]bool {
	if q.letters[0] == h {
		return nil
	}
	ids := map[wire.ID]bool{h.ref.ID: true}
	for range 2 { // the earlier sealings may go on where the later ones end
		for _, e := range q.letters {
			if ids[e.letter.After.ID] {
				ids[e.ref.ID] = true
			}
		}
	}
	return ids
}

// isOnlyRumoured reports whether a letter's sender knows of no break, and two owners list nothing before it. The third
// is then not heeded, or a liar could hold back any letter.
func (in *Inbox) isOnlyRumoured(h *held) bool {
	clear := 0
	for _, owner := range in.env.Home().Relays {
		if list := h.replies[owner.Key].listing; list != nil && (len(list.refs) == 0 || list.refs[0].Date >= h.ref.Date) {
			clear++
		}
	}
	return !h.isAfterBreak() && clear >= 2
}

// isListed reports whether the owners' lists keep a letter waiting. After a break two must list nothing more, since
// earlier mail may be on any two. The third is then heeded too, since one of those may lie.
func (in *Inbox) isListed(q *queue, h *held) (listed, byTwo bool) {
	var listers []roster.Key
	clear := 0
	for _, owner := range in.env.Home().Relays {
		switch {
		case h.replies[owner.Key].listing == nil:
		case in.listsMore(q, h, owner.Key):
			listers = append(listers, owner.Key)
		case !h.replies[owner.Key].Incomplete || !h.isAfterBreak():
			clear++
		}
	}
	switch h.passedLister = false; {
	case len(listers) == 0:
		return false, false
	case len(listers) >= 2:
		return true, true
	case !h.isAfterBreak() && clear >= 2:
		return false, false // or a liar could hold back any letter
	case h.isAfterBreak() && clear < 2:
		return true, false
	}
	h.passedLister = !in.awaitListed(q, h, listers[0])
	return !h.passedLister, false
}

// listsMore reports whether an owner has earlier mail which the device has yet to get, and asks for it.
func (in *Inbox) listsMore(q *queue, h *held, owner roster.Key) bool {
	list, way := h.replies[owner].listing, in.owners.wayTo(owner)
	missing := in.missingFrom(q, h, list, way)
	if len(missing) == 0 {
		cutShort := len(list.refs) == wire.MaxEarlier && list.refs[len(list.refs)-1].Date < h.ref.Date
		if cutShort {
			q.dropListing(owner, list, h.ref)
			in.notePageTurned(q, owner, list.refs[len(list.refs)-1])
		}
		return cutShort
	}
	// The lead is probably pushing them, so they are asked for only once the name's mail stands still.
	now, timeout := in.env.Now(), in.links.Budget().RetryTimeout()
	if len(missing) < list.lacked {
		list.retry = retry{} // a standby pushes one large letter for each request, so it must not be asked ever more slowly
	}
	list.lacked = len(missing)
	still := now >= max(q.movedAt, list.at)+timeout
	if way != nil && still && (list.wanted == 0 || list.retry.due(now, 4*timeout)) {
		in.want(way, q.name, missing)
		if list.wanted == 0 {
			list.wanted = now
		}
	}
	return true
}

// dropListing has an owner asked again about a letter, and about all later ones that share its list. Otherwise each would take a round trip.
func (q *queue) dropListing(owner roster.Key, spent *listing, first wire.Ref) {
	at, _ := q.search(first)
	for _, h := range q.letters[at:] {
		if r := h.replies[owner]; r.listing == spent {
			h.replies[owner] = reply{ids: r.ids, unsure: r.unsure}
		}
	}
}

// awaitListed reports whether an owner that alone lists more must still be waited for.
func (in *Inbox) awaitListed(q *queue, h *held, owner roster.Key) bool {
	list, link := h.replies[owner].listing, in.links.Budget()
	askedAt := in.env.Now()
	if list != nil && !in.takesTurns(q, h, in.owners.of(owner).pushedAt) {
		askedAt = max(list.wanted, list.at+link.RetryTimeout(), q.movedAt) + link.PartTime()
	}
	if h.isAfterBreak() {
		return in.owners.awaitLetters(owner, askedAt)
	}
	return in.owners.awaitReply(owner, askedAt)
}

// missingFrom lists the letters of a listing that come before h and are not here. It answers those that the owner need not keep.
func (in *Inbox) missingFrom(q *queue, h *held, list *listing, way Way) (missing []wire.Ref) {
	for _, ref := range list.refs {
		switch {
		case ref.Date >= h.ref.Date || ref.ID == h.ref.ID || slices.Contains(q.done, ref.ID):
		case q.find(ref) != nil:
			if e := q.find(ref); way != nil && !slices.Contains(e.carriers(), way) {
				e.ways = append(e.ways, carrier{Way: way})
			}
		case in.ledger.knows(q.name, ref.ID):
			q.noteDone(ref.ID)
			if way != nil && !in.answers.isFresh(q.name, ref.ID) {
				in.answers.ack(q.name, ref, way)
			}
		case in.stillRefuses(q.name, ref):
			if way != nil && len(list.refs) == wire.MaxEarlier {
				in.answers.refuse(q.name, ref, way)
			}
		case in.ledger.passed(q.name, ref.ID):
			q.noteDone(ref.ID)
		default:
			missing = append(missing, ref)
		}
	}
	return missing
}

// takesTurns reports whether a name's mail may only be waiting for its turn, behind other letters of which one came at a given time.
func (in *Inbox) takesTurns(q *queue, waiter *held, arrivedAt time.Duration) bool {
	now, link := in.env.Now(), in.links.Budget()
	return arrivedAt > q.movedAt && now < arrivedAt+2*(link.RetryTimeout()+link.PartTime()) && now < q.movedAt+timers.LongestTurn &&
		in.countLag(q, waiter) < timers.LongestLag
}

func (in *Inbox) pass(q *queue, h *held) {
	h.passed = true
	in.ledger.pass(q.name, h.ref.ID)
	q.noteDone(h.ref.ID)
}
