package device

import (
	"context"
	"errors"
	"iter"
	"sync"
)

// A tracker follows many messages with one listener.
type tracker struct {
	d       *Device
	state   State
	pending map[uint64]struct{} // the loop's; by position

	mu      sync.Mutex
	results []Result
	changed chan struct{}
}

func (t *tracker) report(r Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.results = append(t.results, r)
	wake(t.changed)
}

func (t *tracker) take() (results []Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	results, t.results = t.results, nil
	return results
}

// add runs on the loop.
func (t *tracker) add(sent Outgoing) {
	switch {
	case sent.State < t.state && sent.NoDevice:
		t.settle(sent, ErrNoDevice) // that may take weeks, and the others' results should not wait for it
	case !sent.HasCome(t.state):
		t.pending[sent.Pos] = struct{}{}
	default:
		t.settle(sent, endedBy(sent.State))
	}
}

// endedBy is the error of a wait for a message that this device no longer sends, and otherwise nil.
func endedBy(state State) error {
	switch state {
	case Cancelled:
		return ErrCancelled
	case Abandoned:
		return ErrAbandoned
	}
	return nil
}

func (t *tracker) settle(sent Outgoing, err error) {
	delete(t.pending, sent.Pos)
	contact, _ := t.d.core.Contact(sent.To)
	sent.Relays = nil
	t.report(Result{Outgoing: sent, Err: err, KeyChanged: contact.KeyChanged})
}

func (t *tracker) hear(e Event) {
	if _, ours := t.pending[e.Outgoing.Pos]; ours && e.Kind == Progressed {
		t.add(e.Outgoing)
	}
}

// giveUp settles some of the messages that are pending as they stand.
func (t *tracker) giveUp(why error) {
	left := sentAtOnce
	for pos := range t.pending {
		sent, _ := t.d.core.Outgoing(pos)
		sent.Pos = pos
		t.settle(sent, why)
		left--
		if left == 0 {
			return
		}
	}
}

// track yields the result of each message that fill adds. Fill runs beside the reader, so that a slow
// one holds up no message. If stored is not nil, the reader calls it once each message is on disk or refused.
func (d *Device) track(ctx context.Context, state State, stored func(), fill func(*tracker)) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		t := &tracker{d: d, state: state, pending: make(map[uint64]struct{}), changed: make(chan struct{}, 1)}
		defer d.listen(t.hear)()
		filling, filled := context.WithCancel(context.Background())
		go func() {
			defer filled()
			fill(t)
		}()
		defer func() { <-filling.Done() }()
		for untold := stored != nil; ; {
			full := filling.Err() != nil
			pending, err := read(d, func() int {
				if full && ctx.Err() != nil {
					t.giveUp(ctx.Err())
				}
				return len(t.pending)
			})
			results := t.take()
			for i, r := range results {
				r.More = i+1 < len(results)
				if !yield(r, nil) {
					return
				}
				untold = untold && !errors.Is(r.Err, ErrUnwritten)
			}
			if untold && full && err == nil {
				untold = false
				stored()
			}
			switch {
			case err != nil:
				yield(Result{}, err)
				return
			case !full:
				d.sleep(filling, t.changed)
			case pending > 0:
				d.sleep(ctx, t.changed)
			default:
				return
			}
		}
	}
}
