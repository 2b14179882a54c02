package live

import "sync/atomic"

// The helper starts only if leastAhead devices wait, since a smaller round is over before it could begin.
// It reads for mostAhead at most, since no round gets further than that.
const leastAhead, mostAhead = 16, 512

// A readAhead reads, decrypts and decodes on another core, for the links that wait for a turn in this
// round. The poller never needs it: it reads for itself whatever the helper has not come to.
type readAhead struct {
	links   []*polled
	running atomic.Bool
}

func (a *readAhead) start(devices []*polled) {
	if len(devices) < leastAhead || a.running.Swap(true) {
		return
	}
	a.links = append(a.links[:0], devices[:min(len(devices), mostAhead)]...)
	go a.read()
}

func (a *readAhead) read() {
	for _, l := range a.links {
		if l.reading.TryLock() {
			if l.awaitsTurn {
				l.fetch()
			}
			l.reading.Unlock()
		}
	}
	clear(a.links)
	a.running.Store(false)
}
