package devicedir

import (
	"crypto/rand"
	"fmt"
	"os"
	"syscall"

	"tideline.example/driftwood/internal/endpoint/legacy"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// upgradeStore converts a store of an earlier release, in one commit. If that fails, the earlier release can still open
// it. It reports whether the store was of a release before 3.0.0.
//
// A sound store of 3.0.0 is left to the device's start, which also works on a disk that takes no writes.
func upgradeStore(mail *sqlitekv.DB, own *card.Identity) (upgraded bool, err error) {
	format, err := mail.Get(record.FormatKey)
	sound := mail.Damage().At.IsZero()
	if err != nil || format != nil && (format[0] >= rows.Format || format[0] == legacy.FormatWithoutFates && sound) {
		return false, err
	}
	var needs int64
	device := legacy.Device{Key: own.Key, Random: func(p []byte) { rand.Read(p) }}
	err = withStore(mail, func(store host.Store) {
		switch legacy.FormatOf(store) {
		case legacy.Format:
			upgraded, needs = true, legacy.Convert(store, device)
			fallthrough
		case legacy.FormatWithoutFates:
			legacy.Upgrade(store, legacy.Losses{Keys: mail.Damage().Lost, Unnamed: mail.Damage().Unnamed})
		}
	})
	if needs > 0 {
		return false, fmt.Errorf("its undelivered mail needs %d MiB free: %w", (needs+mail.Shortfall())>>20+1, syscall.ENOSPC)
	}
	return upgraded && err == nil, err
}

// upgradeFirstStore is for a folder of 1.0.0, whose identity is converted only after its mail.
func (h *held) upgradeFirstStore(mail *sqlitekv.DB) error {
	data, err := os.ReadFile(h.path(identityFile))
	if err != nil {
		return err
	}
	own, err := card.ParseIdentity(data)
	if err != nil {
		return h.lost(identityFile, err)
	}
	_, err = upgradeStore(mail, own)
	return err
}

// openUpgraded is openMail for a device that is about to run.
func (h *held) openUpgraded(own *card.Identity) (*sqlitekv.DB, error) {
	mail, err := h.openMail()
	if err != nil {
		return nil, err
	}
	upgraded, err := upgradeStore(mail, own)
	if !upgraded && err == nil {
		return mail, nil
	}
	mail.Close()
	switch {
	case upgraded:
		h.tellOfUpgrade()
		return h.openMail() // which may now change the files in ways that earlier releases refuse
	case durable.Full(err) || durable.ReadOnly(err):
		return nil, fmt.Errorf("%s must be upgraded before this version can use it, and until then the old program still works: %w", h.Dir, err)
	}
	return nil, err
}

func (f Folder) tellOfUpgrade() {
	if f.OnUpgrade != nil {
		f.OnUpgrade()
	}
}
