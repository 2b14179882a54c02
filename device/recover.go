package device

import (
	"context"

	"tideline.example/driftwood/internal/endpoint/report"
)

// Recovered counts what Recover has found.
type Recovered = report.Recovered

// Errors of Recover.
var (
	ErrNotFormer  = report.ErrNotFormer
	ErrRecovering = report.ErrRecovering
	ErrUnfinished = report.ErrUnfinished
)

// Recover takes into the inbox the mail that was saved for a phone which this one replaces. It needs that phone's backup,
// and the backup's secret. Their keys are used only during the call. Attachments come afterwards, as any do.
// What it has taken stays even if it fails, and it can be called again.
func (d *Device) Recover(ctx context.Context, backup *Backup, secret Secret) (Recovered, error) {
	if d.files == nil {
		return Recovered{}, errNoFolder
	}
	keys, err := d.files.FormerKeys(backup, secret)
	if err != nil {
		return Recovered{}, err
	}
	var stop func(error)
	result := make(chan Recovered, 1)
	err = d.await(ctx, func(done func(error)) {
		stop = d.core.Recover(keys, func(r Recovered, err error) { result <- r; done(err) })
	})
	select {
	case r := <-result:
		return r, err
	default:
		if stop != nil {
			d.turn(func() { stop(err) })
		}
		return Recovered{}, err
	}
}
