package device

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/roster"
)

// A Result is what became of one recipient's message in a send to many.
type Result struct {
	Outgoing
	// Err is nil if the message has come as far as was asked, and the context's error if it is still on
	// its way. With ErrNoDevice it is in the outbox too, but is not waited for. Any other is what Send or Wait would have returned.
	Err        error
	KeyChanged bool // as in Contact
	More       bool // another result is ready, so a writer need not flush yet
}

// SendToList sends one body to each of some names, and yields a result for each as it comes as far as
// state. When ctx ends, it yields the rest as they stand: that stops the waiting, never the sending.
// Nothing is sent until the sequence is read. An error is the last thing that it yields.
//
// Each message has its own id, and all share a Post. A key in the terms makes the send safe to repeat for
// each name. With check, a name that the relays do not know is refused, as by SendChecked.
func (d *Device) SendToList(ctx context.Context, names []string, body []byte, terms Terms, check bool, state State) iter.Seq2[Result, error] {
	return d.SendToListThen(ctx, names, body, terms, check, state, nil)
}

// SendToListThen is SendToList that calls stored, between two results, once each message is on disk or has been yielded as refused.
func (d *Device) SendToListThen(ctx context.Context, names []string, body []byte, terms Terms, check bool, state State, stored func()) iter.Seq2[Result, error] {
	body, err := ownCopy(body)
	for _, name := range names {
		err = cmp.Or(err, roster.CheckName(name))
	}
	if err != nil {
		return failing[Result](err)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return d.track(ctx, state, stored, func(t *tracker) {
		l := &listSend{tracker: t, place: d.line.join(names...), size: len(names), body: body, terms: terms, slots: make(chan struct{}, partsAtOnce)}
		defer l.place.leave()
		if reused, _ := read(d, func() (err error) { l.post, err = d.core.PostFor(names, body, terms); return err }); reused != nil {
			for _, name := range names {
				l.refuse(name, reused)
			}
			return
		}
		defer l.storing.Wait()
		if check && !d.offline {
			names = l.sendChecked(ctx, names)
		}
		for some := range slices.Chunk(names, sentAtOnce) {
			l.store(some)
		}
	})
}

const (
	// A long list is stored in parts, which bounds the commit that waits in memory. One part is sealed
	// while the last is written.
	sentAtOnce, partsAtOnce = 512, 3
	// Each answer earns the look-ups this much more time. So a fast link checks any list, and on a slow
	// one the messages are soon stored unchecked.
	timeForAnswer = time.Millisecond
)

type listSend struct {
	*tracker
	place *place
	post  proof.MessageID
	size  int // of the whole list
	body  []byte
	terms Terms

	slots   chan struct{}
	storing sync.WaitGroup
}

func (l *listSend) refuse(name string, err error) {
	l.report(Result{Outgoing: Outgoing{To: name, Size: len(l.body)}, Err: err})
}

func (l *listSend) store(names []string) {
	l.d.awaitTurn(context.Background(), l.place) // write reports a device that has stopped
	l.slots <- struct{}{}
	l.storing.Go(func() {
		l.write(names)
		<-l.slots
	})
}

// write returns once each name's message is on disk or refused.
func (l *listSend) write(names []string) {
	unanswered := make(map[string]bool, len(names)) // the loop's
	err := l.d.awaitDisk(context.Background(), func(done func(error)) {
		for _, name := range names {
			unanswered[name] = true
		}
		l.d.core.SendListed(l.post, names, l.size, l.body, l.terms, func(name string, sent Outgoing, err error) {
			switch {
			case !unanswered[name]:
			case err != nil:
				l.refuse(name, err)
			default:
				l.add(sent)
			}
			delete(unanswered, name)
		}, func() { done(nil) })
	})
	l.d.host.Do(func() {
		for name := range unanswered {
			l.refuse(name, err)
		}
		clear(unanswered)
	})
}

// sendChecked looks names up, and stores the message of each as it is answered. It returns those that had
// no answer in time.
func (l *listSend) sendChecked(ctx context.Context, names []string) (unchecked []string) {
	d := l.d
	starting, cancel := context.WithDeadline(ctx, d.opened.Add(firstContact))
	defer cancel()
	d.awaitWord(ctx)
	deadline := time.Now().Add(lookupWait + max(time.Until(d.opened.Add(firstContact)), 0))

	asked, known := make(map[string]bool), []string(nil) // the loop's
	answered := make(chan struct{}, 1)
	ask := func(name string) {
		asked[name] = true
		d.core.LookupListed(name, func(err error) {
			switch {
			case !asked[name]:
			case err == nil || d.core.SentUnder(l.terms.Key, name, true): // a repeat reports the first message
				known = append(known, name)
			default:
				l.refuse(name, err)
			}
			delete(asked, name)
			wake(answered)
		})
	}
	for waiting := true; waiting; {
		var ready []string
		running := d.host.Do(func() {
			for ; len(names) > 0 && len(asked)+len(known) < 2*sentAtOnce; names = names[1:] {
				ask(names[0])
			}
			ready, known = known, nil
			deadline = deadline.Add(time.Duration(len(ready)) * timeForAnswer)
			hopeless := ctx.Err() != nil || time.Now().After(deadline) || starting.Err() != nil && len(d.core.Status().Connected) == 0
			waiting = len(asked)+len(names) > 0 && !hopeless
			if !waiting {
				unchecked = append(slices.Sorted(maps.Keys(asked)), names...)
				clear(asked)
			}
		})
		if !running {
			return nil
		}
		if len(ready) > 0 {
			l.store(ready)
		} else if waiting && starting.Err() == nil {
			d.sleep(starting, answered)
		} else if waiting {
			patient, cancel := context.WithDeadline(ctx, deadline)
			d.sleep(patient, answered)
			cancel()
		}
	}
	return unchecked
}
