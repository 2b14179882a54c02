package claims

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/sweep"
)

type (
	line                = sweep.Line[*claim]
	index[K comparable] = sweep.Index[K, *claim]
)

// Order implements sweep.Item.
func (c *claim) Order() uint64 { return c.order }

// A subject is a message or a claim, as its recipient answers it. Anybody can use another name's id, so that alone will not do.
type subject struct {
	to   mailbox.Address
	from string
	id   wire.ID
}

func (c *claim) subject(id wire.ID) subject { return subject{c.to(), c.Route.From, id} }

// A holding is one device's claims on one blob.
type holding struct {
	to   mailbox.Address
	blob wire.Blob
}

const (
	// fewClaims is more than one sealing of a message has. It suits a sweep of which one turn may begin many.
	fewClaims   = 32
	claimsATurn = sweep.ATurn
)

// A job names a sweep: what it does, and to which line.
type job struct {
	what string
	of   any
}

func (t *Table) sweep(j job, claims func() line, atOnce int, visit func(*claim)) {
	t.sweeps.Start(sweep.Sweep[*claim]{Job: j, Line: claims, Visit: visit}, atOnce)
}

func firstOf(claims line, most int) line { return claims[:min(len(claims), most)] }
