package device

import (
	"context"
	"iter"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/endpoint/report"
)

// A listener hears events on the loop.
type listener func(Event)

func (d *Device) dispatch(e Event) {
	if d.notify != nil {
		d.notify(d.core, e)
	}
	if d.core != nil && (e.Kind == StatusChanged || e.Kind == RosterChanged) {
		d.obeyWipe()
		d.neighbours.followCore()
	}
	if d.core != nil && e.Kind == RosterChanged {
		d.host.Egress().DoubtClockAfter(d.core.Bundle().Roster.Expires)
	}
	if e.Kind == report.Vouched {
		return
	}
	for _, l := range d.listeners {
		(*l)(e)
	}
	if e.Kind == Progressed {
		for _, l := range d.waiters[e.Outgoing.Pos] {
			(*l)(e)
		}
	}
}

func (d *Device) listen(l listener) (stop func()) {
	d.host.Do(func() { d.listeners = append(d.listeners, &l) })
	return func() { d.host.Do(func() { d.listeners = without(d.listeners, &l) }) }
}

func without(listeners []*listener, l *listener) []*listener {
	return slices.DeleteFunc(listeners, func(other *listener) bool { return other == l })
}

func wake(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (d *Device) sleep(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-d.Done():
		return d.stopped()
	}
}

// How far a watcher may fall behind.
const (
	maxLagEvents = 1 << 16
	maxLagBytes  = 4 * MaxBody
)

// Watch yields every event from the moment of the call, in order, until ctx ends or the device
// stops. The device never waits for a watcher: one that falls far behind gets ErrLagged. An
// error is the last thing yielded, and the sequence can be read once.
func (d *Device) Watch(ctx context.Context) iter.Seq2[Event, error] {
	var (
		mu     sync.Mutex
		unread []Event
		size   int
		lagged bool
	)
	arrived := make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, d.listen(func(e Event) {
		mu.Lock()
		defer mu.Unlock()
		size += len(e.Incoming.Body)
		lagged = lagged || len(unread) == maxLagEvents || size > maxLagBytes
		if !lagged {
			unread = append(unread, e)
		}
		wake(arrived)
	}))
	return func(yield func(Event, error) bool) {
		defer cancel()
		for {
			err := d.sleep(ctx, arrived)
			mu.Lock()
			events := unread
			unread, size = nil, 0
			if lagged {
				err = ErrLagged
			}
			mu.Unlock()
			for _, e := range events {
				if !yield(e, nil) {
					return
				}
			}
			if err != nil {
				yield(Event{}, err)
				return
			}
		}
	}
}

// WaitStatus returns the first status that satisfies ok, which it asks now and after events.
// If ctx ends first, it returns the last status, with ctx's error.
func (d *Device) WaitStatus(ctx context.Context, ok func(Status) bool) (Status, error) {
	if status, err := d.Status(); err != nil || ok(status) {
		return status, err
	}
	changed := make(chan struct{}, 1)
	defer d.listen(func(Event) { wake(changed) })()
	for {
		status, err := d.Status()
		if err != nil || ok(status) {
			return status, err
		}
		if err := d.sleep(ctx, changed); err != nil {
			return status, err
		}
	}
}
