package owner

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// An entry relay shows a letter's receipts to the cellmates that will get its copies (ingress/shared.go). It may lie, so each owner
// attests its receipt to those.

// terms are what an upload asks of its receipt.
type terms struct {
	sole      bool
	copiedVia [3]bool
}

// termsOf attests nothing for a backlog's letter. If that was its entry relay's lie, its copy must come and say so.
func termsOf(f *wire.Upload) terms {
	if f.Backlog {
		return terms{sole: f.AsksSole}
	}
	return terms{f.AsksSole, f.CopiedVia}
}

// attest returns a tag for each of some seats of the entry relay's cell.
func (o *Owner) attest(entry node.Origin, seats [3]bool, device roster.Key, f *wire.Receipts) (tags wire.Tags) {
	if seats == [3]bool{} {
		return tags
	}
	cell, isSeated := o.node.Cell(), o.node.Seated()
	if entry.Entry != nil {
		cell, _, isSeated = o.node.Roster().Find(entry.Entry.Peer())
	}
	for seat := 0; seat < len(seats) && isSeated; seat++ {
		if pair := o.pairs.With(o.node.Roster().Cells[cell].Relays[seat].Key); seats[seat] && pair != nil {
			tags[seat] = pair.Attest(device, f.Ref, f.Vouches[0])
		}
	}
	return tags
}

// AreAttested reports whether each of some receipts comes from its owner in a cell, under this relay's roster.
func (o *Owner) AreAttested(cell int, device roster.Key, f *wire.Receipts) bool {
	for _, v := range f.Vouches {
		pair := o.pairs.With(o.node.Roster().Cells[cell].Relays[v.Seat].Key)
		if v.Version != o.node.Version() || pair == nil || !pair.CheckAttest(device, f.Ref, v, f.Attests[v.Seat]) {
			return false
		}
	}
	return true
}
