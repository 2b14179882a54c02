package devicedir

import (
	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/protocol/card"
)

// MailKey is what an examiner who has the folder's secret can work out.
func (f Folder) MailKey() (box.Key, error) {
	record, err := f.loadKey(untouched{})
	if err != nil {
		return box.Key{}, err
	}
	key, err := record.open(f.Secret)
	return (&held{key: key}).mailOptions().Key, err
}

// SecretsKey gives him the key of the second file of keys too.
var SecretsKey = secretsKey

// Credentials are the keys and the card that such an examiner finds.
func (f Folder) Credentials() (*card.Identity, *card.Card, error) {
	h, err := f.unlocked(ErrNotJoined)
	if err != nil {
		return nil, nil, err
	}
	defer h.lock.Close()
	return h.credentials()
}
