package load

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A device belongs to one worker of its crowd, which alone calls its methods once it has connected.
type device struct {
	crowd    *crowd
	worker   *worker
	number   int
	identity *card.Identity
	card     *card.Card
	pairs    *proof.Pairs
	links    [3]*live.Conn // by rank
	unsent   []wire.Frame  // for the lead
	streams  map[string]*stream
	requests int // for freshness proofs
}

// A stream is the letters from one device to another.
type stream struct {
	from, to *device

	// The sender's.
	known       bool // its look-up has been answered
	waiting     []message
	current     *segment
	sent, saved int
	acked       int

	received int // the recipient's
}

type segment struct {
	stream *stream
	id     wire.SegmentID
	before int // letters of the stream
	chain  *proof.Chain

	// The sender's.
	header   wire.Header
	contents []proof.Content
}

// A message is when it was due, and the measurement that its wait counts in.
type message struct {
	due   time.Duration
	phase int
}

// filler brings a body to the size of a sealed 256-byte text.
var filler = bytes.Repeat([]byte("road"), 65)

func (m message) body(number int) []byte {
	body := binary.BigEndian.AppendUint64(make([]byte, 0, 20+len(filler)), uint64(m.due))
	body = binary.BigEndian.AppendUint32(body, uint32(m.phase))
	return append(binary.BigEndian.AppendUint64(body, uint64(number)), filler...)
}

func messageIn(body []byte) message {
	return message{time.Duration(binary.BigEndian.Uint64(body)), int(binary.BigEndian.Uint32(body[8:]))}
}

// connect opens a link to each home relay. Devices' leads go round the seats.
func (d *device) connect() {
	n := d.crowd.network
	r := n.bundle.Roster
	for rank := range d.links {
		conn := n.connect(d.identity.Key, r.Cells[r.Home(d.card.Name)].Relays[(d.number+rank)%3])
		dt.Check(conn.Send(trust.VersionOf(n.bundle), &wire.Hello{Card: d.card.Bytes()}))
		next[*wire.Welcome](conn)
		d.links[rank] = conn
	}
	d.worker.post(event{device: d, joined: true})
}

func (d *device) askForMail() {
	for rank, conn := range d.links {
		dt.Check(conn.Send(&wire.Prefer{Rank: rank, RetryTimeout: time.Second, Rate: wire.MaxRate}))
		go func() {
			for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
				d.worker.post(event{device: d, frame: frame})
			}
		}()
	}
}

func (d *device) queue(frame wire.Frame) {
	if len(d.unsent) == 0 {
		d.worker.dirty = append(d.worker.dirty, d)
	}
	d.unsent = append(d.unsent, frame)
}

func (d *device) flush() {
	d.links[0].Send(d.unsent...) // a lost link shows as mail that never arrives
	clear(d.unsent)
	d.unsent = d.unsent[:0]
}

// keepAlive asks some cell for a freshness proof. One request in four is timed.
func (d *device) keepAlive(cell int) {
	d.requests++
	f := &wire.FreshnessRequest{Cell: d.crowd.network.bundle.Roster.Cells[cell].Name, Untimed: (d.number+d.requests)%4 != 0}
	rand.Read(f.Nonce[:])
	d.queue(f)
}

// send looks a new recipient up first.
func (d *device) send(to *device, m message) {
	st := d.streams[to.card.Name]
	if st == nil {
		st = &stream{from: d, to: to}
		d.streams[to.card.Name] = st
		d.queue(&wire.Lookup{Name: to.card.Name})
	}
	if st.known {
		d.upload(st, m)
	} else {
		st.waiting = append(st.waiting, m)
	}
}

func (d *device) upload(st *stream, m message) {
	f := &wire.OldUpload{To: st.to.card.Name}
	if st.sent%wire.MaxSeq == 0 {
		d.open(st)
		f.Opening = &wire.Opening{Header: st.current.header}
	}
	seg := st.current
	f.Segment = seg.id
	f.Letter = wire.OldLetter{Seq: st.sent - seg.before + 1, Unconfirmed: min(st.sent-st.saved, wire.MaxUnconfirmed), Body: m.body(st.sent)}
	content := proof.ContentOf(seg.id, &f.Letter)
	proof.SignLetter(d.identity.Key, seg.id, content, &f.Letter)
	for seat := range f.Tags {
		f.Tags[seat] = d.pairWith(st.to, seat).OldUpload(content, f)
	}
	seg.contents = append(seg.contents, content)
	st.sent++
	d.queue(f)
}

// pairWith is the key that the device shares with one of a recipient's owners.
func (d *device) pairWith(to *device, seat int) *proof.Pair {
	r := d.crowd.network.bundle.Roster
	return d.pairs.With(r.Cells[r.Home(to.card.Name)].Relays[seat].Key)
}

// open starts a segment whose box is random, since relays cannot tell.
func (d *device) open(st *stream) {
	h := wire.Header{To: st.to.card.Name, ToKey: st.to.card.KeyID(), Index: uint64(time.Now().Unix()), Box: make([]byte, 32)}
	if prev := st.current; prev != nil {
		h.Follow(prev.id, &prev.header, wire.MaxSeq)
		h.Index, h.SameRun, h.PrevDone = max(h.Index, prev.header.Index+1), true, st.acked == st.sent
	}
	rand.Read(h.Box)
	chain := proof.Secret(h.Box).Chain()
	h.Anchor = chain.Token(0)
	st.current = &segment{stream: st, id: proof.SegmentID(d.card.Name, d.card.Key, &h), before: st.sent, chain: chain, header: h}
	d.crowd.segments.Store(st.current.id, st.current)
}

func (d *device) segment(id wire.SegmentID) *segment {
	seg, _ := d.crowd.segments.Load(id)
	return seg.(*segment)
}

func (d *device) take(frame wire.Frame, at time.Duration) error {
	switch f := frame.(type) {
	case *wire.Cards:
		st := d.streams[string(card.NameIn(f.Cards[0]))]
		for _, m := range st.waiting {
			d.upload(st, m)
		}
		st.known, st.waiting = true, nil
	case *wire.OldDeliver:
		return d.takeLetter(f, at)
	case *wire.OldReceipts:
		return d.takeReceipts(f)
	case *wire.OldDelivered:
		seg := d.segment(f.Segment)
		if f.Token != seg.chain.Token(f.Acked) {
			return fmt.Errorf("a false ack: %+v", f)
		}
		seg.stream.acked = max(seg.stream.acked, seg.before+f.Acked)
		d.noteSaved(seg, f.Acked)
	case *wire.Refusal, *wire.Unknown:
		return fmt.Errorf("%T: %+v", f, f)
	}
	return nil
}

func (d *device) takeLetter(f *wire.OldDeliver, at time.Duration) error {
	seg := d.segment(f.Segment)
	st, m, number := seg.stream, messageIn(f.Body), seg.before+f.Seq-1
	switch {
	case st.to != d || number > st.received || !bytes.Equal(f.Body, m.body(number)):
		return fmt.Errorf("letter %d of a stream has changed, or has come after letter %d", number, st.received-1)
	case number < st.received:
		d.crowd.surplus.Add(1)
	default:
		st.received++
		d.crowd.arrived(m, at)
	}
	d.queue(&wire.OldAcknowledge{Ack: wire.Ack{Segment: f.Segment, Acked: f.Seq, Token: seg.chain.Token(f.Seq)}})
	return nil
}

func (d *device) takeReceipts(f *wire.OldReceipts) error {
	seg := d.segment(f.Segment)
	for _, v := range f.Vouches {
		_, ok := d.pairWith(seg.stream.to, v.Seat).CheckOldReceipt(seg.contents[f.Seq-1], v.Version, v.Proof)
		if !ok || len(f.Vouches) != 2 || f.Vouches[0].Seat == f.Vouches[1].Seat {
			return fmt.Errorf("false receipts: %+v", f)
		}
	}
	d.noteSaved(seg, f.Seq)
	return nil
}

func (d *device) noteSaved(seg *segment, seq int) {
	st := seg.stream
	more := max(seg.before+seq-st.saved, 0)
	st.saved += more
	d.crowd.saved.Add(int64(more))
}
