package endpoint

import (
	"slices"
	"time"

	"tideline.example/driftwood/roster"
)

// A change of links or of roster ends whatever wait it makes pointless.

// resume starts again after the links or the gate had stopped everything.
func (e *Endpoint) resume() {
	if !e.halted || !e.mayUpload() {
		return
	}
	e.halted = false
	for _, t := range e.active {
		e.hurry(t)
	}
}

// hurry offers at once what is unsaved, and soon what is only undelivered.
func (e *Endpoint) hurry(t *thread) {
	t.tries = 0
	switch {
	case t.card == nil || !e.mayUpload():
	case len(t.flights) == 0 && t.confirmed()+1 < t.next:
		e.offer(t, e.ranked[0], t.confirmed())
	case t.delivered+1 < t.next && (t.offeredAt == 0 || e.host.Now()-t.offeredAt > time.Minute):
		e.offer(t, e.ranked[0], t.delivered)
	default:
		e.proceed(t)
	}
}

// wake ends the waits for a cell that answered through no relay, now that it has answered.
func (e *Endpoint) wake(cell string) {
	delete(e.silentCells, cell)
	for _, t := range e.active {
		if t.tries >= len(t.vouched) && t.reason == "" && t.card != nil && e.cellOf(t.to).Name == cell {
			e.offerAgain(t)
		}
	}
}

// pathLost does not wait for what was on its way through a failed relay to be late.
func (e *Endpoint) pathLost(p *path) {
	for _, t := range e.active {
		if (t.tries == 0 || p.closed) && slices.ContainsFunc(t.flights, func(f flight) bool { return f.path == p }) {
			e.offerAgain(t)
		}
	}
}

// reviewThreads follows a new roster. Receipts count only from its owners (rule 7), and new
// owners are offered what the old ones had (rule 14).
func (e *Endpoint) reviewThreads(old *roster.Roster) {
	for _, t := range e.active {
		before := &old.Cells[old.Home(t.to)]
		for seat, owner := range e.cellOf(t.to).Relays {
			if owner.Key != before.Relays[seat].Key {
				e.retractSaved(t)
				t.vouched[seat] = min(t.vouched[seat], t.saved)
				t.polls, t.eagerPolls, t.offeredAt = 0, 0, e.host.Now()
			}
		}
		e.address(t)
		// Receipts that named this roster before it came were not counted.
		if t.heardOfNewer {
			t.heardOfNewer = false
			e.abandonFlights(t, 0)
		}
		e.hurry(t)
	}
	e.pump() // a card that is now void has left room in the window
}
