package receive

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Segments give order only along one chain, and a sender that is restored or replaced starts
// another. It marks its first message after the break, if it knows of the break by then; an owner
// that sees both chains says so too. That message is held back until the owners
// say that they have no earlier mail under the name. Every saved letter is on two owners, so one
// liar cannot hide it. A hold ends after timers.LongestHold whatever they say, so nobody can block
// the sender with it. But the time in which the name's earlier mail is arriving does not count (holdclock.go).

// holds keeps the letters that are held back, and asks the owners about them.
type holds struct {
	env         *env.Env
	links       *links.Set
	stranded    func(from string) []wire.SegmentID // those of a name's segments that nothing need wait for
	cramped     func(from string) bool             // some of a name's mail waits for room on the disk
	retake      func(*links.Path, *wire.OldDeliver)   // a letter whose hold has ended
	acknowledge func(wire.SegmentID)               // at every owner

	bySegment map[wire.SegmentID]*hold
	ranOut    *recent.Map[string, time.Duration] // by name: when one of its holds last did
}

// A hold is one letter that waits for earlier mail.
type hold struct {
	segment *inSegment
	path    *links.Path
	letter  *wire.OldDeliver
	chain   map[wire.SegmentID]*inSegment // the segment, and those that are known to follow it
	sentMs  int64
	marked  bool // by its sender; otherwise there is only a relay's word for the break

	clock
	answers    map[roster.Key]bool // by owner: it has earlier mail
	quorumAt   time.Duration       // when only one more answer was needed; or -1
	released   bool
	barredJump bool
	alarm      host.Alarm
}

// any reports whether some letter is held back.
func (hs *holds) any() bool {
	for _, h := range hs.bySegment {
		if !h.released {
			return true
		}
	}
	return false
}

// mayJump is false if a jump would skip mail that waits in a hold, or that the relays have not had
// time to go on with since. They push earlier mail before a header that can cause a jump, because a
// phone's thief can fake one; but this mail the device has dropped.
func (hs *holds) mayJump(seg *inSegment) (may bool) {
	may = true
	for _, h := range hs.bySegment {
		if h.segment.fromKey == seg.fromKey && slices.ContainsFunc(seg.runs, h.reachedBy) {
			h.barredJump, h.chain[seg.id], may = true, seg, false
		}
	}
	return may
}

func (h *hold) reachedBy(run wire.Run) bool {
	for _, seg := range h.chain {
		if seg.start.ID == run.ID && run.Letters > seg.start.Letters+uint64(seg.count) {
			return true
		}
	}
	return false
}

// noteBlocked adds a segment to the holds that it waits behind.
func (hs *holds) noteBlocked(seg *inSegment) {
	for _, h := range hs.bySegment {
		if h.chain[seg.prev] != nil {
			h.chain[seg.id] = seg
		}
	}
}

// heldBack reports whether a segment's next letter is known to wait.
func (hs *holds) heldBack(seg *inSegment) bool {
	h := hs.bySegment[seg.id]
	return h != nil && !h.released && h.letter.Seq == seg.count+1
}

// holdBack reports whether a letter that follows a break has to wait.
func (hs *holds) holdBack(p *links.Path, seg *inSegment, f *wire.OldDeliver, marked bool, sentMs int64) bool {
	h := hs.bySegment[seg.id]
	if h != nil && h.letter.Seq == f.Seq {
		h.path = p
		return !h.released
	}
	chain, barredJump := map[wire.SegmentID]*inSegment{seg.id: seg}, false
	if h != nil {
		h.alarm.Stop()
		chain, barredJump = h.chain, h.barredJump
	}
	h = &hold{
		segment: seg, path: p, letter: f, marked: marked, chain: chain, barredJump: barredJump,
		answers: make(map[roster.Key]bool), quorumAt: -1,
	}
	h.sentMs, hs.bySegment[seg.id] = sentMs, h
	h.clock = hs.startClock(seg, f.Seq, h.sentMs)
	hs.askOwners(h)
	return true
}

// askOwners asks those that have not yet said that they have nothing earlier, again and again.
func (hs *holds) askOwners(h *hold) {
	seg, asked := h.segment, false
	question := &wire.AskEarlier{
		Segment: seg.id, From: seg.from, FromKey: [8]byte(seg.fromKey[:]), Serial: seg.serial, Index: seg.index,
		Marked: h.marked, Later: hs.heldAfter(h),
	}
	for _, p := range hs.links.Ranked() {
		if !p.AtHome() {
			continue
		}
		asked = true
		if waiting, answered := h.answers[p.Relay().Key]; waiting || !answered {
			p.Send(question)
		}
	}
	wait := max(timers.HoldPoll, hs.links.Budget().RetryTimeout())
	hs.wind(h, wait, asked)
	hs.env.After(&h.alarm, wait, func() {
		h.spent += h.running
		if !hs.review(h) {
			hs.askOwners(h)
		}
	})
}

// heldAfter lists the key's other held segments that were sent later. Two that each waited for the
// other would otherwise wait out the whole time. The dates may be from two clocks, so they count only
// for one that an owner has told to wait, and once the name's mail stands still.
func (hs *holds) heldAfter(h *hold) (later []wire.SegmentID) {
	byID := func(a, b wire.SegmentID) int { return bytes.Compare(a[:], b[:]) }
	still := hs.env.Now() > h.movedAt+timers.HoldPoll+2*hs.links.Budget().RetryTimeout()
	for id, other := range hs.bySegment {
		if _, waits := hs.votes(other); still && waits > 0 && other.segment.fromKey == h.segment.fromKey && !other.released && hs.comesAfter(other, h) {
			later = append(later, id)
		}
	}
	// An owner that has trimmed the segments in between can't see that these follow from the held one.
	for id, seg := range h.chain {
		if id != h.segment.id && h.chain[seg.prev] == nil {
			later = append(later, id)
		}
	}
	later = append(later, hs.stranded(h.segment.from)...)
	slices.SortFunc(later, byID)
	return later[:min(len(later), wire.MaxLater)]
}

// comesAfter goes by the dates, unless two owners tell only one of the letters to wait. The third may have got the
// mail from a peer, and then has only the senders' clocks to go by.
func (hs *holds) comesAfter(a, b *hold) bool {
	_, forA := hs.votes(a)
	_, forB := hs.votes(b)
	if (forA >= 2) != (forB >= 2) {
		return forA >= 2
	}
	return a.compare(b) > 0
}

// takeAnswer takes an owner's answer.
func (hs *holds) takeAnswer(p *links.Path, f *wire.Earlier) {
	if h := hs.bySegment[f.Segment]; h != nil && !h.released && p.AtHome() {
		h.answers[p.Relay().Key] = f.Waiting
		hs.review(h)
	}
}

// review ends a hold if it may. Once the other owners have nothing earlier, one that says nothing
// has probably failed, and is waited for only briefly. A letter that its sender did not mark needs one
// owner fewer, or a liar could hold back any first letter.
func (hs *holds) review(h *hold) (ended bool) {
	none, some := hs.votes(h)
	enough := 2
	if h.marked {
		enough = 3
	}
	if none == enough-1 && h.quorumAt < 0 {
		h.quorumAt = hs.env.Now()
	}
	restSilent := none == enough-1 && some == 0 && hs.env.Now()-h.quorumAt >= timers.HoldGrace+2*hs.links.Budget().RetryTimeout()
	switch {
	case none >= enough || restSilent:
		hs.release(h)
	case h.spent >= timers.LongestHold && !hs.paused(h):
		hs.ranOut.Put(h.segment.from, hs.env.Now())
		hs.release(hs.earliest(h.segment.from)) // its mail then pauses the later ones
	}
	return h.released
}

// votes counts the owners that have said that they have no earlier mail, and that they have some.
func (hs *holds) votes(h *hold) (none, some int) {
	for _, owner := range hs.env.Home().Relays {
		switch waiting, answered := h.answers[owner.Key]; {
		case waiting:
			some++
		case answered:
			none++
		}
	}
	return none, some
}

// earliest is the first, in the order of sending, of a name's letters that are held back.
func (hs *holds) earliest(from string) (first *hold) {
	for _, h := range hs.bySegment {
		if h.segment.from == from && !h.released && (first == nil || h.compare(first) < 0) {
			first = h
		}
	}
	return first
}

func (h *hold) compare(other *hold) int {
	a, b := h.segment, other.segment
	byKey := 0
	if a.fromKey != b.fromKey && max(a.serial, b.serial) > 0 { // a disowning leaves every former key with 0
		byKey = cmp.Or(cmp.Compare(a.serial, b.serial), bytes.Compare(a.fromKey[:], b.fromKey[:]))
	}
	return cmp.Or(byKey, cmp.Compare(h.sentMs, other.sentMs), bytes.Compare(a.id[:], b.id[:]))
}

func (hs *holds) release(h *hold) {
	h.released = true
	h.alarm.Stop()
	hs.noteProgress(h.segment)
	hs.retake(h.path, h.letter)
	hs.env.After(&h.alarm, timers.HoldGrace+2*hs.links.Budget().RetryTimeout(), func() {
		delete(hs.bySegment, h.segment.id)
		if h.barredJump {
			hs.links.ReconnectHome() // the relays' next notices of that mail may be minutes away
		}
	})
	// Every owner that pushed the letter was told that it was dropped, and waits for news.
	hs.acknowledge(h.segment.id)
}
