package ingress

import (
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// A gatherKey names one session's letter, freshness request or look-up.
type gatherKey struct {
	ticket  uint64
	subject [16]byte
}

// letterKey has the id and not the digest, which spares the entry relay a hash of the letter.
func letterKey(ticket uint64, id wire.ID) gatherKey { return gatherKey{ticket, id} }

// A gather holds a request's first answer until the second comes, so that a thin link carries one
// frame and not three.
type gather struct {
	from  *mesh.Peer
	first []wire.Vouch

	copiedVia [3]bool   // of a letter; see shared.go
	attests   wire.Tags // that came with the first

	asking    *asking // nil unless it is a look-up
	unadopted bool    // an answer to that has said so, which the next must not hide
}

// Enter implements admit.Device. A device speaks only for the mail of its own name.
func (s *session) Enter(request wire.Frame) {
	roster, name := s.in.node.Roster(), s.card.Name
	switch f := request.(type) {
	case *wire.Upload:
		s.enterUpload(f)
	case *wire.Offer:
		s.enterOffer(f)
	case *wire.OfferClaim:
		f.Card = s.card.Bytes()
		s.fanOut(roster.Home(f.Claim.Route.To), f, true)
	case *wire.Ask:
		if f.From == name {
			s.fanOut(roster.Home(f.To), f, true)
		}
	case *wire.ReadersRequest:
		s.fanOut(roster.Home(f.Name), f, true)
	case *wire.SlotsRequest:
		s.enterSlotsRequest(f)
	case *wire.Dispute:
		if f.From == name {
			s.fanOut(roster.Home(f.To), f, true)
		}
	case *wire.Lookup:
		s.enterLookup(f)
	}
}

// enterUpload adds the sender's card only to its first upload to a cell, and to one that it tries again. An owner keeps the card.
func (s *session) enterUpload(f *wire.Upload) {
	cell := s.in.node.Roster().Home(f.Letter.To)
	if s.in.node.Overloaded() && s.showAnswers(&f.Letter.Route, letter.RefOf(&f.Letter)) {
		return
	}
	f.Card, f.Vouched, s.inBacklog = nil, false, f.Backlog
	if f.Copy && !f.All && s.answerCopy(cell, f) {
		return
	}
	_, bundled := s.findBundled(f.Letter.ID)
	if !f.All && !bundled {
		s.in.gathering.Put(letterKey(s.ticket, f.Letter.ID), &gather{copiedVia: f.CopiedVia})
	}
	if s.owesCard(cell) || f.All {
		f.Card = s.card.Bytes()
	}
	s.fanOut(cell, f, f.All || bundled)
}

func (s *session) enterOffer(f *wire.Offer) {
	s.inBacklog = false
	if f.Route.From != s.card.Name || (s.in.node.Overloaded() && s.showAnswers(&f.Route, f.Refs...)) {
		return
	}
	s.fanOut(s.in.node.Roster().Home(f.Route.To), f, true)
}

// showAnswers ends a request here, if this relay owns its letters and has the answers to all. In an overload most
// retries wait in line until their letters are delivered, and each would otherwise cost the cell as much again.
func (s *session) showAnswers(route *wire.Route, refs ...wire.Ref) (shown bool) {
	if route.From != s.card.Name {
		return false
	}
	answers := s.in.owner.PresentAnswers(route, refs)
	for _, a := range answers {
		s.in.owner.Reply(node.Origin{Ticket: s.ticket << 1}, &wire.Delivered{Answer: a})
	}
	return answers != nil
}

// fanOut passes a request to the three relays of a cell. With all, each answer is passed back as
// it comes.
func (s *session) fanOut(cell int, frame wire.Frame, all bool) {
	forward := s.forwardOf(frame, all)
	for _, p := range s.in.mesh.Cell(cell) {
		s.forwardTo(p, forward)
	}
	if cell == s.in.node.Cell() {
		s.in.owner.Serve(node.Origin{Ticket: forward.Ticket}, forward.Device, frame)
	}
}

func (s *session) forwardOf(frame wire.Frame, all bool) *wire.Forward {
	forward := &wire.Forward{Ticket: s.ticket << 1, Device: s.card.Key, Frame: frame}
	if all {
		forward.Ticket |= 1
	}
	return forward
}

// forwardTo lets a request wait for others that go the same way, if it needs no hurry. It does nothing for nil, this relay's own seat.
func (s *session) forwardTo(p *mesh.Peer, forward *wire.Forward) {
	if p == nil || p.Swamped() {
		return
	}
	s.expect(p, forward.Frame)
	if f, ok := forward.Frame.(*wire.FreshnessRequest); ok && f.Untimed {
		p.SendSoon(forward)
	} else if f, ok := forward.Frame.(*wire.Upload); ok && f.Backlog {
		p.SendPaced(forward, wire.BacklogGap)
	} else {
		p.Send(forward)
	}
}

// returnBacklog is the most that other relays may queue on a device's link. Without it one of
// them could fill the link until it is closed.
const returnBacklog = 256 << 10

func (s *session) congested() bool {
	allowed := returnBacklog
	if s.feed != nil {
		allowed += s.feed.Flying()
	}
	return s.contact.Link().Backlog() > allowed
}

// PassBack takes an answer for one of this relay's devices. From is nil for the relay's own.
func (in *Ingress) PassBack(from *mesh.Peer, ticket uint64, frame wire.Frame) {
	c, all := in.mesh.ByTicket(ticket>>1), ticket&1 != 0
	if c == nil {
		return
	}
	s := sessionOn(c)
	if s == nil || s.congested() || from != nil && !s.expected(from, frame) {
		return
	}
	pass := true
	switch f := frame.(type) {
	case *wire.Receipts:
		attests := f.Attests
		f.Attests = wire.Tags{}
		pass = oneVouch(f.Vouches) && !s.foldReceipt(from, f) && (all || s.pairReceipts(from, f, attests))
	case *wire.FreshnessProofs:
		pass = oneVouch(f.Vouches) && (all || in.pairUp(freshnessKey(s.ticket, f.Request), from, &f.Vouches)) && !s.holdForRoll(f)
	case *wire.Unknown:
		key := lookupKey(s.ticket, f.Name)
		if g, ok := in.gathering.Get(key); ok && g.asking != nil {
			g.asking.takeDenial()
			g.unadopted = g.unadopted || f.Unadopted
			frame = &wire.Unknown{Name: f.Name, Unadopted: g.unadopted}
		}
		pass = in.pairUp(key, from, &[]wire.Vouch{{}})
		if pass {
			s.awaitLazily(f.Name)
		}
		if in.cards.View(f.Name).Known() {
			frame = in.cards.Answer(f.Name) // it has come meanwhile
		}
	case *wire.Cards:
		pass = in.cards.CheckAnswer(f) && s.isNews(from, f)
		if pass {
			s.payForRecords(from, f)
			s.await(string(card.NameIn(f.Cards[0])))
		}
	case *wire.Want:
		s.sendAnswers() // or it would overtake them
		pass = len(f.Vouches) == 0 || oneVouch(f.Vouches)
	case *wire.Delivered:
		pass = s.isFirst(&f.Answer) && !s.foldAck(&f.Answer)
	case *wire.Readers:
		pass = oneVouch([]wire.Vouch{f.Vouch}) && len(f.Bits) <= wire.MostShared/8
	case *wire.Slots:
		pass = oneVouch(f.Vouches) && (all || s.agreesOnSlots(from, f))
	case *wire.Reply:
		pass = in.isPlain(f)
	case *wire.Passing:
		pass = s.returnPassing(from, f)
	case *wire.Syncing:
		_, bundled := s.findBundled(f.Ref.ID) // a word for each of those would fill the link
		f.Ticket, pass = 0, !bundled
	case *wire.Rejected, *wire.ClaimStatus:
	default:
		pass = false
	}
	if pass {
		s.answer(frame)
	}
}

// answer gathers the answers to a backlog, which come from many cells at different times.
func (s *session) answer(frame wire.Frame) {
	wait := time.Duration(0)
	switch f := frame.(type) {
	case *wire.Receipts:
		wait = wire.BacklogAnswers
	case *wire.Delivered:
		wait = timers.LateAnswer
		if s.in.gathering.Has(letterKey(s.ticket, f.Answer.Ref.ID)) { // it stands in for the receipts
			wait = wire.BacklogAnswers
		}
	}
	if s.inBacklog && wait > 0 {
		s.contact.SendWithin(s.in.node.Host, frame, wait)
	} else {
		s.contact.Send(frame)
	}
}

func oneVouch(vouches []wire.Vouch) bool {
	return len(vouches) == 1 && len(vouches[0].Proof) <= len(wire.Signature{})
}

// pairUp reports whether these vouches are a request's second answer, and then adds the first to them.
func (in *Ingress) pairUp(key gatherKey, from *mesh.Peer, vouches *[]wire.Vouch) bool {
	g, ok := in.gathering.Get(key)
	switch {
	case !ok:
		return false
	case g.first == nil:
		g.from, g.first = from, *vouches
		return false
	case g.from == from:
		return false
	}
	in.gathering.Delete(key)
	*vouches = append(g.first, *vouches...)
	return true
}
