package localapi

import (
	"path/filepath"

	"tideline.example/driftwood/device"
)

// A Recovery names the backup of a former phone, on the device's own machine, and gives its secret.
type Recovery struct {
	Backup     string `json:"backup"`
	Passphrase string `json:"passphrase,omitempty"`
	Key        []byte `json:"key,omitempty"`
}

func (s *server) recover(c *call) error {
	var r Recovery
	if c.readJSON(64<<10, &r, "") != nil || !filepath.IsAbs(r.Backup) { // the decoder's message could quote a secret
		return badRequest(`expected JSON such as {"backup":"/media/stick/old.backup","passphrase":"the backup's"}`)
	}
	opened := false
	err := device.WithBackup(r.Backup, func(backup *device.Backup) error {
		opened = true
		recovered, err := s.device.Recover(c.Context(), backup, device.Secret{Passphrase: r.Passphrase, Key: r.Key})
		if err != nil {
			return err
		}
		return c.line(recovered)
	})
	if !opened {
		return badRequest("%v", err)
	}
	return err
}
