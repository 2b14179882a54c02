package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A cell survives one fault at a time: a relay that is removed, or a store that is lost. This file
// knows when such a fault is mended, which the offline signer cannot, and keeps that for operators.

// finished is what the relay says at the end of a round, or once it is settled.
func (r *Replicator) finished(version uint64, lacking bool) *wire.Finished {
	// Until the relay has shown a stamp, no peer can have told it that its store went back. So it reports its
	// round as incomplete.
	_, stamped := r.stamps.Current()
	return &wire.Finished{
		Version: version, Lacking: lacking || !stamped, Mended: r.Mended(), HandOvers: r.HandOvers(),
		LostStore: r.stamps.Lost() || r.stamps.Copied(), Unchecked: r.node.Seated() && !r.checked,
	}
}

// StampsChanged follows the relay's first stamp, or the finding that its store is lost. What peers
// confirmed before they could check the store counts for nothing.
func (r *Replicator) StampsChanged() {
	r.checked = false
	r.restartCustody()
}

// tellMatesAgain repeats the last Finished on each link, with the relay's present standing.
func (r *Replicator) tellMatesAgain() {
	for _, c := range r.mates {
		if c.told != nil && c.told.Version == r.node.Version() {
			c.tell(c.told.Version, c.told.Lacking)
		}
	}
}

// MatesAreSound reports whether the relay has a seat, and both cellmates have said that they have lost nothing.
// A replacement says that too, while the relay before it may have the only other copy of some mail.
func (r *Replicator) MatesAreSound() bool {
	unsound := func(c *courier) bool { return c.heard.Version == 0 || c.heard.LostStore }
	return r.node.Seated() && !slices.ContainsFunc(r.mates, unsound) && !slices.ContainsFunc(r.node.Roster().Removed, r.awaits)
}

// checkMended is for a relay that has just been found settled, or is settled still.
func (r *Replicator) checkMended() {
	if !r.node.Seated() {
		return
	}
	news := !r.checked
	r.checked = true
	matesSound := !slices.ContainsFunc(r.mates, func(c *courier) bool { return c.heard.LostStore })
	matesChecked := !slices.ContainsFunc(r.mates, func(c *courier) bool { return c.heard.Unchecked })
	last, removed := r.lastRemoval()
	// Saved mail was on two relays, so one of the cellmates has it, unless the other was a relay that
	// has since been removed.
	if r.stamps.StoreLost() && matesSound && matesChecked && (!removed || r.isMended(last) || r.allHandedOver(last)) {
		r.stamps.Refilled(func() {
			r.checkSettled()
			r.tellMatesAgain()
		})
	}
	// A cellmate that lost its store may also have missed the hand-over, and can only learn of it here.
	if removed && (matesSound || r.allHandedOver(last)) && !r.stamps.Lost() && !r.isMended(last) {
		r.noteMended(last)
		news = true
	}
	if matesSound && matesChecked && !r.stamps.Lost() && r.followLineup() {
		news = true
	}
	if news {
		r.tellMatesAgain()
	}
}

func removalOf(old roster.Removed) wire.Removal {
	return wire.Removal{Cell: old.Cell, Version: old.Version}
}

func mendedRow(removal wire.Removal) []byte {
	return record.Numbered(record.Key(node.MendedTable, removal.Cell), removal.Version)
}

func (r *Replicator) noteMended(removal wire.Removal) {
	r.node.Store.Put(mendedRow(removal), []byte{1})
	r.hasNews = true
	r.unsyncedMends++
	r.node.Store.Sync(func() { r.unsyncedMends-- })
}

func (r *Replicator) isMended(removal wire.Removal) bool {
	return r.node.Store.Get(mendedRow(removal)) != nil
}

// lastRemoval is the latest that the roster lists for this relay's cell.
func (r *Replicator) lastRemoval() (last wire.Removal, found bool) {
	for _, old := range r.node.Roster().Removed {
		if old.Cell == r.node.CellName() && old.Version > last.Version {
			last, found = removalOf(old), true
		}
	}
	return last, found
}

// allHandedOver reports whether every relay has that left the cell by its last removal, or since it was whole before that.
func (r *Replicator) allHandedOver(last wire.Removal) bool {
	for _, old := range slices.Backward(r.node.Roster().Removed) {
		switch {
		case old.Cell != last.Cell:
		case old.Version < last.Version && (r.isMended(removalOf(old)) || r.mendedByLastWords(removalOf(old))):
			return true
		case !r.hasHandedOver(old):
			return false
		}
	}
	return true
}

// noteLastWord keeps which earlier removals a relay of this cell called mended as it handed over. Those that left may be the only ones to know.
func (r *Replicator) noteLastWord(speaker roster.Removed, said []wire.Removal) {
	for _, old := range r.node.Roster().Removed {
		ofThisCell := old.Cell == r.node.CellName() && speaker.Cell == old.Cell
		if ofThisCell && old.Version < speaker.Version && !r.isMended(removalOf(old)) && slices.Contains(said, removalOf(old)) {
			r.node.Store.Put(lastWordRow(removalOf(old), speaker.Key), []byte{1})
		}
	}
}

func lastWordRow(removal wire.Removal, speaker roster.Key) []byte {
	return append(mendedRow(removal), speaker[:]...)
}

// mendedByLastWords reports whether two such relays have said so, or one and a cellmate. That is good only where their
// hand-overs are believed too, since a false one of those would do the same harm. A cellmate may know only that a later
// removal was mended, which leaves as little with the relays that left before.
func (r *Replicator) mendedByLastWords(removal wire.Removal) bool {
	speakers := 0
	covers := func(said wire.Removal) bool { return said.Cell == removal.Cell && said.Version >= removal.Version }
	if slices.ContainsFunc(r.mates, func(c *courier) bool { return slices.ContainsFunc(r.saidMended[c.peer.Key()], covers) }) {
		speakers++
	}
	r.node.Store.Scan(mendedRow(removal), nil, func(_, _ []byte) bool {
		speakers++
		return speakers < 2
	})
	return speakers >= 2
}

// Mended lists the removals after which this relay knows that the cell settled, before its next.
func (r *Replicator) Mended() (mended []wire.Removal) {
	for _, old := range r.nearestRemovals() {
		if removal := removalOf(old); !slices.Contains(mended, removal) && r.isMended(removal) {
			mended = append(mended, removal)
		}
	}
	return mended
}

// learnMended believes what two relays of one cell say, so that these facts outlive every relay
// that saw them.
func (r *Replicator) learnMended(key roster.Key, said []wire.Removal) {
	cell := r.node.WitnessCell(key)
	if cell == "" {
		return
	}
	r.saidMended[key] = said
	isSaid := make(map[wire.Removal]bool, len(said))
	for _, removal := range said {
		isSaid[removal] = true
	}
	for _, old := range r.node.Roster().Removed {
		removal := removalOf(old)
		if !isSaid[removal] || r.isMended(removal) {
			continue
		}
		for other, too := range r.saidMended {
			if other != key && slices.Contains(too, removal) && r.node.WitnessCell(other) == cell {
				r.noteMended(removal)
				break
			}
		}
	}
}
