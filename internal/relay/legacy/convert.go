// Package legacy has all that a relay knows of releases 1.0.0 to 2.1.0.
//
// A Conversion copies one of their stores into a store of today. Each waiting letter and each held claim becomes
// a converted one, which the rest of the relay treats like any other. Their acks cannot become answers, since no
// recipient signed them. So Acks keeps those apart, hands them to new owners and shows them to recipients.
package legacy

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/roster"
)

// Wrote reports whether an earlier release wrote a store.
func Wrote(store host.Store) bool { return bytes.Equal(store.Get(record.FormatKey), []byte{Format}) }

// A Conversion adds all that an old store holds to a store of today, and never writes to the old one. Neither may
// be loaded. Every step can be repeated after a crash.
type Conversion struct {
	into, from host.Store
	note       stamps.Note
	first      bool // no other store has been copied in
	fromIsNew  bool // its rows win where both have one
	damaged    bool // some of its mail lacks a row

	passes []pass
	next   []byte // the key at which the first pass goes on
}

// A pass visits the old store's rows that have a prefix.
type pass struct {
	prefix []byte
	take   func(key, value []byte)
}

const (
	rowsAStep  = 1024
	bytesAStep = 4 << 20
)

// Convert prepares a conversion. The note is the relay's last.
func Convert(into, from host.Store, note stamps.Note) (*Conversion, error) {
	ours, theirs := into.Get([]byte{node.NetworkTable}), from.Get([]byte{node.NetworkTable})
	if ours != nil && theirs != nil && !bytes.Equal(ours, theirs) {
		return nil, fmt.Errorf("%w than one of its stores: put this relay's own disk in its place", roster.ErrOtherNetwork)
	}
	if err := record.Claim(into, node.StoreFormat); err != nil {
		return nil, err
	}
	c := &Conversion{into: into, from: from, note: note, first: isEmpty(into, node.StartTable), fromIsNew: stamps.RanLater(from, into)}
	// The senders' cards are plain rows, and must be there before their mail.
	c.passes = []pass{
		{nil, c.takePlainRow},
		{[]byte{headerTable}, c.takeSegment},
		{[]byte{claimTable}, c.takeClaim},
		{[]byte{trimmedAckTable}, c.takeTrimmedAck},
		{[]byte{claimAckTable}, c.takeClaimAck},
	}
	return c, nil
}

func isEmpty(store host.Store, table byte) bool {
	empty := true
	store.Scan([]byte{table}, nil, func(_, _ []byte) bool {
		empty = false
		return false
	})
	return empty
}

// Step writes a few megabytes at most, and the caller should sync between two.
func (c *Conversion) Step() (done bool) {
	if len(c.passes) == 0 {
		cards.MergeFilling(c.into, c.from)
		stamps.Merge(c.into, c.from, c.note)
		if c.damaged { // the relay then reports a loss, and its cellmates fill it again
			c.into.Put(stamps.LostCommitsRow, []byte{1})
		}
		return true
	}
	pass, start, rows := c.passes[0], c.next, 0
	c.next = nil
	full := c.into.Unsynced() + bytesAStep
	c.from.Scan(pass.prefix, start, func(key, value []byte) bool {
		if rows == rowsAStep || c.into.Unsynced() > full {
			c.next = key
			return false
		}
		rows++
		pass.take(key, value)
		return true
	})
	if c.next == nil {
		c.passes = c.passes[1:]
	}
	return false
}

// notPlain lists the tables whose rows are not copied as they are. Staged blobs were promised to nobody, and
// their senders stage them again.
var notPlain = uselessTables + string([]byte{
	0, segmentTable, headerTable, letterTable, claimTable, countedAckTable, trimmedAckTable, claimAckTable,
	node.StageTable, node.StartTable, node.LossTable, node.FillingTable,
})

func (c *Conversion) takePlainRow(key, value []byte) {
	// A mailbox that is set aside is offered to no other relay, and another store's mail in it may need to be.
	if strings.IndexByte(notPlain, key[0]) >= 0 || (key[0] == node.AsideTable && !c.first) {
		return
	}
	if c.fromIsNew || c.into.Get(key) == nil {
		c.into.Put(key, value)
	}
}

// segment reads a segment's row, and its sender's card.
func (c *Conversion) segment(id old.Segment) (row segmentRow, sender *card.Card, ok bool) {
	if record.Get(c.from, record.Key(segmentTable, id[:]), &row) {
		sender, _ = card.Parse(c.from.Get(append(record.Key(node.SenderTable, row.fromKey[:]), row.from...)))
	}
	c.damaged = c.damaged || sender == nil
	return row, sender, sender != nil
}

func (c *Conversion) takeSegment(key, header []byte) {
	id := old.Segment(key[len(key)-len(old.Segment{}):])
	row, sender, ok := c.segment(id)
	if !ok {
		return
	}
	var envelope old.Envelope
	record.Read(header, &envelope.Header)
	for number := 1; number <= old.MaxNumber; number++ {
		if row.held&(1<<(number-1)) == 0 {
			continue
		}
		envelope.Letter = old.Letter{}
		if record.Get(c.from, slices.Concat([]byte{letterTable}, key[1:], []byte{byte(number)}), &envelope.Letter) {
			mailbox.Import(c.into, envelope.Wrap(old.SenderOn(sender)))
		} else {
			c.damaged = true
		}
	}
	if aside := append(record.Key(node.AsideTable, row.toKey[:]), row.to...); row.held != 0 && c.from.Get(aside) == nil {
		c.into.Delete(aside)
	}

	counted := countedAckRow{row.acked}
	record.Get(c.from, record.Key(countedAckTable, id[:]), &counted)
	last := old.Place{Segment: id, Number: min(counted.acked, row.acked)}
	if last.Number == 0 {
		return
	}
	keepAck(c.into, wire.LegacyAck{To: row.to, Subject: id.ID(), ToKey: row.toKey, From: row.from, Count: uint64(last.Number)})
	for _, run := range append(envelope.Header.Runs, envelope.Header.RunThrough(last)) {
		keepAck(c.into, wire.LegacyAck{To: row.to, Subject: old.RunID(row.fromKey, run), ToKey: row.toKey, Count: run.Letters})
	}
}

func (c *Conversion) takeClaim(_, value []byte) {
	var claim claimRow
	record.Read(value, &claim)
	if !claim.held && !claim.short {
		return // it has earned no receipt
	}
	if _, sender, ok := c.segment(claim.Place.Segment); ok {
		claims.Import(c.into, *claim.Wrap(old.SenderOn(sender)), sender.Key, claim.short, claim.offeredAt)
	}
}

func (c *Conversion) takeTrimmedAck(_, value []byte) {
	var ack trimmedAckRow
	record.Read(value, &ack)
	keepAck(c.into, wire.LegacyAck{To: ack.to, Subject: ack.last.Segment.ID(), ToKey: ack.toKey, Count: uint64(ack.last.Number)})
}

func (c *Conversion) takeClaimAck(_, value []byte) {
	var ack claimAckRow
	record.Read(value, &ack)
	if ack.counts {
		keepAck(c.into, wire.LegacyAck{To: ack.To, Subject: letter.ClaimID(ack.From, ack.Place.ID(), ack.Blob), ToKey: ack.ToKey, Count: 1})
	}
}
