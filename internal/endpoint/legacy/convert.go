package legacy

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Device is whose store is converted.
type Device struct {
	Key    ed25519.PrivateKey
	Random func([]byte)
}

// Convert brings an old store that no device has open to FormatWithoutFates. All its writes must reach the disk as one
// commit. If the disk lacks room it writes nothing, and returns the free bytes that it needs.
func Convert(store host.Store, d Device) (needs int64) {
	c := &conversion{Device: d, sender: roster.KeyOf(d.Key), store: store, salvaged: store.Get(rows.Salvaged.Key()) != nil, streams: make(map[string]*stream)}
	waiting := c.undelivered()
	for _, m := range waiting {
		needs += m.room()
	}
	if needs > 0 && !store.Take(needs) {
		return needs
	}
	c.shelf = shelf.Open(&env.Env{Store: store, Host: chanceOnly{random: d.Random}})
	c.countHolders()
	for _, m := range waiting {
		c.convert(m)
	}
	for _, table := range append([]byte{pendingTable, enclosureTable, streamTable, outSegmentTable, retiredTable, textTable}, uselessTables...) {
		deleteAll(store, []byte{table})
	}
	store.Put(record.FormatKey, []byte{FormatWithoutFates})
	return 0
}

type conversion struct {
	Device
	sender   roster.Key
	store    host.Store
	shelf    *shelf.Shelf
	salvaged bool // any row may be missing, or older than the rest
	streams  map[string]*stream
}

// chanceOnly is all of a host that a shelf needs in order to write.
type chanceOnly struct {
	host.Host
	random func([]byte)
}

func (h chanceOnly) Random(p []byte) { h.random(p) }

// A stream is all that the old store had sent to one name.
type stream struct {
	streamRow
	known    bool // it has its row
	segments []outSegment
	retired  map[uint64][]spot // by position, the oldest first
}

type outSegment struct {
	outSegmentRow
	base uint64 // the stream's letters before it
}

func segmentsTo(store host.Store, name string) (segments []outSegment) {
	store.Scan(rows.NamePrefix(outSegmentTable, name), nil, func(key, value []byte) bool {
		segments = append(segments, outSegment{base: record.Number(key)})
		record.Read(value, &segments[len(segments)-1].outSegmentRow)
		return true
	})
	return segments
}

func (c *conversion) streamTo(name string) *stream {
	if s := c.streams[name]; s != nil {
		return s
	}
	s := &stream{segments: segmentsTo(c.store, name), retired: make(map[uint64][]spot)}
	c.streams[name] = s
	s.known = record.Get(c.store, record.Key(streamTable, name), &s.streamRow)
	for _, row := range record.Values[retiredRow](c.store, rows.NamePrefix(retiredTable, name), nil) {
		for i, pos := range row.carried {
			s.retired[pos] = append(s.retired[pos], spot{&row.segmentTerms, i + 1})
		}
	}
	if len(s.segments) == 0 || !s.segments[0].sealed {
		s.released = min(s.released, s.saved) // 1.0.0 stored no such count, and these never had a card
	}
	return s
}

// A spot is a number in a sealed segment.
type spot struct {
	*segmentTerms
	number int
}

func (s spot) sealing() sealing {
	place := old.Place{Segment: s.id, Number: s.number}
	return sealing{place: place, toKey: s.header.ToKey, index: s.header.Index, run: s.header.RunThrough(place)}
}

// segmentOf finds the segment of the letter with a number in the stream, and its number there. It is nil if there is none.
func segmentOf(segments []outSegment, letter uint64) (seg *outSegment, number int) {
	at, _ := slices.BinarySearchFunc(segments, letter, func(seg outSegment, n uint64) int { return cmp.Compare(seg.base, n) })
	if at == 0 || letter-segments[at-1].base > old.MaxNumber {
		return nil, 0
	}
	return &segments[at-1], int(letter - segments[at-1].base)
}

// A waiting message is one whose letter, or one of whose claims, was not delivered.
type waiting struct {
	rows.Message
	pos       uint64
	enclosure *enclosureRow // nil if it has no blobs
	delivered bool          // its letter is
	unknown   bool          // damage has left no sign of whether it is
}

func (m *waiting) letters() uint64 { return uint64(partsOf(m.TextSize())) }

// room is for the rows of a message, which the store keeps twice.
func (m *waiting) room() int64 {
	const rowsOfOne = 2048
	fields := int64(len(wire.Marshal(nil, &m.Fields)))
	if m.letters() > 1 {
		return rowsOfOne + 4*fields + shelf.RoomToMake(m.Size)
	}
	return rowsOfOne + 4*(fields+int64(m.TextSize()))
}

func (c *conversion) undelivered() (all []*waiting) {
	record.Each(c.store, rows.OutboxTable, func(row, value []byte) {
		m := &waiting{pos: record.Number(row)}
		record.Read(value, &m.Message)
		if !m.Cancelled && c.isWaiting(m) {
			all = append(all, m)
		}
	})
	return all
}

// isWaiting also reads the message's claims. After damage, any one of three signs will do. A message then
// counts as delivered only on its stream's word, which says nothing of files.
func (c *conversion) isWaiting(m *waiting) bool {
	pending := c.store.Get(rows.PositionKey(pendingTable, m.pos)) != nil
	if c.salvaged && !pending {
		s := c.streamTo(m.Peer)
		pending = c.store.Get(textKey(m.Peer, m.Last)) != nil || (s.known && m.Last > s.delivered)
	}
	enclosure := &enclosureRow{claims: make([]claimState, len(m.Fields.Blobs()))}
	if len(enclosure.claims) > 0 && record.Get(c.store, rows.PositionKey(enclosureTable, m.pos), enclosure) {
		m.enclosure, m.delivered = enclosure, enclosure.delivered && !pending
	}
	if pending || m.enclosure != nil {
		return true
	}
	m.unknown = c.salvaged && (!c.streamTo(m.Peer).known || len(enclosure.claims) > 0)
	return m.unknown
}

// text is what the message's letters carried, and reports whether all of that is left.
func (c *conversion) text(m *waiting) (text []byte, whole bool) {
	switch {
	case m.TextSize() == 0:
		return nil, true
	case m.delivered:
		text = m.enclosure.text
	default:
		for number := m.Last - m.letters() + 1; number <= m.Last; number++ {
			text = append(text, c.store.Get(textKey(m.Peer, number))...)
		}
	}
	if len(text) != m.Size {
		text = c.store.Get(rows.CopyKey(cmp.Or(m.Post, m.ID)))
	}
	return text, len(text) == m.Size
}

// sealings lists where the message's last letter has been, and gives the key of the latest.
func (c *conversion) sealings(m *waiting) (all []sealing, toKey wire.KeyID) {
	s := c.streamTo(m.Peer)
	seg, number := segmentOf(s.segments, m.Last)
	switch {
	case m.delivered:
		all, toKey = c.deliveredAt(m), m.enclosure.header.ToKey
	case seg == nil:
	case !seg.sealed:
		toKey = outbox.AnyKey
	// A segment whose successor's row is lost would seem to have that one's letters too.
	case !c.salvaged || number <= seg.guarded || seg.key.messageID(bare, number, salt{}) == m.ID:
		all, toKey = append(all, spot{&seg.segmentTerms, number}.sealing()), seg.header.ToKey
	}
	for _, earlier := range slices.Backward(s.retired[m.pos]) {
		all = append(all, earlier.sealing())
	}
	return all, toKey
}

// deliveredAt is the place that the claims of a delivered letter named, if they did.
func (c *conversion) deliveredAt(m *waiting) []sealing {
	e := m.enclosure
	if e.place.Number == 0 {
		return nil
	}
	found := spot{&segmentTerms{header: e.header, id: e.place.Segment}, e.place.Number}.sealing()
	if e.place.Segment != e.acked.Segment { // the ack was of a later letter, which stands for this one
		found.run = e.header.RunThrough(e.acked)
	}
	return []sealing{found}
}

func (c *conversion) convert(m *waiting) {
	text, whole := c.text(m)
	if !whole || m.unknown { // its old letter may still arrive
		m.Cancelled, m.Lost = true, true
		record.Put(c.store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
		return
	}
	s := c.streamTo(m.Peer)
	to := outbox.Converted{
		Pos: m.pos, Text: text, Unspared: m.enclosure == nil || m.enclosure.unspared,
		Saved: (m.delivered || m.Last <= s.saved) && (m.enclosure == nil || m.enclosure.vouched) && !c.salvaged,
		Left:  m.delivered || m.Last-m.letters() < max(s.saved, s.released, min(s.backedUp, s.numbered)) || c.salvaged,
	}
	written := m.Message
	written.Body = text
	f := former{id: m.ID, salt: m.Salt, fingerprint: fingerprintOf(c.sender, &written), joined: m.letters() > 1}
	f.sealings, to.ToKey = c.sealings(m)
	to.Salt = c.saltFor(m.pos, f.fingerprint)

	// The outbox marks a break by itself, until the name has acknowledged newer mail.
	to.Message = m.Message
	to.Message.Fields = append(without(m.Fields, label.AfterBreak), f.field())
	if f.joined {
		body, draft := c.shelf.Seal(text)
		c.shelf.HoldToSend(body.Blob)
		draft.Close()
		to.Message.Fields, to.Text, to.Unspared = append(to.Message.Fields, label.BodyIn(body.Secret)), nil, false
	}
	outbox.Convert(c.store, c.sender, to)
}

// saltFor is secret, and the same in every copy of the store. So a backup that is converted later gives a message the
// id that it has had, and the acks of that id's claims tell a replacement that its predecessor had the files.
func (c *conversion) saltFor(pos uint64, fingerprint wire.ID) letter.Salt {
	mac := hmac.New(sha256.New, c.Key.Seed())
	mac.Write(binary.BigEndian.AppendUint64(append([]byte("driftwood/3 converted salt\x00"), fingerprint[:]...), pos))
	return letter.Salt(mac.Sum(nil))
}

// countHolders mends what 2.0.0 miscounted. Two tiny files can be one blob, and it then forgot the first one's
// message, so deleting either erased both files. Release 2.1.0 kept those counts.
func (c *conversion) countHolders() {
	holders := make(map[wire.Blob]uint64)
	var blobs []wire.Blob // in a fixed order
	hold := func(b wire.Blob) {
		if holders[b]++; holders[b] == 1 {
			blobs = append(blobs, b)
		}
	}
	for _, table := range []byte{rows.OutboxTable, rows.InboxTable} {
		for _, m := range record.Values[rows.Message](c.store, []byte{table}, nil) {
			if table == rows.OutboxTable {
				for _, b := range m.Fields.Blobs() {
					hold(b)
				}
				continue
			}
			for i, a := range m.Fields.Attachments() {
				if a.Blob.Size > 0 && !m.Skips(i) {
					hold(a.Blob)
				}
			}
		}
	}
	for _, want := range record.Values[wantRow](c.store, []byte{rows.FetchTable}, nil) {
		if want.bodyFrom != (roster.Key{}) {
			hold(want.blob)
		}
	}
	for _, b := range blobs {
		c.shelf.HoldAtLeast(b, holders[b])
	}
}

func deleteAll(store host.Store, prefix []byte) {
	var keys [][]byte
	store.Scan(prefix, nil, func(key, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	for _, key := range keys {
		store.Delete(key)
	}
}

func isEmpty(store host.Store, prefix []byte) bool {
	empty := true
	store.Scan(prefix, nil, func(_, _ []byte) bool {
		empty = false
		return false
	})
	return empty
}
