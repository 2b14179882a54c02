package devicedir

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/trust"
)

// A backup is a zip file of the folder's files, sealed as they are. The key and the trust state are
// their values alone.
const backupComment = "driftwood-backup 1"

// markEntry is the same in all backups of a device, whatever their secrets, and tells nothing else.
const markEntry = "mark"

func markOf(key box.Key) []byte {
	mark := box.Derive(key[:], "backup mark")
	return mark[:]
}

// Backup writes the device as it is at one moment. With the zero secret, the backup is protected as
// the folder is. Otherwise it has the next secret, and the present one must be right.
func (f *Files) Backup(w io.Writer, present, next Secret) (err error) {
	f.mu.Lock()
	record := f.held.record
	f.mu.Unlock()
	if next.protection() != Unprotected {
		if _, err := record.open(present); err != nil {
			return err
		}
		if record, err = newKeyRecord(f.held.key, next); err != nil {
			return err
		}
	}
	if err := f.verify(); err != nil {
		return err
	}
	archive := zip.NewWriter(w)
	add := func(name string, contents io.Reader) error {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: filepath.ToSlash(name), Method: zip.Store})
		if err == nil {
			_, err = io.Copy(entry, contents)
		}
		return err
	}
	err = f.mail.Snapshot(func(path string, contents io.Reader) error {
		name, _ := filepath.Rel(f.held.Dir, path)
		return add(name, contents)
	})
	if err != nil {
		return err
	}
	// The roster is read after the mail, so that it is no older than any that the mail has met.
	state, err := f.vault.Load()
	if state == nil {
		return f.held.lost(trustFile, cmp.Or(err, fs.ErrNotExist))
	}
	small := map[string][]byte{keyFile: record.bytes(), markEntry: markOf(f.held.key)}
	for name, contents := range map[string][]byte{trustFile: state, cardFile: f.card, identityFile: f.identity} {
		small[name] = f.held.seal(name, contents)
	}
	for name, contents := range small {
		if err := add(name, bytes.NewReader(contents)); err != nil {
			return err
		}
	}
	return errors.Join(archive.SetComment(backupComment), archive.Close())
}

// verify keeps damage that nobody has met yet from passing into a backup unseen. A disk that could not take
// a repair is copied as it is, since that copy may be its last, and Restore deals with the damage.
func (f *Files) verify() error {
	if !f.mail.CanRepair() {
		return nil
	}
	before := f.mail.Damage()
	if err := f.mail.Verify(); durable.Full(err) {
		return nil
	} else if err != nil {
		return err
	}
	if after := f.mail.Damage(); len(after.Lost) > len(before.Lost) || after.Unnamed && !before.Unnamed {
		return errors.New("the disk has damaged some mail, which an earlier backup may still have: put that aside, and then back up again")
	}
	for name, contents := range map[string][]byte{cardFile: f.card, identityFile: f.identity} {
		sealed, _ := os.ReadFile(f.held.path(name))
		if _, err := f.held.unseal(name, sealed); err != nil && f.held.has(keyFile) {
			f.held.write(name, contents) // or the next start would fail
		}
	}
	return nil
}

// SaveBackup has write fill a draft, and puts that at path only once it is on disk and reads back. The
// secret is the backup's, if the caller knows it. A link at path is followed.
func SaveBackup(path string, secret Secret, write func(draft *os.File) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// A draft has the keys and the mail. One that a crash leaves is in plain sight, and goes at the next backup.
	dir, prefix := filepath.Dir(path), filepath.Base(path)+".unfinished-"
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	draft, err := os.CreateTemp(dir, prefix+"*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if err = write(draft); err == nil {
		err = draft.Sync()
	}
	if err == nil {
		err = readBack(draft, secret)
	}
	if err = errors.Join(err, draft.Close()); err != nil {
		return err
	}
	return durable.Rename(draft.Name(), path)
}

func readBack(file *os.File, secret Secret) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	b, err := ReadBackup(file, info.Size())
	if err != nil {
		return err
	}
	if secret.protection() != Unprotected || b.record.Protection == Unprotected {
		if _, _, err := b.unlock(secret); err != nil {
			return err
		}
	}
	return b.checkAllBut("")
}

// A Backup is a file that Files.Backup wrote.
type Backup struct {
	archive *zip.Reader
	record  *keyRecord
}

func badBackup(cause error) error {
	return fmt.Errorf("this is not a device's backup, or it is damaged or cut short: %w", cause)
}

// ReadBackup reads enough of a backup to tell what secret it needs.
func ReadBackup(file io.ReaderAt, size int64) (*Backup, error) {
	archive, err := zip.NewReader(file, size)
	if err == nil && archive.Comment != backupComment {
		err = zip.ErrFormat
	}
	if err != nil {
		return nil, badBackup(err)
	}
	b := &Backup{archive: archive}
	data, err := b.small(keyFile)
	if err != nil {
		return nil, err
	}
	b.record, err = parseKeyRecord(data)
	return b, err
}

// Lock describes the backup's protection.
func (b *Backup) Lock() Lock { return b.record.lock() }

// OfOneDevice reports whether two backups are known to be of the same device. The secrets are tried on one that has no mark.
func OfOneDevice(a, b *Backup, secrets ...Secret) bool {
	if a.record.Sealed == b.record.Sealed {
		return true
	}
	mark := a.mark(secrets)
	return mark != nil && bytes.Equal(mark, b.mark(secrets))
}

// mark is nil if it is not known. Release 2.0.0 wrote none.
func (b *Backup) mark(secrets []Secret) []byte {
	if mark, err := b.small(markEntry); err == nil {
		return mark
	}
	for _, secret := range secrets {
		if key, err := b.record.open(secret); err == nil {
			return markOf(key)
		}
	}
	return nil
}

func (b *Backup) small(name string) ([]byte, error) {
	const most = 16 << 20
	file, err := b.archive.Open(name)
	if err != nil {
		return nil, badBackup(err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, most))
	if err != nil {
		return nil, badBackup(err)
	}
	return data, nil
}

// unlock returns the folder's key, and the small files, still sealed, once each of them has opened.
func (b *Backup) unlock(secret Secret) (key box.Key, sealed map[string][]byte, err error) {
	if key, err = b.record.open(secret); err != nil {
		return key, nil, err
	}
	sealed = make(map[string][]byte)
	for _, name := range []string{trustFile, cardFile, identityFile} {
		if sealed[name], err = b.small(name); err != nil {
			return key, nil, err
		}
		if _, err := (&held{key: key}).unseal(name, sealed[name]); err != nil {
			return key, nil, badBackup(fmt.Errorf("its %s: %w", name, err))
		}
	}
	return key, sealed, nil
}

// Check reads all that a restore takes from a backup, and compares its checksums.
func (b *Backup) Check() error { return b.checkAllBut(markEntry) }

func (b *Backup) checkAllBut(name string) error {
	for _, entry := range b.archive.File {
		if entry.Name == name {
			continue
		}
		if err := copyEntry(io.Discard, entry); err != nil {
			return err
		}
	}
	return nil
}

func copyEntry(w io.Writer, entry *zip.File) error {
	if entry.Method != zip.Store {
		return badBackup(zip.ErrAlgorithm)
	}
	contents, err := entry.Open()
	if err != nil {
		return badBackup(err)
	}
	defer contents.Close()
	_, err = io.Copy(w, contents)
	return err
}

// Restore makes the device of a backup in a folder that has none. The folder's secret is the
// backup's. What a restore leaves when it is cut short is wiped by the next program, so it can be repeated.
func (f Folder) Restore(b *Backup) error {
	key, sealed, err := b.unlock(f.Secret)
	if err != nil {
		return err
	}
	h, err := f.hold()
	if err != nil {
		return err
	}
	defer h.lock.Close()
	if f.has(identityFile) || f.has(keyFile) || f.has(mailFile) {
		return fmt.Errorf("%s already holds a device: restore into an empty folder, or wipe this one first", f.Dir)
	}
	if err := durable.Replace(f.disk(), f.path(wipingFile), nil); err != nil {
		return err
	}
	h.key = key
	if err := h.restoreMail(b); err != nil {
		return err
	}
	if err := h.saveKey(b.record); err != nil {
		return err
	}
	if err := trust.OpenFileOn(f.disk(), f.path(trustFile)).Save(sealed[trustFile]); err != nil {
		return err
	}
	for _, name := range []string{cardFile, identityFile} {
		if err := durable.Replace(f.disk(), f.path(name), sealed[name]); err != nil {
			return err
		}
	}
	return errors.Join(f.disk().Remove(f.path(wipingFile)), f.disk().SyncDir(f.Dir))
}

func (h *held) restoreMail(b *Backup) error {
	if err := h.removeStores(); err != nil {
		return err
	}
	if err := durable.EnsureDir(h.disk(), h.path(bulkDir)); err != nil {
		return err
	}
	for _, entry := range b.archive.File {
		inBulk := path.Dir(entry.Name) == bulkDir && filepath.IsLocal(entry.Name)
		if !inBulk && entry.Name != mailFile && entry.Name != mailFile+sqlitekv.LogSuffix {
			continue
		}
		file, err := h.disk().Open(h.path(entry.Name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		if err != nil {
			return err
		}
		err = copyEntry(io.NewOffsetWriter(file, 0), entry)
		if errors.Is(err, zip.ErrChecksum) {
			err = nil // the store mends what it can, and reports the rest
		}
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	if err := errors.Join(h.disk().SyncDir(h.path(bulkDir)), h.disk().SyncDir(h.Dir)); err != nil {
		return err
	}
	err := h.checkRestored()
	if errors.Is(err, sqlitekv.ErrRestart) {
		err = h.checkRestored()
	}
	return err
}

// checkRestored finds any damage now, so that the device reports it from its first start.
func (h *held) checkRestored() error {
	mail, err := sqlitekv.Open(h.path(mailFile), h.mailOptions())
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
