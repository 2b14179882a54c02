package devicedir

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"sync"

	"tideline.example/driftwood/internal/endpoint/recovery"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
)

// readingFormer is held while a backup's store lies in a folder's restoringDir.
var readingFormer sync.Mutex

// FormerKeys reads the keys of another device from its backup. That store is unpacked into this folder for a moment, still
// sealed. Its key is never written here, so what a crash leaves opens nothing.
func (f *Files) FormerKeys(b *Backup, secret Secret) (keys *recovery.Backup, err error) {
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
	keys, err = h.readDraftsKeys(b, identity)
	if errors.Is(err, sqlitekv.ErrRestart) {
		return h.readDraftsKeys(b, identity)
	}
	return keys, err
}

// readDraftsKeys leaves the store's bulk files in the backup, since it needs hardly any.
func (h *held) readDraftsKeys(b *Backup, identity *card.Identity) (keys *recovery.Backup, err error) {
	ring, disk := h.mailKeys(), backupDisk{h.disk(), make(map[string]entry)}
	for _, e := range b.entries {
		if path.Dir(e.name) == bulkDir {
			disk.files[h.path(filepath.Join(restoringDir, path.Base(e.name)))] = e
		}
	}
	options := sqlitekv.Options{
		Key: ring.present, FormerKeys: ring.former, Disk: disk, BulkDir: h.path(restoringDir),
		Expendable: rows.Expendable, MayBeAway: func([]byte) bool { return true }, Repair: func(*sqlitekv.DB) error { return nil },
	}
	mail, err := sqlitekv.Open(h.path(filepath.Join(restoringDir, mailFile)), options)
	if err != nil {
		return nil, err
	}
	err = withStore(mail, func(store host.Store) { keys = recovery.ReadBackup(store, identity) })
	return keys, errors.Join(err, mail.Close())
}

// A backupDisk has some of a backup's files at paths of their own, for reading.
type backupDisk struct {
	durable.Disk
	files map[string]entry
}

func (d backupDisk) Open(path string, flag int) (durable.File, error) {
	if e, found := d.files[path]; found {
		return backupFile{contents: io.NewSectionReader(e.file, e.at, e.size)}, nil
	}
	return d.Disk.Open(path, flag)
}

// A backupFile has the methods that a store uses on a bulk file which it reads.
type backupFile struct {
	durable.File
	contents io.ReaderAt
}

func (f backupFile) ReadAt(p []byte, at int64) (int, error) { return f.contents.ReadAt(p, at) }
func (backupFile) WriteAt([]byte, int64) (int, error)       { return 0, fs.ErrPermission }
func (backupFile) Close() error                             { return nil }
