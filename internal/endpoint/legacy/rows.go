package legacy

import (
	"crypto/sha256"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The old tables that a converted store keeps, each with what names a row.
const (
	inSegmentTable  = 'r'            // segment
	passedTable     = 'j'            // sender's key and run
	seenTable       = rows.SeenTable // hash of a sender's key and a message's id
	partTable       = rows.PartTable // a message's first segment, its id and the part
	unfinishedTable = 'u'            // sender's key
)

// This package's own tables. Releases 3.0.0 and 4.0.0 also used the numbers between them.
const (
	stalledTable = rows.LegacyTables + 2 // a message's first segment and its id, while some of its parts are missing
	chainTable   = rows.LegacyTables + 5 // sender of converted letters
)

// The old tables that the conversion deletes.
const (
	pendingTable    = 'p' // position of a message whose letter is not delivered
	enclosureTable  = 'e' // position of a message with blobs that is not delivered
	streamTable     = 't' // recipient
	outSegmentTable = 'c' // recipient, and the letters before the segment
	retiredTable    = 'Q' // recipient, and a count
	textTable       = 'l' // recipient, and the letter's number in the stream

	// These held the device's stamps, and what it knew of order, holds and surveys.
	uselessTables = "ABJO"
)

// A streamRow is how far all the mail to one name had come. Its letters were numbered right through.
type streamRow struct {
	numbered, saved, delivered uint64
	released                   uint64 // no later letter has left
	backedUp                   uint64 // unless a lost store sent it
}

func (v *streamRow) Code(c *wire.Coder) {
	c.Uint(&v.numbered)
	c.Uint(&v.saved)
	c.Uint(&v.delivered)
	v.released = v.numbered
	if c.More() {
		var breaks uint64
		c.Uint(&v.released)
		c.Uint(&breaks)
	}
	if c.More() {
		c.Uint(&v.backedUp)
	}
}

// segmentTerms are what a sealed segment's letters and claims were bound to.
type segmentTerms struct {
	header    old.Header
	id        old.Segment
	recipient roster.Key
}

// An outSegmentRow is a segment as its sender knew it.
type outSegmentRow struct {
	key    letterKey
	sealed bool // otherwise it waited for a card
	segmentTerms
	guarded int // so many of its letters had guards
}

func (v *outSegmentRow) Code(c *wire.Coder) {
	c.Fixed(v.key[:])
	c.Flags(&v.sealed)
	if !v.sealed {
		return
	}
	var acked int
	var token [16]byte
	v.header.Code(c)
	c.Fixed(v.id[:])
	wire.Int(c, &acked, old.MaxNumber)
	c.Fixed(token[:])
	if c.More() {
		c.Fixed(v.recipient[:])
	}
	if c.More() {
		wire.Int(c, &v.guarded, old.MaxNumber)
	}
}

// A retiredRow is a segment whose messages had since been given other numbers.
type retiredRow struct {
	segmentTerms
	carried []uint64 // by letter: the position of the message that it ended, or zero
}

func (v *retiredRow) Code(c *wire.Coder) {
	v.header.Code(c)
	c.Fixed(v.id[:])
	c.Fixed(v.recipient[:])
	wire.List(c, &v.carried, old.MaxNumber, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
}

// An enclosureRow is the claims of a sent message.
type enclosureRow struct {
	claims []claimState // one for each of the message's blobs, which the reader must make first
	place  old.Place    // that the claims named; its number is 0 if the letter had not left
	toKey  wire.KeyID

	// Once the letter was delivered, its text moved here.
	delivered bool
	acked     old.Place
	header    old.Header // of acked
	text      []byte

	vouched  bool // the letter and all claims were saved
	unspared bool // the blobs have no spare pages on this message's account
}

type claimState struct{ saved, acked, missed bool }

func (v *enclosureRow) Code(c *wire.Coder) {
	v.vouched = true
	for i := range v.claims {
		c.Flags(&v.claims[i].saved, &v.claims[i].acked, &v.claims[i].missed)
		v.vouched = v.vouched && v.claims[i].saved
	}
	var last uint64
	c.Uint(&last)
	c.Fixed(v.toKey[:])
	c.Fixed(v.place.Segment[:])
	wire.Int(c, &v.place.Number, old.MaxNumber)
	if last == 0 {
		v.place = old.Place{}
	}
	c.Flags(&v.delivered)
	if v.delivered {
		var token [16]byte
		c.Fixed(v.acked.Segment[:])
		wire.Int(c, &v.acked.Number, old.MaxNumber)
		if v.acked.Number > 0 {
			c.Fixed(token[:])
		}
		v.header.Code(c)
		c.Bytes(&v.text)
	}
	var relays []string
	wire.List(c, &relays, len(roster.Cell{}.Relays), func(name *string, c *wire.Coder) { c.Name(name) })
	if c.More() {
		c.Flags(&v.vouched, &v.unspared)
	}
}

// An inSegmentRow is a segment as its recipient knew it.
type inSegmentRow struct {
	count   int // of the letters that it took, or jumped over after a restore
	from    string
	fromKey roster.Key
	index   uint64
	summed  int // of those that it took one by one, with a true guard
}

func (v *inSegmentRow) Code(c *wire.Coder) {
	var key secret
	var start old.Run
	wire.Int(c, &v.count, old.MaxNumber)
	c.Name(&v.from)
	c.Fixed(v.fromKey[:])
	c.Fixed(key[:])
	c.Uint(&v.index)
	start.Code(c)
	if c.More() {
		var serial uint64
		c.Uint(&serial)
	}
	if c.More() {
		var form sealForm
		var sum [8]byte
		wire.Int(c, &form, synthetic)
		c.Fixed(sum[:])
		wire.Int(c, &v.summed, old.MaxNumber)
	}
}

// A wantRow is the start of one for a blob that was still to be fetched.
type wantRow struct {
	blob     wire.Blob
	bodyFrom roster.Key // not zero if a letter waited for the blob as its body
}

func (v *wantRow) Code(c *wire.Coder) {
	var owedAcks [][32]byte
	var positions []uint64
	v.blob.Code(c)
	wire.List(c, &owedAcks, 16, func(ack *[32]byte, c *wire.Coder) { c.Fixed(ack[:]) })
	wire.List(c, &positions, 1<<24, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	c.Fixed(v.bodyFrom[:])
}

// A countRow starts with the count of a run's letters that a restored recipient jumped over.
type countRow struct{ count uint64 }

func (v *countRow) Code(c *wire.Coder) { c.Uint(&v.count) }

// Release 1.0.0 kept these in place of traces, each with a hash of the body.
const firstSeenTable, firstSendKeysTable = 's', 'y'

// UpgradeRow gives put what 2.0.0 would have kept for a row of 1.0.0. Convert takes it from there.
func UpgradeRow(key, value []byte, now time.Time, put func(key, value []byte)) {
	const keySize, idSize = len(roster.Key{}), len(messageID{})
	today := uint64(wire.DayOf(now))
	switch {
	case key[0] == firstSeenTable && len(key) > keySize+idSize:
		put(seenKey(roster.Key(key[1:]), messageID(key[1+keySize:])), wire.Marshal(nil, &rows.Trace{Day: today}))
	case key[0] == firstSendKeysTable:
		var first firstSendKey
		if wire.Unmarshal(value, &first) == nil {
			put(rows.SendKey(string(key[1:])), wire.Marshal(nil, &rows.Trace{Day: today, Positions: []uint64{first.pos}}))
			put(rows.PositionKey(rows.SentSumTable, first.pos), first.sum[:])
		}
	default:
		put(key, value)
	}
}

type firstSendKey struct {
	pos uint64
	sum [sha256.Size]byte
}

func (k *firstSendKey) Code(c *wire.Coder) { c.Uint(&k.pos); c.Fixed(k.sum[:]) }

func textKey(to string, number uint64) []byte {
	return record.Numbered(rows.NamePrefix(textTable, to), number)
}
