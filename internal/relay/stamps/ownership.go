package stamps

import (
	"bytes"
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// NetworkRow holds the fingerprint of the store's network.
var NetworkRow = []byte{node.NetworkTable}

// relayRow holds the key of the store's relay. Releases up to 3.0.0 wrote none.
var relayRow = []byte{node.NetworkTable, 'r'}

// ClaimFor marks a store with its network and its relay, and refuses any other's. Nothing checks a store's rows again, so
// a seized relay's would be believed.
func ClaimFor(n *node.Node) error {
	ours := n.Keeper.Bundle().Fingerprint()
	switch found := n.Store.Get(NetworkRow); {
	case found == nil:
		n.Store.Put(NetworkRow, []byte(ours))
	case string(found) != ours:
		return fmt.Errorf("%w than the store, which is of %s: put this relay's own disk in its place", roster.ErrOtherNetwork, found)
	}
	if IsAnotherRelays(n.Store, n.Key) {
		return errors.New("the store is another relay's: put this relay's own disk, or an empty one, in its place")
	}
	if n.Store.Get(relayRow) == nil {
		n.Store.Put(relayRow, n.Key[:])
	}
	return nil
}

// IsAnotherRelays reports whether a store bears another relay's key, or has kept this one's stamp, as only its peers do.
func IsAnotherRelays(store host.Store, relay roster.Key) bool {
	if marked := store.Get(relayRow); marked != nil {
		return !bytes.Equal(marked, relay[:])
	}
	return store.Get(record.Key(node.PeerStampTable, relay[:])) != nil
}

// IsStrange reports whether a store that bears no key has stamps, of which neither this relay's store nor its note knows.
// One from before there were stamps has nothing to tell by.
func IsStrange(store, own host.Store, note Note) bool {
	book := bookIn(store)
	has := func(s wire.Stamp) bool { return s.Number > 0 && book.Has(s) }
	return store.Get(relayRow) == nil && book.Number() > 0 && !has(note.Current) && !has(note.Missing) && !bookIn(own).SharesAStart(book)
}
