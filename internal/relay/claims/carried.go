package claims

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

func (c *claim) heardFrom(origin node.Origin) {
	if origin.IsCarried() {
		c.pouch = &origin
	} else {
		c.origin = &origin
	}
}

// HeldFor lists the blobs that wait for a device, for the reply to its pouch. Those of each sender's first waiting letter
// that has any come apart, since one may be its body, and hold up the rest. It sends a notice of each claim
// whose letter no longer waits, in case the claim's own ack was lost.
func (t *Table) HeldFor(to mailbox.Address, link *mesh.Contact) (first, others []wire.Blob) {
	const mostClaims = 1024
	all := t.byName.Of(to.Name)
	held := slices.DeleteFunc(slices.Clone(all[:min(len(all), mostClaims)]), func(c *claim) bool {
		return c.to() != to || c.state() != wire.ClaimHeld || c.message == unopened
	})
	slices.SortStableFunc(held, func(a, b *claim) int { return cmp.Compare(a.Date, b.Date) })
	heads := make(map[string]wire.ID)
	for _, c := range held {
		if _, found := heads[c.Route.From]; c.message != waiting {
			t.sendNotice(link, c)
		} else if !found {
			heads[c.Route.From] = c.Message
		}
		if heads[c.Route.From] == c.Message {
			first = append(first, c.Blob)
		} else {
			others = append(others, c.Blob)
		}
	}
	return first, others
}
