package directory

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A look-up costs about a kilobyte. To ask only whether a key has ended costs its name and two bytes, since every relay has every end, and says nothing
// of the other keys. Such a question rides on a routine look-up. Silence proves nothing, as a relay of 4.0.0 passes it over.

// screenedAt is how many relays are asked, since one may hide an end.
const screenedAt = 2

// screenEvery leaves most of the relays' ration to the lists of senders, which share it.
const screenEvery = 3 * time.Second

// screening is the state of those questions.
type screening struct {
	waiting []wire.HeldKey
	asked   map[string]bool // the names of the latest, whose records are welcome
	nextAt  time.Duration
	ended   []wire.EndedKey // by the relays' bare word, the oldest first
}

// Screen asks, with the next routine look-up, whether the present keys of some names have ended. It takes as many of the first names
// as fit in so many bytes, and returns their number and cost. It takes none if it has just asked.
func (d *Directory) Screen(names []string, mostBytes int) (taken, bytes int) {
	s := &d.screening
	if d.env.Now() < s.nextAt || s.waiting != nil || len(names) == 0 {
		return 0, 0
	}
	s.asked, s.nextAt = make(map[string]bool), d.env.Now()+screenEvery
	for _, name := range names[:min(len(names), wire.MaxScreened)] {
		cost := screenedAt * (1 + len(name) + len(wire.HeldKey{}.Start))
		if bytes+cost > mostBytes {
			break
		}
		if holder := d.Usable(name); holder != nil {
			s.waiting, s.asked[name], bytes = append(s.waiting, wire.HeldKeyOf(name, holder.KeyID())), true, bytes+cost
		}
		taken++
	}
	return taken, bytes
}

// mostEnded is what the relays that are asked can say in two rounds.
const mostEnded = 2 * screenedAt * wire.MaxEnded

func (s *screening) takeEnded(keys []wire.EndedKey) {
	s.ended = append(s.ended, keys...)
	s.ended = s.ended[max(len(s.ended)-mostEnded, 0):]
}

// RumouredEnds returns the keys that relays have called ended since it was last called. Those are the first to screen.
func (d *Directory) RumouredEnds() (keys []wire.EndedKey) {
	keys, d.screening.ended = d.screening.ended, nil
	return keys
}
