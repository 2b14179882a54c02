package device

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"
)

// CheckPosition returns ErrVoidPosition if the inbox shows that going on from a position could skip mail, as it can after
// a restore. The other calls make this check too. The id is empty, or that of the message which was handled there. An id
// proves nothing of the mail before it, so the check then fails while any of that is left. Use Resume to go on from a stored place.
func (d *Device) CheckPosition(pos uint64, id string) error {
	void, err := read(d, func() error { return d.core.CheckPosition(pos, id) })
	return cmp.Or(err, void)
}

// Resume returns the position of a message's Cursor, after which to go on reading or through which to delete. An empty
// cursor is the start. It fails with ErrVoidPosition unless this inbox has had exactly the same messages up to there.
// That holds even if the device has gone back to a snapshot and does not know it.
func (d *Device) Resume(cursor string) (pos uint64, err error) {
	if cursor == "" {
		return 0, nil
	}
	var void error
	pos, err = read(d, func() (pos uint64) {
		pos, void = d.core.CheckCursor(cursor)
		return pos
	})
	if err != nil {
		return 0, err
	}
	return pos, void
}

// Inbox returns up to limit messages, from the first whose position is above after. Positions rise,
// never change and are never used again. The bodies must not be modified.
func (d *Device) Inbox(after uint64, limit int) ([]Incoming, error) {
	if err := d.CheckPosition(after, ""); err != nil {
		return nil, err
	}
	return read(d, func() []Incoming { return d.beforeHidden(after, d.core.Inbox(after, limit)) })
}

// Incoming returns the message at an inbox position. That may be one which the user has sent from another device.
func (d *Device) Incoming(pos uint64) (Incoming, error) {
	message, err := read(d, func() Incoming { message, _ := d.core.Incoming(pos); return message })
	if message.Pos == 0 {
		return Incoming{}, cmp.Or(err, ErrNoMessage)
	}
	return message, nil
}

// Messages yields the inbox from the first position above after to its end, holding only a few
// bodies in memory. An error is the last thing that it yields.
func (d *Device) Messages(after uint64) iter.Seq2[Incoming, error] {
	return d.checked(after, d.messages(after))
}

func (d *Device) checked(after uint64, messages iter.Seq2[Incoming, error]) iter.Seq2[Incoming, error] {
	return func(yield func(Incoming, error) bool) {
		if err := d.CheckPosition(after, ""); err != nil {
			yield(Incoming{}, err)
			return
		}
		messages(yield)
	}
}

func (d *Device) messages(after uint64) iter.Seq2[Incoming, error] {
	return func(yield func(Incoming, error) bool) {
		for pos := after; ; {
			page, err := read(d, func() []Incoming { return d.beforeHidden(after, d.page(pos)) })
			if err != nil {
				yield(Incoming{}, err)
			}
			if len(page) == 0 {
				return
			}
			for _, message := range page {
				pos = message.Pos
				if !yield(message, nil) {
					return
				}
			}
		}
	}
}

// beforeHidden keeps a reader that goes on from a position from passing a timed message which is hidden, and may come back.
func (d *Device) beforeHidden(after uint64, page []Incoming) []Incoming {
	for _, hidden := range d.core.HiddenReceived() {
		if after > 0 && hidden > after {
			return slices.DeleteFunc(page, func(m Incoming) bool { return m.Pos > hidden })
		}
	}
	return page
}

// page reads as much of the inbox as is fair to the loop's other work. A message may have any
// size, so it asks for a few at a time.
func (d *Device) page(after uint64) (page []Incoming) {
	const few, maxMessages, maxBytes = 4, 256, 1 << 20
	for size := 0; size < maxBytes && len(page) < maxMessages; {
		more := d.core.Inbox(after, few)
		for _, message := range more {
			after, size = message.Pos, size+len(message.Body)
		}
		page = append(page, more...)
		if len(more) < few {
			break
		}
	}
	return page
}

// Follow is like Messages, but at the end of the inbox it waits for more, until ctx ends or the
// device stops. It reads from disk, so a slow reader misses nothing.
func (d *Device) Follow(ctx context.Context, after uint64) iter.Seq2[Incoming, error] {
	return d.checked(after, d.follow(ctx, after))
}

func (d *Device) follow(ctx context.Context, after uint64) iter.Seq2[Incoming, error] {
	return func(yield func(Incoming, error) bool) {
		arrived := make(chan struct{}, 1)
		defer d.listen(func(e Event) {
			if e.Kind == Received || e.Kind == Expired || e.Kind == Transferring { // the last two end a wait behind a hidden message
				wake(arrived)
			}
		})()
		for pos := after; ; {
			for message, err := range d.messages(pos) {
				pos = message.Pos
				if !yield(message, err) || err != nil {
					return
				}
			}
			if err := d.sleep(ctx, arrived); err != nil {
				yield(Incoming{}, err)
				return
			}
		}
	}
}

// Gaps lists the places where mail is missing because the device was restored from a backup.
func (d *Device) Gaps() (all []Gap, err error) {
	const gapsATurn = 1024
	for next := uint64(1); next != 0; {
		some, err := read(d, func() (gaps []Gap) { gaps, next = d.core.GapsFrom(next, gapsATurn); return gaps })
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

// Receiving reports whether mail, or an attachment, may be on its way to the device. It asks the home relays, so it takes
// two round trips and the time of whatever is ahead on the link. Without two to ask, it reports true.
func (d *Device) Receiving(ctx context.Context) (bool, error) {
	return d.arriving(ctx, d.core.WatchArrivals)
}

// CatchUp returns true once two home relays have shown that they have no more texts for the device, and all that came are taken.
// It does not wait for files. While the device is cut off, copied or revoked, or its own cell is down, nobody can show that, so it returns false.
func (d *Device) CatchUp(ctx context.Context) (bool, error) {
	for {
		if status, err := d.Status(); err != nil || status.HomeDown || status.Copied || status.Revoked || (status.CutOff && len(status.Connected) == 0) {
			return false, err
		}
		if arriving, err := d.arriving(ctx, d.core.WatchTexts); err != nil || !arriving {
			return err == nil, err
		}
		select {
		case <-time.After(lookAtArrivals):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

const lookAtArrivals = 20 * time.Millisecond

func (d *Device) arriving(ctx context.Context, ask func() func() (known, arriving bool)) (bool, error) {
	watch, err := read(d, ask)
	look := time.NewTicker(lookAtArrivals)
	defer look.Stop()
	for err == nil {
		var known, arriving bool
		known, err = read(d, func() (known bool) { known, arriving = watch(); return known })
		if known {
			return arriving, err
		}
		select {
		case <-look.C:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return false, err
}
