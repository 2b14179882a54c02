package ingress

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// Lookup gives a device or an operator a name's card.
func (in *Ingress) Lookup(c *mesh.Contact, f *wire.Lookup) {
	if s := sessionOn(c); s != nil {
		s.sender.Lookup(f)
	} else if c.Role() == mesh.Operator && in.cards.CanAnswer(f.Name, in.ready()) {
		c.Send(in.cards.Answer(f.Name))
	}
}

// enterLookup passes to the name's owners what this relay can't answer. If they can't either, the device
// hears nothing, and keeps its mail queued.
func (s *session) enterLookup(f *wire.Lookup) {
	in := s.in
	if in.cards.View(f.Name).Holder == nil {
		s.await(f.Name)
	}
	cell, asks := in.node.Roster().Home(f.Name), !in.cards.View(f.Name).Known()
	if asks && in.cards.CanAnswer(f.Name, in.ready()) {
		cell, asks = in.anotherCell()
	}
	if !asks {
		s.contact.Send(in.cards.Answer(f.Name))
		return
	}
	in.gathering.Put(lookupKey(s.ticket, f.Name), new(gather))
	s.fanOut(cell, f, false)
}

// anotherCell is for an owner that would deny a name, whose card may have reached other cells first. It reports
// whether one can be reached.
func (in *Ingress) anotherCell() (int, bool) {
	cells := len(in.node.Roster().Cells)
	first := in.node.Chance.IntN(cells)
	for i := range cells {
		cell := (first + i) % cells
		peers := in.mesh.Cell(cell)
		if cell != in.node.Cell() && !slices.ContainsFunc(peers[:], func(p *mesh.Peer) bool { return !p.Open() }) {
			return cell, true
		}
	}
	return 0, false
}

func lookupKey(ticket uint64, name string) gatherKey {
	sum := sha256.Sum256([]byte(name))
	return gatherKey{ticket: ticket, subject: wire.SegmentID(sum[:])}
}

// A restored sender that has only drafts offers a stand-in, which has no anchor. It then needs the card of each
// earlier phone whose ack it is shown (endpoint/send/drafts.go). Other senders do not allow for those bytes.

func draftsKey(ticket uint64, name string) gatherKey {
	key := lookupKey(ticket, name)
	key.seq = 1
	return key
}

func (s *session) noteDrafts(f *wire.OldOffer) {
	if f.Nonce != 0 && f.Token == (wire.Token{}) {
		s.in.gathering.Put(draftsKey(s.ticket, f.To), new(gather))
	}
}

func (s *session) withFormerCard(f *wire.OldDelivered) *wire.OldDelivered {
	if f.Opening == nil {
		return f
	}
	h := &f.Opening.Header
	if _, asked := s.in.gathering.Get(draftsKey(s.ticket, h.To)); !asked {
		return f
	}
	for _, c := range s.in.cards.View(h.To).Records() {
		if !c.Revoked && c.HasKey() && c.KeyID() == h.ToKey {
			return &wire.OldDelivered{Ack: f.Ack, Opening: &wire.Opening{Header: *h, Card: c.Bytes()}, Vouch: f.Vouch}
		}
	}
	return f
}
