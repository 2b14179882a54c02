package sim

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	devicelegacy "tideline.example/driftwood/internal/endpoint/legacy"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	relaylegacy "tideline.example/driftwood/internal/relay/legacy"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// These write one pair's mail into stores as 2.1.0 and earlier laid them out, and convert those. Package formats and
// the tests of e2e check the same layouts against what the releases really wrote.

type oldSegment struct {
	from    *Device
	header  old.Header
	id      old.Segment
	key     []byte
	texts   []string
	letters []old.Letter
	acked   int
	arrived uint64
}

// A layout codes a row.
type layout func(*wire.Coder)

func (l layout) Code(c *wire.Coder) { l(c) }

// newOldSegment begins a run, after prev unless that is nil.
func newOldSegment(from, to *Device, index uint64, prev *oldSegment) *oldSegment {
	n, seg := from.Net, &oldSegment{from: from, header: old.Header{To: to.Card.Name, ToKey: to.Card.KeyID(), Index: index}}
	if prev != nil {
		seg.header.Prev, seg.header.PrevLast = prev.id, len(prev.letters)
	}
	var ephemeral [32]byte
	n.Read(ephemeral[:])
	sealKey, err := to.Card.SealPublicKey()
	n.Must(err)
	enc, shared, err := curve.Encapsulate(ephemeral, sealKey, seg.header.Terms([]byte("driftwood/1 box\x00"), from.Card.Name, from.Card.Key))
	n.Must(err)
	seg.header.Box = enc[:]
	seg.id = seg.header.Segment(from.Card.Name, from.Card.Key)
	seg.key, err = hkdf.Expand(sha256.New, shared[:], "driftwood/1 key", 16)
	n.Must(err)
	return seg
}

func oldID(text string) [8]byte { return [8]byte(new(sha256.Sum256([]byte(text)))[:]) }

func (seg *oldSegment) add(fields ...label.Field) {
	const named, hasFields = 1, 8
	number, sender := len(seg.letters)+1, old.SenderOn(seg.from.Card)
	text := fmt.Sprintf("%.3x/%d", seg.id, number)
	plain := slices.Concat([]byte{named}, new(oldID(text))[:], []byte{0, byte(len(text))}, []byte(text))
	if len(fields) > 0 {
		plain[0] |= hasFields
		plain = wire.Marshal(plain, (*label.Fields)(&fields))
	}
	block, err := aes.NewCipher(seg.key)
	seg.from.Net.Must(err)
	aead, err := cipher.NewGCM(block)
	seg.from.Net.Must(err)
	e := old.Envelope{Header: seg.header, Letter: old.Letter{Number: number, Body: aead.Seal(nil, []byte{11: byte(number)}, plain, nil)}}
	e.Letter.Sig = curve.Sign(seg.from.Identity.Key, e.SignedText(sender))
	seg.texts, seg.letters = append(seg.texts, text), append(seg.letters, e.Letter)
}

func (seg *oldSegment) putOnRelay(store *world.Store) {
	h, from := seg.header, seg.from.Card
	place, held := slices.Concat(make([]byte, 8), binary.BigEndian.AppendUint64(nil, h.Index), seg.id[:]), uint64(0)
	for _, l := range seg.letters[seg.acked:] {
		held |= 1 << (l.Number - 1)
		record.Put(store, slices.Concat([]byte{'l'}, place, []byte{byte(l.Number)}), &l)
	}
	record.Put(store, record.Key('h', place), &h)
	store.Put(append(record.Key(node.SenderTable, from.Key[:]), from.Name...), from.Bytes())
	record.Put(store, record.Key('c', seg.id[:]), layout(func(c *wire.Coder) {
		c.Name(&from.Name)
		c.Fixed(from.Key[:])
		c.Name(&h.To)
		c.Fixed(h.ToKey[:])
		c.Uint(&h.Index)
		wire.Int(c, &h.PrevLast, old.MaxNumber)
		if h.PrevLast > 0 {
			c.Fixed(h.Prev[:])
		}
		wire.Int(c, &seg.acked, old.MaxNumber)
		c.Fixed(make([]byte, 16))
		c.Uint(&held)
		c.Count(new(int64))
		c.Flags(new(bool))
		c.Uint(&seg.arrived)
	}))
}

func (r *Relay) convertFrom(segments []*oldSegment) {
	r.Kill()
	world.NewDisk().Edit(func(from *world.Store) {
		for _, seg := range segments {
			seg.putOnRelay(from)
		}
		r.Disk.Edit(func(into *world.Store) {
			job, err := relaylegacy.Convert(into, from, stamps.Note{})
			r.Net.Must(err)
			for !job.Step() {
			}
		})
	})
	r.Start()
}

func (d *Device) convert(write func(*world.Store)) {
	d.Disk.Edit(func(store *world.Store) {
		write(store)
		devicelegacy.Convert(store, devicelegacy.Device{Key: d.Identity.Key, Random: func(p []byte) { d.Net.Read(p) }})
	})
}

// putInInbox notes that the recipient has taken the letters that are acknowledged. It has deleted their messages.
func (seg *oldSegment) putInInbox(store *world.Store) {
	record.Put(store, record.Key('r', seg.id[:]), layout(func(c *wire.Coder) {
		wire.Int(c, &seg.acked, old.MaxNumber)
		c.Name(&seg.from.Card.Name)
		c.Fixed(seg.from.Card.Key[:])
		c.Fixed(make([]byte, 16))
		c.Uint(&seg.header.Index)
		new(old.Run).Code(c)
	}))
}

// putInOutbox adds the letters to the sender's only stream. It has heard of no ack.
func (seg *oldSegment) putInOutbox(store *world.Store) {
	to, counts := seg.header.To, rows.LoadCounts(store)
	record.Put(store, record.Numbered(rows.NamePrefix('c', to), counts.Outbox()), layout(func(c *wire.Coder) {
		c.Fixed(seg.key)
		c.Flags(new(true))
		seg.header.Code(c)
		c.Fixed(seg.id[:])
		c.Uint(new(uint64))
		c.Fixed(make([]byte, 16))
	}))
	for _, text := range seg.texts {
		pos := counts.NextOutbox()
		m := rows.Message{ID: oldID(text), Peer: to, SentMs: int64(seg.header.Index) * 1000, Size: len(text), Last: pos}
		record.Put(store, rows.PositionKey(rows.OutboxTable, pos), &m)
		store.Put(rows.PositionKey('p', pos), []byte{1})
		store.Put(record.Numbered(rows.NamePrefix('l', to), pos), []byte(text))
	}
}
