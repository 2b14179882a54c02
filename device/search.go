package device

// Searched reports whether the device has lately looked everywhere for a newer roster, as it has once it has run for a
// minute. If not it does so at once, and Status.Checked is false until then.
func (d *Device) Searched() (bool, error) { return read(d, d.core.Searched) }
