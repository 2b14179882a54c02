package send

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A phone may have acknowledged mail, and been lost before the sender heard of it. So before mail is
// sealed again for a replacement, the owners are asked how far the old phone got. Each answers an
// offer with the ack that it has, and a proven Want for the rest.
//
// An ack counts here only if two owners have it. Otherwise the phone's thief and one liar could keep
// mail from the replacement, since honest owners count no ack that came after they knew the key ended.
// So a recount waits for two owners however long that takes, as the saving of the new mail would.

// A recount finds out how much of a stream was delivered to a key that has ended.
type recount struct {
	nonce     uint64
	tries     int
	alarm     host.Alarm
	path      *links.Path   // of the latest answer
	deadline  time.Duration // set once two owners have answered everything
	done      bool
	abandoned bool
	asking    bool // it has one of the queue's turns

	asked  map[question]bool
	window []question // the latest that were asked, until their time is up

	acks   map[wire.SegmentID]wire.Ack
	wants  map[roster.Key]map[wire.SegmentID]wire.Numbers // by owner
	claims []*doubtfulClaim

	next    wire.KeyID        // of the replacement, if that was known at the start
	retired []*retiredSegment // those that it asks about
	drafts  bool              // it only asks where a backup's drafts went; see drafts.go

	// See forgotten.go.
	passed    map[roster.Key]uint64 // by owner: the last letter that a later ack covers
	forgotten uint64                // the last that two owners call delivered
	cancelled map[uint64]bool       // by position: those of them that were not; see moves.go
}

// A Recounter runs the recounts. It lets only a few ask at a time: a sender may have thousands of
// recipients revoked at once, and new mail must not wait behind an offer for each of their segments.
type Recounter struct {
	env         *env.Env
	links       *links.Set
	cards       *directory.Directory
	blobs       *enclosures
	chains      *chains
	transmitter *Transmitter
	ended       func(name string)

	streams map[string]*stream // that have a recount, by name
	claims  map[wire.ClaimID][]*doubtfulClaim
	retired map[wire.SegmentID]*retiredSegment
	waiting []queuedRecount
	asking  int
	alarm   host.Alarm
}

type queuedRecount struct {
	stream *stream
	*recount
}

const (
	recountsAtOnce = 4
	// recountBytes is what one owner's answer about a segment may cost, with a later segment's header.
	recountBytes = 1024
)

func (q *Recounter) enqueue(s *stream) {
	if len(s.recount.wants) == 0 && s.recount.deadline == 0 {
		q.waiting = append(q.waiting, queuedRecount{s, s.recount})
	} else {
		q.waiting = slices.Insert(q.waiting, 0, queuedRecount{s, s.recount}) // one that is being answered goes on first
	}
	q.serve()
}

func (q *Recounter) serve() {
	for len(q.waiting) > 0 && q.asking < recountsAtOnce {
		if wait := q.links.Budget().Wait(budget.Retries); wait > 0 {
			q.env.After(&q.alarm, wait, q.serve)
			return
		}
		next := q.waiting[0]
		q.waiting = pace.Shift(q.waiting)
		if !next.done && !next.abandoned {
			next.asking = true
			q.asking++
			q.askOwners(next.stream)
		}
	}
}

// endTurn lets another recount ask, once the present callback has returned.
func (q *Recounter) endTurn(r *recount) {
	if r.asking {
		r.asking = false
		q.asking--
		q.env.After(&q.alarm, 0, q.serve)
	}
}

// recounted reports whether the stream may be sealed for another key. If not, it will be addressed
// again once it may. The card is nil while the name has none.
//
// Owners answer only for a key that has lost the name, and an earlier one may get it back. So retired segments
// are asked about once the next key is known.
func (q *Recounter) recounted(s *stream, to *card.Card) bool {
	if s.recount != nil && (to == nil || len(s.retired) == 0 || s.recount.next == to.KeyID()) {
		return s.recount.done
	}
	q.forget(s)
	var next wire.KeyID
	var retired []*retiredSegment
	if to != nil {
		next, retired = to.KeyID(), s.retiredForOthers(to.KeyID())
	}
	claims := append(q.doubtfulClaims(s, retired), q.retiredClaims(s, retired)...)
	drafts := to != nil && q.draftsInDoubt(s)
	if drafts {
		retired = append(retired, q.standIn(s))
	}
	if len(s.doubtfulWith(retired))+len(claims) == 0 {
		return true
	}
	s.recount = &recount{
		nonce: 1 + q.env.Chance.Uint64N(1<<28-1),
		acks:  make(map[wire.SegmentID]wire.Ack), wants: make(map[roster.Key]map[wire.SegmentID]wire.Numbers),
		asked: make(map[question]bool), claims: claims, passed: make(map[roster.Key]uint64),
		next: next, retired: retired, drafts: drafts, cancelled: make(map[uint64]bool),
	}
	for _, old := range retired {
		q.retired[old.ack.Segment] = old
	}
	q.streams[s.to] = s
	q.watchClaims(s.recount)
	q.enqueue(s)
	return false
}

func (q *Recounter) forget(s *stream) {
	if s.recount != nil {
		q.forgetClaims(s.recount)
		for _, old := range s.recount.retired {
			delete(q.retired, old.ack.Segment)
		}
		delete(q.streams, s.to)
		s.recount.abandoned = true
		s.recount = nil
	}
}

// A doubtfulSegment is one of the present chain, or a retired one.
type doubtfulSegment interface {
	sealedAs() *outSegment
	between(from, to uint64) wire.Numbers
	reach(seq int) uint64
}

// doubtful lists the recount's segments with letters that have left and are not known to be delivered, oldest first.
func (s *stream) doubtful() []doubtfulSegment { return s.doubtfulWith(s.recount.retired) }

func (s *stream) doubtfulWith(retired []*retiredSegment) (segments []doubtfulSegment) {
	for _, old := range retired {
		segments = append(segments, old)
	}
	for _, seg := range s.segments[:s.firstUnsealed()] {
		segments = append(segments, seg)
	}
	return slices.DeleteFunc(segments, func(seg doubtfulSegment) bool { return seg.between(s.delivered, s.left) == 0 })
}

// find returns nil for a segment whose stream has no recount.
func (q *Recounter) find(id wire.SegmentID) *outSegment {
	if old := q.retired[id]; old != nil {
		return old.sealedAs()
	}
	if seg := q.chains.find(id); seg != nil && seg.stream.recount != nil {
		return seg
	}
	return nil
}

func (q *Recounter) askOwners(s *stream) {
	r := s.recount
	if q.transmitter.mayUpload() {
		for _, next := range q.nextQuestions(s) {
			q.links.Budget().Charge(budget.Retries, q.transmitter.repeat(q.links.Nth(r.tries), next.frame(s)))
		}
	} else {
		r.deadline = 0 // the third owner's silence counts only while it can be asked
	}
	retryTimeout := q.links.Budget().RetryTimeout()
	q.env.After(&r.alarm, pace.Backoff(retryTimeout, r.tries/3, max(retryTimeout, timers.SlowestRetry)), func() {
		q.endTurn(r)
		switch {
		case r.abandoned:
		case len(s.messages)+len(s.enclosures) == 0:
			q.forget(s) // a key whose card was only void has acknowledged it all, and no owner will vote
		case !q.review(s):
			r.tries++
			r.window = nil
			q.enqueue(s)
		}
	})
}

// TakeDelivered takes an ack if it is for a key that has ended, and reports whether it was.
func (q *Recounter) TakeDelivered(ack wire.Ack) (taken bool) {
	seg := q.find(ack.Segment)
	if seg == nil {
		return false
	}
	r := seg.stream.recount
	if !r.done && ack.Acked > r.acks[ack.Segment].Acked && proof.Advances(seg.ack, ack) {
		r.acks[ack.Segment] = ack
		q.answered(seg.stream)
	}
	return true
}

// TakeWant is the same for a Want.
func (q *Recounter) TakeWant(p *links.Path, f *wire.OldWant) (taken bool) {
	seg := q.find(f.Segment)
	if seg == nil {
		return false
	}
	s, r := seg.stream, seg.stream.recount
	if r.done {
		return true
	}
	for _, v := range f.Vouches {
		owner := q.env.CellOf(s.to).Relays[v.Seat].Key
		if pair := q.env.Pairs.With(owner); pair == nil || !pair.CheckOldWant(f, r.nonce, v.Proof) {
			continue
		}
		if r.wants[owner] == nil {
			r.wants[owner] = make(map[wire.SegmentID]wire.Numbers)
		}
		if _, again := r.wants[owner][f.Segment]; !again {
			p.Allow(recountBytes)
		}
		r.wants[owner][f.Segment], r.path = f.Letters, p
	}
	q.answered(s)
	return true
}

// answered asks the next questions as soon as two owners have answered the last.
func (q *Recounter) answered(s *stream) {
	r := s.recount
	if q.review(s) || !r.asking || !q.windowAnswered(s) {
		return
	}
	r.alarm.Stop()
	q.endTurn(r)
	q.enqueue(s)
}

// review ends a recount once two owners agree, all three have answered, or the third has had its time.
func (q *Recounter) review(s *stream) (ended bool) {
	r, segments := s.recount, s.doubtful()
	var counts []uint64
	var owners []roster.Key
	heard := 0
	for _, owner := range q.env.CellOf(s.to).Relays {
		count, open := r.countAt(owner.Key, s, segments)
		if len(open) == 0 {
			counts, owners = append(counts, count), append(owners, owner.Key)
		}
		if !slices.ContainsFunc(open, func(v question) bool { return !r.answeredBy(owner.Key, v) }) {
			heard++
		}
	}
	if heard < 2 {
		r.deadline = 0
	} else if r.deadline == 0 {
		r.deadline = q.env.Now() + timers.LongestRecount
	}
	agreed := len(counts) == 3 || len(counts) == 2 && counts[0] == counts[1] && r.agreeOnClaims(owners[0], owners[1])
	if !agreed && (r.deadline == 0 || q.env.Now() < r.deadline) {
		return false
	}
	r.done = true
	r.alarm.Stop()
	q.endTurn(r)
	if len(counts) >= 2 {
		slices.Sort(counts)
		q.deliverUpTo(s, counts[len(counts)-2])
	}
	q.deliverClaims(s)
	q.ended(s.to)
	return true
}

func (q *Recounter) deliverUpTo(s *stream, n uint64) {
	if n <= s.delivered {
		return
	}
	seg := s.segmentOf(n)
	ack, seq := s.recount.acks[seg.ack.Segment], int(n-seg.base)
	if ack.Acked < seq || len(s.recount.cancelled) > 0 {
		s.recount.forgotten = n
		return
	}
	q.transmitter.TakeDelivered(s.recount.path, wire.Ack{Segment: ack.Segment, Acked: seq, Token: proof.Rewind(ack.Token, ack.Acked, seq)})
}
