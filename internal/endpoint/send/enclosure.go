package send

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A message with blobs is an ordinary letter, and a claim for each blob. It is saved, or delivered, when
// all of those are, and no other message waits for its claims (rule 20).

// An enclosure is the claims of one message, until the message is delivered.
type enclosure struct {
	stream *stream
	pos    uint64
	claims []*claim
	body   *claim // the one for a large body, if there is one

	// The letter, once it has left.
	last    uint64 // its number in the stream, or zero
	toKey   wire.KeyID
	segment wire.SegmentID
	seq     int
	// Once it is delivered. An owner may need the ack that showed that, and a replacement phone the text.
	ack    wire.Ack
	header *wire.Header // of the ack's segment, which may be a later one
	text   []byte

	relays []string // whose receipts last counted for a claim
	// All its parts have met rule 7 under one set of owners; and that is on disk.
	vouched, firm bool
	unspared      bool // its blobs have no spares on its account any more
	retractions   int  // so that callbacks from before one can tell

	askedIn uint64 // see turns.go

	told  report.State
	ahead [report.Delivered + 1]bool // the letter is shown in this state, and the claims are not
}

func (e *enclosure) Code(c *wire.Coder) {
	for _, claim := range e.claims {
		c.Flags(&claim.saved, &claim.acked, &claim.missed)
	}
	c.Uint(&e.last)
	c.Fixed(e.toKey[:])
	c.Fixed(e.segment[:])
	wire.Int(c, &e.seq, wire.MaxSeq)
	delivered := e.header != nil
	c.Flags(&delivered)
	if delivered {
		e.header = cmp.Or(e.header, new(wire.Header))
		e.ack.Code(c)
		e.header.CodeUnsigned(c)
		c.Bytes(&e.text)
	}
	wire.List(c, &e.relays, len(roster.Cell{}.Relays), func(name *string, c *wire.Coder) { c.Name(name) })
	if c.More() {
		c.Flags(&e.vouched, &e.unspared)
	} else {
		e.vouched = !slices.ContainsFunc(e.claims, func(c *claim) bool { return !c.saved })
	}
	if c.More() {
		c.Uint(&e.askedIn)
	}
}

func (e *enclosure) key() []byte { return rows.PositionKey(rows.EnclosureTable, e.pos) }

func (s *stream) enclosureAt(pos uint64) *enclosure {
	at, found := slices.BinarySearchFunc(s.enclosures, pos, func(e *enclosure, pos uint64) int { return cmp.Compare(e.pos, pos) })
	if !found {
		return nil
	}
	return s.enclosures[at]
}

// enclosures is the Outbox's bookkeeping of blobs.
type enclosures struct {
	outbox *Outbox
	shelf  *shelf.Shelf
	claims *Claimer

	ahead  [report.Delivered + 1]int // how many messages wait for their claims alone
	bodies map[bodyID]*sealedBody
}

func (b *enclosures) save(e *enclosure) { record.Put(b.outbox.env.Store, e.key(), e) }

func (b *enclosures) message(pos uint64) (m pending, found bool) {
	m.pos = pos
	return m, record.Get(b.outbox.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.Message)
}

// enclose holds the blobs of a new message.
func (b *enclosures) enclose(s *stream, m *pending) {
	for _, blob := range m.Fields.Blobs() {
		b.shelf.HoldToSend(blob)
	}
	if e := b.track(s, m); e != nil {
		b.save(e)
	}
}

// track returns nil for a message without blobs. Messages come in the order of their positions.
func (b *enclosures) track(s *stream, m *pending) *enclosure {
	blobs := m.Fields.Blobs()
	if len(blobs) == 0 {
		return nil
	}
	e := &enclosure{stream: s, pos: m.pos}
	for _, blob := range blobs {
		e.claims = append(e.claims, &claim{enclosure: e, blob: blob})
	}
	record.Get(b.outbox.env.Store, e.key(), e)
	e.firm = e.vouched
	s.enclosures = append(s.enclosures, e)
	if m.Fields.Has(label.LargeBody) {
		e.body = e.claims[0]
	}
	for _, c := range e.claims {
		c.shown = c.state()
		c.doubt()
		b.claims.track(c)
	}
	return e
}

// load follows the loading of the messages whose letters are not delivered.
func (b *enclosures) load(undelivered []uint64) (streams []*stream) {
	o, positions := b.outbox, slices.Clone(undelivered)
	record.Each(o.env.Store, rows.EnclosureTable, func(row, _ []byte) { positions = append(positions, record.Number(row)) })
	slices.Sort(positions)
	for _, pos := range slices.Compact(positions) {
		m, found := b.message(pos)
		if !found || m.Cancelled { // by a salvage
			o.env.Store.Delete(rows.PositionKey(rows.EnclosureTable, pos))
			continue
		}
		s := o.streamTo(m.Peer)
		e := b.track(s, &m)
		if e == nil {
			continue
		}
		if _, waits := slices.BinarySearch(undelivered, pos); waits {
			e.header, e.text = nil, nil
			b.bind(e, m.Last)
		}
		e.told = b.count(e)
		b.claims.start(e)
		if len(s.messages) == 0 && len(s.enclosures) == 1 {
			streams = append(streams, s)
		}
	}
	return streams
}

// bind ties the claims to the letter as it is sealed now, if it may have left. Under another number they
// are other claims, which start afresh.
func (b *enclosures) bind(e *enclosure, n uint64) {
	s := e.stream
	seg := s.segmentOf(n)
	switch seq := int(n - seg.base); {
	case n > s.left || !seg.sealed:
		b.unbind(e)
	case e.last != n || e.segment != seg.ack.Segment || e.seq != seq:
		b.unbind(e)
		e.last, e.toKey, e.segment, e.seq = n, seg.header.ToKey, seg.ack.Segment, seq
		b.save(e)
	}
}

func (b *enclosures) unbind(e *enclosure) {
	if e.last == 0 {
		return
	}
	for _, c := range e.claims {
		b.claims.reset(c)
	}
	e.last, e.header, e.text, e.relays, e.told = 0, nil, nil, nil, report.Queued
	e.retract()
	b.count(e)
	b.save(e)
}

// letterLeft lets the claims follow their letter, and the next message's blobs use the link meanwhile.
func (b *enclosures) letterLeft(s *stream, n uint64) {
	if len(s.enclosures) == 0 {
		return
	}
	if m := s.messageOf(n); m.Last == n && s.enclosureAt(m.pos) != nil {
		e := s.enclosureAt(m.pos)
		b.bind(e, n)
		b.claims.start(e)
	}
	if n < s.durable && b.holdsBack(s, n+1) {
		if next := s.enclosureAt(s.messageOf(n + 1).pos); next != nil {
			b.claims.stageEarly(next)
		}
	}
}

// holdsBack reports whether a letter follows a large body that is not saved. The recipient takes nothing
// after such a body until it has it, so a later letter would be saved and yet might never arrive.
func (b *enclosures) holdsBack(s *stream, n uint64) bool {
	if len(s.enclosures) == 0 || n-1 <= s.delivered {
		return false
	}
	before := s.messageOf(n - 1)
	e := s.enclosureAt(before.pos)
	return e != nil && before.Fields.Has(label.LargeBody) && e.claims[0].shown < report.Saved
}

// letterSaved may be the first sign that a letter has left, on a device that was restored.
func (b *enclosures) letterSaved(e *enclosure, n uint64) {
	b.bind(e, n)
	b.claims.start(e)
	b.vouch(e)
}

// letterDelivered keeps what the stream is about to forget, and reports whether the message has claims.
func (b *enclosures) letterDelivered(s *stream, m *pending) bool {
	e := s.enclosureAt(m.pos)
	if e == nil {
		return false
	}
	seg := s.segmentOf(m.Last)
	b.bind(e, m.Last)
	if seg.ack.Acked < e.seq {
		seg = s.segmentOf(s.delivered)
	}
	e.header, e.ack, e.text = new(seg.header), seg.ack, b.outbox.env.Store.Get(s.letterKey(m.Last))
	b.store(e)
	b.claims.start(e)
	return true
}

// moveToAck ties the claims to the later letter whose ack covered theirs. That is for owners that have
// forgotten their own letter, of which the sender then has no ack to show.
func (b *enclosures) moveToAck(e *enclosure) {
	e.segment, e.seq = e.ack.Segment, e.ack.Acked
	b.save(e)
	for _, c := range e.claims {
		b.claims.stop(c)
	}
	b.claims.start(e)
}

// store writes a change. If all is delivered it writes that in its place.
func (b *enclosures) store(e *enclosure) {
	if !e.delivered() {
		b.save(e)
		return
	}
	o := b.outbox
	m, _ := b.message(e.pos)
	for i, a := range m.Fields.Attachments() {
		if c := e.claimOn(a.Blob); c != nil && c.missed {
			m.Skipped |= 1 << i
			record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
		}
	}
	if m.Fields.Has(label.TeamNews) { // it leaves the outbox before show could tell of it
		news := m.Outgoing(m.pos, report.Delivered)
		o.env.Store.Sync(func() { o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: news}) })
	}
	b.erase(e)
	o.finish(&m)
}

// erase takes a message's claims off the disk.
func (b *enclosures) erase(e *enclosure) {
	store := b.outbox.env.Store
	if store.Get(e.key()) == nil {
		return
	}
	store.Delete(e.key())
	b.unspare(e)
}

// unspare follows a message of which this device no longer has the only copy, or that needs none.
func (b *enclosures) unspare(e *enclosure) {
	if e.unspared {
		return
	}
	e.unspared = true
	for _, c := range e.claims {
		b.shelf.Sent(c.blob)
	}
}

func (e *enclosure) delivered() bool {
	return e.header != nil && !slices.ContainsFunc(e.claims, func(c *claim) bool { return !c.acked })
}

func (e *enclosure) claimOn(blob wire.Blob) *claim {
	if at := slices.IndexFunc(e.claims, func(c *claim) bool { return c.blob == blob }); at >= 0 {
		return e.claims[at]
	}
	return nil
}

func (b *enclosures) forget(e *enclosure) {
	s := e.stream
	for _, c := range e.claims {
		b.claims.forget(c)
	}
	for state, ahead := range e.ahead {
		if ahead {
			b.ahead[state]--
		}
	}
	s.enclosures = slices.DeleteFunc(s.enclosures, func(other *enclosure) bool { return other == e })
}

// withdraw ends the claims of a message that is cancelled or deleted.
func (b *enclosures) withdraw(m *pending) {
	if s := b.outbox.streams[m.Peer]; s != nil && s.enclosureAt(m.pos) != nil {
		b.erase(s.enclosureAt(m.pos))
		b.forget(s.enclosureAt(m.pos))
	}
}

// discard also lets go of the blobs, which a sender keeps for as long as the message.
func (b *enclosures) discard(m *pending) {
	b.withdraw(m)
	for _, blob := range m.Fields.Blobs() {
		b.shelf.Release(blob)
	}
}
