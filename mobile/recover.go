package mobile

import (
	"context"

	"tideline.example/driftwood/device"
)

// Recovered counts the messages that Recover has taken, those that it could not open, and those that only one relay had.
type Recovered struct {
	Taken, Unopened, Incomplete, Unconfirmed int64
	Unsure                                   bool // relays that are out of reach may have more
}

// Recover takes into the inbox the mail that was saved for a phone which this one replaces, given that phone's backup
// and the backup's passphrase. It returns when the relays have given all, or nothing for three minutes.
func (d *Device) Recover(backupPath, passphrase string) (*Recovered, error) {
	var r device.Recovered
	err := device.WithBackup(backupPath, func(b *device.Backup) (err error) {
		r, err = d.device.Recover(context.Background(), b, device.Secret{Passphrase: passphrase})
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Recovered{int64(r.Taken), int64(r.Unopened), int64(r.Incomplete), int64(r.Unconfirmed), r.Unsure}, nil
}
