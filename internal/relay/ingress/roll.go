package ingress

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Each request costs every relay a tag, so a device may make only so many.
const (
	rollEvery = 8 * time.Second
	rollBurst = 3
)

// rolling is a session's part in the roll.
type rolling struct {
	rolls      pace.Ration
	awaitsRoll bool
	untimed    [2]byte               // the last freshness request that was in no hurry
	heldProofs *wire.FreshnessProofs // its answer
}

func (s *session) enterRollRequest(f *wire.RollRequest) {
	if s.rolls.Take(s.in.node.Host.Now(), rollEvery, rollBurst) && s.in.roll.Ask(s.card.Key, f, s.passRoll) {
		s.awaitsRoll = true
		if f.Proving { // it is the device's keep-alive
			s.beat()
		}
	}
}

func (s *session) passRoll(f *wire.Roll) {
	s.Tell(f)
	if s.heldProofs != nil {
		s.Tell(s.heldProofs)
	}
	s.awaitsRoll, s.heldProofs = false, nil
}

// holdForRoll keeps a routine proof for the roll that was asked for with it. A packet of its own would
// cost an idle device half a megabyte a day.
func (s *session) holdForRoll(f *wire.FreshnessProofs) (held bool) {
	if !s.awaitsRoll || s.heldProofs != nil || f.Request != s.untimed {
		return false
	}
	s.heldProofs = f
	return true
}
