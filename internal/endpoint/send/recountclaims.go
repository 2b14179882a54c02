package send

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A recount asks about claims as it does about letters. Without that, a replacement would be sent again
// every message with a blob whose ack the sender had missed.

// A doubtfulClaim is one that the lost phone may have acknowledged.
type doubtfulClaim struct {
	stream *stream
	claim  *claim
	terms  wire.OldClaim
	ack    *wire.ClaimAck
	votes  map[roster.Key]bool // by owner: it had the ack before the key ended

	// Those of a retired letter count only together, or no one phone need have had all of the message.
	fellows []*doubtfulClaim
}

// doubtfulClaims lists the stream's claims that are not acknowledged, of letters that may have left.
func (q *Recounter) doubtfulClaims(s *stream, retired []*retiredSegment) (doubtful []*doubtfulClaim) {
	var to *outSegment
	switch {
	case s.firstUnsealed() > 0:
		to = s.segments[0]
	case len(retired) > 0:
		to = retired[len(retired)-1].sealedAs()
	default:
		return nil
	}
	for _, m := range s.messages[:s.firstAfter(s.left)] {
		if e := s.enclosureAt(m.pos); e != nil {
			q.blobs.bind(e, m.Last)
		}
	}
	for _, e := range s.enclosures {
		for _, c := range e.claims {
			if e.last != 0 && !c.acked && e.toKey == to.header.ToKey {
				doubtful = append(doubtful, q.doubt(c, to, e.segment, e.seq))
			}
		}
	}
	return doubtful
}

// retiredClaims lists the claims that waiting messages had in retired segments.
func (q *Recounter) retiredClaims(s *stream, retired []*retiredSegment) (doubtful []*doubtfulClaim) {
	for _, old := range retired {
		for seq := range old.between(s.delivered, s.left).All {
			e := s.enclosureAt(old.carried[seq-1])
			if e == nil {
				continue
			}
			fellows := make([]*doubtfulClaim, len(e.claims))
			for i, c := range e.claims {
				fellows[i] = q.doubt(c, old.sealedAs(), old.ack.Segment, seq)
				fellows[i].fellows = fellows
			}
			doubtful = append(doubtful, fellows...)
		}
	}
	return doubtful
}

// doubt is for a claim on a letter that went to the same key as a segment.
func (q *Recounter) doubt(c *claim, to *outSegment, segment wire.SegmentID, seq int) *doubtfulClaim {
	return &doubtfulClaim{stream: to.stream, claim: c, votes: make(map[roster.Key]bool), terms: wire.OldClaim{
		From: roster.KeyOf(q.env.Identity.Key), To: to.stream.to, ToKey: to.header.ToKey, Recipient: to.recipient,
		Subject: wire.Subject{Blob: c.blob, Segment: segment, Seq: seq},
	}}
}

// watchClaims has the answers about a recount's claims come to it, until forgetClaims.
func (q *Recounter) watchClaims(r *recount) {
	for _, d := range r.claims {
		id := proof.ClaimID(&d.terms)
		q.claims[id] = append(q.claims[id], d)
	}
}

func (q *Recounter) forgetClaims(r *recount) {
	for _, d := range r.claims {
		id := proof.ClaimID(&d.terms)
		q.claims[id] = slices.DeleteFunc(slices.Clone(q.claims[id]), func(other *doubtfulClaim) bool { return other == d })
		if len(q.claims[id]) == 0 {
			delete(q.claims, id)
		}
	}
}

// TakeClaimStatus takes an owner's word on a claim, if a recount asks about it. It reports whether
// the word is of use only to a recount.
func (q *Recounter) TakeClaimStatus(f *wire.OldClaimStatus) (taken bool) {
	q.eachDoubtful(f.Claim, func(d *doubtfulClaim) {
		owner := q.env.CellOf(d.terms.To).Relays[f.Vouch.Seat].Key
		if pair := q.env.Pairs.With(owner); pair != nil && pair.CheckLacks(f, d.stream.recount.nonce) {
			d.votes[owner] = f.State == wire.ClaimAcked
		}
	})
	return f.State == wire.ClaimAcked
}

// TakeClaimAck is the same for the ack that bears such a word out.
func (q *Recounter) TakeClaimAck(f *wire.ClaimAck) {
	q.eachDoubtful(f.Claim, func(d *doubtfulClaim) {
		if d.ack == nil && proof.CheckClaimAck(&d.terms, f) {
			d.ack = f
		}
	})
}

func (q *Recounter) eachDoubtful(id wire.ClaimID, take func(*doubtfulClaim)) {
	for _, d := range q.claims[id] {
		if r := d.stream.recount; r != nil && !r.done {
			take(d)
			q.answered(d.stream)
		}
	}
}

func (r *recount) agreeOnClaims(a, b roster.Key) bool {
	return !slices.ContainsFunc(r.claims, func(d *doubtfulClaim) bool { return d.votes[a] != d.votes[b] })
}

// deliverClaims takes the acks that two owners have, of claims whose letters are delivered.
func (q *Recounter) deliverClaims(s *stream) {
	for _, d := range s.recount.claims {
		e := d.claim.enclosure
		switch {
		case e.header == nil || d.claim.acked || s.enclosureAt(e.pos) != e:
		case !q.unproven(d) && !slices.ContainsFunc(d.fellows, q.unproven):
			q.blobs.claims.acknowledged(d.claim, d.ack)
		case d.claim == e.body: // a letter is acknowledged only with its body
			q.blobs.claims.acknowledged(d.claim, new(wire.ClaimAck))
		}
	}
}

func (q *Recounter) unproven(d *doubtfulClaim) bool {
	votes := 0
	for _, owner := range q.env.CellOf(d.terms.To).Relays {
		if d.votes[owner.Key] {
			votes++
		}
	}
	return votes < 2 || d.ack == nil
}
