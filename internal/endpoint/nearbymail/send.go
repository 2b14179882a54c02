package nearbymail

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A sender has at most so many letters and claims unanswered on a link. The last claims are kept for texts, which later mail waits for.
const lettersAtOnce, claimsAtOnce, claimsForTexts = 64, 1024, 2 * 64

// sending is what this device has given the member, and has no answer to yet.
type sending struct {
	given    []wire.Ref
	alarmed  uint64 // the last position in the outbox whose alarm it has been given
	claims   map[wire.ID]wire.Blob
	parked   map[wire.ID]bool // those of the claims that the member keeps apart, so that they take no place
	nextSend host.Alarm
}

func (s *session) sendSoon() { s.nextSend.NoLater(s.env.Host, s.env.Now(), s.send) }

// maySend adds to the clocks what relays would ask of a sender: that its enroller is still active.
func (s *session) maySend() bool {
	return s.member.MayCarry() && s.Cards.Own().Standing(s.env.Roster()) == card.Active
}

// send is the only place from which letters go to a member.
func (s *session) send() {
	if !s.member.TakesMail() || !s.Outbox.HasMailFor(s.name) {
		return
	}
	s.Cards.Check(s.member.Holder())
	if !s.maySend() {
		s.Changed()
		return
	}
	if !s.member.Vetted(s.recheckAfter()) {
		return
	}
	if s.Outbox.AwaitsMarks(s.name) {
		s.nextSend.NoLater(s.env.Host, s.env.Now()+timers.HoldLook, s.send)
		return
	}
	s.Outbox.SealToCarry(s.name, 2*lettersAtOnce)
	s.alarmed = s.Outbox.CarryAlarms(s.name, s.alarmed, func(f *wire.Alarm) { s.member.Send(f) })
	if len(s.given) < lettersAtOnce {
		s.Outbox.Carry(s.name, func(ref wire.Ref) bool { return slices.Contains(s.given, ref) }, s.give)
	}
	s.offerFiles()
}

// recheckAfter is long while the member has been given every letter, since a file that it has put off keeps the link open for days.
func (s *session) recheckAfter() time.Duration {
	if s.Outbox.LettersFor(s.name) > len(s.given) && len(s.given) < lettersAtOnce {
		return timers.CardRecheck
	}
	return timers.MemberRecheck
}

// give shows the ack of the letter before, if that is no longer among the given. A store that has gone back finds that out by it.
func (s *session) give(f *wire.Upload) bool {
	if len(s.given) == lettersAtOnce {
		return false
	}
	if f.Before != nil {
		s.member.Send(&wire.Shown{Answers: []wire.Answer{*f.Before}})
	}
	s.given = append(s.given, letter.RefOf(&f.Letter))
	s.member.Send(&wire.Deliver{Letter: f.Letter, Acked: f.Former != nil})
	return true
}

func (s *session) offerFiles() {
	own := roster.KeyOf(s.env.Identity.Key)
	for _, open := range s.Outbox.Claims(s.name) {
		c := &open.Claim
		id := letter.ClaimID(own, c.Message, c.Blob)
		places := claimsAtOnce + len(s.parked) - len(s.claims)
		if !open.Body {
			places -= claimsForTexts
		}
		if _, offered := s.claims[id]; offered || places <= 0 {
			continue
		}
		if s.claims == nil {
			s.claims, s.parked = make(map[wire.ID]wire.Blob), make(map[wire.ID]bool)
		}
		s.claims[id] = c.Blob
		s.member.Send(&wire.ClaimNotice{From: c.Route.From, Sender: own, Message: c.Message, Blob: c.Blob})
	}
}

// answeredBy returns a test of whether an answer ends the letter with a ref.
func answeredBy(a *wire.Answer) func(wire.Ref) bool {
	return func(ref wire.Ref) bool { return ref == a.Ref || (a.Kind == wire.Acked && ref.ID == a.Ref.ID) }
}

func (s *session) takeAnswer(a *wire.Answer) {
	s.given = slices.DeleteFunc(s.given, answeredBy(a))
	delete(s.claims, a.Ref.ID)
	delete(s.parked, a.Ref.ID)
	if a.To != s.name || !s.Outbox.TakeCarried(a, false) {
		s.member.Close()
		return
	}
	// An answer that the outbox ignores frees a place too. The pause keeps a liar from having one letter sent without end.
	s.nextSend.NoLater(s.env.Host, s.env.Now()+time.Second, s.send)
}

// takeWant follows letters for which the member had no room.
func (s *session) takeWant(f *wire.Want) {
	s.given = slices.DeleteFunc(s.given, func(ref wire.Ref) bool { return slices.Contains(f.Refs, ref) })
	s.nextSend.NoLater(s.env.Host, s.env.Now()+time.Second, s.send)
}

func (s *session) takePostpone(f *wire.Postpone) {
	for _, ref := range f.Refs {
		if _, isClaim := s.claims[ref.ID]; isClaim {
			s.parked[ref.ID] = true
			s.nextSend.NoLater(s.env.Host, s.env.Now()+time.Second, s.send)
		}
		if slices.Contains(s.given, ref) {
			s.Outbox.Note(ref.ID, report.Whereabouts{Place: report.WithNeighbour, Since: s.env.Host.Clock().Wall})
		}
	}
}
