package roster

import "time"

// DateForNewCells returns the date of a roster that adds cells to this one: now, or the second after this one's latest change.
// A roster gives only the date at which each cell came, and new relays go by that to find those that were there before them.
func (r *Roster) DateForNewCells(now time.Time) time.Time {
	follow := func(change time.Time) {
		if !change.Before(now) {
			now = change.Add(time.Second)
		}
	}
	for _, cell := range r.Cells {
		follow(cell.Added)
	}
	for _, gone := range r.Removed {
		follow(gone.At)
	}
	return now
}
