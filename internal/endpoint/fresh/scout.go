package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
)

// A search has no time to find out whether datagrams pass. So the first keep-alives on each network send one to a relay
// that is known to be there. Its silence counts only if the link has worked just afterwards.
type scouts struct {
	scouted, inVain int
	scoutedAt       time.Duration
}

func (s *sweep) scout(p *links.Path) {
	if s.env.Now() > s.scoutedAt+timers.SlowAnswer {
		s.scouted = s.inVain
	}
	if s.answeredAt == 0 && s.scouted < quickAsks {
		s.probes.Ask(p.Relay(), s.scouted)
		s.scouted, s.scoutedAt = s.scouted+1, s.env.Now()
	}
}

func (s *sweep) hearAfterScout(heardAt time.Duration) {
	if heardAt > s.scoutedAt+s.links.Budget().RoundTrip()/2 && heardAt < s.scoutedAt+timers.SlowAnswer {
		s.inVain = s.scouted
	}
}

func (s *sweep) blocksDatagrams() bool { return s.inVain >= blindAsks && s.answeredAt == 0 }

// onlyDialsPass reports whether the latest scout has had its time too.
func (s *sweep) onlyDialsPass() bool {
	return s.blocksDatagrams() && s.env.Now() > s.scoutedAt+s.answerWait() && !s.links.Behind() && !s.links.Silent()
}

func (s *sweep) needsRush() bool {
	return len(s.targets) > thinAsks || (s.blocksDatagrams() && len(s.targets)-3 > thinDials)
}

// dialsBlind reports whether a link that passes no datagrams has lost all its paths, and so may be any link by now.
// Its dials then allow for the longest. A large roster's relays could not bear that from a whole fleet.
func (s *sweep) dialsBlind() bool {
	return s.blocksDatagrams() && !s.links.Connected() && !s.links.Budget().Thin() && !s.vast()
}
