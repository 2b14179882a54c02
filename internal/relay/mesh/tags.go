package mesh

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A receipt has room for only 31 bits of each pair of incarnations, so a peer that has lost its disk may come
// back with a tag that is on its old receipts. This relay still has its disk, and so it is the one that remembers.

// mostTags is more restarts of two relays than a sender keeps a lone receipt for.
const mostTags = 64

// usedTags are the last that this relay has shared with one peer, the oldest first.
type usedTags []usedTag

type usedTag struct {
	tag uint32
	run wire.RunID // the peer's
}

func (u *usedTags) Code(c *wire.Coder) {
	wire.List(c, (*[]usedTag)(u), mostTags, func(v *usedTag, c *wire.Coder) {
		tag := int(v.tag)
		wire.Int(c, &tag, wire.MaxIncarnation)
		v.tag = uint32(tag)
		c.Fixed(v.run[:])
	})
}

// meet notes a peer's run, and whether an earlier one has had its tag.
func (m *Mesh) meet(p *Peer, f *wire.Incarnation) {
	key := p.Key()
	row, this := record.Key(node.TagTable, key[:]), usedTag{proof.Stamp(m.incarnation.Number, f.Number), f.Run}
	var used usedTags
	record.Get(m.node.Store, row, &used)
	p.incarnation, p.release = f.Number, f.Release
	p.reusesTag = slices.ContainsFunc(used, func(old usedTag) bool { return old.tag == this.tag && old.run != this.run })
	if !slices.Contains(used, this) && !p.reusesTag {
		used = append(used[max(len(used)+1-mostTags, 0):], this)
		record.Put(m.node.Store, row, &used)
	}
}

// Stamps are what this relay's receipts say of its cellmates' incarnations (rule 7).
func (m *Mesh) Stamps() (stamps proof.Stamps) {
	for i := range stamps {
		mate := m.cells[m.node.Cell()][(m.node.Seat()+1+i)%3]
		stamps[i] = proof.Stamp(m.incarnation.Number, mate.incarnation)
		if mate.reusesTag || stamps[i] == 0 { // devices of 3.0.0 let a zero agree with any
			// No pair of incarnations gives this, and nor does the cellmate's own refusal.
			stamps[i] = wire.MaxIncarnation + 1 + uint32(i)
		}
	}
	return stamps
}
