package mailstore

import (
	"errors"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A segmentRow is a segment as stored.
type segmentRow struct {
	from senderKey
	to   Address
	*Segment
}

func (v *segmentRow) Code(c *wire.Coder) {
	c.Name(&v.from.name)
	c.Fixed(v.from.key[:])
	c.Name(&v.to.Name)
	c.Fixed(v.to.Key[:])
	c.Uint(&v.index)
	wire.Int(c, &v.prevLast, wire.MaxSeq)
	if v.prevLast > 0 {
		c.Fixed(v.prev[:])
	}
	wire.Int(c, &v.holding.Acked, wire.MaxSeq)
	c.Fixed(v.holding.Token[:])
	c.Numbers(&v.holding.Held)
	c.Count(&v.bytes)
	if c.More() {
		c.Flags(&v.afterAck)
	}
	if c.More() {
		c.Uint(&v.arrived)
	}
}

func (a *aside) Code(c *wire.Coder) { c.Time(&a.since); c.Uint(&a.generation) }

func (m *Mailbox) asideKey() []byte {
	return append(record.Key(node.AsideTable, m.address.Key[:]), m.address.Name...)
}

func (seg *Segment) disk() host.Store { return seg.store().node.Store }

// key sorts segments as rounds hand them on, so a replacement's store is written in order.
func (seg *Segment) key(table byte) []byte {
	key := append(make([]byte, 0, 34), table)
	key = record.Numbered(record.Numbered(key, seg.stream.hash), seg.index)
	return append(key, seg.holding.Segment[:]...)
}

func (seg *Segment) letterKey(seq int) []byte { return append(seg.key(node.LetterTable), byte(seq)) }

func (seg *Segment) save() {
	s, st := seg.store(), seg.stream
	row := &segmentRow{senderOn(st.from.card), st.to.address, seg}
	record.Put(seg.disk(), record.Key(node.SegmentTable, seg.holding.Segment[:]), row)
	s.tree.Touch(st.row())
	s.observer.SegmentChanged(seg.ID())
	s.pins.SegmentSaved(seg.ID())
}

func (seg *Segment) deleteRows() {
	seg.disk().Delete(record.Key(node.SegmentTable, seg.holding.Segment[:]))
	seg.disk().Delete(seg.key(node.HeaderTable))
	if seg.stream.to.lost() {
		seg.disk().Delete(seg.trustedAckKey())
	}
}

func (seg *Segment) saveHeader(h *wire.Header) {
	seg.disk().Put(seg.key(node.HeaderTable), wire.Marshal(make([]byte, 0, 224), h))
}

func (seg *Segment) saveLetter(l *wire.OldLetter) {
	seg.disk().Insert(seg.letterKey(l.Seq), wire.Marshal(make([]byte, 0, len(l.Body)+88), l))
}

func (seg *Segment) deleteLetters(letters wire.Numbers) {
	if letters == 0 {
		return
	}
	seg.refund(letters)
	if seg.hashed > 0 && letters.Has(int(seg.hashed)) {
		seg.hashed = 0
	}
	seg.holding.Held &^= letters
	seg.stream.reserved = max(seg.stream.reserved-letters.Len(), 0)
	for seq := range letters.All {
		seg.disk().Delete(seg.letterKey(seq))
	}
}

// ReadLetter reports whether the letter is there.
func (seg *Segment) ReadLetter(seq int, l *wire.OldLetter) bool {
	return record.Get(seg.disk(), seg.letterKey(seq), l)
}

// Content is what a receipt for a letter vouches for. That of the last one asked for is kept, since a
// sender that repeats itself asks for the same again, and a repeat must not cost a read of the disk.
func (seg *Segment) Content(seq int) (proof.Content, bool) {
	if int(seg.hashed) != seq {
		var l wire.OldLetter
		if !seg.ReadLetter(seq, &l) {
			return proof.Content{}, false
		}
		seg.RememberContent(seq, proof.ContentOf(seg.ID(), &l))
	}
	return seg.content, true
}

// RememberContent takes the content of a letter that has just been stored.
func (seg *Segment) RememberContent(seq int, content proof.Content) {
	seg.hashed, seg.content = uint8(seq), content
}

// ReadOpening returns the header and the sender's card.
func (seg *Segment) ReadOpening() *wire.Opening {
	opening := &wire.Opening{Card: seg.stream.from.card.Bytes()}
	record.Get(seg.disk(), seg.key(node.HeaderTable), &opening.Header)
	return opening
}

// Fill reads the header and the wanted letters into a packet. It may run off the loop, and leaves
// out what has been acknowledged meanwhile.
func (seg *Segment) Fill(packet *wire.Packet, wanted wire.Numbers) {
	record.Get(seg.disk(), seg.key(node.HeaderTable), &packet.Opening.Header)
	keys := make([][]byte, 0, wanted.Len())
	for seq := range wanted.All {
		keys = append(keys, seg.letterKey(seq))
	}
	letters := slices.DeleteFunc(seg.disk().GetRun(keys), func(value []byte) bool { return value == nil })
	packet.Letters = make([]wire.OldLetter, len(letters))
	for i, value := range letters {
		record.Read(value, &packet.Letters[i])
	}
}

func (s *Store) saveSender(from *sender) {
	s.node.Store.Put(append(record.Key(node.SenderTable, from.card.Key[:]), from.card.Name...), from.card.Bytes())
}

// ErrNoSender reports a store that has lost a commit from the middle of its history.
var ErrNoSender = errors.New("it has mail without its sender's card")

// Load reads the summaries of all stored mail.
func (s *Store) Load() (err error) {
	if err := s.loadSenders(); err != nil {
		return err
	}
	record.Each(s.node.Store, node.AsideTable, func(key, value []byte) {
		m := s.mailboxAt(Address{string(key[len(wire.KeyID{}):]), wire.KeyID(key)})
		m.aside = new(aside)
		record.Read(value, m.aside)
		if m.revoked {
			m.doubts = 0
		}
	})
	record.Each(s.node.Store, node.SegmentTable, func(key, value []byte) {
		row := segmentRow{Segment: new(Segment)}
		record.Read(value, &row)
		if s.senders[row.from] == nil {
			err = ErrNoSender
			return
		}
		bytes := row.bytes
		row.holding.Segment, row.bytes = wire.SegmentID(key), 0
		st := s.mailboxAt(row.to).streamFrom(s.senders[row.from])
		seg := st.newSegment(*row.Segment)
		st.enter(seg)
		seg.charge(int64(seg.Held().Len()), bytes)
		st.coolIfIdle()
	})
	return err
}
