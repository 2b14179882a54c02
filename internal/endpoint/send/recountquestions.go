package send

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A stream may have thousands of segments and claims in doubt, and each question brings three answers. So
// a recount asks a few at a time. It starts with the newest segment, since an ack covers all before it.

const questionsAtOnce = 8

// A question is about a segment or about a claim.
type question struct {
	segment doubtfulSegment
	claim   *doubtfulClaim
}

func (v question) frame(s *stream) wire.Frame {
	if v.claim != nil {
		return &wire.OldOfferClaim{Claim: v.claim.terms, Nonce: s.recount.nonce}
	}
	return &wire.OldOffer{To: s.to, Holding: wire.Holding{Ack: v.segment.sealedAs().ack, Held: v.segment.between(s.delivered, s.left)}, Nonce: s.recount.nonce}
}

// countAt is the last letter that an owner says was acknowledged. It holds once no question is open. An
// answer counts only when the ack that proves it has come.
func (r *recount) countAt(owner roster.Key, s *stream, segments []doubtfulSegment) (count uint64, open []question) {
	count = max(s.delivered, r.passed[owner])
	for _, seg := range slices.Backward(segments) {
		letters := seg.between(count, s.left)
		if letters == 0 {
			continue
		}
		id := seg.sealedAs().ack.Segment
		want, answered := r.wants[owner][id]
		last := (letters &^ want).Last()
		if !answered || r.acks[id].Acked < last {
			open = append(open, question{segment: seg})
		} else if last > 0 {
			count = seg.reach(last)
		}
	}
	for _, d := range r.claims {
		if acked, answered := d.votes[owner]; !answered || acked && d.ack == nil {
			open = append(open, question{claim: d})
		}
	}
	return count, open
}

// answeredBy is true even if the ack that the answer names has not come.
func (r *recount) answeredBy(owner roster.Key, v question) (answered bool) {
	if v.claim != nil {
		_, answered = v.claim.votes[owner]
	} else {
		_, answered = r.wants[owner][v.segment.sealedAs().ack.Segment]
	}
	return answered
}

// openQuestions lists them for each owner.
func (q *Recounter) openQuestions(s *stream) (open [3][]question) {
	segments := s.doubtful()
	for seat, owner := range q.env.CellOf(s.to).Relays {
		_, open[seat] = s.recount.countAt(owner.Key, s, segments)
	}
	return open
}

// nextQuestions are new ones while the owners keep up. After a timeout they are each owner's first that are open,
// so that neither a silent owner nor a choosy one keeps the others from being asked.
func (q *Recounter) nextQuestions(s *stream) (next []question) {
	r := s.recount
	for _, open := range q.openQuestions(s) {
		if r.window != nil {
			open = slices.DeleteFunc(open, func(v question) bool { return r.asked[v] })
		}
		for _, v := range open[:min(len(open), questionsAtOnce)] {
			if !slices.Contains(next, v) {
				next = append(next, v)
			}
		}
	}
	for _, v := range next {
		r.asked[v] = true
	}
	r.window = next
	return next
}

// windowAnswered reports whether two owners have answered the latest questions, and others have yet to be asked.
func (q *Recounter) windowAnswered(s *stream) bool {
	r, behind, more := s.recount, 0, false
	for _, open := range q.openQuestions(s) {
		if slices.ContainsFunc(open, func(v question) bool { return slices.Contains(r.window, v) }) {
			behind++
		}
		more = more || slices.ContainsFunc(open, func(v question) bool { return !r.asked[v] })
	}
	return len(r.window) > 0 && behind < 2 && more
}
