package device

import (
	"context"
	"slices"
	"sync"
)

// A line keeps the order of the calls that send. Some first wait, for word of an expiry or for a look-up, and they may all do
// so at once. But each stores only after the earlier calls that may write to one of its recipients.
type line struct {
	mu     sync.Mutex
	byName map[string]*place // the latest, if it is later than toAll
	toAll  *place            // the latest whose recipients are not known beforehand

	started []*startedSend // in their order; only the loop uses it
}

// A place is one call's.
type place struct {
	line  *line
	names []string
	clear chan struct{} // closed once nobody is ahead

	ahead  int
	behind []*place
	left   bool
}

// join takes a place for a call to some names, or with none to anybody. The call must leave it.
func (l *line) join(names ...string) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &place{line: l, names: slices.Clone(names), clear: make(chan struct{})}
	p.follow(l.toAll)
	if len(names) == 0 {
		for _, earlier := range l.byName {
			p.follow(earlier)
		}
		l.byName, l.toAll = nil, p
	} else if l.byName == nil {
		l.byName = make(map[string]*place)
	}
	for _, name := range names {
		p.follow(l.byName[name])
		l.byName[name] = p
	}
	if p.ahead == 0 {
		close(p.clear)
	}
	return p
}

func (p *place) follow(earlier *place) {
	if earlier != nil && earlier != p && (len(earlier.behind) == 0 || earlier.behind[len(earlier.behind)-1] != p) {
		earlier.behind = append(earlier.behind, p)
		p.ahead++
	}
}

// leave may be repeated.
func (p *place) leave() {
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	if !p.left {
		p.left = true
		p.passOn()
	}
}

// passOn lets those behind go on. A call that gives up early still holds them behind those that were ahead of it.
func (p *place) passOn() {
	if !p.left || p.ahead > 0 {
		return
	}
	if p.line.toAll == p {
		p.line.toAll = nil
	}
	for _, name := range p.names {
		if p.line.byName[name] == p {
			delete(p.line.byName, name)
		}
	}
	for _, next := range p.behind {
		next.ahead--
		if next.ahead == 0 {
			close(next.clear)
			next.passOn()
		}
	}
}

// awaitTurn returns once nobody is ahead, or with ctx's error.
func (d *Device) awaitTurn(ctx context.Context, p *place) error { return d.sleep(ctx, p.clear) }

// storeInTurn is awaitDisk for a call that has a place. The next call need not wait for the disk, so both may share a write.
func (d *Device) storeInTurn(ctx context.Context, p *place, store func(done func(Outgoing, error))) (Outgoing, error) {
	if err := d.awaitTurn(ctx, p); err != nil {
		return Outgoing{}, err
	}
	var sent Outgoing
	err := d.awaitDisk(ctx, func(done func(error)) {
		refused := false
		store(func(o Outgoing, err error) { sent, refused = o, err != nil; done(err) })
		if !refused { // or it may try again
			p.leave()
		}
	})
	if err != nil {
		return Outgoing{}, err
	}
	return sent, nil
}

// changeInTurn is change for one that sends something to some names, or with none to anybody.
func changeInTurn[T any](ctx context.Context, d *Device, names []string, write func() (T, error)) (zero T, err error) {
	p := d.line.join(names...)
	defer p.leave()
	d.awaitWord(ctx)
	if err := d.awaitTurn(ctx, p); err != nil {
		return zero, err
	}
	return change(ctx, d, func() (T, error) {
		defer p.leave()
		return write()
	})
}
