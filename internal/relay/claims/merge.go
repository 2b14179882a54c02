package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// These work on stores that are not loaded.

// MergeRow adds a claim of one store to another store of the same relay. It keeps the relay's word from either.
// Whether the file is whole is found out at the start.
func MergeRow(into, from host.Store, key, value []byte) {
	var ours, theirs row
	record.Read(value, &theirs)
	if !record.Get(into, key, &ours) || (theirs.promised() && !ours.promised()) {
		into.Put(key, value)
	}
	if theirs.promised() {
		mailbox.MergeCustody(into, from, mailbox.Address{Name: theirs.Route.To, Key: theirs.Route.ToKey})
	}
}

// Import writes a claim that the relay has held. A short one is one whose file had failed. The store must get the
// sender's card too. Importing a claim again changes nothing.
func Import(store host.Store, terms wire.Claim, sender roster.Key, short bool, offeredAt time.Time) {
	c := newClaim(&terms, sender)
	c.held, c.short, c.offeredAt = !short, short, offeredAt
	record.Put(store, rowKey(c.ref), &c.row)
}

// PromisedFiles lists the files for which a store's relay may have given a receipt.
func PromisedFiles(store host.Store) map[wire.Blob]bool {
	files := make(map[wire.Blob]bool)
	for _, r := range record.Values[row](store, []byte{node.ClaimTable}, nil) {
		if r.promised() {
			files[r.Blob] = true
		}
	}
	return files
}
