package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// Delete removes messages from the inbox, and returns once nothing of them can be had from the
// folder, even with its secret. If some were not there, it still removes the others, and the error
// is ErrNoMessage.
func (d *Device) Delete(ctx context.Context, positions ...uint64) error {
	return d.erase(ctx, positions, positions, func(pos uint64, done func(error)) {
		d.core.Delete(pos, func(found bool) {
			if found || d.isReportedLost(pos) {
				done(nil)
			} else {
				done(ErrNoMessage)
			}
		})
	})
}

// DeleteSent is Delete for the outbox. A message that has left still arrives, and is listed as Erased until then. But it cannot
// be sent again, to a new phone or after a restore of its recipient's: it is then Abandoned, and its recipient is shown a gap.
//
// The error is ErrUndelivered, and says why, if any text has to stay. A message that can still be cancelled is left as it is, as is
// one of a roll call. A post's copy that has yet to be encrypted is hidden, and erased once it has been.
// A send's key is remembered for half a year more.
func (d *Device) DeleteSent(ctx context.Context, positions ...uint64) error {
	return d.erase(ctx, positions, nil, d.core.DeleteSent)
}

// erase returns each kind of refusal, with the positions that it concerns. Received has the positions that are the inbox's.
func (d *Device) erase(ctx context.Context, positions, received []uint64, remove func(pos uint64, done func(error))) error {
	refused := make(refusals)
	for some := range slices.Chunk(positions, deletionsAtOnce) {
		err := d.awaitDisk(ctx, func(done func(error)) {
			left := len(some)
			for _, pos := range some {
				remove(pos, func(err error) {
					if err != nil {
						refused[err] = append(refused[err], pos)
					}
					left--
					if left == 0 {
						done(nil)
					}
				})
			}
		})
		if err != nil {
			return err
		}
	}
	if err := d.sweepFiles(func(pos uint64) bool { return slices.Contains(received, pos) }); err != nil {
		return err
	}
	if err := d.scrubAll(ctx); err != nil {
		return err
	}
	return refused.err()
}

// refusals has the positions that were not erased, by the reason.
type refusals map[error][]uint64

// err is ErrNoMessage only if nothing stays, since callers excuse that.
func (r refusals) err() error {
	var all []error
	for reason, positions := range r {
		const mostNamed = 20
		err := fmt.Errorf("%w: %v", reason, positions[:min(len(positions), mostNamed)])
		if len(positions) > mostNamed {
			err = fmt.Errorf("%w and %d more", err, len(positions)-mostNamed)
		}
		if reason == ErrNoMessage && len(r) > 1 {
			err = errors.New(err.Error())
		}
		all = append(all, err)
	}
	slices.SortFunc(all, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) })
	return errors.Join(all...)
}

// deletionsAtOnce keeps the loop from standing still for long, and a commit small enough for a full disk.
const deletionsAtOnce = 256

// scrubAll is scrub for a call that may have written nothing, because an earlier try has already taken the
// messages out of sight, and has yet to reach the disk.
func (d *Device) scrubAll(ctx context.Context) error {
	if err := d.awaitDisk(ctx, func(done func(error)) { d.store.Sync(func() { done(nil) }) }); err != nil {
		return err
	}
	return d.scrub()
}

func (d *Device) scrub() error {
	if d.files == nil {
		return nil
	}
	if err := d.files.Erase(); err != nil {
		return cmp.Or(d.Err(), fmt.Errorf("the mail is deleted, but is not overwritten until the disk takes writes: %w", err))
	}
	return nil
}

// DeleteThrough is Delete for every message up to a position, that one included.
func (d *Device) DeleteThrough(ctx context.Context, last uint64) error {
	if err := d.CheckPosition(last, ""); err != nil {
		return err
	}
	if err := d.deleteHidden(ctx, d.core.HiddenReceived, d.Delete, last); err != nil {
		return err
	}
	if err := d.deleteOwnCopies(ctx, last); err != nil {
		return err
	}
	var positions []uint64
	for message, err := range d.Messages(0) {
		if err != nil {
			return err
		}
		if message.Pos > last {
			break
		}
		positions = append(positions, message.Pos)
	}
	status, err := d.Status()
	if err != nil {
		return err
	}
	for _, pos := range status.Damage.Inbox { // whose files may come back
		if pos <= last {
			positions = append(positions, pos)
		}
	}
	return unlessGone(d.Delete(ctx, positions...))
}

// DeleteSentThrough is DeleteSent for every message up to a position. It passes over those that the device wrote itself and has yet to deliver.
func (d *Device) DeleteSentThrough(ctx context.Context, last uint64) error {
	if err := d.deleteHidden(ctx, d.core.HiddenSent, d.DeleteSent, last); err != nil {
		return err
	}
	var positions []uint64
	for message, err := range d.Sent(Filter{}, 0) {
		if err != nil {
			return err
		}
		if message.Pos > last {
			break
		}
		if !message.Automatic || message.State >= Delivered {
			positions = append(positions, message.Pos)
		}
	}
	return unlessGone(d.DeleteSent(ctx, positions...))
}

// deleteHidden comes before a deletion goes by a listing, which leaves hidden messages out, and may end at one.
func (d *Device) deleteHidden(ctx context.Context, list func() []uint64, remove func(context.Context, ...uint64) error, last uint64) error {
	hidden, err := read(d, list)
	hidden = slices.DeleteFunc(hidden, func(pos uint64) bool { return pos > last })
	if len(hidden) == 0 {
		return err
	}
	return unlessGone(remove(ctx, hidden...))
}

// unlessGone excuses a message that has expired, or was deleted by another caller, since it was listed.
func unlessGone(err error) error {
	if errors.Is(err, ErrNoMessage) {
		return nil
	}
	return err
}
