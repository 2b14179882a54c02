package claims

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// merged fills two stores, merges the second one's claims into the first, and shows the result.
func merged(fillInto, fillFrom, check func(*world.Store)) {
	world.NewDisk().Edit(func(into *world.Store) {
		world.NewDisk().Edit(func(from *world.Store) {
			fillInto(into)
			fillFrom(from)
			from.Scan([]byte{node.ClaimTable}, nil, func(key, value []byte) bool {
				MergeRow(into, from, key, value)
				return true
			})
			check(into)
		})
	})
}

var terms = wire.Claim{Form: wire.Boxed, Route: wire.Route{From: "ana", To: "ben", ToKey: wire.KeyID{1}}, Blob: wire.Blob{Size: 1}}

func TestAMergeKeepsAClaimThatEitherStorePromised(t *testing.T) {
	key := rowKey(newClaim(&terms, roster.Key{}).ref)
	states := map[string]*row{"absent": nil, "admitted": {Claim: terms}, "held": {Claim: terms, held: true}, "short": {Claim: terms, short: true}}
	with := func(r *row) func(*world.Store) {
		return func(store *world.Store) {
			if r != nil {
				record.Put(store, key, r)
			}
		}
	}
	for one, ours := range states {
		for other, theirs := range states {
			merged(with(ours), with(theirs), func(store *world.Store) {
				var got row
				kept := record.Get(store, key, &got)
				promised := (ours != nil && ours.promised()) || (theirs != nil && theirs.promised())
				if kept != (ours != nil || theirs != nil) || got.promised() != promised {
					t.Errorf("of a claim that is %s and one that is %s, one is kept: %v, and promised: %v", one, other, kept, got.promised())
				}
			})
		}
	}
}

// Its message may be delivered, so that no letter brings the mailbox back into custody.
func TestAMergedClaimIsNotSetAsideBeforeItIsHandedOff(t *testing.T) {
	aside := append(record.Key(node.AsideTable, terms.Route.ToKey[:]), terms.Route.To...)
	setAside := func(store *world.Store) { store.Put(aside, []byte{1}) }
	for _, handedOff := range []bool{false, true} {
		merged(setAside, func(store *world.Store) {
			Import(store, terms, roster.Key{}, false, time.Time{})
			if handedOff {
				setAside(store)
			}
		}, func(store *world.Store) {
			if isAside := store.Get(aside) != nil; isAside != handedOff {
				t.Errorf("the claim was handed off: %v, and its mailbox is set aside: %v", handedOff, isAside)
			}
		})
	}
}
