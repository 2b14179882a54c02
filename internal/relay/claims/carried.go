package claims

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
)

// HeldFor lists the blobs that wait for a device, for the reply to its pouch. It sends a notice of each claim
// whose letter no longer waits, in case the claim's own ack was lost.
func (t *Table) HeldFor(to mailbox.Address, link *mesh.Contact) (blobs []wire.Blob) {
	const mostClaims = 1024
	all := t.byName.Of(to.Name)
	for _, c := range all[:min(len(all), mostClaims)] {
		if c.to() != to || c.state() != wire.ClaimHeld {
			continue
		}
		if c.message != waiting {
			t.sendNotice(link, c)
		}
		if !slices.Contains(blobs, c.Blob) {
			blobs = append(blobs, c.Blob)
		}
	}
	return blobs
}
