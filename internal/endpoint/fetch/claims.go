package fetch

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// mostClaims bounds those that wait for one blob. Any more are acknowledged on their owners' notices.
const mostClaims = 16

// A Letter is one that this device has counted.
type Letter struct {
	From roster.Key
	wire.Ack
}

// An owedAck is what it takes to acknowledge a claim.
type owedAck struct {
	claim  wire.ClaimID
	letter wire.Token
}

func (a *owedAck) Code(c *wire.Coder) { c.Fixed(a.claim[:]); c.Fixed(a.letter[:]) }

func (f *Fetcher) claimOn(l Letter, b wire.Blob) owedAck {
	own := f.env.Identity
	terms := wire.OldClaim{
		From: l.From, To: own.Name, ToKey: own.KeyID(), Recipient: roster.KeyOf(own.Key),
		Subject: wire.Subject{Blob: b, Segment: l.Segment, Seq: l.Acked},
	}
	return owedAck{proof.ClaimID(&terms), l.Token}
}

// Counted takes the claims of a letter, after its message has held what it wants of the blobs.
func (f *Fetcher) Counted(l Letter, blobs []wire.Blob) {
	for _, b := range blobs {
		f.env.PutTrace(rows.BlobKey(l.From, b), rows.Trace{}, nil)
		f.owe(f.claimOn(l, b), b, nil)
	}
}

// owe acknowledges a claim now, or once its blob is no longer wanted.
func (f *Fetcher) owe(claim owedAck, b wire.Blob, asker *links.Path) {
	switch w := f.wants[b]; {
	case w == nil:
		f.acknowledge(claim, f.gaveUp(b), asker)
	case len(w.claims) < mostClaims && !slices.Contains(w.claims, claim):
		w.claims = append(w.claims, claim)
		f.save(w)
	}
}

// TakeNotice answers an owner that has a claim on a letter which this device has counted.
func (f *Fetcher) TakeNotice(from *links.Path, l Letter, b wire.Blob) {
	claim, w := f.claimOn(l, b), f.wants[b]
	if w == nil && f.env.Store.Get(rows.BlobKey(l.From, b)) == nil {
		f.acknowledge(claim, true, from)
		return
	}
	f.owe(claim, b, from)
	if w != nil {
		f.review(w)
	}
}

// acknowledge waits as a letter's ack does, since it carries one. Unless one relay has asked, it takes two
// ways (rule 17).
func (f *Fetcher) acknowledge(claim owedAck, missed bool, asker *links.Path) {
	f.hooks.Commit(func() {
		ack := &wire.ClaimAck{Claim: claim.claim, Missed: missed, Letter: claim.letter}
		proof.SignClaimAck(f.env.Identity.Key, ack)
		if asker != nil {
			asker.Send(ack)
			return
		}
		for _, p := range f.links.Ranked()[:min(len(f.links.Ranked()), 2)] {
			p.Send(ack)
		}
	})
}
