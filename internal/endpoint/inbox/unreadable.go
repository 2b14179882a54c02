package inbox

import (
	"cmp"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// What is not understood is kept, and reported. It takes a place in the inbox without its
// body, and another, with it, at the first start that can read it.

// One sender's kept messages are bounded, because their user cannot tell which are worth the space.
const (
	mostKept      = 256
	mostKeptBytes = 4 * label.MaxBody
)

type keptRow struct{ size int64 }

func (r *keptRow) Code(c *wire.Coder) { c.Count(&r.size) }

func keptKey(from string, pos uint64) []byte {
	return record.Numbered(rows.NamePrefix(rows.KeptTable, from), pos)
}

// addUnreadable keeps a message if there is room, and tells both ends.
func (in *Inbox) addUnreadable(m *rows.Message) {
	size, isReport := int64(len(m.Body)), m.Fields.Has(label.Unread)
	switch {
	case m.Fate == label.Garbled:
		in.add(m)
	case in.mayKeep(m.Peer, size):
		m.Fate = label.Kept
		record.Put(in.env.Store, keptKey(m.Peer, in.add(m)), &keptRow{size})
	default:
		m.Fate, m.Body, m.Fields = label.Dropped, nil, nil
		in.add(m)
	}
	// Two versions that cannot read each other's reports must not go on reporting that.
	if !isReport {
		in.hooks.Report(m.Peer, label.Report{Message: m.ID, Fate: m.Fate})
	}
}

func (in *Inbox) mayKeep(from string, size int64) bool {
	count := 1
	for _, kept := range record.Values[keptRow](in.env.Store, rows.NamePrefix(rows.KeptTable, from), nil) {
		count, size = count+1, size+kept.size
	}
	return count <= mostKept && size <= mostKeptBytes
}

// ReadKept moves each kept message that this version understands to a new position, in one
// transaction and so once.
func (in *Inbox) ReadKept() {
	var positions []uint64
	record.Each(in.env.Store, rows.KeptTable, func(row, _ []byte) { positions = append(positions, record.Number(row)) })
	for _, pos := range positions {
		var m rows.Message
		if !record.Get(in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m) {
			continue
		}
		read, ok := reread(m)
		switch {
		case !ok:
			continue
		case read.Fields.Has(label.Erased):
			in.noteErased(&read, pos-1)
		default:
			in.attribute(&read, cmp.Or(read.Address, in.cards.AddressOf(read.Peer)))
			in.admit(&read, nil) // first, so that its attachments stay held
		}
		in.erase(pos, &m)
		in.hooks.Report(m.Peer, label.Report{Message: m.ID, Fate: label.Readable})
	}
	in.answers.commit()
}

func reread(m rows.Message) (read rows.Message, ok bool) {
	if m.Unparsed {
		l, err := label.Parse(m.Body)
		if err != nil || m.LongID == [16]byte{} { // no release had another layout of the old labels
			return m, false
		}
		m.SentMs, m.Body, m.Fields, m.Unparsed = l.Sent, l.Data, l.Fields, false
	}
	if m.Fate = label.Readable; m.Fields.Has(label.LargeBody) && len(m.Body) == 0 { // it came again only for its files
		m.Fate = label.Incomplete
	}
	return m, readable(&m)
}

func readable(m *rows.Message) bool {
	return m.Fate != label.Garbled && !m.Unparsed && m.Fields.Understood() && m.Fields.WellFormed()
}
