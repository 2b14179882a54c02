// Package bulk moves blobs over a device's link (rule 18). An Uploader stages them at the home relays,
// and a Downloader fetches them. Each uses one relay at a time, keeps to a pace.Bulk window, and after a
// fault goes on through another relay from the chunk that it has reached.
//
// The bodies of texts go first, and then the blob with the least left, so a photo does not wait behind a film.
package bulk

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A mover is what an Uploader and a Downloader have in common: one direction of the link.
type mover struct {
	env   *env.Env
	links *links.Set
	shelf *shelf.Shelf

	window     pace.Bulk
	lastHandle uint64
	joined     uint64      // counts the transfers that have joined a line
	favourite  *links.Path // the last entry or source that worked
	unheld     host.Alarm
}

// A transfer is what an upload and a download have in common.
type transfer struct {
	ticket
	ports   []*port
	former  *port       // the entry or source that it last gave up
	probed  *links.Path // the last that was asked besides the present one
	flights []flight
	stall   stall
	audit   audit
	alarm   host.Alarm
}

// A port is one blob's transfer on one path.
type port struct {
	path     *links.Path
	handle   uint64
	answered bool
	askedAt  time.Duration // for the answer that it owes, or last gave
	have     int           // as the relay last said
	sure     bool          // likewise: it has lost nothing
	mending  bool          // likewise: it may yet get the rest from its disk, or from another relay
	claimed  bool          // likewise: it awaits the upload
	holding  Holding       // of a download
	until    int           // of a download: what it has been granted
	got      int           // and has sent
	doubted  bool          // it said that it had more, and has sent none of that
	most     int           // of an upload: the most that it has said, since the last rewind
	rewinds  int           // of an upload
	refused  bool          // it will not stage the blob
	optional bool          // it has been told that it need not copy the blob from the entry
	abstains bool          // and does not

	busyUntil time.Duration // it has said that it is overloaded
}

func (t *transfer) portOn(path *links.Path) *port {
	return lists.Find(t.ports, func(p *port) bool { return p.path == path })
}

// addressee is the port that a relay's frame is for, or nil.
func (t *transfer) addressee(from *links.Path, handle uint64) *port {
	return lists.Find(t.ports, func(p *port) bool { return p.path == from && p.handle == handle })
}

// postponed is the time until which two relays have asked for a transfer to wait. One may be lying. One that abstains
// says no more, so for a while it bears out another.
func (t *transfer) postponed() time.Duration {
	var latest, second time.Duration
	for _, p := range t.ports {
		latest, second = max(latest, p.busyUntil), max(second, min(latest, p.busyUntil))
	}
	for _, p := range t.ports {
		if p.abstains && p.busyUntil < latest {
			second = max(second, min(latest, p.askedAt+wire.MaxSlowDown))
		}
	}
	return second
}

// A flight is a frame on its way, or granted.
type flight struct {
	pace.BulkFlight
	end int
}

func (t *transfer) flying() (bytes int) {
	for _, f := range t.flights {
		bytes += f.Size
	}
	return bytes
}

// pause goes on at a time, if that is still to come.
func (m *mover) pause(until time.Duration, resume func()) {
	if until > m.env.Now() {
		m.unheld.NoLater(m.env.Host, until, resume)
	}
}

// land ends the flights that have arrived. The window learns from those that can be timed.
func (m *mover) land(t *transfer, have int, timed func(flight) bool) {
	for ; len(t.flights) > 0 && t.flights[0].end <= have; t.flights = pace.Shift(t.flights) {
		if f := t.flights[0]; timed(f) {
			m.window.Land(f.BulkFlight, m.env.Now())
		} else {
			m.window.Pass(f.BulkFlight, m.env.Now())
		}
	}
}

// sharers counts a transfer, and the others that are using the link.
func sharers[T interface {
	comparable
	flying() int
}](all []T, t T) int {
	count := 1
	for _, other := range all {
		if other != t && other.flying() > 0 {
			count++
		}
	}
	return count
}

// An audit judges a relay that keeps a transfer moving, but perhaps too slowly.
type audit struct {
	at     time.Duration
	chunks int // that were done then
	turns  int // to another relay, each of which doubles the period
}

const firstAudit, slowestAudit = 2 * time.Second, 2 * time.Minute

// review reports whether a period has ended, and if it brought under a quarter of what the link can carry.
func (a *audit) review(now, timeout time.Duration, chunks, rate int) (due, slow bool) {
	period := now - a.at
	if period < pace.Backoff(firstAudit+2*timeout, a.turns, max(slowestAudit, 4*timeout)) {
		return false, false
	}
	slow = float64((chunks-a.chunks+1)*wire.ChunkSize) < period.Seconds()*float64(rate)/4
	a.at, a.chunks = now, chunks
	return true, slow
}

// after is the path that follows one in a list, or the first.
func after(paths []*links.Path, p *links.Path) *links.Path {
	return paths[(slices.Index(paths, p)+1)%len(paths)]
}

// bodiesFirst compares two transfers by whether each is a body.
func bodiesFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
