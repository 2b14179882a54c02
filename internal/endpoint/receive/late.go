package receive

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Mail on one chain of segments arrives in order. Mail on another chain can come too late: after a
// hold has run out, or from a restored sender that offers old mail again. It is taken, and marked.

// A latest is the last message under a name that was not late.
type latest struct {
	key     roster.Key
	serial  uint64
	tip     wire.SegmentID // its segment, or one that follows from that
	sentMs  int64
	breakMs int64 // when the message was sent with which this chain took over, or its sender last started
	started bool  // the sender has started again since that message
	takenMs int64 // when it came, by the relays' time or later; zero if 2.0.0 took it
}

func (l *latest) Code(c *wire.Coder) {
	c.Fixed(l.key[:])
	c.Uint(&l.serial)
	c.Fixed(l.tip[:])
	c.Count(&l.sentMs)
	c.Count(&l.breakMs)
	if c.More() {
		c.Flags(&l.started)
	}
	if c.More() {
		c.Count(&l.takenMs)
	}
}

func latestKey(seg *inSegment) []byte { return record.Key(rows.LatestTable, seg.from) }

// followTip comes before a segment's first letter is counted, if its predecessor is complete.
func (in *Inbox) followTip(seg *inSegment) {
	var last latest
	if record.Get(in.env.Store, latestKey(seg), &last) && last.tip == seg.prev {
		// Any start may have been a restore that the sender had not yet heard of.
		last.tip, last.started = seg.id, last.started || seg.start.Letters == 0
		record.Put(in.env.Store, latestKey(seg), &last)
	}
}

// jumpTip is the same for a segment after a gap. Its runs say whether the tip's letters came before it.
func (in *Inbox) jumpTip(seg *inSegment) {
	var last latest
	if !record.Get(in.env.Store, latestKey(seg), &last) || last.key != seg.fromKey {
		return
	}
	tip := in.segmentOf(last.tip, nil)
	coversTip := func(run wire.Run) bool {
		return run.ID == tip.start.ID && run.Letters >= tip.start.Letters+uint64(tip.count)
	}
	if tip != nil && slices.ContainsFunc(seg.runs, coversTip) {
		last.tip, last.started = seg.id, last.started || seg.start.ID != tip.start.ID
		record.Put(in.env.Store, latestKey(seg), &last)
	}
}

// relaysApartMs is how far ahead another cell's time may be. One that is further comes from a misdated roster.
const relaysApartMs = 60_000

// overtaken reports whether a message was sent before one that the inbox already has from its name.
func (in *Inbox) overtaken(seg *inSegment, m *rows.Message) (late bool) {
	var last latest
	known := record.Get(in.env.Store, latestKey(seg), &last)
	marked := m.Fields.Has(label.AfterBreak)
	written, nowMs := m.Fields.NotBeforeMs(), max(in.env.Keeper.Latest().UnixMilli(), 0)
	switch {
	case !known || seg.id == last.tip:
	case seg.fromKey != last.key:
		// Serials alone won't do: they start again once every enroller has been disowned, and former keys then get 0.
		holder, earlier := in.cards.Usable(seg.from), seg.serial < last.serial
		if seg.serial == 0 || last.serial == 0 {
			earlier = m.SentMs < last.sentMs
		}
		late = holder != nil && holder.Key == last.key || earlier && (holder == nil || holder.Key != seg.fromKey)
	case last.takenMs > 0 && last.takenMs < written && written < nowMs+relaysApartMs:
		// It was written after the last had come, whatever the two phones' clocks say.
	case marked:
		late = m.SentMs < last.breakMs // a restored phone's clock may be behind the lost one's
	default:
		late = m.SentMs < last.sentMs
	}
	if late {
		return true
	}
	if marked || seg.id != last.tip || last.started {
		last.breakMs = m.SentMs
	}
	record.Put(in.env.Store, latestKey(seg), &latest{seg.fromKey, seg.serial, seg.id, m.SentMs, last.breakMs, false, nowMs})
	return false
}
