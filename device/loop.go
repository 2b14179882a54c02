package device

import (
	"context"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// turn runs f on the loop, unless the device has stopped or its folder has been wiped.
func (d *Device) turn(f func()) bool {
	if d.files != nil && d.Err() == nil && d.files.Wiped() {
		d.stopWiped(ErrWiped)
	}
	return d.host.Do(func() { d.passOnDamage(); f() })
}

// read runs get on the loop. A store that cannot be read stops the host and gives nothing, so what get
// has found then is no answer.
func read[T any](d *Device, get func() T) (value T, err error) {
	if !d.turn(func() { value, err = get(), d.host.Err() }) || err != nil {
		return *new(T), d.stopped()
	}
	return value, nil
}

// await runs start on the loop, and waits for the first call of its done.
func (d *Device) await(ctx context.Context, start func(done func(error))) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	done := func(err error) {
		if d.host.Err() != nil { // as in read
			err = d.stopped()
		}
		select {
		case result <- err:
		default:
		}
	}
	if !d.turn(func() { start(done) }) {
		return d.stopped()
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		done(ctx.Err())
	case <-d.Done():
		done(d.stopped())
	}
	return <-result // an answer that came first wins
}

// awaitDisk is await for a write. The store tries a failing disk for ever, and no caller can wait so long.
func (d *Device) awaitDisk(ctx context.Context, start func(done func(error))) error {
	const lookEvery = time.Second
	return d.await(ctx, func(done func(error)) {
		var timer host.Timer
		var look func()
		lookedAt := d.host.Now()
		look = func() {
			// After a sleep the store's last failure is old news, and it has yet to try again.
			slept := d.host.Now()-lookedAt > lookEvery*3/2
			if err := d.store.Failing(); err != nil && !slept {
				done(fmt.Errorf("%w: %w", ErrUnwritten, err))
			} else {
				lookedAt, timer = d.host.Now(), d.host.After(lookEvery, look)
			}
		}
		timer = d.host.After(lookEvery, look)
		start(func(err error) { timer.Stop(); done(err) })
	})
}
