package probe

import (
	"slices"
	"time"
)

// A thin link needs minutes for the claims of a whole network, if no piece comes. They must neither keep the link for that long,
// nor hide a roster that has been published since they were made.

const (
	// claimLife is how long a claim is kept while no relay brings a piece.
	claimLife = 40 * time.Second
	// oldClaim is the age from which one relay's word may have the others asked again. A liar thus costs a new claim nothing.
	oldClaim = 15 * time.Second
	// doubtedRounds is how often a relay that has brought nothing before is asked for its first piece.
	doubtedRounds = 2
)

// endDrought gives up the claims that have had their life.
func (s *Search) endDrought() {
	now := s.Host.Now()
	for _, c := range slices.Clone(s.claims) {
		if now > max(c.askedAt, s.pieceAt, s.heldUntil(c))+claimLife {
			s.drop(c)
			s.Learnt(c.relay, Unbrought, c.askedAt)
		}
	}
}

// renewLike follows a piece of another update than the one that its relay had claimed. It has had another roster since, and
// so most likely have those that claimed the same. Each is asked again once.
func (s *Search) renewLike(changed *claim) {
	if !slices.Contains(s.claims, changed) {
		return
	}
	s.claims = slices.DeleteFunc(s.claims, func(c *claim) bool {
		stale := !c.renewed && c.size == changed.size && (c == changed || s.Host.Now() > c.askedAt+oldClaim)
		if stale {
			s.questions = append(s.questions, question{relay: c.relay, try: c.try, renewed: true})
		}
		return stale
	})
	s.flush()
}

// onTrial reports whether a relay that has brought nothing before has yet to bring its first piece. It is asked for no other until then.
func (c *claim) onTrial() bool { return c.doubted && c.pieces[0] == nil }
