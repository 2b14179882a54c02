package receive

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A recipient that was restored goes on after what it had acknowledged (rule 13). The header at
// which it does so says exactly which letters came before, and none of those is taken later.

type gapRecord struct{ *report.Gap }

func (g gapRecord) Code(c *wire.Coder) {
	c.Name(&g.From)
	c.Uint(&g.After)
	c.Time(&g.At)
	if c.More() {
		c.Flags(&g.Unsure)
	}
}

// passed is how much of a run lies before a jump.
type passed struct {
	letters uint64
	index   uint64 // of the segment that says so
}

func (v *passed) Code(c *wire.Coder) { c.Uint(&v.letters); c.Uint(&v.index) }

func passedKey(seg *inSegment, run wire.Run) []byte {
	return append(record.Key(rows.PassedTable, seg.fromKey[:]), run.ID[:]...)
}

// jump ends a segment's wait for its predecessor, and goes on after a number.
func (in *Inbox) jump(seg *inSegment, to int) {
	in.jumpTip(seg)
	for _, run := range seg.runs {
		var known passed
		record.Get(in.env.Store, passedKey(seg, run), &known)
		if run.Letters > known.letters {
			record.Put(in.env.Store, passedKey(seg, run), &passed{run.Letters, seg.index})
		}
	}
	seg.prevLast = 0
	if to > 0 {
		in.count(seg, to)
	}
	in.reportGap(seg.from)
}

// resume jumps to an owner's last acks of a name's mail, and reports whether any of them was true.
func (in *Inbox) resume(name string, acks []wire.Have) (remembered bool) {
	for _, shown := range acks {
		seg := in.segmentOf(shown.Segment, shown.Opening)
		if seg == nil || seg.from != name || shown.Acked == 0 || shown.Token != seg.token(shown.Acked) {
			continue
		}
		remembered = true
		if shown.Acked > seg.count && in.holds.mayJump(seg) {
			in.jump(seg, shown.Acked)
		}
	}
	return remembered
}

// passOver counts the letters that lie before a jump. A phone's thief can fake a jump, so one
// counts only against lower indexes, whose mail an honest relay has delivered first. A liar
// need not have, so guarded letters are passed over only if there is other proof that the store went back.
func (in *Inbox) passOver(seg *inSegment) {
	if in.counts.Gaps() == 0 || seg.form != proof.Bare && in.rewinds.count == 0 {
		return
	}
	var known passed
	if record.Get(in.env.Store, passedKey(seg, seg.start), &known) && seg.index < known.index && known.letters > seg.start.Letters {
		if upTo := int(min(known.letters-seg.start.Letters, wire.MaxSeq)); upTo > seg.count {
			in.count(seg, upTo)
		}
	}
}

func (in *Inbox) reportGap(from string) {
	in.rewinds.noteKnown(from)
	in.addGap(from, false)
	in.hooks.FoundGap()
}

// suspectGap looks at the first message from a name whose mail the owners do not remember, as when
// they were lost. A sender that goes on with its own chain shows what is missing. One that was restored
// or replaced cannot, and then nobody is left who knows.
func (in *Inbox) suspectGap(seg *inSegment, m *rows.Message) {
	if !in.rewinds.noteKnown(seg.from) {
		return
	}
	var last latest
	otherChain := record.Get(in.env.Store, latestKey(seg), &last) && last.tip != seg.id
	if otherChain || m.Fields.Has(label.AfterBreak) {
		in.addGap(seg.from, true)
	}
}

func (in *Inbox) addGap(from string, unsure bool) {
	gap := report.Gap{From: from, After: in.counts.LastMessage(), At: in.env.Host.Clock().Wall.Truncate(time.Second), Unsure: unsure}
	var last report.Gap
	record.Get(in.env.Store, rows.PositionKey(rows.GapTable, in.counts.Gaps()), gapRecord{&last})
	if last.From == from && last.After == gap.After && !last.Unsure {
		in.commit() // another of the name's chains has the same gap
		return
	}
	record.Put(in.env.Store, rows.PositionKey(rows.GapTable, in.counts.NextGap()), gapRecord{&gap})
	in.events = append(in.events, report.Event{Kind: report.GapFound, Gap: gap})
	in.commit()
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
