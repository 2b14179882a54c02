package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// A relay whose roster was false is shunned. One whose roster just did not come may be honest, and the link at fault. So it is asked
// again in each of P3's minutes, and its claim gets another chance. Those chances have a share of the link, since they may all be in
// vain, and the device's paths and mail need the rest.
type chances struct {
	retriedAt time.Duration // when such a relay was last asked
	paidUntil time.Duration
}

// leastChanceRate, a fifth of the thinnest link, is what is left of the share once the relays have failed many times.
const leastChanceRate = pace.LeastRate / 5

func (t *target) getsChances() bool { return t.falseClaims > 0 && !t.refuted }

// nextRetry spreads the questions, so that a chance is taken soon after the link has room for it.
func (s *sweep) nextRetry() (next visit) {
	if s.blocksDatagrams() {
		return visit{}
	}
	relays := 0
	for _, t := range s.targets {
		if t.getsChances() && !s.probes.Pending(t.relay.Key) {
			if relays++; next.target == nil || t.askedAt < next.askedAt {
				next.target = t
			}
		}
	}
	if next.target != nil {
		next.by = min(next.askedAt+timers.LaterPass, max(s.retriedAt, next.askedAt)+timers.LaterPass/time.Duration(relays))
	}
	return next
}

// trust says whether a relay's claim is fetched now, and whether it is on trial.
func (s *sweep) trust(relay roster.Relay) (fetch, doubted bool) {
	t := s.byKey[relay.Key]
	if t == nil || !t.getsChances() {
		return true, false
	}
	return s.env.Now() >= s.paidUntil, true
}

// fetched charges a chance to its share.
func (s *sweep) fetched(relay roster.Relay, bytes int) {
	if t := s.byKey[relay.Key]; t != nil && t.getsChances() {
		rate := max(s.links.Budget().SweepRate()/5>>(2*min(t.falseClaims-1, 16)), leastChanceRate)
		s.paidUntil = max(s.paidUntil, s.env.Now()) + pace.Transfer(bytes, rate)
	}
}
