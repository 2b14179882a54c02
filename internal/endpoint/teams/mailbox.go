package teams

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// No date shows whether a manager removed someone before or after her own dismissal. A mailbox does: a removal that is there
// when no dismissal is was saved first. But the mail that has waited comes in no such order. So a device reads its mailbox
// to the end before it lets a manager take anything away, and a manager does so before she signs.

const (
	// longestReading bounds that wait, since anyone can keep mail coming.
	longestReading = time.Minute
	readingLook    = 50 * time.Millisecond
	// shortestLull lets the device's acks reach a relay whose window was full, and the next mail come back.
	shortestLull = 300 * time.Millisecond
)

// A reading is the wait for the owners' answers to a check, behind which no mail is left.
type reading struct {
	caughtUp bool   // one has ended since the device last had no link, and since the last news that needs one
	firstPos uint64 // of the inbox, when the link came

	endedAt  time.Duration
	cutShort bool // by longestReading, or since the cell is down, so mail may be left

	running           bool
	began, quietSince time.Duration
	taken             uint64 // letters, by then
	check             func() (over, answered bool)
	look              host.Alarm
}

// Connected follows the first link to a relay, after a time without one.
func (s *Set) Connected() {
	r := &s.reading
	r.look.Stop()
	*r = reading{firstPos: s.hooks.Inbox().Last}
	for _, h := range s.all() {
		if h.dismissedOffline != nil { // the dismissals leave now, so no later run may go on listening
			h.dismissed, h.dismissedOffline = append(h.dismissed, h.dismissedOffline...), nil
			s.store(h)
		}
		if s.isManagedByAnother(h) || h.dismissed != nil {
			s.read()
		}
	}
}

// isShared reports whether one manager's changes can cross another's.
func (h *held) isShared() bool { return len(h.list.Managers) > 1 }

func (s *Set) isManagedByAnother(h *held) bool {
	return slices.ContainsFunc(h.list.Managers, func(name string) bool { return h.list.Changes != nil && name != s.device() })
}

// CatchUp is for a caller who is about to use a team's list. The result reports whether the device has judged all that its relays held
// for that team. With afresh, that is all that they hold now, and otherwise all that they held when the link came. The
// latter is for a post, and also waits for word of the phones that have added its newcomers.
func (s *Set) CatchUp(typed string, afresh bool) (done func() bool) {
	toPost, since := !afresh, time.Duration(0)
	return func() bool {
		since = cmp.Or(since, s.env.Now()-lookUpLife)
		checking := toPost && slices.ContainsFunc(s.named(typed), func(h *held) bool { return s.checksSigners(h, since) })
		if afresh && slices.ContainsFunc(s.named(typed), s.isManagedByAnother) {
			afresh = false
			s.read()
		}
		return s.HasJudgedAll(typed) && !checking
	}
}

// HasJudgedAll is the part of CatchUp that waits for no look-up.
func (s *Set) HasJudgedAll(typed string) bool {
	if r := &s.reading; slices.ContainsFunc(s.named(typed), s.isManagedByAnother) {
		if !r.caughtUp && !r.running {
			s.read()
		}
		if r.running {
			return false
		}
	}
	return !s.Judging(typed)
}

// read begins a reading, or has the one that runs send a new check.
func (s *Set) read() {
	r := &s.reading
	if !r.running {
		r.running, r.began, r.quietSince = true, s.env.Now(), s.env.Now()
	}
	r.check = nil
	s.env.After(&r.look, 0, s.goOnReading)
}

// readsPast reports whether a reading has ended since some mail came, and otherwise begins one. Mail also piles up behind
// an open link, while the program is paused or the link is slow.
func (s *Set) readsPast(cameAt time.Duration) bool {
	r := &s.reading
	switch {
	case !s.links.Connected():
	case r.caughtUp && r.endedAt < cameAt:
		r.caughtUp, r.firstPos, r.quietSince = false, s.hooks.Inbox().Last, s.env.Now()
		s.read()
	case !r.caughtUp && !r.running:
		s.read()
	}
	return r.caughtUp
}

func (s *Set) goOnReading() {
	r, now, inbox := &s.reading, s.env.Now(), s.hooks.Inbox()
	if inbox.Holding || (!r.caughtUp && (inbox.Taken != r.taken || inbox.Fetching)) {
		r.taken, r.quietSince, r.check = inbox.Taken, now, nil
	}
	isDue := r.caughtUp || now >= r.quietSince+max(shortestLull, s.links.Budget().RetryTimeout())
	if r.check == nil && isDue {
		r.check = s.hooks.AskForEnd()
	}
	var over, answered bool
	if r.check != nil {
		over, answered = r.check()
	}
	if over {
		r.check = nil
	}
	switch {
	case !s.links.Connected():
		r.running = false
	case answered || now >= r.began+longestReading || (inbox.HomeDown && isDue):
		r.cutShort = !answered || (r.caughtUp && r.cutShort) // a mere check waits for no lull
		r.running, r.caughtUp, r.endedAt = false, true, now
		for _, h := range s.load() {
			h.dismissed = nil
		}
		s.review()
	default:
		s.env.After(&r.look, readingLook, s.goOnReading)
	}
}

// A hearing is what a manager's device owes to the managers whom it has dismissed.
type hearing struct {
	dismissed        []string // it has yet to read their mail to the end
	dismissedOffline []string // the same, once it has a link; these are stored
	hasDismissed     bool     // in this run
	// dismissedBlind says that it did so by a restored list. Its lost store may have taken their word that it was dismissed first.
	dismissedBlind bool
}

// hearOut is for managers whom this device has just dismissed. What they had saved for it by now still counts.
func (s *Set) hearOut(h *held, dismissed []string) {
	if len(dismissed) == 0 {
		return
	}
	h.hasDismissed, h.dismissedBlind = true, h.unsure || h.forgetful
	if s.links.Connected() {
		h.dismissed = append(h.dismissed, dismissed...)
		s.read()
	} else {
		h.dismissedOffline = slices.Concat(h.dismissedOffline, dismissed)
		s.store(h)
	}
}
