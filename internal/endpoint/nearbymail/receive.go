package nearbymail

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Each of a member's letters may cost two signatures and a write. Past a burst they wait for their turn, which slows an
// honest sender down. One that does not keep to its window is hung up on.
const (
	frameEvery = 5 * time.Millisecond
	frameBurst = 256
)

// receiving is what the member has brought, and has no answer to yet.
type receiving struct {
	way        *inbox.Carrier
	unanswered []wire.Ref
	line       []wire.Frame // that wait for the ration
	nextTake   host.Alarm
	checked    bool // its card has been learnt
}

// receive takes only what the member says of its own mail.
func (s *session) receive(frame wire.Frame) {
	c, own := s.member.Holder(), true
	switch f := frame.(type) {
	case *wire.Deliver:
		own = f.Letter.From == c.Name && f.Letter.FromKey == c.KeyID() && f.Letter.Form != wire.Converted
		f.Card, f.Behind = nil, false
		s.unanswered = append(s.unanswered, letter.RefOf(&f.Letter))
	case *wire.Alarm:
		own, f.Card = f.Letter.From == c.Name && f.Letter.FromKey == c.KeyID(), nil
	case *wire.ClaimNotice:
		own = f.From == c.Name && f.Sender == c.Key && f.Ack == nil
	case *wire.Shown:
		own = len(f.Answers) == 1 && f.Answers[0].From == c.Name
	}
	// A second sealing may cross the ack of the first, hence twice the window.
	if !own || len(s.unanswered) > 2*lettersAtOnce || len(s.line) > 4*lettersAtOnce+claimsAtOnce {
		s.member.Close()
		return
	}
	s.line = append(s.line, frame)
	s.take()
}

func (s *session) take() {
	if !s.checked {
		s.checked = true
		s.Cards.Check(s.member.Holder())
	}
	if holder := s.Cards.Usable(s.name); holder == nil || holder.Standing(s.env.Roster()) != card.Active {
		s.member.Close() // relays would refuse its mail too
	}
	for len(s.line) > 0 && !s.member.Closed() && s.member.Vetted(timers.CardRecheck) {
		if !s.ration.frames.Take(s.env.Now(), frameEvery, frameBurst) {
			s.nextTake.NoLater(s.env.Host, s.env.Now()+8*frameEvery, s.take)
			break
		}
		frame := s.line[0]
		s.line = pace.Shift(s.line)
		if notice, isNotice := frame.(*wire.ClaimNotice); isNotice {
			s.noteOffer(notice)
		}
		s.Inbox.Received(s.way, frame)
	}
	s.fetchSoon(0)
}

// reply passes on what the inbox says of the member's mail.
func (s *session) reply(frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Acknowledge:
		s.unanswered = slices.DeleteFunc(s.unanswered, answeredBy(&f.Answer))
		s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.claim == f.Answer.Ref.ID })
		s.member.Send(&wire.Delivered{Answer: f.Answer})
	case *wire.Want:
		s.unanswered = slices.DeleteFunc(s.unanswered, func(ref wire.Ref) bool { return slices.Contains(f.Refs, ref) })
		s.member.Send(f)
	case *wire.Postpone:
		s.member.Send(f)
		s.env.Host.After(0, s.Changed)
	case *wire.Dispute:
		s.member.Close()
	}
	s.fetchSoon(0)
}
