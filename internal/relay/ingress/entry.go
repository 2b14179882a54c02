package ingress

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// A gatherKey names one session's letter or, with seq 0, its freshness request or look-up.
type gatherKey struct {
	ticket  uint64
	subject wire.SegmentID
	seq     int
}

// A gather holds a request's first answer until the second comes, so that a thin link carries one
// frame and not three.
type gather struct {
	from  *mesh.Peer
	first []wire.Vouch

	unadopted bool // an answer to a lookup has said so, which the next must not hide
}

func (s *session) enterUpload(f *wire.OldUpload) {
	if !f.All {
		s.in.gathering.Put(gatherKey{s.ticket, f.Segment, f.Letter.Seq}, new(gather))
	}
	s.attachCard(f.Opening)
	s.fanOut(s.in.node.Roster().Home(f.To), f, f.All)
}

func (s *session) enterOffer(f *wire.OldOffer) {
	s.noteDrafts(f)
	s.attachCard(f.Opening)
	s.fanOut(s.in.node.Roster().Home(f.To), f, true)
}

func (s *session) enterClaim(f *wire.OldOfferClaim) {
	f.Card = s.card.Bytes()
	s.fanOut(s.in.node.Roster().Home(f.Claim.To), f, true)
}

func (s *session) attachCard(opening *wire.Opening) {
	if opening != nil {
		opening.Card = s.card.Bytes()
	}
}

// fanOut passes a request to the three relays of a cell. With all, each answer is passed back as
// it comes.
func (s *session) fanOut(cell int, frame wire.Frame, all bool) {
	forward := &wire.Forward{Ticket: s.ticket << 1, Device: s.card.Key, Frame: frame}
	if all {
		forward.Ticket |= 1
	}
	for _, p := range s.in.mesh.Cell(cell) {
		if p == nil {
			continue
		}
		s.expect(p, frame)
		if mayWait(frame) {
			p.SendSoon(forward)
		} else {
			p.Send(forward)
		}
	}
	if cell == s.in.node.Cell() {
		s.in.owner.Serve(node.Origin{Ticket: forward.Ticket}, forward.Device, frame)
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
	case *wire.OldReceipts:
		pass = oneVouch(f.Vouches) && (all || in.pairUp(gatherKey{s.ticket, f.Segment, f.Seq}, from, &f.Vouches))
	case *wire.FreshnessProofs:
		pass = oneVouch(f.Vouches) && (all || in.pairUp(freshnessKey(s.ticket, f.Request), from, &f.Vouches)) && !s.holdForRoll(f)
	case *wire.Unknown:
		key := lookupKey(s.ticket, f.Name)
		if g, ok := in.gathering.Get(key); ok {
			g.unadopted = g.unadopted || f.Unadopted
			frame = &wire.Unknown{Name: f.Name, Unadopted: g.unadopted}
		}
		pass = in.pairUp(key, from, &[]wire.Vouch{{}})
	case *wire.Cards:
		pass = in.cards.CheckAnswer(f) && s.isNews(f)
		if pass {
			s.payForRecords(from, f)
		}
	case *wire.OldWant:
		pass = len(f.Vouches) == 0 || oneVouch(f.Vouches)
	case *wire.ClaimAck:
		pass = s.isFirst(f)
	case *wire.OldDelivered:
		pass, frame = isPlain(f), s.withFormerCard(f)
	case *wire.Refusal, *wire.OldClaimStatus, *wire.Taken:
	default:
		pass = false
	}
	if pass {
		c.Send(frame)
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
