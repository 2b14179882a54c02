package devicedir

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
)

// A backup is a zip file of the folder's files, sealed as they are. The key and the trust state are
// their values alone. The small files come last, so a backup that has them was not cut short. They are
// there twice, with a gap between.
const (
	backupKind    = "driftwood-backup "
	backupComment = backupKind + "1"

	gapEntry, gapSize = "gap", 16 << 10
)

// markEntry is the same in all backups of a device, whatever their secrets, and tells nothing else.
const markEntry = "mark"

func markOf(keys *keyring) []byte {
	key := keys.first()
	mark := box.Derive(key[:], "backup mark")
	return mark[:]
}

// Backup writes the device as it is at one moment. With the zero secret, the backup is protected as
// the folder is. Otherwise it has the next secret, and the present one must be right.
func (f *Files) Backup(w io.Writer, present, next Secret) (err error) {
	f.rekeying.RLock()
	defer f.rekeying.RUnlock()
	record, keys := f.held.record, f.held.keys.Load()
	if next.protection() != Unprotected {
		if _, err := record.open(present); err != nil {
			return err
		}
		if record, err = newKeyRecord(keys, next); err != nil {
			return err
		}
	}
	if err := f.verify(); err != nil {
		return err
	}
	id, archive := f.mail.NameCopy(), zip.NewWriter(w)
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
	small := map[string][]byte{keyFile: record.bytes(), markEntry: markOf(keys)}
	if runtime.GOOS == "js" {
		small[browserEntry] = nil
	}
	if small[lineageEntry], err = json.Marshal(lineage{ID: id, Covers: f.mail.Covers()}); err != nil {
		return err
	}
	for name, contents := range map[string][]byte{trustFile: state, cardFile: f.card, identityFile: f.identity} {
		small[name] = f.held.seal(name, contents)
	}
	addSmall := func(suffix string) (err error) {
		for name, contents := range small {
			if err = add(name+suffix, bytes.NewReader(contents)); err != nil {
				break
			}
		}
		return err
	}
	if err := addSmall(""); err != nil {
		return err
	}
	if err := add(gapEntry, bytes.NewReader(make([]byte, gapSize))); err != nil {
		return err
	}
	if err := addSmall(spareSuffix); err != nil {
		return err
	}
	return errors.Join(archive.SetComment(backupComment), archive.Close())
}

// verify keeps damage that nobody has met yet from passing into a backup unseen. A disk that could not take
// a repair is copied as it is, since that copy may be its last, and Restore deals with the damage.
func (f *Files) verify() error {
	if !f.mail.CanRepair() {
		f.mail.Inspect()
		return nil
	}
	before := f.mail.Damage()
	if err := f.mail.Verify(); durable.Full(err) {
		f.mail.Inspect()
		return nil
	} else if err != nil {
		return err
	}
	if after := f.mail.Damage(); len(after.Lost) > len(before.Lost) || after.Unnamed && !before.Unnamed {
		return errors.New("the disk has damaged some mail, which an earlier backup may still have: put that aside, and then back up again")
	}
	f.keepCredentials()
	return nil
}

// A Backup is a file that Files.Backup wrote.
type Backup struct {
	entries  []entry
	unlisted error // why its directory could not be used
	record   *keyRecord
}

func badBackup(cause error) error {
	return fmt.Errorf("this is not a device's backup, or it is damaged or cut short: %w", cause)
}

// ReadBackup reads enough of a backup to tell what secret it needs.
func ReadBackup(raw io.ReaderAt, size int64) (*Backup, error) {
	file, b := durable.PatchyFile{File: raw, Size: size, DiskWorks: func() bool { return durable.EitherEndReads(raw, size) }}, new(Backup)
	if b.entries, b.unlisted = listEntries(file, size); b.unlisted == errNewerBackup {
		return nil, b.unlisted
	} else if b.unlisted != nil {
		var err error
		if b.entries, err = findEntries(file, size); err != nil {
			return nil, err
		}
	}
	if len(b.entries) > 0 && b.entries[0].at != headerSize+int64(len(b.entries[0].name)) {
		return nil, badBackup(errors.New("it begins with something else")) // as an archive does that holds one
	}
	data, err := b.small(keyFile)
	if err != nil {
		return nil, err
	}
	b.record, err = parseKeyRecord(data)
	return b, err
}

// WithBackup opens the backup at a path while use runs. It reads the disk and not the system's cache, so that
// whatever is found of a backup still holds after its stick has been pulled out.
func WithBackup(path string, use func(*Backup) error) error {
	durable.Uncache(path)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	backup, err := ReadBackup(file, info.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return use(backup)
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
		if keys, err := b.record.open(secret); err == nil {
			return markOf(keys)
		}
	}
	return nil
}

// small reads one of the small files, from its copy if need be.
func (b *Backup) small(name string) ([]byte, error) {
	const most = 16 << 20
	err := cmp.Or(b.unlisted, fmt.Errorf("it has no %s", name))
	for _, e := range b.entries {
		if strings.TrimSuffix(e.name, spareSuffix) != name || e.size > most {
			continue
		}
		var data bytes.Buffer
		if err = e.copyTo(&data); err == nil {
			return data.Bytes(), nil
		}
	}
	return nil, badBackup(err)
}

// unlock returns the folder's keys, and the small files, still sealed, once each of them has opened.
func (b *Backup) unlock(secret Secret) (keys *keyring, sealed map[string][]byte, err error) {
	if keys, err = b.record.open(secret); err != nil {
		return nil, nil, err
	}
	sealed = make(map[string][]byte)
	for _, name := range []string{trustFile, cardFile, identityFile} {
		if sealed[name], err = b.small(name); err != nil {
			return nil, nil, err
		}
		if _, _, err := keys.unseal(name, sealed[name]); err != nil {
			return nil, nil, badBackup(fmt.Errorf("its %s: %w", name, err))
		}
	}
	return keys, sealed, nil
}

// Check reads a backup's mail, and compares its checksums.
func (b *Backup) Check() error { return b.check(entry.isMail) }

func (b *Backup) check(chosen func(entry) bool) error {
	for _, e := range b.entries {
		if !chosen(e) {
			continue
		}
		if err := e.copyTo(io.Discard); err != nil {
			return err
		}
	}
	return nil
}
