package ingress

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// A device can't tell by itself that its store went back. Its owners show it answers of its own, and one with a
// serial that the store never used is the proof.

// A greeting is what a session's device has said of its store.
type greeting struct {
	*wire.Greeting
	answered bool
	empty    []wire.Leap // those in which this relay has found no answer so far
	lateAcks pace.Ration
}

// greet takes the greeting of a Hello, which may have none.
func (s *session) greet(g *wire.Greeting) {
	if g == nil {
		return
	}
	s.greeting = greeting{Greeting: g}
	if s.in.owner.Serving(s.card.Name) {
		s.answerGreeting()
	}
}

// answerGreeting goes before any mail, once the relay can speak for the mailbox. A device forgets a leap that all its
// owners have cleared, so a relay that may yet be given older answers clears none. The next greeting asks again.
func (s *session) answerGreeting() {
	g, mail, to := &s.greeting, s.in.mail, s.address()
	if g.Greeting == nil || g.answered {
		return
	}
	shown := &wire.Shown{Replaces: s.in.cards.Device(s.card).Key != wire.KeyID{} || mail.HasAnswersOfOthers(to)}
	newest, recall := mail.Newest(to), g.Recall
	if newest != nil && newest.Serial > g.Serial {
		shown.Answers = append(shown.Answers, *newest)
	}
	for _, leap := range g.Leaps {
		var inside *wire.Answer
		if newest != nil && newest.Serial >= leap.First {
			inside = mail.Within(to, leap)
		}
		if inside == nil {
			g.empty = append(g.empty, leap)
		} else {
			// The device is about to find that it went back, and its later mail must not come before what it will then recall.
			shown.Answers, recall = append(shown.Answers, *inside), max(recall, leap.Last)
		}
	}
	if len(shown.Answers) > 0 || g.Recall != 0 { // a store that restore has made knows already
		mail.NoteForked(to)
	}
	if s.in.owner.HasAllAnswers() {
		shown.Cleared = g.empty
	}
	g.answered = true
	s.contact.Send(shown)
	if shown.Replaces && mail.HasLostMail(to.Name) { // some may have come while its link was down
		s.tellOfStranded()
	}
	mail.Recall(to, recall, func() { s.in.reviewSessions(to.Name) })
}

// lateAnswers watches for answers that come only after a greeting, as they do to a relay that is being filled.
type lateAnswers struct {
	mailbox.NoObserver
	in *Ingress
}

// AnswerChanged shows a device the first answer that comes from inside a leap in which this relay had found none. One that
// knows that it went back is also shown a lost store's acks as their senders hand them in. Its next survey finds any that are too many.
func (o lateAnswers) AnswerChanged(k mailbox.Kept) {
	for _, s := range o.in.sessions[k.Answer.To] {
		g := &s.greeting
		at := slices.IndexFunc(g.empty, func(leap wire.Leap) bool { return leap.Has(k.Answer.Serial) })
		switch {
		case s.key != k.Answer.ToKey:
			continue
		case at >= 0:
			g.empty = slices.Concat(g.empty[:at], g.empty[at+1:])
			o.in.mail.NoteForked(s.address())
		case !g.isLateAck(&k.Answer) || !o.in.owner.HasAllAnswers() || !g.lateAcks.Take(o.in.node.Host.Now(), time.Second, wire.MaxSenders):
			continue
		}
		s.contact.Send(&wire.Shown{Answers: []wire.Answer{k.Answer}})
	}
}

func (g *greeting) isLateAck(a *wire.Answer) bool {
	return g.answered && a.Kind == wire.Acked && !a.Ref.ID.IsMark() && a.Serial <= g.Recall
}
