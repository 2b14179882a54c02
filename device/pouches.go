package device

import (
	"bufio"
	"context"
	"io"

	"tideline.example/driftwood/internal/app/stick"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/pouches"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/pouch"
)

type (
	// Pouches says what a device carries for others, and what has become of its own pouch.
	Pouches = report.Pouches
	// A Swap is the outcome of one exchange with a stick.
	Swap = report.Swap
)

var (
	// ErrPouchFile reports a file of pouches that is damaged, cut short, foreign or too large.
	ErrPouchFile = pouch.ErrBadStick
	// ErrSwapping reports a second swap while one is under way.
	ErrSwapping = report.ErrSwapping
)

// SetCourier says whether the device carries its members' pouches, also after a restart. It posts them whenever it is online.
func (c Camp) SetCourier(on bool) error {
	if err := c.carry(on); err != nil {
		return err
	}
	return c.d.remember(func(s *endpoint.Settings) { s.Courier = on })
}

func (c Camp) carry(on bool) error {
	if !c.d.turn(func() { c.d.core.SetCourier(on) }) {
		return c.d.stopped()
	}
	return c.d.neighbours.followCamp()
}

// SwapPouchFile is SwapPouches for a file on a stick, which it makes if need be. If it fails, the file stays as it was.
func (d *Device) SwapPouchFile(ctx context.Context, path string) (outcome Swap, err error) {
	err = stick.Swap(path, func(old io.Reader, next io.Writer) error {
		outcome, err = d.SwapPouches(ctx, old, next)
		return err
	})
	if err == nil {
		d.ConfirmSwap()
	}
	return outcome, err
}

// ConfirmSwap follows SwapPouches, once its file is safe on the stick. Only then does the outbox say that mail is with a courier.
func (d *Device) ConfirmSwap() { d.turn(d.core.ConfirmSwap) }

// SwapPouches reads a file of pouches, which may be empty, and writes the one that is to replace it. In a camp the device
// takes its replies and adds its pouch, and a courier does so for its members too. Online it posts every pouch,
// and waits for the replies. Nothing is written until all has been read.
func (d *Device) SwapPouches(ctx context.Context, old io.Reader, next io.Writer) (outcome Swap, err error) {
	var swap *pouches.Swap
	if !d.turn(func() { swap, err = d.core.BeginSwap() }) {
		return Swap{}, d.stopped()
	}
	if err != nil {
		return Swap{}, err
	}
	defer d.turn(func() { swap.End(err == nil) })
	update, err := d.readPouches(ctx, swap, bufio.NewReader(old))
	if err == nil {
		err = d.awaitDisk(ctx, func(done func(error)) { swap.Exchange(update, done) })
	}
	if err == nil {
		err = d.writePouches(swap, next)
	}
	if err != nil {
		return Swap{}, err
	}
	return read(d, swap.Outcome)
}

func (d *Device) readPouches(ctx context.Context, swap *pouches.Swap, old *bufio.Reader) (update []byte, err error) {
	held, err := read(d, d.core.Bundle)
	if _, empty := old.Peek(1); err != nil || empty == io.EOF {
		return nil, err
	}
	return pouch.ReadStick(old, held, func(e *pouch.Entry) error {
		return d.awaitDisk(ctx, func(done func(error)) {
			err := swap.Take(e)
			d.core.Sync(func() { done(err) }) // or a large file would wait in memory
		})
	})
}

func (d *Device) writePouches(swap *pouches.Swap, next io.Writer) error {
	held, err := read(d, d.core.Bundle)
	if err != nil {
		return err
	}
	for file := pouch.NewStickWriter(next, held); ; {
		e, err := read(d, swap.Next)
		if err != nil {
			return err
		}
		if e == nil {
			return file.Close()
		}
		file.Add(e)
	}
}
