package devicedir

import (
	"errors"
	"path/filepath"
	"sync"

	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
)

// readingFormer is held while a backup's store lies in a folder's restoringDir.
var readingFormer sync.Mutex

// FormerKeys reads the keys of another device from its backup. That store is unpacked into this folder for a moment, still
// sealed. Its key is never written here, so what a crash leaves opens nothing.
func (f *Files) FormerKeys(b *Backup, secret Secret) (keys *grants.FormerKeys, err error) {
	ring, sealed, err := b.unlock(secret)
	if err != nil {
		return nil, err
	}
	h := &held{Folder: f.held.Folder}
	h.keys.Store(ring)
	identity, err := parseSealed(h, identityFile, sealed[identityFile], card.ParseIdentity)
	if err != nil {
		return nil, badBackup(err)
	}
	readingFormer.Lock()
	defer readingFormer.Unlock()
	defer func() { err = errors.Join(err, h.dropRestoring()) }()
	err = durable.EnsureDir(h.disk(), h.path(restoringDir))
	for _, entry := range b.entries {
		if err == nil && isStoreEntry(entry) {
			err = h.unpack(entry, restoringDir)
		}
	}
	if err != nil {
		return nil, err
	}
	keys, err = h.readDraftsKeys(identity)
	if errors.Is(err, sqlitekv.ErrRestart) {
		return h.readDraftsKeys(identity)
	}
	return keys, err
}

// readDraftsKeys needs none of the store's bulk files, since a row of keys is small.
func (h *held) readDraftsKeys(identity *card.Identity) (keys *grants.FormerKeys, err error) {
	ring := h.mailKeys()
	options := sqlitekv.Options{Key: ring.present, FormerKeys: ring.former, Disk: h.Disk, Repair: func(*sqlitekv.DB) error { return nil }}
	mail, err := sqlitekv.Open(h.path(filepath.Join(restoringDir, mailFile)), options)
	if err != nil {
		return nil, err
	}
	err = withStore(mail, func(store host.Store) { keys = grants.ReadFormerKeys(store, identity) })
	return keys, errors.Join(err, mail.Close())
}
