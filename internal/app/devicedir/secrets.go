package devicedir

import (
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/kv/sparekv"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
)

// secretsFile has a second copy of the keys for protected mail that has yet to come. Nobody could make them again,
// and the relays may have the only copy of that mail.
const secretsFile = "secrets.db"

// secretsKeys differ from the store's, so that a page of one file never passes in the other.
func secretsKeys(mailKeys *keyring) *keyring { return mailKeys.derive("secrets") }

// openToRun opens the store of a device that is about to run, with all the keys that either file has.
func (h *held) openToRun(own *card.Identity) (_ *sparekv.Store, err error) {
	for range 3 { // either file may be salvaged on the way
		mail, unopened := h.openUpgraded(own)
		if unopened != nil {
			return nil, unopened
		}
		var spared *sparekv.Store
		if spared, err = h.keepSecrets(mail); err == nil {
			return spared, nil
		}
		if mail.Close(); !errors.Is(err, sqlitekv.ErrRestart) {
			break
		}
	}
	if errors.Is(err, sparekv.ErrUnread) {
		err = fmt.Errorf("%s may lack some keys for protected mail, and %w\nMake %s readable. Or move it away, and go on without the saved mail that only it can open", mailFile, err, h.path(secretsFile))
	}
	return nil, err
}

func (h *held) keepSecrets(mail *sqlitekv.DB) (*sparekv.Store, error) {
	var damaged bool
	err := withStore(mail, func(store host.Store) {
		rewound := store.Get(rows.Salvaged.Key()) != nil || store.Get(rows.Restored.Key()) != nil
		damaged = rewound || store.Get([]byte{rows.CalendarTable}) == nil
	})
	if err != nil {
		return nil, err
	}
	keys := secretsKeys(h.mailKeys())
	return sparekv.Open(mail, damaged, sparekv.Config{
		From: []byte{rows.SeedTable}, Limit: []byte{rows.SecretsMarkTable + 1}, Mark: []byte{rows.SecretsMarkTable},
		StorePath: h.path(mailFile), Path: h.path(secretsFile),
		Options: sqlitekv.Options{
			Key: keys.present, FormerKeys: keys.former, Disk: h.disk(),
			Expendable: func(key []byte) bool { return key[0] == rows.SkippedKeyTable },
			Repair:     func(*sqlitekv.DB) error { return nil }, // any key that is left is of use
		},
		Recover: func(spare *sqlitekv.DB) (err error) {
			unread := withStore(spare, func(from host.Store) {
				err = withStore(mail, func(store host.Store) { grants.Recover(store, from) })
			})
			return errors.Join(unread, err)
		},
	})
}
