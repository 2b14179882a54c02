package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/photo"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// Send puts a message in the outbox and returns once it is on this device's disk, connected or
// not. Messages to one recipient arrive once each, in the order sent.
//
// A key that is not empty makes the call safe to repeat: it sends nothing new and returns the
// first message, or ErrKeyReused if that was another. One that is Erased can be compared only in part. If ctx ends first, the message may still
// be sent, as it may after ErrUnwritten or if the device stops. Any other error means that nothing
// was stored.
func (d *Device) Send(ctx context.Context, to string, body []byte, key string) (Outgoing, error) {
	return d.SendWith(ctx, to, body, Terms{Key: key})
}

// SendWith is Send with more terms than a key.
func (d *Device) SendWith(ctx context.Context, to string, body []byte, terms Terms) (Outgoing, error) {
	p := d.line.join(to)
	defer p.leave()
	return d.sendInTurn(ctx, p, to, body, terms)
}

func (d *Device) sendInTurn(ctx context.Context, p *place, to string, body []byte, terms Terms) (Outgoing, error) {
	body, err := prepare(to, body)
	if err != nil {
		return Outgoing{}, err
	}
	return d.storeInTurn(ctx, p, func(done func(Outgoing, error)) { d.core.SendWith(to, body, terms, done) })
}

// Queue is Send for those who send many: it does not wait for the disk, so one write serves
// many messages. The order of the calls is the order of the messages. The result goes to done,
// which holds up the whole device while it runs, and must not call it. If the device stops
// while the write is pending, done is not called.
func (d *Device) Queue(to string, body []byte, key string, done func(Outgoing, error)) {
	p := d.line.join(to)
	defer p.leave()
	body, err := prepare(to, body)
	if err == nil {
		err = d.awaitTurn(context.Background(), p)
	}
	if err != nil {
		done(Outgoing{}, err)
	} else if !d.host.Do(func() { d.core.Send(to, body, key, done) }) {
		done(Outgoing{}, d.stopped())
	}
}

// QueueToList sends one body to each of some names, as SendToList does, and gives each result to done as Queue
// does. It returns once they are all on disk or refused.
func (d *Device) QueueToList(names []string, body []byte, terms Terms, done func(name string, sent Outgoing, err error)) error {
	body, err := ownCopy(body)
	if err != nil {
		return err
	}
	p := d.line.join(names...)
	defer p.leave()
	if err := d.awaitTurn(context.Background(), p); err != nil {
		return err
	}
	return d.awaitDisk(context.Background(), func(stored func(error)) {
		post, err := d.core.PostFor(names, body, terms)
		if err != nil {
			stored(err)
			return
		}
		d.core.SendListed(post, names, len(names), body, terms, done, func() { stored(nil) })
	})
}

// prepare does the part of a send that need not hold up the loop.
func prepare(to string, body []byte) ([]byte, error) {
	body, err := ownCopy(body)
	return body, cmp.Or(err, roster.CheckName(to))
}

func ownCopy(body []byte) ([]byte, error) {
	if len(body) > MaxBody {
		return nil, ErrTooLarge
	}
	if photo.HasPlace(body) { // a body arrives byte for byte
		return nil, fmt.Errorf("%w: attach it instead, which removes that", ErrPlace)
	}
	return slices.Clone(body), nil
}

// Wait returns once the message at an outbox position has come as far as state. For Saved and Delivered, it
// must also be saved for each of the recipient's devices that lacks it. If ctx ends first, it returns the message as it stands, with ctx's error. A cancelled one gives ErrCancelled,
// and an abandoned one ErrAbandoned.
func (d *Device) Wait(ctx context.Context, pos uint64, state State) (Outgoing, error) {
	return d.waitUntil(ctx, pos, state, func(o Outgoing) bool { return o.HasCome(state) })
}

// WaitForTwoRelays is Wait for Saved, but it also returns a queued message whose place is WithTwoRelays. Beside a silent
// relay or mirror, that can be a minute sooner.
func (d *Device) WaitForTwoRelays(ctx context.Context, pos uint64) (Outgoing, error) {
	return d.waitUntil(ctx, pos, Saved, func(o Outgoing) bool { return o.HasCome(Saved) || o.Where.Place == WithTwoRelays })
}

func (d *Device) waitUntil(ctx context.Context, pos uint64, state State, enough func(Outgoing) bool) (Outgoing, error) {
	var waiter listener
	var reached Outgoing
	waitErr := d.await(ctx, func(done func(error)) {
		if o, ok := d.core.Outgoing(pos); !ok || enough(o) {
			done(nil)
			return
		}
		waiter = func(e Event) {
			if reached = e.Outgoing; enough(reached) {
				done(nil)
			}
		}
		d.waiters[pos] = append(d.waiters[pos], &waiter)
	})
	d.host.Do(func() {
		d.waiters[pos] = without(d.waiters[pos], &waiter)
		if len(d.waiters[pos]) == 0 {
			delete(d.waiters, pos)
		}
	})
	o, err := d.Outgoing(pos)
	if errors.Is(err, ErrNoMessage) && reached.Pos == pos && pos != 0 { // it was deleted just after
		o, err = reached, nil
	}
	if ended := endedBy(o.State); ended != nil && state != o.State {
		return o, ended
	}
	if err != nil || enough(o) {
		return o, err
	}
	return o, waitErr
}

// Cancel takes back the message at an outbox position, and returns once that is on disk. The error
// is ErrLeft if any of it may have left this device. Later messages to the same name go on.
func (d *Device) Cancel(ctx context.Context, pos uint64) (Outgoing, error) {
	var cancelled Outgoing
	err := d.awaitDisk(ctx, func(done func(error)) {
		d.core.Cancel(pos, func(o Outgoing, err error) { cancelled = o; done(err) })
	})
	if err != nil {
		return Outgoing{}, err
	}
	if cancelled.State == Abandoned {
		return Outgoing{}, ErrLeft
	}
	return cancelled, nil
}

// GiveUp is Cancel, but it also ends a long text that has partly left and is not saved, which frees the mail behind it.
// So it does a restored message that awaits the relays' word of a cancel. Either is then Abandoned, and may still arrive.
func (d *Device) GiveUp(ctx context.Context, pos uint64) (Outgoing, error) {
	var ended Outgoing
	err := d.awaitDisk(ctx, func(done func(error)) {
		d.core.GiveUp(pos, func(o Outgoing, err error) { ended = o; done(err) })
	})
	if err != nil {
		return Outgoing{}, err
	}
	return ended, nil
}

// Saving reports whether any message is not saved yet, leaving out those that have a Reason to
// wait, such as an unknown name or a full mailbox. A roll call's look-ups that are due count too, since one may call for a message.
func (d *Device) Saving() (bool, error) {
	return read(d, func() bool { return d.core.Saving() || d.rollCalls.Busy() })
}

// Outgoing returns the message at an outbox position.
func (d *Device) Outgoing(pos uint64) (o Outgoing, err error) {
	found, err := read(d, func() (ok bool) { o, ok = d.core.Outgoing(pos); return ok })
	if err == nil && !found {
		err = ErrNoMessage
	}
	return o, err
}

// Outbox returns up to limit sent messages, from the first whose position is above after.
func (d *Device) Outbox(after uint64, limit int) ([]Outgoing, error) {
	return read(d, func() []Outgoing { return d.core.Outbox(after, limit) })
}

// Lookup returns nil if a device has this name, and ErrUnknownName if two relays say that none
// has. With no relay to ask, it waits until ctx ends.
func (d *Device) Lookup(ctx context.Context, name string) error {
	if err := roster.CheckName(name); err != nil {
		return err
	}
	return d.await(ctx, func(done func(error)) { d.core.Lookup(name, done) })
}

const (
	firstContact = 3 * time.Second // for a device that was just opened to reach a relay
	lookupWait   = 5 * time.Second // for connected relays to answer about a name
)

// SendChecked is Send for a name that a person typed, in any case. If the relays can be asked and
// do not know the name, it returns ErrUnknownName and stores nothing. If they cannot, the message is
// queued. It takes up to patience to find out: a few seconds at most, unless the device has just started
// on a slow link and must hear whether its roster has expired.
func (d *Device) SendChecked(ctx context.Context, to string, body []byte, key string, patience time.Duration) (Outgoing, error) {
	return d.SendCheckedWith(ctx, to, body, Terms{Key: key}, patience)
}

// SendCheckedWith is SendChecked with more terms than a key.
func (d *Device) SendCheckedWith(ctx context.Context, to string, body []byte, terms Terms, patience time.Duration) (Outgoing, error) {
	if len(body) > MaxBody {
		return Outgoing{}, ErrTooLarge
	}
	to = text.Name(to)
	p := d.line.join(to)
	defer p.leave()
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.ask(asking, to); errors.Is(err, ErrUnknownName) {
		// A repeat reports the first message, which may have been queued when nobody could be asked.
		if repeat, stopped := read(d, func() bool { return d.core.SentUnder(terms.Key, to, false) }); !repeat {
			return Outgoing{}, cmp.Or(stopped, err)
		}
	}
	return d.sendInTurn(ctx, p, to, body, terms)
}

// awaitWord lets a device that has just started hear of a renewal, or of an expiry that its clock has missed.
// In a camp with no relays, members' clocks decide whether the message leaves.
func (d *Device) awaitWord(ctx context.Context) {
	d.WaitStatus(ctx, func(s Status) bool {
		awaits, _ := read(d, d.core.AwaitsWord)
		return !awaits || (s.Camp.Members > 0 && len(s.Connected) == 0 && !s.Expired)
	})
}

// ask looks a name up for as long as an answer is likely.
func (d *Device) ask(ctx context.Context, name string) error {
	if d.offline {
		return nil
	}
	starting, cancel := context.WithDeadline(ctx, d.opened.Add(firstContact))
	defer cancel()
	d.awaitWord(ctx)
	if d.neighbours.hears(name) { // it is no typing error, and the uplink may just have died unnoticed
		return nil
	}
	if err := d.Lookup(starting, name); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if status, err := d.Status(); err != nil || len(status.Connected) == 0 {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, lookupWait)
	defer cancel()
	return d.Lookup(ctx, name)
}

// WaitFor is Wait for a message that Send has returned, which may since have been deleted or expired.
// Only one that is delivered or cancelled can be.
func (d *Device) WaitFor(ctx context.Context, sent Outgoing, state State) (Outgoing, error) {
	latest, err := d.Wait(ctx, sent.Pos, state)
	switch {
	case !errors.Is(err, ErrNoMessage):
		return latest, err
	case sent.State >= Delivered:
		return sent, endedBy(sent.State)
	}
	return sent, fmt.Errorf("the message is no longer in the outbox, so it was delivered or cancelled: %w", err)
}
