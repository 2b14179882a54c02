package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A gap is mail that is not in the inbox and will not come, or may not. A store that went back finds its gaps by the
// lost store's acks. It asks for the last of those before it takes anything more from a name, so that the gap
// is reported before the mail that follows it. Names that write no more are found by the survey.

type gapRecord struct{ *report.Gap }

func (g gapRecord) Code(c *wire.Coder) {
	c.Name(&g.From)
	c.Uint(&g.After)
	c.Time(&g.At)
	if c.More() {
		c.Flags(&g.Unsure)
	}
}

// mayHaveGap reports whether the owners have yet to be asked about a name, since the store last went back.
func (in *Inbox) mayHaveGap(name string) bool {
	h := in.history
	return h.rollbacks > 0 && h.wary() && in.ledger.correspondent(name).askedAfter != h.rollbacks
}

// reportLost reports a name's gap once for each rollback.
func (in *Inbox) reportLost(name string) {
	from := in.ledger.correspondent(name)
	if from.gapAfter == in.history.rollbacks && from.gapAfter > 0 {
		return
	}
	from.gapAfter = in.history.rollbacks
	in.ledger.putCorrespondent(name, from)
	in.addGap(name, false)
}

// suspectGap comes before the first letter that is taken from a name after a rollback. If the name may have written before,
// and no owner has any ack of its mail, then they have lost those or let them expire, and nobody knows what is missing.
func (in *Inbox) suspectGap(q *queue, h *held, from *correspondent) {
	if !in.mayHaveGap(q.name) {
		return
	}
	from.askedAfter = in.history.rollbacks
	mayHaveWritten := from.highest > 0 || h.letter.Break || in.history.forgotten
	if mayHaveWritten && !q.remembered && !h.isLegacy && from.gapAfter != in.history.rollbacks {
		in.addGap(q.name, true)
	}
}

func (in *Inbox) addGap(from string, unsure bool) {
	gap := report.Gap{From: from, After: in.counts.LastMessage(), At: in.env.Host.Clock().Wall.Truncate(time.Second), Unsure: unsure}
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
func (in *Inbox) Gaps() (gaps []report.Gap) {
	record.Each(in.env.Store, rows.GapTable, func(_, value []byte) {
		var gap report.Gap
		record.Read(value, gapRecord{&gap})
		gaps = append(gaps, gap)
	})
	return gaps
}
