package probe

import (
	"slices"
	"time"
)

const (
	// longUpdate is more bytes than fit a packet.
	longUpdate = 1400
	// longestLead is how long after its question one relay's pieces may keep the others' waiting. If they are false, P3 needs the rest of the minute.
	longestLead = 30 * time.Second
)

// Every relay that is ahead claims the same long update, and the link may be thinner than its measured rate. So while the pieces of the first
// claim keep coming, no others are asked for. There is one such leader for each rank that the device holds, so that liars cannot each have a turn.
type lead struct {
	leader   *claim
	piecesAt time.Duration // when its latest piece came
}

// notePiece follows a piece that has come.
func (s *Search) notePiece(c *claim) {
	now := s.Host.Now()
	if c.size > longUpdate && (s.leader == nil || s.leader.rank != c.rank) {
		s.leader = c
	}
	if c == s.leader {
		s.piecesAt = now
		c.wakeAt = max(c.wakeAt, s.leadUntil())
	}
}

func (s *Search) leadUntil() time.Duration {
	return min(s.piecesAt+max(leastRound, 2*s.leader.trip), s.leader.askedAt+longestLead)
}

// heldUntil is when a claim's pieces may be asked for, as things stand.
func (s *Search) heldUntil(c *claim) (until time.Duration) {
	if c.size <= longUpdate {
		return 0
	}
	if s.Coming != nil {
		until = s.Coming()
	}
	if s.leader != nil && s.leader != c && s.leader.rank == c.rank && s.claimed(s.leader.relay.Key) {
		until = max(until, s.leadUntil())
	}
	return until
}

// A link's rate is often overrated, and its buffer drops what does not fit. So a long update is asked for only as fast as its pieces come.
type window struct {
	out  []int           // the pieces that have been asked for, in that order, and that no answer has overtaken
	came []time.Duration // when the answers came
}

// waits reports whether a claim has asked for all that it may, until a piece comes or its round ends.
func (c *claim) waits(now time.Duration) bool {
	const first = 3
	switch {
	case c.next == len(c.pieces):
		return true
	case c.onTrial():
		return len(c.out) > 0
	case c.size <= longUpdate:
		return false
	}
	old, _ := slices.BinarySearch(c.came, now-c.trip)
	return len(c.out) >= first+len(c.came)-old
}

// noteAnswer has a long update's pieces that this one has overtaken asked for again at once, and only rounds that bring nothing count
// against it. Each piece that has come has left room for another, however thin the link has been taken for.
func (s *Search) noteAnswer(c *claim, number int) {
	s.pieceAt = s.Host.Now()
	c.out, c.came = c.out[slices.Index(c.out, number)+1:], append(c.came, s.pieceAt)
	if c.size > longUpdate {
		c.round, c.next, s.freeAt = 0, s.missingFrom(c, 0), min(s.freeAt, s.pieceAt)
	}
}

// missingFrom returns the next piece that has neither come nor is on its way. Honest relays all serve the same bytes, so the claims of
// one long update share their pieces, until a mixture of them has turned out false.
func (s *Search) missingFrom(c *claim, next int) int {
	shared := func(other *claim) bool {
		return other.isLike(c) && (other.pieces[next] != nil || len(c.came) == 0 && c.round == 0 && slices.Contains(other.out, next))
	}
	shares := c.size > longUpdate && !c.doubted && s.spoilt != c.rank
	for next < len(c.pieces) && (c.pieces[next] != nil || slices.Contains(c.out, next) || shares && slices.ContainsFunc(s.claims, shared)) {
		next++
	}
	return next
}

func (c *claim) isLike(other *claim) bool { return c.size == other.size && c.piece == other.piece }
