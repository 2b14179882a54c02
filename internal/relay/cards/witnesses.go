package cards

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A witness is a relay that has offered this one all its records since this one started. It also vouches if
// its own records are complete, which those of a new or lost store are not.
//
// A revocation is done only when every seated relay has shown it, so any honest relay that vouches knows of
// it. One relay in a cell may lie. So a store is complete in any of these cases:
//
//   - Two relays of one cell vouch. The relay that was just replaced still counts in its cell, so a burn
//     goes through while a cellmate is down, even if there is no other cell.
//   - It has lost its store, both cellmates have offered, one of them has lost its records too, and no other cell
//     has more to tell: there is none, or all its relays have offered. The third is all that is left.
//     A replacement never goes by that alone: its operator can republish.
//   - No seated relay can know, and relays that left earlier vouch.
//   - A desk has offered on its operator's word that no other is left. It does so only if no cell can vouch, and adds
//     all that the cell's relays still have.
//   - The network is starting, so nobody can vouch, and the relays that have sat in the cell have offered.
//     That can be told only while the roster lists every relay that has ever left.
type witnesses struct {
	offers map[roster.Key]wire.RecordsOffered
	desk   bool // the last desk has offered
}

// A tally counts the witnesses in a group of relays.
type tally struct {
	relays, offered, vouched int
	sound                    int // of those that offered, the ones that still have all that they ever confirmed
}

func (t *tally) add(w *witnesses, relay roster.Key) {
	offer, offered := w.offers[relay]
	t.relays++
	if offered {
		t.offered++
	}
	if offered && (offer.Complete || !offer.Lost) {
		t.sound++
	}
	if offer.Complete {
		t.vouched++
	}
}

// A departure is the relays that one roster took out of one cell.
type departure struct {
	roster.Removed // the first of them
	tally
}

// suffice reports whether the witnesses are enough for a relay of the cell numbered home to deliver mail.
// Lost says that the relay had another store before. That store may have confirmed revocations which no
// removed relay has heard of.
func (w *witnesses) suffice(r *roster.Roster, home int, lost bool) bool {
	cell, seated, departures := r.Cells[home], w.bySeat(r), w.byDeparture(r)
	mates := seated[home]
	own := slices.DeleteFunc(slices.Clone(departures), func(d departure) bool { return d.Cell != cell.Name || d.At.Before(cell.Added) })
	var last departure // relays that left before have heard of nothing since
	if len(own) > 0 {
		last = own[len(own)-1]
	}
	original := last.relays == 0 && cell.Added.IsZero()
	allNew := !lost && (last.relays == len(cell.Relays) || last.relays == 0 && !original)
	// A roster does not say in which cell a former relay sat, so this relay may have replaced it.
	pastListed := cell.Added.IsZero() && len(r.FormerRelays) == 0
	allBlank := mates.offered == 2 && mates.vouched == 0
	lastKnown := last.relays > 0 || listsAllSince(r, departures, cell.Added)
	leftSince := func(d departure) bool {
		// Several rosters may bear one date, and the cell may have come with the last of them.
		later := func(other departure) bool { return other.At.Equal(cell.Added) && other.Version > d.Version }
		return lastKnown && d.vouched >= 2 && d.Version >= last.Version && !d.At.Before(cell.Added) && !slices.ContainsFunc(departures, later)
	}
	switch {
	case w.desk, slices.ContainsFunc(seated, func(t tally) bool { return t.vouched >= 2 }):
		return true
	case !lost && pastListed && original:
		return mates.offered > 0
	case !lost && pastListed && wholePastHeard(mates, own):
		return true
	case !lost && (ownCellVouches(mates, own) || slices.ContainsFunc(departures, leftSince)):
		return true
	case !allNew && !allBlank:
		return mates.offered == 2 && lost && othersAllHeard(seated, home, departures, cell.Name)
	}
	return earlierWillDo(seated, departures)
}

// listsAllSince reports whether no later removal can have dropped off the roster. They expire oldest first.
func listsAllSince(r *roster.Roster, departures []departure, since time.Time) bool {
	return len(r.FormerRelays) == 0 || len(departures) > 0 && !departures[0].At.After(since)
}

// othersAllHeard reports whether every relay that sits in another cell, or is listed as having left one, has offered.
func othersAllHeard(seated []tally, home int, departures []departure, homeName string) bool {
	for cell, t := range seated {
		if cell != home && t.offered < t.relays {
			return false
		}
	}
	return !slices.ContainsFunc(departures, func(d departure) bool { return d.Cell != homeName && d.offered < d.relays })
}

// ownCellVouches reports whether two present or former relays of the cell vouch, and at most one that sat
// there later has not offered. Under each roster since then, the cell thus had an honest relay that has now
// offered.
func ownCellVouches(mates tally, own []departure) bool {
	vouched, silent := mates.vouched, 2-mates.offered
	for _, d := range slices.Backward(own) {
		vouched += d.vouched
		if vouched >= 2 {
			return silent <= 1
		}
		silent += d.relays - d.offered
	}
	return false
}

// wholePastHeard reports whether all but one of the relays that have ever sat in the cell have offered,
// from stores that were never lost or are complete again. That is enough even if none vouches, and none can
// in a network that is first started after a burn.
func wholePastHeard(mates tally, own []departure) bool {
	unheard := 2 - mates.sound
	for _, d := range own {
		unheard += d.relays - d.sound
	}
	return unheard <= 1
}

// earlierWillDo reports whether relays that left earlier vouch, and every group of relays that may know of
// later revocations has offered. It is for a cell that was replaced several times in a row, by relays that
// never caught up.
func earlierWillDo(seated []tally, departures []departure) bool {
	if slices.ContainsFunc(seated, func(t tally) bool { return t.offered == 0 }) {
		return false
	}
	vouched := make(map[string]int)
	for _, d := range slices.Backward(departures) {
		vouched[d.Cell] += d.vouched
		if vouched[d.Cell] >= 2 || d.vouched > 0 && d.offered == len(roster.Cell{}.Relays) {
			return true
		}
		if d.offered < d.relays-1 { // one may be a liar
			return false
		}
	}
	return false
}

func (w *witnesses) bySeat(r *roster.Roster) []tally {
	tallies := make([]tally, len(r.Cells))
	for i, cell := range r.Cells {
		for _, relay := range cell.Relays {
			tallies[i].add(w, relay.Key)
		}
	}
	return tallies
}

// byDeparture tallies the removed relays by the roster and cell that they left, oldest first.
func (w *witnesses) byDeparture(r *roster.Roster) (departures []departure) {
	places := make(map[wire.Removal]int)
	for _, old := range unbroken(r) {
		removal := wire.Removal{Cell: old.Cell, Version: old.Version}
		i, met := places[removal]
		if !met {
			i, places[removal] = len(departures), len(departures)
			departures = append(departures, departure{Removed: old})
		}
		departures[i].add(w, old.Key)
	}
	return departures
}

// unbroken is the end of the list of removed relays, from where none can be missing. Awaited relays are dropped last,
// so others that left after them, and heard of more, may be gone from the list.
func unbroken(r *roster.Roster) []roster.Removed {
	if len(r.FormerRelays) == 0 || len(r.Removed) == 0 {
		return r.Removed
	}
	latest := r.Removed[len(r.Removed)-1].Version
	return r.Removed[slices.IndexFunc(r.Removed, func(old roster.Removed) bool { return !old.Awaited || old.Version == latest }):]
}
