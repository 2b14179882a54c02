package devicedir

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/trust"
)

// restoringDir is where a restore puts the backup's store together, so that one which fails changes no other file.
// The folder has one, and so has bulkDir, which may be another volume.
const restoringDir = "mail.restoring"

var restoringBulk = filepath.Join(bulkDir, restoringDir)

// Restore makes the device of a backup in a folder that has none, or that has this device without its store. A folder
// with no secret gets the backup's. The store comes last, so a restore that is cut short can be repeated.
func (f Folder) Restore(b *Backup) (err error) {
	keys, sealed, err := b.unlock(f.Secret)
	if err != nil {
		return err
	}
	h, err := f.hold()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.dropRestoring(), h.lock.Close()) }()
	h.keys.Store(keys)
	own := h.isOwnFolder()
	switch {
	case !own && slices.ContainsFunc([]string{keyFile, keyFile + spareSuffix, identityFile, mailFile}, f.has):
		return fmt.Errorf("%s already holds a device, and not this backup's: restore into an empty folder, or wipe this one first", f.Dir)
	case f.has(mailFile):
		return fmt.Errorf("%s already holds a device with its mail: to replace that mail with the backup's, move %s* out of the folder, and restore again",
			f.Dir, f.path("mail."))
	}
	if err := h.draftMail(b); err != nil {
		return err
	}
	if err := h.restoreTrust(sealed[trustFile]); err != nil {
		return err
	}
	if err := h.restoreKeys(b.record, sealed); err != nil {
		return err
	}
	return h.adoptDraft()
}

// isOwnFolder reports whether the backup's key opens any of the folder's small files.
func (h *held) isOwnFolder() bool {
	state, _ := h.vault().Load()
	identity, _ := load(h, identityFile, card.ParseIdentity)
	own, _ := load(h, cardFile, card.Parse)
	return state != nil || identity != nil || own != nil
}

// restoreTrust keeps the higher of the folder's roster and the backup's.
func (h *held) restoreTrust(sealed []byte) error {
	state, err := h.unseal(trustFile, sealed)
	if err != nil {
		return err
	}
	if _, err := h.vault().Load(); errors.Is(err, trust.ErrDamaged) {
		if err := h.removeBoth(trustFile); err != nil {
			return err
		}
	}
	return trust.Merge(h.vault(), state, h.now())
}

// restoreLock leaves a folder's own secret, since the backup's may be none, or one that was changed for a reason.
// Either way the folder then has its own keys and the backup's.
func (h *held) restoreLock(record *keyRecord) error {
	present, err := h.loadKey(h.disk())
	if err == nil && present != nil && present.Protection != Unprotected {
		record = present.with(h.keys.Load())
	} else if present != nil {
		if own, _ := present.open(Secret{}); own != nil && own.first() == h.keys.Load().first() {
			record = record.with(own)
		}
	}
	if err = h.saveKey(record); errors.Is(err, trust.ErrDamaged) {
		err = errors.Join(h.removeBoth(keyFile), h.saveKey(record))
	}
	return err
}

// restoreKeys leaves a card that is newer than the backup's.
func (h *held) restoreKeys(record *keyRecord, sealed map[string][]byte) error {
	if _, locked := load(h, identityFile, card.ParseIdentity); locked != nil && !h.has(keyFile) {
		if err := h.disk().Rename(h.path(identityFile), h.path(identityFile+replacedSuffix)); err != nil {
			return err
		}
	}
	if err := h.restoreLock(record); err != nil {
		return err
	}
	identity, identityErr := parseSealed(h, identityFile, sealed[identityFile], card.ParseIdentity)
	newest, cardErr := parseSealed(h, cardFile, sealed[cardFile], card.Parse)
	if err := errors.Join(identityErr, cardErr); err != nil {
		return badBackup(err)
	}
	if present, _ := load(h, cardFile, card.Parse); present != nil && present.Supersedes(newest) {
		newest = present
	}
	return h.writeCredentials(identity.Marshal(), newest.Bytes())
}

func (h *held) draftMail(b *Backup) error {
	for _, dir := range []string{restoringDir, bulkDir, restoringBulk} {
		if err := durable.EnsureDir(h.disk(), h.path(dir)); err != nil {
			return err
		}
	}
	for _, entry := range b.entries {
		dir := restoringDir
		if path.Dir(entry.name) == bulkDir && filepath.IsLocal(entry.name) {
			dir = restoringBulk
		} else if !isStoreEntry(entry) {
			continue
		}
		if err := h.unpack(entry, dir); err != nil {
			return err
		}
	}
	// A file that the backup lacks will never come.
	mark := h.path(filepath.Join(restoringBulk, sqlitekv.LostMark))
	if err := durable.Put(h.disk(), mark, nil); err != nil {
		return err
	}
	err := h.checkDraft()
	if errors.Is(err, sqlitekv.ErrRestart) {
		err = h.checkDraft()
	}
	return errors.Join(err, unlessAbsent(h.disk().Remove(mark)))
}

func isStoreEntry(entry entry) bool {
	return entry.name == mailFile || entry.name == mailFile+sqlitekv.LogSuffix
}

// unpack takes a damaged file too: the store mends what it can, and reports the rest.
func (h *held) unpack(entry entry, dir string) error {
	name := filepath.Base(entry.name)
	file, err := h.disk().Open(h.path(filepath.Join(dir, name)), os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	// A bulk file never changes under its name, so the folder's own, if it has one, can stand in.
	own, _ := os.ReadFile(h.path(filepath.Join(bulkDir, name)))
	if err = entry.copyTo(io.NewOffsetWriter(file, 0)); errors.Is(err, zip.ErrChecksum) {
		_, err = file.WriteAt(own, 0)
	} else if err == nil {
		err = fillBlanks(file, own)
	}
	err = errors.Join(err, file.Sync())
	durable.DropCache(file) // the draft is checked next, and then takes the place of the folder's own mail
	return errors.Join(err, file.Close())
}

// fillBlanks replaces the sectors of zeros that a backup has where it could not read a file.
func fillBlanks(file durable.File, own []byte) error {
	const sector = 512
	backedUp := make([]byte, len(own))
	size, _ := file.ReadAt(backedUp, 0)
	for at := 0; at < size; at += sector {
		if end := min(at+sector, size); slices.Max(backedUp[at:end]) == 0 {
			if _, err := file.WriteAt(own[at:end], int64(at)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDraft finds any damage now, so that the device reports it from its first start.
func (h *held) checkDraft() error {
	options := h.mailOptions()
	options.BulkDir, options.AgesPath = h.path(restoringBulk), h.path(filepath.Join(restoringDir, agesFile))
	mail, err := sqlitekv.Open(h.path(filepath.Join(restoringDir, mailFile)), options)
	if errors.Is(err, fs.ErrNotExist) {
		return badBackup(err)
	} else if err != nil {
		return err
	}
	if err = mail.Verify(); err == nil {
		err = markRewound(mail, rows.Restored)
	}
	return errors.Join(err, mail.Close())
}

// adoptDraft moves the main file last.
func (h *held) adoptDraft() error {
	if err := sqlitekv.SetBulkAside(h.disk(), h.path(bulkDir)); err != nil {
		return err
	}
	files, err := os.ReadDir(h.path(restoringBulk))
	for _, file := range files {
		err = errors.Join(err, h.moveUp(restoringBulk, file.Name()))
	}
	for _, name := range []string{mailFile + sqlitekv.LogSuffix, agesFile} {
		// One that is left from another store would be taken for this one's.
		err = errors.Join(err, unlessAbsent(h.disk().Remove(h.path(name))), unlessAbsent(h.moveUp(restoringDir, name)))
	}
	if err = errors.Join(err, h.disk().SyncDir(h.path(bulkDir)), h.disk().SyncDir(h.Dir)); err != nil {
		return err
	}
	return errors.Join(h.moveUp(restoringDir, mailFile), h.disk().SyncDir(h.Dir))
}

func (h *held) moveUp(dir, name string) error {
	return h.disk().Rename(h.path(filepath.Join(dir, name)), h.path(filepath.Join(filepath.Dir(dir), name)))
}

// dropRestoring removes a restore's draft, all of which its backup still has.
func (f Folder) dropRestoring() error {
	return errors.Join(f.emptyDir(restoringBulk, f.disk().Remove), f.emptyDir(restoringDir, f.disk().Remove))
}
