package signer

import (
	"slices"
	"time"

	"tideline.example/driftwood/roster"
)

// A roster carries dates over from the one before it, and a removed relay leaves the list by its
// date. So one wrong clock would spoil every later roster, if the log were not asked.

// lookBack is how many rosters in a row may have a wrong date. After more, publish refuses the next.
const lookBack = 10

// redated returns the last roster with the dates and the removed relays that it would have, had no
// roster been signed with a clock that today's contradicts.
func (d *drafter) redated(now time.Time) *roster.Roster {
	last, since := d.lastRoster().Clone(), d.sinceSoundDate(now)
	sound := since[0]
	last.Issued, last.Removed = sound.Issued, nil
	for _, r := range since {
		for _, gone := range r.Removed {
			_, _, seated := last.Find(gone.Key)
			listed := slices.ContainsFunc(last.Removed, func(other roster.Removed) bool { return other.Key == gone.Key })
			switch {
			case seated || listed:
			case r == sound:
				gone.At = notAfter(gone.At, now)
				last.Removed = append(last.Removed, gone)
			case gone.Version > sound.Version:
				gone.At = now
				last.Removed = append(last.Removed, gone)
			}
		}
	}
	for i, cell := range last.Cells {
		if slices.ContainsFunc(since, func(r *roster.Roster) bool { return cellNamed(r, cell.Name) == nil }) {
			last.Cells[i].Added = now
		} else {
			last.Cells[i].Added = notAfter(cellNamed(sound, cell.Name).Added, now)
		}
	}
	return &last
}

// sinceSoundDate returns the rosters from the one with the latest date that has come, to the last.
// Those after the first are dated in the future, or by a clock that had gone back.
func (d *drafter) sinceSoundDate(now time.Time) []*roster.Roster {
	recent := append(d.log.before(d.lastRoster().Version, lookBack), d.lastRoster())
	sound := -1
	for i, r := range recent {
		if !r.Issued.After(now.Add(roster.ClockSlack)) && (sound < 0 || !r.Issued.Before(recent[sound].Issued.Add(-roster.ClockSlack))) {
			sound = i
		}
	}
	if sound < 0 {
		sound = len(recent) - 1
	}
	return recent[sound:]
}

func notAfter(t, now time.Time) time.Time {
	if t.After(now) {
		return now
	}
	return t
}
