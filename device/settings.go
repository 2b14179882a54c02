package device

import (
	"cmp"
	"context"

	"tideline.example/driftwood/internal/endpoint"
)

// remember returns once a change of settings is on disk.
func (d *Device) remember(change func(*endpoint.Settings)) error {
	return d.awaitDisk(context.Background(), func(done func(error)) { d.core.ChangeSettings(change, done) })
}

// resume takes up the stored settings. What the options say takes their place for this run.
func (d *Device) resume(o Options) error {
	stored, err := read(d, d.core.Settings)
	if err == nil && (o.Courier || stored.Courier) {
		err = d.Camp().carry(true)
	}
	if bytesADay := cmp.Or(o.Lend, stored.LendingCap); err == nil && bytesADay != 0 && bytesADay != NoLending && !o.Brief {
		err = d.lend(bytesADay)
	}
	return err
}

// NoLending, as Options.Lend, sets a stored cap aside for one run.
const NoLending = -1
