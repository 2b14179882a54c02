package device

// AppKey returns 32 secret bytes, under which an app can encrypt what it must keep outside the device's folder. They are the
// same for each call with one purpose, also after a restore, and are lost once the device and its backups are.
func (d *Device) AppKey(purpose string) ([]byte, error) {
	return tryRead(d, func() ([]byte, error) { return d.core.AppKey(purpose) })
}
