package live

import (
	"sync"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/roster"
)

// A relay that is missing from the roll is dialled by every device of the network, until its peers have links to it
// again. If they stood in that line too, it would stay missing. So callers pass the line if they come from where a relay
// or an operator has been. An address proves nothing and may be shared with a crowd, so each may pass only so often.
const (
	sideDoorRate, sideDoorBurst = 1, 4 // handshakes a second, and at once
	sideDoorSources             = 2 * 3 * roster.MaxCells
)

type sideDoor struct {
	mu      sync.Mutex
	sources *recent.Map[source, *rate.Limiter]
}

func (d *sideDoor) openTo(from source) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sources == nil {
		d.sources = recent.New[source, *rate.Limiter](sideDoorSources)
	}
	if _, known := d.sources.Get(from); !known {
		d.sources.Put(from, rate.NewLimiter(sideDoorRate, sideDoorBurst))
	}
}

func (d *sideDoor) admits(from source) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sources == nil {
		return false
	}
	limit, known := d.sources.Get(from)
	return known && limit.Allow()
}
