package links

import (
	"time"

	"tideline.example/driftwood/roster"
)

// witnesses are the last two relays that were heard. A tunnel is no witness, since its carrier sets its pace.
type witnesses struct {
	last               roster.Key
	lastAt, secondedAt time.Duration
}

func (w *witnesses) hear(p *Path, now time.Duration) {
	if !p.direct() {
		return
	}
	if p.relay.Key != w.last {
		w.last, w.secondedAt = p.relay.Key, w.lastAt
	}
	w.lastAt = now
}

// SecondedSince reports whether two relays have been heard since some time. If not, one liar may be all that has timed the link.
func (l *Set) SecondedSince(since time.Duration) bool { return l.witnesses.secondedAt > since }
