package send

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A stream is all that this device sends to one name: a chain of segments. Its letters
// are numbered right through, and delivered <= saved <= durable <= released <= numbered.
type stream struct {
	untold []*uint64 // how far each "saved" reaches that still waits for the disk

	to        string
	numbered  uint64
	released  uint64     // see release.go
	durable   uint64     // released, and on disk: only these may leave, or a number could come to mean two things
	left      uint64     // no later letter has ever left
	backedUp  uint64     // what was numbered in a backup that the store went back to, and may have left since
	loaded    uint64     // what was numbered when the stream was read from the disk
	breaks    uint64     // those of the device that a message in the stream has been marked for
	reader    wire.KeyID // the recipient's key, once that has shown that it opens every form
	askedIn   uint64     // see turns.go
	saved     uint64
	delivered uint64
	shown     [report.Delivered + 1]uint64 // saved and delivered, as far as they are on disk

	addressed  bool          // the name has a card to seal to
	segments   []*outSegment // from the last one that is wholly delivered
	retired    []*retiredSegment
	messages   []pending
	enclosures []*enclosure // by position; they may outlast their letters
	ahead      *sealedAhead // only while SealAhead sends to it
	former     []wire.Run   // only while an endnote is numbered; see forgotten.go
	moves      []wire.Run   // of this chain; see moves.go
	resealed   int          // how often, so that callbacks from before can tell
	recount    *recount     // set while the segments are sealed to a key that has ended
	denied     bool         // two relays have said that it has none
	reason     string
	lastReason string // of this run or, until that has learnt anything, of an earlier one
	place      int    // in outbox.active, while it has messages

	transfer
}

func (s *stream) Code(c *wire.Coder) {
	c.Uint(&s.numbered)
	c.Uint(&s.saved)
	c.Uint(&s.delivered)
	if !c.More() {
		s.released = s.numbered
		return
	}
	c.Uint(&s.released)
	c.Uint(&s.breaks)
	if c.More() {
		c.Uint(&s.backedUp)
		c.String(&s.lastReason, 1024)
	}
	if c.More() {
		c.Fixed(s.reader[:])
	}
	if c.More() {
		c.Uint(&s.askedIn)
	}
	if c.More() {
		wire.List(c, &s.moves, mostMoves, (*wire.Run).Code)
	}
}

// A pending message is one that is not delivered yet.
type pending struct {
	pos uint64
	rows.Message
}

// An outSegment is a segment as its sender knows it.
type outSegment struct {
	stream *stream
	base   uint64 // the stream's letters before it
	count  int
	open   bool // begun in this run: one from the disk may be from a backup (rule 13)
	era    int  // of the chains, then

	key    proof.Key // until it is sealed, only for naming messages
	sealed bool
	draft  proof.Draft // until it is sealed
	header wire.Header // only Index, PrevDone and SameRun until then
	ack    wire.Ack

	recipient roster.Key // once it is sealed; a recount needs it when the card is gone

	choice  formChoice
	guards  []proof.Guard  // by letter
	ratchet *proof.Ratchet // for the next guard; only in the run that sealed the header

	former     []wire.Run // of an earlier phone's chain, for the header of an endnote
	note       []wire.Run // for its header; see moves.go
	ready      *sealing   // done off the loop
	introduced bool       // an upload has carried its opening
	lastSent   uint8      // the letter last uploaded
	link       wire.Link  // to that letter
	// Since the last offer:
	wanted   [3]wire.Numbers // by seat, the saved letters that owners have proved that they lack
	wantsDue int
	ackShown bool
}

func (v *outSegment) Code(c *wire.Coder) {
	c.Fixed(v.key[:])
	c.Flags(&v.sealed)
	if !v.sealed {
		c.Fixed(v.draft[:])
		c.Uint(&v.header.Index)
		c.Flags(&v.header.PrevDone, &v.header.SameRun, &v.choice.guarded)
		if v.choice.guarded {
			c.Fixed(v.choice.reader[:])
		}
		if c.More() {
			wire.List(c, &v.note, mostMoves+1, (*wire.Run).Code)
		}
		return
	}
	v.header.CodeUnsigned(c)
	c.Fixed(v.ack.Segment[:])
	wire.Int(c, &v.ack.Acked, wire.MaxSeq)
	c.Fixed(v.ack.Token[:])
	if c.More() {
		c.Fixed(v.recipient[:])
	}
	if c.More() {
		wire.List(c, &v.guards, wire.MaxSeq, func(g *proof.Guard, c *wire.Coder) { c.Fixed(g[:]) })
	}
}

func (seg *outSegment) end() uint64 { return seg.base + uint64(seg.count) }

func (seg *outSegment) sealedAs() *outSegment { return seg }

// reach is the number in the stream of one of the segment's letters.
func (seg *outSegment) reach(seq int) uint64 { return seg.base + uint64(seq) }

// between is the segment's part of the stream's letters after from, up to to.
func (seg *outSegment) between(from, to uint64) wire.Numbers {
	within := func(n uint64) int { return int(min(max(n, seg.base), seg.end()) - seg.base) }
	return wire.UpTo(within(to)) &^ wire.UpTo(within(from))
}

func (seg *outSegment) storeKey() []byte {
	return record.Numbered(rows.NamePrefix(rows.OutSegmentTable, seg.stream.to), seg.base)
}

func (s *stream) letterKey(n uint64) []byte {
	return record.Numbered(rows.NamePrefix(rows.LetterTable, s.to), n)
}

// segmentOf finds the segment of a letter that is not delivered.
func (s *stream) segmentOf(n uint64) *outSegment {
	at, _ := slices.BinarySearchFunc(s.segments, n, func(seg *outSegment, n uint64) int {
		if seg.end() < n {
			return -1
		}
		return 1
	})
	return s.segments[at]
}

// firstAfter is the place of the first message that has a letter after n.
func (s *stream) firstAfter(n uint64) int {
	at, _ := slices.BinarySearchFunc(s.messages, n, func(m pending, n uint64) int {
		if m.Last <= n {
			return -1
		}
		return 1
	})
	return at
}

func (s *stream) messageOf(n uint64) *pending { return &s.messages[s.firstAfter(n-1)] }

func (s *stream) save(store host.Store) {
	record.Put(store, record.Key(rows.StreamTable, s.to), s)
}

func (o *Outbox) streamTo(name string) *stream {
	if s := o.streams[name]; s != nil {
		return s
	}
	s := &stream{to: name}
	o.streams[name] = s
	o.chains.loadRetired(s)
	if !record.Get(o.env.Store, record.Key(rows.StreamTable, name), s) {
		s.restart(0)
		return s
	}
	o.chains.load(s)
	if s.firstUnsealed() == 0 {
		s.released = min(s.released, s.saved) // the first release stored no count, and these never had a card
	}
	s.durable, s.left, s.loaded = s.released, max(s.released, min(s.backedUp, s.numbered)), s.numbered
	s.shown[report.Saved], s.shown[report.Delivered] = s.saved, s.delivered
	s.inherit()
	s.next = min(s.next, max(s.released, s.saved)+1)
	return s
}

// renumber puts the undelivered messages, whole, into a new chain of segments.
func (o *Outbox) renumber(s *stream) {
	for _, seg := range s.segments {
		o.chains.forget(seg)
	}
	end, start := s.numbered, s.messages[0].Last-s.messages[0].Letters()
	for _, m := range s.messages {
		if m.Last <= s.saved {
			o.unsaved++
			o.announceRequeued(m.pos)
		}
	}
	o.transmitter.abandonFlights(s, 0)
	s.segments, s.numbered, s.durable, s.saved, s.delivered = nil, start, start, start, start
	s.shown[report.Saved], s.shown[report.Delivered] = min(s.shown[report.Saved], start), min(s.shown[report.Delivered], start)
	s.moves = nil // a message may have left the stream without a cancel
	s.restart(start)
	for s.numbered < end {
		o.chains.number(s)
	}
	s.resealed++
	s.released = max(start, s.left)
}
