package legacy

import (
	"math"
	"time"

	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Format is that of the stores of releases 1.0.0 to 2.1.0.
const Format = 1

// The tables that only those stores have, each with what names a row.
const (
	segmentTable     = 'c' // segment
	headerTable      = 'h' // hash of the pair, index and segment
	letterTable      = 'l' // as for a header, and number
	claimTable       = 'b' // claim
	countedAckTable  = 'z' // segment whose ack rose after its recipient had lost the name
	trimmedAckTable  = 'E' // recipient's name, and a segment that was delivered
	claimAckTable    = 'n' // recipient's name, and claim
	namelessAckTable = 'm' // the starts of a sender's key and of a claim; only 2.0.0 wrote it

	// These held devices' stamps, words on acks that did not count, and indexes of the tables above.
	uselessTables = "dweo"
)

type segmentRow struct {
	from     string
	fromKey  roster.Key
	to       string
	toKey    wire.KeyID
	index    uint64
	prevLast int
	prev     old.Segment
	acked    int
	held     uint64 // bit n-1 stands for letter n
	arrived  uint64 // an index above those of the mail that waited when it came, if 2.1.0 found its own too low
}

func (v *segmentRow) Code(c *wire.Coder) {
	var token [16]byte
	var bytes int64
	var afterAck bool
	c.Name(&v.from)
	c.Fixed(v.fromKey[:])
	c.Name(&v.to)
	c.Fixed(v.toKey[:])
	c.Uint(&v.index)
	wire.Int(c, &v.prevLast, old.MaxNumber)
	if v.prevLast > 0 {
		c.Fixed(v.prev[:])
	}
	wire.Int(c, &v.acked, old.MaxNumber)
	c.Fixed(token[:])
	c.Uint(&v.held)
	c.Count(&bytes)
	if c.More() {
		c.Flags(&afterAck)
	}
	if c.More() {
		c.Uint(&v.arrived)
	}
}

// A countedAckRow starts with as much of a segment's ack as counts. The rest may be a thief's.
type countedAckRow struct{ acked int }

func (v *countedAckRow) Code(c *wire.Coder) { wire.Int(c, &v.acked, old.MaxNumber) }

// A trimmedAckRow is what 2.1.0 kept of a segment that was delivered. It kept only acks that counted.
type trimmedAckRow struct {
	last  old.Place
	to    string
	toKey wire.KeyID
}

func (v *trimmedAckRow) Code(c *wire.Coder) {
	var token [16]byte
	var from roster.Key
	v.last.Code(c)
	c.Fixed(token[:])
	c.Fixed(from[:])
	c.Name(&v.to)
	c.Fixed(v.toKey[:])
}

type claimRow struct {
	old.Claim
	held      bool
	short     bool // it was held, and its file has failed
	offeredAt time.Time
}

func (v *claimRow) Code(c *wire.Coder) {
	v.Claim.Code(c)
	c.Flags(&v.held, &v.short)
	c.Time(&v.offeredAt)
}

type claimAckRow struct {
	old.Claim
	counts bool
}

func (v *claimAckRow) Code(c *wire.Coder) {
	var id, token [16]byte
	var flags, takenAt int64
	var sig wire.Signature
	v.Claim.Code(c)
	c.Fixed(id[:])
	wire.Int(c, &flags, math.MaxInt64)
	c.Fixed(token[:])
	c.Fixed(sig[:])
	c.Count(&takenAt)
	c.Flags(&v.counts)
}
