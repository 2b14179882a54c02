package ingress

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/legacy"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

func (s *session) address() mailbox.Address { return mailbox.Address{Name: s.card.Name, Key: s.key} }

// takeAnswer needs no tag or signature, since the link proves who speaks.
func (s *session) takeAnswer(f *wire.Acknowledge) {
	if f.Answer.To != s.card.Name || f.Answer.ToKey != s.key || !s.in.node.Owns(s.card.Name) {
		return
	}
	news := s.in.owner.RecipientAnswered(f)
	if !news && s.feed != nil {
		s.feed.AnsweredAgain()
	}
}

// TakeSpread takes an answer that another owner passes on. A relay that is behind with that owner's link gets the
// answers to its own notices first, so only this repeat can show that they were needless.
func (in *Ingress) TakeSpread(from *mesh.Contact, f *wire.Acknowledge) {
	if _, seat, _ := in.node.Roster().Find(from.Link().Peer()); !in.owner.TakeSpread(seat, f) {
		return
	}
	for _, s := range in.sessions[f.Answer.To] {
		if s.feed != nil {
			s.feed.AnsweredAgain()
		}
	}
}

// fromRecipient takes a request about the device's own mail, if this relay can speak for its mailbox.
func (s *session) fromRecipient(frame wire.Frame) {
	if !s.in.owner.Serving(s.card.Name) {
		return
	}
	switch f := frame.(type) {
	case *wire.Want:
		s.serveWant(f)
	case *wire.Postpone:
		if s.feed != nil {
			s.feed.Postpone(f.From, f.Refs)
		}
		if s.in.mail.HasRecalled(s.address()) { // its lost store may have refused a text that was given up
			s.showOwnAnswers(f.From, f.Refs)
		}
	case *wire.Ask:
		if s.in.owner.MayReply(s.card.Name) {
			s.serveAsk(f)
		}
	case *wire.WantLegacyAcks:
		s.contact.Send(legacy.ListNone(f))
	case *wire.Dispute:
		f.To, f.ToKey = s.card.Name, s.key
		s.in.owner.Settle(f)
	case *wire.Senders:
		s.serveSenders(f)
	case *wire.Leftovers:
		s.serveLeftovers(f)
	case *wire.WantCover:
		s.in.mail.SendCover(s.address(), f)
	}
}

// serveWant pushes the letters that wait, and shows the answers to the others. A copy of the device that is not
// being given the mail gets only the answers.
func (s *session) serveWant(f *wire.Want) {
	absent := f.Refs
	if s.feed != nil {
		absent = s.feed.Want(f.From, f.Refs)
	}
	s.showOwnAnswers(f.From, absent)
}

func (s *session) showOwnAnswers(from string, refs []wire.Ref) {
	var shown wire.Shown
	for _, ref := range refs {
		if kept := s.in.mail.AnswerTo(mailbox.Place{To: s.address(), From: from, Ref: ref}); kept != nil {
			shown.Answers = append(shown.Answers, kept.Answer)
		}
	}
	if len(shown.Answers) > 0 {
		s.contact.Send(&shown)
	}
}

// serveAsk adds the last lost ack of the name's mail, for a device that went back. That only tells it of a gap
// sooner, so the reply does not wait long for it. A device that has no replies takes its mail, repeats and all.
// The reply is made at once all the same, in the turn for which the device's link is charged.
func (s *session) serveAsk(f *wire.Ask) {
	reply, from := s.in.owner.ReplyToRecipient(s.address(), f), f.From
	if legacy.AsksForOldAcks(f, s.in.mail.Queue(s.address(), from)) {
		reply.Incomplete = true
	}
	if f.Lost == (wire.Leap{}) {
		s.replyFromDisk(reply)
		return
	}
	var patience host.Alarm
	send := func() { patience.Stop(); s.replyFromDisk(reply) }
	s.in.node.After(&patience, timers.SurveyWait, send)
	surveys := s.withSurvey(f.Lost, func(v *survey) {
		if !patience.IsSet() {
			return
		}
		if last := v.last[from]; last != nil {
			reply.Answers = append(reply.Answers, wire.KeptAnswer{Answer: *last})
		}
		send()
	})
	if !surveys {
		send()
	}
}

// replyFromDisk shows answers only once they are stored, since the device then ceases to give them.
func (s *session) replyFromDisk(reply *wire.Reply) {
	if len(reply.Answers) == 0 {
		s.contact.Send(reply)
		return
	}
	s.in.node.Store.Sync(func() { s.contact.Send(reply) })
}

// serveSenders tells a device whose mail it may have missed. That is rationed, since it sorts all of a
// mailbox's senders. The device asks again.
func (s *session) serveSenders(f *wire.Senders) {
	if !s.pages.Take(s.in.node.Host.Now(), timers.SendersPage, 4) {
		return
	}
	page := &wire.Senders{Stranded: f.Stranded, Lost: f.Lost, After: f.After, Partial: !s.in.owner.HasAllAnswers()}
	if !f.Stranded {
		s.withSurvey(f.Lost, func(v *survey) {
			page.Items, page.Partial = v.page(f.After), v.partial
			s.contact.Send(page)
		})
		return
	}
	s.toldOfStranded = false
	stranded := s.in.mail.Stranded(s.address(), f.After, wire.MaxSenders/2)
	page.Partial = page.Partial || s.in.mail.MayStrandMore(s.card.Name) || s.in.owner.MayGetOldMail(s.card.Name)
	page.Items = stranded[:min(len(stranded), wire.MaxSenders)]
	s.contact.Send(page)
}

// TellOfStranded follows mail for a name's lost phone. An owner cannot know that none will come, as from a burned relay that
// starts again, so it tells the present phone when some has. It may be called on nil, while the mail is being loaded.
func (in *Ingress) TellOfStranded(name string) {
	if in == nil {
		return
	}
	for _, s := range in.sessions[name] {
		s.tellOfStranded()
	}
}

func (s *session) tellOfStranded() {
	if !s.toldOfStranded && !s.carried && s.greeting.answered {
		s.toldOfStranded = true
		s.contact.Send(wire.MoreStranded())
	}
}

// serveLeftovers gives a page of a former phone's letters.
func (s *session) serveLeftovers(f *wire.Leftovers) {
	takeover := s.in.owner.LetterTakeover(s.card.Name)
	page := &wire.Leftovers{Key: f.Key, After: f.After, NotYet: takeover.UnderWay, Unsure: s.in.owner.MayGetOldMail(s.card.Name)}
	if !page.NotYet {
		s.in.mail.Leftovers(s.card.Name, page)
	}
	s.Tell(page)
}
