package trust

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/roster"
)

// Thousands of links that are told at once all answer at once, and mail waits behind them. So
// the quiet ones are told in batches. The relays of a cell share them out, and each tells its own share
// within two seconds. It tells the others too, in case a cellmate does not, but only a thousand a second.
const (
	leastBatch  = 10
	mostBatches = 190 // for its own share
	batchGap    = 10 * time.Millisecond
)

// HoldBack makes the keeper wait before it sends each new roster on, to relays and to others. They
// nearly always have it a moment later, and packing it for them costs more than taking it in did.
func (k *Keeper) HoldBack(relays, others time.Duration) { k.forRelays, k.forOthers = relays, others }

// TellAs says how many relays share the telling of a new roster to this one's devices, and which of
// them it is, from 0.
func (k *Keeper) TellAs(place, tellers int) { k.place, k.tellers = place, tellers }

// announce tells every link of a new bundle.
func (k *Keeper) announce(old *roster.Bundle) {
	k.updates = nil
	if !old.Superseded() {
		// A relay serves devices that have been away for a while. A device has few links, and
		// is spared the memory.
		keep := min(1+len(k.order)/4, maxBases)
		k.bases = append(slices.Delete(k.bases, 0, max(len(k.bases)+1-keep, 0)), old.Base())
	}
	// A run of rosters does not put the wait off for ever.
	if now := k.host.Now(); k.newAt == 0 || now > k.newAt+max(k.forRelays, k.forOthers) {
		k.newAt = now
	}
	var relays []*peer
	shares := make([][]*peer, max(k.tellers, 1))
	for _, p := range k.order {
		p.owed = true
		if !k.isRelay(p) {
			share := &shares[(int(p.link.Peer()[0])+k.place)%len(shares)]
			*share = append(*share, p)
		} else {
			relays = append(relays, p)
		}
	}
	for _, p := range relays {
		k.tellIfDue(p) // each has thousands of its own to tell
	}
	k.untold = slices.Concat(shares...)
	size := leastBatch
	if k.tellers > 0 {
		size = leastBatch * 3 / k.tellers // a small cell hears as soon from fewer relays
	}
	k.tellBatch(max(size, len(shares[0])/mostBatches+1), len(k.untold)-len(shares[0]))
}

func (k *Keeper) isRelay(p *peer) bool {
	_, _, seated := k.Roster().Find(p.link.Peer())
	return seated
}

// tellBatch tells the next batch of links, and sets the timer for the one after. The last links in the
// list, as many as others says, are the cellmates' to tell, and so go in small batches.
func (k *Keeper) tellBatch(size, others int) {
	if len(k.untold) <= others {
		size = leastBatch
	}
	batch := k.untold[:min(size, len(k.untold))]
	for _, p := range batch {
		k.tell(p)
	}
	k.untold = k.untold[len(batch):]
	if len(k.untold) == 0 {
		k.untold = nil
		return
	}
	k.telling.Set(k.host, k.host.Now()+batchGap*time.Duration(min(scale.Factor, 6)), func() { k.tellBatch(size, others) })
}

func (k *Keeper) tell(p *peer) {
	if p.owed {
		p.owed = false
		k.sendVersion(p, false)
		k.supply(p)
	}
}

// holdsBack reports whether a peer that is behind must still wait, and then sees to its turn.
func (k *Keeper) holdsBack(p *peer, wait time.Duration) bool {
	if k.newAt == 0 || k.host.Now() >= k.newAt+wait || p.said == nil || p.said.Version >= k.held.bundle.Rank() {
		return false
	}
	k.reticent.NoLater(k.host, k.newAt+wait, func() {
		for _, p := range k.order {
			k.tellIfDue(p)
			k.supply(p)
		}
	})
	return true
}

// tellIfDue tells a relay halfway through its wait, so that one that has the roster can say so.
func (k *Keeper) tellIfDue(p *peer) {
	if !k.isRelay(p) || !k.holdsBack(p, k.forRelays/2) {
		k.tell(p)
	}
}

func (k *Keeper) waitFor(p *peer) time.Duration {
	if k.isRelay(p) {
		return k.forRelays
	}
	return k.forOthers
}
