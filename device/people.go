package device

import (
	"context"
	"slices"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
)

type (
	// PersonsDevice is one of a person's devices: its Name, its Key, when it Joined, and whether it is New: the user has yet to confirm that key.
	PersonsDevice = report.PersonsDevice
	// Copy is the State of a sent message on its way to one Device, with any Reason why it waits. That may be the sender's Own.
	Copy = report.Copy
)

// Errors on a person's further device.
var (
	// ErrNotFirstDevice is an ErrNotManager: only a person's first device manages teams.
	ErrNotFirstDevice = report.ErrNotFirstDevice
	// ErrHelpElsewhere is an ErrBadRollCall. It refuses a Safe while her call for help stands on another device.
	ErrHelpElsewhere = rollcall.ErrHelpElsewhere
)

// deleteOwnCopies erases what the user has sent from her other devices, up to a position of the inbox. No listing has that.
func (d *Device) deleteOwnCopies(ctx context.Context, last uint64) error {
	const rowsATurn = 1024
	var all []uint64
	for after, more := uint64(0), true; more; more = after != 0 && after < last {
		some, err := read(d, func() (some []uint64) { some, after = d.core.OwnCopies(after, rowsATurn); return some })
		if err != nil {
			return err
		}
		all = append(all, slices.DeleteFunc(some, func(pos uint64) bool { return pos > last })...)
	}
	if all == nil {
		return nil
	}
	return unlessGone(d.Delete(ctx, all...))
}
