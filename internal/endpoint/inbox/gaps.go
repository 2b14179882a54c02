package inbox

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A gap is mail that is not in the inbox and will not come, or may not. A store that went back finds its gaps by the lost
// store's acks. It asks for the last of those if a letter follows one that it does not know, or if the sender cannot say
// what it follows. So the gap is reported before the mail behind it. Names that write no more are found by the survey.

type gapRecord struct{ *report.Gap }

func (g gapRecord) Code(c *wire.Coder) {
	c.Name(&g.From)
	c.Uint(&g.After)
	c.Time(&g.At)
	if c.More() {
		c.Flags(&g.Unsure)
	}
}

// reportLost reports a name's gap once for each rollback, and once more after each message that a live copy has left to this one.
func (in *Inbox) reportLost(name string, unsure bool) {
	if in.hasReportedLost(name) {
		return
	}
	from := in.ledger.correspondent(name)
	from.gapAfter, from.shownSinceGap = in.history.rollbacks, false
	in.ledger.putCorrespondent(name, from)
	in.addGap(name, unsure)
}

func (in *Inbox) hasReportedLost(name string) bool {
	return in.history.rollbacks > 0 && in.ledger.correspondent(name).gapAfter == in.history.rollbacks
}

// followsSplitGap reports whether a letter comes after a further part of a gap that has been reported. Some of the lost
// store's mail may have come again, in order, since its acks were lost, or for its files.
func (in *Inbox) followsSplitGap(q *queue, h *held) bool {
	if in.history.rollbacks == 0 {
		return false
	}
	from := in.ledger.correspondent(q.name)
	if from.takenAfter != in.history.rollbacks && in.ledger.followsReopened(h.letter) { // only such messages have been shown since the gap
		return false
	}
	lastMayBeRepeat := in.history.mayRepeat(&wire.Letter{Date: from.highest})
	return from.shownSinceGap && (lastMayBeRepeat || in.wouldBeLate(q, h)) && in.ledger.followsLost(h.letter)
}

// mayFollowGap reports whether mail that this store lacks may have come before a letter. If both ends have
// broken off, the sender's word on what it follows is as old as its store.
func (in *Inbox) mayFollowGap(h *held) bool {
	return h.followsUnknown || (in.bothBrokeOff(h) && h.letter.After.IsZero())
}

func (in *Inbox) bothBrokeOff(h *held) bool {
	return in.history.rollbacks > 0 && in.history.wary() && h.isAfterBreak() && !h.isLegacy
}

// needsLostAck reports whether a question about a letter must ask for the lost store's last ack. A sender that went back
// may name a letter from before the gap, whose ack it has yet to see again.
func (in *Inbox) needsLostAck(q *queue, h *held) bool {
	return in.mayFollowGap(h) || (in.bothBrokeOff(h) && !q.remembered)
}

// suspectGap comes before such a letter is taken. If no owner has shown an ack that explains it, they have lost
// those or let them expire. There is then only the sender's word, or nobody who knows: the lost store may have taken
// mail in a camp, of which no owner has heard.
func (in *Inbox) suspectGap(q *queue, h *held) {
	from := in.ledger.correspondent(q.name)
	explained := q.remembered || from.takenAfter == in.history.rollbacks
	if h.followsUnknown {
		explained = in.ledger.knowsStart(q.name, h.letter.Follows)
	}
	switch {
	case in.followsSplitGap(q, h):
		in.addGap(q.name, false)
	case !explained && in.mayFollowGap(h), h.passedLetter && h.isAfterBreak():
		in.addGap(q.name, true)
	}
}

func (in *Inbox) addGap(from string, unsure bool) {
	in.addGapAfter(in.counts.LastMessage(), from, unsure)
}

func (in *Inbox) addGapAfter(pos uint64, from string, unsure bool) {
	in.hooks.Gap(from)
	from = in.cards.AddressOf(from)
	gap := report.Gap{From: from, After: pos, At: in.env.Host.Clock().Wall.Truncate(time.Second), Unsure: unsure}
	var last report.Gap
	record.Get(in.env.Store, rows.PositionKey(rows.GapTable, in.counts.Gaps()), gapRecord{&last})
	if last.From == from && last.After == gap.After && (unsure || !last.Unsure) {
		return // it would say nothing new
	}
	record.Put(in.env.Store, rows.PositionKey(rows.GapTable, in.counts.NextGap()), gapRecord{&gap})
	in.answers.tell(report.Event{Kind: report.GapFound, Gap: gap})
	in.answers.commit()
}

// Gaps lists the gaps found so far.
func (in *Inbox) Gaps() []report.Gap {
	gaps, _ := in.GapsFrom(0, math.MaxInt)
	return gaps
}

// GapsFrom lists at most so many of those, since any sender can add to them. Next is where to go on, or zero.
func (in *Inbox) GapsFrom(first uint64, limit int) (gaps []report.Gap, next uint64) {
	in.env.Store.Scan([]byte{rows.GapTable}, rows.PositionKey(rows.GapTable, first), func(key, value []byte) bool {
		if len(gaps) == limit {
			next = record.Number(key)
			return false
		}
		var gap report.Gap
		record.Read(value, gapRecord{&gap})
		gaps = append(gaps, gap)
		return true
	})
	return gaps, next
}
