package devicedir_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func saveBackup(d *device.Device, path string) error {
	_, err := devicedir.SaveBackup(path, first, func(draft *os.File) error { return d.Folder().Backup(draft, first, device.Secret{}) })
	return err
}

func restore(path, dir string) error {
	return device.WithBackup(path, hasty(dir, first).Restore)
}

func TestABackupHasSoundKeysEvenIfTheirFilesHaveGoneBad(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	d, path, standby := dt.Must(open(hasty(dir, first))), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	dt.Check(os.WriteFile(filepath.Join(dir, "identity"), make([]byte, 200), 0o600))
	dt.Check(errors.Join(saveBackup(d, path), d.Close(), restore(path, standby)))
	for _, dir := range []string{standby, dir} {
		if got, err := listing(hasty(dir, first)); got != want {
			t.Errorf("the device has %.200q, %v", got, err)
		}
	}
}

func TestABackupWithDamagedKeysIsNeitherKeptNorRestored(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	d, path := dt.Must(open(hasty(dir, first))), filepath.Join(t.TempDir(), "backup")
	dt.Check(errors.Join(saveBackup(d, path), d.Close()))
	good := dt.Must(os.ReadFile(path))
	var bad bytes.Buffer
	from, to := dt.Must(zip.NewReader(bytes.NewReader(good), int64(len(good)))), zip.NewWriter(&bad)
	for _, entry := range from.File {
		if !strings.HasPrefix(entry.Name, "identity") {
			dt.Check(to.Copy(entry))
		}
	}
	dt.Must(dt.Must(to.Create("identity")).Write(make([]byte, 200)))
	dt.Check(errors.Join(to.SetComment(from.Comment), to.Close()))

	_, err := devicedir.SaveBackup(path, first, func(draft *os.File) error { _, err := draft.Write(bad.Bytes()); return err })
	if err == nil || !bytes.Equal(good, dt.Must(os.ReadFile(path))) {
		t.Errorf("saving it gave %v", err)
	}
	dt.Check(os.WriteFile(path, bad.Bytes(), 0o600))
	if restore(path, t.TempDir()) == nil {
		t.Error("it was restored")
	}
}

func TestABackupThatFindsMailLostSaysSoOnce(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	d := dt.Must(open(hasty(dir, first)))
	defer d.Close()
	dt.Must(d.Attachments().Store(t.Context(), device.About{Name: "map"}, bytes.NewReader(make([]byte, 100_000))))
	dt.Check(errors.Join(d.Delete(t.Context()), os.RemoveAll(filepath.Join(dir, "mail.bulk")), os.Mkdir(filepath.Join(dir, "mail.bulk"), 0o700)))
	if err := d.Folder().Backup(io.Discard, first, device.Secret{}); err == nil || !strings.Contains(err.Error(), "earlier backup") {
		t.Errorf("the first gave %v", err)
	}
	dt.Check(d.Folder().Backup(io.Discard, first, device.Secret{}))
}

func TestABackupGoesThroughALink(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("links need a privilege")
	}
	t.Parallel()
	dir, _ := withMail(t)
	d, link, target := dt.Must(open(hasty(dir, first))), filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "backup")
	dt.Check(errors.Join(os.WriteFile(target, nil, 0o600), os.Symlink(target, link), saveBackup(d, link), d.Close()))
	dt.Check(restore(target, t.TempDir()))
}

func TestARestoreIgnoresALogThatIsLeftInTheFolder(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	d, path, standby := dt.Must(open(hasty(dir, first))), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	dt.Check(saveBackup(d, path))
	var log []byte
	for len(log) == 0 { // the store empties it now and then
		dt.Must(d.Send(t.Context(), "bilal", []byte("later"), ""))
		log = dt.Must(os.ReadFile(filepath.Join(dir, "mail.db-wal")))
	}
	dt.Check(errors.Join(d.Close(), os.WriteFile(filepath.Join(standby, "mail.db-wal"), log, 0o600), restore(path, standby)))
	if got, err := listing(hasty(standby, first)); got != want {
		t.Errorf("the device has %.200q, %v", got, err)
	}
}

func TestAChangeOfSecretThatFailsLeavesTheOldOneOrSaysOtherwise(t *testing.T) {
	t.Parallel()
	start, _ := withMail(t)
	for from, ops := 1, 1; ops >= from; from++ {
		dir := t.TempDir()
		dt.Check(os.CopyFS(dir, os.DirFS(start)))
		disk := durabletest.New(t, dir)
		ops = 0
		disk.Before(func(op, _ string) error {
			if ops++; ops >= from && op == "sync" {
				return syscall.EIO
			}
			return nil
		})
		err := devicedir.Folder{Dir: dir, Secret: first, Disk: disk}.Protect(second)
		opens := first
		if err == nil || strings.Contains(err.Error(), "the new passphrase or key opens") {
			opens = second
		}
		if wrong := hasty(dir, opens).CheckSecret(); wrong != nil {
			t.Errorf("with no syncs from step %d it says %v, and then %v", from, err, wrong)
		}
	}
}

func TestTheFirstReleasesFilesCanBePutBackAndUpgradedAgain(t *testing.T) {
	t.Parallel()
	for _, secret := range []devicedir.Secret{{}, first} {
		dir, old := released(t, "bilal"), released(t, "bilal")
		want := dt.Must(listing(hasty(dir, secret)))
		for _, name := range []string{"identity", "card", "trust", "trust.copy", "mail.db"} {
			dt.Check(os.Rename(filepath.Join(old, name), filepath.Join(dir, name)))
		}
		got, err := listing(hasty(dir, secret))
		if secret.Key != nil {
			if err == nil || !strings.Contains(err.Error(), "key.copy, and they are upgraded again") {
				t.Fatalf("under a key it gave %v", err)
			}
			dt.Check(errors.Join(os.Remove(filepath.Join(dir, "key")), os.Remove(filepath.Join(dir, "key.copy"))))
			got, err = listing(hasty(dir, secret))
		}
		if got != want {
			t.Errorf("the device has %.200q, %v", got, err)
		}
	}
}

func TestAConversionLeavesADeviceThatWorksOrIsRefused(t *testing.T) {
	t.Parallel()
	worked := 0
	for free := int64(100 << 10); worked < 2; free += 100 << 10 {
		dir := released(t, "bilal")
		before, disk := dt.Must(os.ReadFile(filepath.Join(dir, "mail.db"))), durabletest.New(t, dir)
		disk.Leave(free)
		d, err := open(devicedir.Folder{Dir: dir, Disk: disk})
		if err != nil {
			if !bytes.Equal(before, dt.Must(os.ReadFile(filepath.Join(dir, "mail.db")))) || free > 9<<20 {
				t.Fatalf("with %d bytes free it says %v", free, err)
			}
			continue
		}
		worked++
		if _, err := d.Conversations().SetDraft(t.Context(), "amina", device.Draft{Text: "help"}); err != nil {
			t.Errorf("with %d bytes free it was converted, and then says %v", free, err)
		}
		dt.Check(d.Close())
	}
}

func TestAWipeIsNotFinishedWhileAProgramHasTheFolder(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	folder, lock := hasty(dir, first), dt.Must(durable.Lock(dir))
	dt.Check(errors.Join(folder.Wipe(), os.WriteFile(filepath.Join(dir, "addresses"), []byte("late"), 0o600)))
	ended, end := context.WithCancel(t.Context())
	end()
	if err := folder.FinishWipe(ended); !errors.Is(err, devicedir.ErrInUse) {
		t.Errorf("it gave %v", err)
	}
	dt.Check(errors.Join(lock.Close(), folder.FinishWipe(ended)))
	if left := dt.Must(os.ReadDir(dir)); len(left) != 1 {
		t.Errorf("it has left %v", left)
	}
}

func TestABackupWithoutALineageIsKept(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	d := dt.Must(open(hasty(dir, first)))
	defer d.Close()
	asRelease3 := func(draft *os.File) error {
		var whole bytes.Buffer
		dt.Must(d.Send(t.Context(), "chen", []byte("news"), ""))
		dt.Check(d.Folder().Backup(&whole, first, device.Secret{}))
		to := zip.NewWriter(draft)
		from := dt.Must(zip.NewReader(bytes.NewReader(whole.Bytes()), int64(whole.Len())))
		for _, entry := range from.File {
			if !strings.HasPrefix(entry.Name, "lineage") {
				dt.Check(to.Copy(entry))
			}
		}
		return errors.Join(to.SetComment(from.Comment), to.Close())
	}
	path := filepath.Join(t.TempDir(), "backup")
	dt.Must(devicedir.SaveBackup(path, first, asRelease3))
	if dt.Must(devicedir.SaveBackup(path, first, asRelease3)) == "" {
		t.Error("it has been replaced")
	}
}
