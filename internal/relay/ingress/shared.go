package ingress

import (
	"time"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// A text's copy leaves its device before the first way can have answered (rule 17), but mostly reaches its entry relay after two
// owners have. So the first entry relay shares their receipts with that cellmate, which answers the copy with them, and passes it
// only to the third owner. The owners attest the receipts, so a liar can keep a copy from no owner that lacks the letter.

// rememberedShares is some seconds of a busy cell's.
const rememberedShares = 1 << 11

// A share is two receipts that a cellmate has shown. They are checked only if the copy comes.
type share struct {
	at       time.Duration
	receipts *wire.Receipts
}

// pairReceipts is pairUp for a receipt, and shares the pair.
func (s *session) pairReceipts(from *mesh.Peer, f *wire.Receipts, attests wire.Tags) bool {
	in, key := s.in, letterKey(s.ticket, f.Ref.ID)
	g, _ := in.gathering.Get(key)
	if g != nil && g.first == nil {
		g.attests = attests
	}
	if !in.pairUp(key, from, &f.Vouches) {
		return false
	}
	if !in.node.Seated() || in.node.CellOverloaded() { // its cellmates then drop copies
		return true
	}
	for seat := range attests {
		mate, none := in.mesh.Cell(in.node.Cell())[seat], wire.Tag{}
		if g.copiedVia[seat] && mate != nil && g.attests[seat] != none && attests[seat] != none {
			shared := &wire.Receipts{Ref: f.Ref, Vouches: f.Vouches}
			shared.Attests[f.Vouches[0].Seat], shared.Attests[f.Vouches[1].Seat] = g.attests[seat], attests[seat]
			mate.Send(&wire.Forward{Device: s.card.Key, Frame: shared})
		}
	}
	return true
}

// TakeShare takes the receipts that another relay shares.
func (in *Ingress) TakeShare(f *wire.Receipts) {
	if v := f.Vouches; len(v) == 2 && v[0].Seat != v[1].Seat && oneVouch(v[:1]) && oneVouch(v[1:]) {
		in.shares.Put(f.Ref.ID, share{in.node.Host.Now(), f})
	}
}

// answerCopy reports whether it has answered a copy with shared receipts.
func (s *session) answerCopy(cell int, f *wire.Upload) bool {
	in := s.in
	shared, found := in.shares.Get(f.Letter.ID)
	if !found || in.node.Host.Now() > shared.at+timers.SharedReceipts || shared.receipts.Ref != letter.RefOf(&f.Letter) ||
		!in.owner.AreAttested(cell, s.card.Key, shared.receipts) {
		return false
	}
	vouches := shared.receipts.Vouches
	s.Tell(&wire.Receipts{Ref: shared.receipts.Ref, Vouches: vouches})
	f.Vouched, f.Card = true, s.card.Bytes()
	forward := s.forwardOf(f, false)
	if third := in.mesh.Cell(cell)[3-vouches[0].Seat-vouches[1].Seat]; third != nil {
		s.forwardTo(third, forward)
	} else {
		in.owner.Serve(node.Origin{Ticket: forward.Ticket}, forward.Device, f)
	}
	return true
}
