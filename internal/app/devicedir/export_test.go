package devicedir

import (
	"errors"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/roster"
)

// MailKey is what an examiner who has the folder's secret can work out.
func (f Folder) MailKey() (box.Key, error) {
	record, err := f.loadKey(untouched{})
	if err != nil {
		return box.Key{}, err
	}
	keys, err := record.open(f.Secret)
	if err != nil {
		return box.Key{}, err
	}
	return keys.derive("mail").present, nil
}

// SecretsKey gives him the key of the second file of keys too.
func SecretsKey(mailKey box.Key) box.Key { return secretsKeys(&keyring{present: mailKey}).present }

// Credentials are the keys and the card that such an examiner finds.
func (f Folder) Credentials() (*card.Identity, *card.Card, error) {
	h, err := f.unlocked(ErrNotJoined)
	if err != nil {
		return nil, nil, err
	}
	defer h.lock.Close()
	return h.credentials()
}

// Roster reads the folder's without opening its mail.
func (f Folder) Roster() (*roster.Bundle, error) {
	h, err := f.unlocked(ErrNotJoined)
	if err != nil {
		return nil, err
	}
	defer h.lock.Close()
	return trust.Stored(h.vault())
}

// LoseRow leaves the store as a repair does when a page that held only this row was damaged.
func (f Folder) LoseRow(key []byte) error {
	h, err := f.unlocked(ErrNotJoined)
	if err != nil {
		return err
	}
	defer h.lock.Close()
	mail, err := sqlitekv.Open(h.path(mailFile), h.mailOptions())
	if err != nil {
		return err
	}
	mail.NoteLost([][]byte{key}, false)
	return errors.Join(mail.Commit([]kv.Write{{Key: key}}), mail.Close())
}

// Close frees a folder whose store was never handed to a device.
func (f *Files) Close() error { return lockedBackend{f.mail, f.held.lock}.Close() }
