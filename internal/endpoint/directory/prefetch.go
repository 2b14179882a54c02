package directory

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/protocol/host"
)

// Cards are fetched ahead of need one at a time, within the link's background share.

const (
	// prefetchAfter leaves the link to the mail that waited, and spares a short command the work.
	prefetchAfter = 5 * time.Second
	// prefetchStep is how many names are checked in one turn of the loop.
	prefetchStep = 64
)

type prefetcher struct {
	fetchPlace budget.Place
	wanted     func(after string, limit int) []string
	fetched    string // the last name that has been dealt with
	fetching   bool
	nextFetch  host.Alarm
}

// Prefetch starts a pass over some names, in place of any that is under way. Wanted lists them in order.
func (d *Directory) Prefetch(wanted func(after string, limit int) []string) {
	d.wanted, d.fetched = wanted, ""
	d.env.After(&d.nextFetch, prefetchAfter, d.prefetch)
}

func (d *Directory) prefetch() {
	if d.fetching {
		return
	}
	names := d.wanted(d.fetched, prefetchStep)
	for _, name := range names {
		if d.Known(name) || d.searches[name] != nil {
			d.fetched = name
			continue
		}
		if wait := d.links.Budget().WaitInLine(&d.fetchPlace); wait > 0 {
			d.env.After(&d.nextFetch, wait, d.prefetch)
			return
		}
		d.links.Budget().Charge(budget.Background, answerBytes+budget.PacketOverhead)
		d.fetchPlace.Leave()
		d.fetched, d.fetching = name, true
		d.Lookup(name, func(error) {
			d.fetching = false
			d.env.After(&d.nextFetch, 0, d.prefetch)
		})
		return
	}
	if len(names) > 0 {
		d.env.After(&d.nextFetch, 0, d.prefetch)
	}
}
