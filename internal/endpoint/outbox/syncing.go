package outbox

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Owners whose disks have stalled say that they have a letter all the same. Once two have, it has left the link and an honest
// owner is pushing it, so it frees its room in the window and is not tried again yet. Their word never counts as a receipt.

// syncing is what owners have said so.
type syncing struct {
	upTo  [3]uint64     // by seat, the last letter; an owner takes one only behind those before it
	since time.Duration // when two had first said so, or receipts last came after that
}

// byTwo is the last letter that two owners have.
func (y *syncing) byTwo() uint64 {
	upTo := y.upTo
	slices.Sort(upTo[:])
	return upTo[1]
}

// patienceEnd keeps an entry relay that withholds the receipts from holding the stream for long.
func (y *syncing) patienceEnd() time.Duration { return y.since + timers.StalledDisks }

// forget follows the loss or the replacement of the letters from a position on.
func (y *syncing) forget(from uint64) {
	for seat := range y.upTo {
		y.upTo[seat] = min(y.upTo[seat], from-1)
	}
}

// awaitsDisks reports whether all that has left lacks only the owners' syncs.
func (s *stream) awaitsDisks() bool { return s.wait.tries == 0 && s.syncing.byTwo() >= s.sent }

func (x *transmitter) takeSyncing(f *wire.Syncing) {
	m := x.sentWith(f.Ref)
	if m == nil || m.pos <= m.stream.confirmed {
		return
	}
	s, y, now := m.stream, &m.stream.syncing, x.env.Now()
	if pair := x.env.Pairs.With(x.env.CellOf(s.to).Relays[f.Seat].Key); pair == nil || !pair.CheckSyncingTag(f.Ref, f.Tag) {
		return
	}
	if y.byTwo() <= s.confirmed {
		y.since = now
	}
	y.upTo[f.Seat] = max(y.upTo[f.Seat], min(m.pos, s.sent))
	if y.byTwo() <= s.confirmed || now >= y.patienceEnd() || s.wait.latest.outcome >= rejected {
		return
	}
	for len(s.flights) > 0 && s.flights[0].pos <= y.byTwo() {
		landed := s.flights[0]
		s.flights = pace.Shift(s.flights)
		x.land(landed)
		x.clear(landed)
		s.wait.firstTry = cmp.Or(s.wait.firstTry, &landed) // its receipts will show how slow the owners are
	}
	if y.byTwo() >= s.sent {
		late := s.wait.firstTry
		s.beginWait(now)
		s.wait.firstTry = late
	}
	x.proceed(s)
}
