package legacy

import (
	"time"

	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Format is that of the stores of releases 1.0.0 to 2.1.0.
const Format = 1

// The tables that only those stores have, each with what names a row.
const (
	segmentTable = 'c' // segment
	headerTable  = 'h' // hash of the pair, index and segment
	letterTable  = 'l' // as for a header, and number
	claimTable   = 'b' // claim

	// These held acks, devices' stamps, and indexes of the other tables.
	uselessTables = "zEnmdweo"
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
}

func (v *segmentRow) Code(c *wire.Coder) {
	var token [16]byte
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
