package live

import (
	"math"
	"sync"
	"time"
)

const (
	ownWrites = 16 // after a round; more are left to another core
	// The helper has to share its core with commits and the collector. If it falls this far behind,
	// the poller writes too.
	longestUnwritten = 4 * tick
)

// outgoing is the links that the poller's rounds have sent something to. A helper writes them during
// later rounds, and a link that has to wait has more in each write.
type outgoing struct {
	helper sync.WaitGroup

	mu      sync.Mutex
	queue   []unwritten
	helping bool
}

type unwritten struct {
	*link
	since time.Duration
}

// write may return before the links are written, if the poller is pressed for time.
func (o *outgoing) write(links []*link, pressed bool) {
	if !pressed || len(links) <= ownWrites {
		for _, l := range links {
			l.flush()
		}
		links = nil
	}
	now := elapsed()
	o.add(links, now)
	due := now - longestUnwritten
	for l := o.take(due); l != nil; l = o.take(due) {
		l.flush()
	}
}

func (o *outgoing) add(links []*link, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range links {
		o.queue = append(o.queue, unwritten{l, now})
	}
	if len(links) > 0 && !o.helping {
		o.helping = true
		o.helper.Go(o.help)
	}
}

// take returns the next link, if it has waited since the given time.
func (o *outgoing) take(since time.Duration) (l *link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) > 0 && o.queue[0].since <= since {
		l, o.queue[0].link = o.queue[0].link, nil
		o.queue = o.queue[1:]
	}
	return l
}

func (o *outgoing) help() {
	for more := true; more; {
		if l := o.take(math.MaxInt64); l != nil {
			l.flush()
			continue
		}
		o.mu.Lock()
		more = len(o.queue) > 0
		o.helping = more
		o.mu.Unlock()
	}
}
