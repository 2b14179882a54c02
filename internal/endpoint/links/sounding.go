package links

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/protocol/lists"
)

// One relay cannot show that no mail waits: it may have missed a letter, or lie. So once the lead has no more, each standby is
// sounded. It is told to lead, which makes it push whatever it holds, until it has answered a check behind that.

// A sounding is one such round.
type sounding struct {
	set      *Set
	lead     *Path
	askLead  func() (over, answered bool)
	asked    map[*Path]bool
	secondAt time.Duration // when the first standby answered
}

// AskOwners is askLead for the word of two home relays, and of the third unless that is out of reach or late. The result must be
// called until it is over, since it also takes the next step.
func (l *Set) AskOwners() func() (over, answered bool) {
	s := &sounding{set: l, lead: l.mailLead(), askLead: l.askLead(), asked: make(map[*Path]bool)}
	return s.goOn
}

func (s *sounding) goOn() (over, answered bool) {
	if over, answered = s.askLead(); !answered {
		return over, false
	}
	l, awaited := s.set, false
	now := l.env.Now()
	for _, owner := range l.env.Home().Relays {
		p := lists.Find(l.ranked, func(p *Path) bool { return p.AtHome() && p.Ready() && p.relay.Key == owner.Key })
		switch {
		case owner.Key == s.lead.relay.Key:
		case p == nil:
			awaited = awaited || !l.Unreachable(owner.Key)
		case s.asked[p] && !p.sounded:
			s.secondAt = cmp.Or(s.secondAt, now)
		case !s.asked[p] && p.checkedAt == 0 && p.hasBegun(): // an earlier check's answer would come ahead of the mail
			s.asked[p], p.sounded, awaited = true, true, true
			l.TellPreference()
			p.ask()
		default:
			awaited = true
		}
	}
	if s.secondAt == 0 {
		return !awaited, false
	}
	const tripsToLink = 4 // the third may still be dialling
	over = !awaited || now >= s.secondAt+toBegin+tripsToLink*l.budget.RetryTimeout()
	return over, over
}

// endSounding follows the answer to a check.
func (p *Path) endSounding() {
	if p.sounded {
		p.sounded = false
		p.set.TellPreference()
	}
}
