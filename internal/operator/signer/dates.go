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
// roster been signed with a clock that today's contradicts. The log may hold rosters that never led to the
// last one. So it can only bring a removed relay back or make a date later, and publish refuses neither.
func (d *drafter) redated(now time.Time) *roster.Roster {
	last, since := d.lastRoster().Clone(), d.sinceSoundDate(now)
	sound := since[0]
	last.Issued, last.Removed = sound.Issued, nil
	for _, r := range since {
		for _, gone := range r.Removed {
			if gone.Version > sound.Version {
				gone.At = now
			}
			gone.At = notAfter(gone.At, now)
			if i := slices.IndexFunc(last.Removed, func(other roster.Removed) bool { return other.Key == gone.Key }); i >= 0 {
				last.Removed[i].At = later(last.Removed[i].At, gone.At)
			} else if _, _, seated := last.Find(gone.Key); !seated {
				last.Removed = append(last.Removed, gone)
			}
		}
	}
	for i, cell := range last.Cells {
		if slices.ContainsFunc(since, func(r *roster.Roster) bool { return cellNamed(r, cell.Name) == nil }) {
			last.Cells[i].Added = now
		} else {
			last.Cells[i].Added = notAfter(later(cell.Added, cellNamed(sound, cell.Name).Added), now)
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
		if !r.Issued.After(now.Add(roster.ClockSlack)) && (sound < 0 || !wentBack(recent[sound], r)) {
			sound = i
		}
	}
	if sound < 0 {
		sound = len(recent) - 1
	}
	return recent[sound:]
}

// wentBack reports whether a roster may have been signed after an earlier one, by a clock that was behind it. That
// takes a new clock epoch or a new root. Without either, the earlier one is what a restored folder signed in vain.
func wentBack(earlier, r *roster.Roster) bool {
	allowed := r.ClockEpoch > earlier.ClockEpoch || r.Version/roster.Window > earlier.Version/roster.Window
	return allowed && r.Issued.Before(earlier.Issued.Add(-roster.ClockSlack))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func notAfter(t, now time.Time) time.Time {
	if t.After(now) {
		return now
	}
	return t
}
