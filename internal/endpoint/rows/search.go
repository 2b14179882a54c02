package rows

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A SearchWait says since when a letter that has all its receipts has waited for the search for a newer roster.
type SearchWait struct {
	Version uint64        // of the roster under which it had them; zero if it has not waited
	Letter  [16]byte      // its digest
	Tally   time.Duration // of the device's searches, at that moment
}

func (w *SearchWait) Code(c *wire.Coder) {
	c.Uint(&w.Version)
	if w.Version != 0 {
		c.Fixed(w.Letter[:])
		c.Count((*int64)(&w.Tally))
	}
}
