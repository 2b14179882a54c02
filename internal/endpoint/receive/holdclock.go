package receive

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A hold's limit is for earlier mail that will never come. So its clock stands still while that mail is
// arriving, waits for its turn in a backlog, or waits for room on the disk.

// A clock is how long one letter has been held.
type clock struct {
	spent       time.Duration
	running     time.Duration // what the present wait will add
	movedAt     time.Duration // when the hold began, or the name's mail last arrived
	movingUntil time.Duration
}

// A waited is a clock on the disk, since a phone may never run for long.
type waited struct {
	seq   int
	spent time.Duration
}

func (w *waited) Code(c *wire.Coder) { c.Seq(&w.seq); wire.Int(c, &w.spent, math.MaxInt64) }

func waitedKey(seg *inSegment) []byte { return record.Key(rows.HoldTable, seg.id[:]) }

// startClock counts the time that a letter has spent behind a hold which ran out. Otherwise a liar could make
// each of a name's held letters wait in turn. A date in the future is from a wrong clock, and does not show that
// the letter is new.
func (hs *holds) startClock(seg *inSegment, seq int, sentMs int64) clock {
	var w waited
	if !record.Get(hs.env.Store, waitedKey(seg), &w) || w.seq != seq {
		w.spent = 0
	}
	if at, ranOut := hs.ranOut.Get(seg.from); ranOut && hs.env.Now() < at+timers.LongestHold {
		age := hs.env.Keeper.Now().Sub(time.UnixMilli(sentMs)).Abs()
		w.spent = max(w.spent, min(age, timers.LongestHold-timers.HoldGrace))
	}
	return clock{spent: w.spent, movedAt: hs.env.Now()}
}

// wind starts a wait. It is stored before it is spent, or runs that are all short would never add up.
func (hs *holds) wind(h *hold, wait time.Duration, connected bool) {
	h.running = 0
	if connected && !hs.paused(h) {
		h.running = wait
		record.Put(hs.env.Store, waitedKey(h.segment), &waited{h.letter.Seq, h.spent + wait})
	}
}

func (hs *holds) paused(h *hold) bool {
	none, _ := hs.votes(h)
	return hs.env.Now() < h.movingUntil || none < 2 && hs.cramped(h.segment.from)
}

// noteProgress follows each letter that is counted, and each piece of a large body.
//
// Once two owners have said that nothing earlier is left, only the same key's mail counts. Otherwise a liar
// and the old phone's thief could go on making more.
func (hs *holds) noteProgress(seg *inSegment) {
	now, link := hs.env.Now(), hs.links.Budget()
	for _, h := range hs.bySegment {
		switch none, _ := hs.votes(h); {
		case h.released || none >= 2 && h.segment.fromKey != seg.fromKey:
			continue
		case h.segment.from == seg.from:
			h.movedAt = now
		case now > h.movedAt+timers.LongestTurn:
			continue
		}
		h.movingUntil = now + timers.HoldPoll + 2*(link.RetryTimeout()+pace.Transfer(wire.MaxPart, link.DownRate()))
		if h.running > 0 {
			h.running = 0
			record.Put(hs.env.Store, waitedKey(h.segment), &waited{h.letter.Seq, h.spent})
		}
	}
}

// counted follows a letter that is counted. Until then a crash must not start its wait afresh.
func (hs *holds) counted(seg *inSegment) {
	if h := hs.bySegment[seg.id]; h != nil && h.letter.Seq <= seg.count {
		hs.env.Store.Delete(waitedKey(seg))
	}
	hs.noteProgress(seg)
}
