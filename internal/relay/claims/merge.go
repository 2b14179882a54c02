package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// These work on stores that are not loaded.

// Promises reports whether a stored claim, which may be nil, has been held. It is for a relay that joins two stores.
func Promises(stored []byte) bool {
	var r row
	if stored != nil {
		record.Read(stored, &r)
	}
	return r.promised()
}

// Import writes a claim that the relay has held. A short one is one whose file had failed. The store must get the
// sender's card too. Importing a claim again changes nothing.
func Import(store host.Store, terms wire.Claim, sender roster.Key, short bool, offeredAt time.Time) {
	c := newClaim(&terms, sender)
	c.held, c.short, c.offeredAt = !short, short, offeredAt
	record.Put(store, rowKey(c.ref), &c.row)
}
