// Package legacy has all that a relay knows of releases 1.0.0 to 2.1.0.
//
// Convert copies one of their stores into a store of today. Each waiting letter and each held claim becomes
// a converted one, which the rest of the relay treats like any other. Their acks are dropped, since no
// recipient signed them. A phone therefore marks the old mail that it shows as a possible repeat.
package legacy

import (
	"bytes"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/merge"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
)

// Wrote reports whether an earlier release wrote a store.
func Wrote(store host.Store) bool { return bytes.Equal(store.Get(record.FormatKey), []byte{Format}) }

// HoldsFiles reports whether such a store says that its relay has an attachment on disk.
func HoldsFiles(store host.Store) bool {
	for _, claim := range record.Values[claimRow](store, []byte{claimTable}, nil) {
		if claim.held {
			return true
		}
	}
	return false
}

type conversion struct {
	*merge.Merge
	into, from host.Store
	first      bool // no other store has been copied in
}

// Convert is merge.New for an old store. It leaves the files to the caller.
func Convert(into, from host.Store, note stamps.Note) (*merge.Merge, error) {
	m, err := merge.Converting(merge.Disk{Store: into}, merge.Disk{Store: from}, note)
	if err != nil {
		return nil, err
	}
	c := &conversion{m, into, from, isEmpty(into, node.StartTable)}
	// The senders' cards are plain rows, and must be there before their mail.
	m.Add(
		merge.Pass{Take: c.takePlainRow},
		merge.Pass{Prefix: []byte{headerTable}, Take: c.takeSegment},
		merge.Pass{Prefix: []byte{claimTable}, Take: c.takeClaim},
	)
	return m, node.Claim(into)
}

func isEmpty(store host.Store, table byte) bool {
	empty := true
	store.Scan([]byte{table}, nil, func(_, _ []byte) bool {
		empty = false
		return false
	})
	return empty
}

// oldTables lists those whose rows are not copied as they are, and the format's row.
var oldTables = uselessTables + string([]byte{0, segmentTable, headerTable, letterTable, claimTable})

func (c *conversion) takePlainRow(key, value []byte) {
	switch {
	case strings.IndexByte(oldTables, key[0]) >= 0:
	case key[0] != node.AsideTable:
		c.TakePlainRow(key, value)
	case c.first: // a mailbox that is set aside is offered to nobody, and another store's mail in it may need to be
		c.into.Put(key, value)
	}
}

// noteDamage follows mail that lacks a row. The relay then reports a loss, and its cellmates fill it again.
func (c *conversion) noteDamage() { c.into.Put(stamps.LostCommitsRow, []byte{1}) }

// segment reads a segment's row, and its sender's card.
func (c *conversion) segment(id old.Segment) (row segmentRow, sender *card.Card, ok bool) {
	if record.Get(c.from, record.Key(segmentTable, id[:]), &row) {
		sender, _ = card.Parse(c.from.Get(append(record.Key(node.SenderTable, row.fromKey[:]), row.from...)))
	}
	if sender == nil {
		c.noteDamage()
	}
	return row, sender, sender != nil
}

func (c *conversion) takeSegment(key, header []byte) {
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
			c.noteDamage()
		}
	}
	if aside := append(record.Key(node.AsideTable, row.toKey[:]), row.to...); row.held != 0 && c.from.Get(aside) == nil {
		c.into.Delete(aside)
	}
}

func (c *conversion) takeClaim(_, value []byte) {
	var claim claimRow
	record.Read(value, &claim)
	if !claim.held && !claim.short {
		return // it has earned no receipt
	}
	if _, sender, ok := c.segment(claim.Place.Segment); ok {
		claims.Import(c.into, *claim.Wrap(old.SenderOn(sender)), sender.Key, claim.short, claim.offeredAt)
	}
}
