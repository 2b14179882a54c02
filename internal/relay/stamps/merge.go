package stamps

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/stamp"
	"tideline.example/driftwood/internal/relay/node"
)

func bookIn(store host.Store) stamp.Closed { return stamp.Closed{Store: store, Table: node.StartTable} }

// RanLater reports whether a relay used one of its stores after another.
func RanLater(one, other host.Store) bool { return bookIn(one).Number() > bookIn(other).Number() }

// Merge is the last step in joining two stores. The result keeps the stamps of both, so no peer can show
// one that it lacks. If one of the two is the store that was missing, the relay no longer counts as having
// lost its store.
func Merge(into, from host.Store, note Note) {
	// Part of a store does not bring its stamps along. It would pass for the missing one, which may yet come whole.
	if lost := from.Get(LostCommitsRow); lost != nil {
		into.Put(LostCommitsRow, lost)
		return
	}
	isMissing := func(store host.Store) bool { return note.Missing.Number > 0 && bookIn(store).Has(note.Missing) }
	var ours, theirs loss
	record.Get(into, lossRow, &ours)
	record.Get(from, lossRow, &theirs)
	switch {
	case bookIn(into).Continues(bookIn(from)): // an older copy, or one that was merged before, whose loss may have ended since
	case isMissing(into) && !isMissing(from):
	case isMissing(from) && !isMissing(into):
		ours = theirs
		if note.Swapped && bookIn(into).Has(note.Current) {
			ours = loss{}
		}
		into.Delete(LostCommitsRow) // part of it may have been merged before
	case theirs.since.After(ours.since):
		ours = theirs
	}
	if ours.since.IsZero() {
		into.Delete(lossRow)
	} else {
		record.Put(into, lossRow, &ours)
	}
	bookIn(into).Absorb(bookIn(from))
}

// AwaitMerge says whether another store of this relay lies in its folder. That may hold saved mail, so the relay
// counts as having lost its store meanwhile.
func (w *Watch) AwaitMerge(waits bool) {
	switch waited := !w.unmerged.since.IsZero(); {
	case waits == waited:
		return
	case waits:
		w.unmerged = w.newLoss()
	default:
		w.unmerged = loss{}
	}
	w.config.Changed()
}
