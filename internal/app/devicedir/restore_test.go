package devicedir_test

import (
	"bytes"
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

func backUp(t *testing.T, dir string) (path string) {
	d, path := dt.Must(open(hasty(dir, first))), filepath.Join(t.TempDir(), "backup")
	dt.Check(errors.Join(saveBackup(d, path), d.Close()))
	return path
}

// copyOver replaces the files that both folders have.
func copyOver(from, to string) {
	dt.Check(os.MkdirAll(to, 0o700))
	for _, entry := range dt.Must(os.ReadDir(from)) {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if entry.IsDir() {
			copyOver(source, target)
		} else {
			dt.Check(os.WriteFile(target, dt.Must(os.ReadFile(source)), 0o600))
		}
	}
}

func TestADeviceThatIsPutBackAfterARestoreFailedIsWhole(t *testing.T) {
	t.Parallel()
	aside, _ := withMail(t)
	path := backUp(t, aside)
	d := dt.Must(open(hasty(aside, first)))
	dt.Must(d.Send(t.Context(), "bilal", []byte("after the backup"), ""))
	dt.Check(d.Close())
	want := dt.Must(listing(hasty(aside, first)))
	putBack := func(dir string) {
		copyOver(aside, dir)
		if got, err := listing(hasty(dir, first)); got != want {
			t.Errorf("the device has %.200q, %v", got, err)
		}
	}

	dir := t.TempDir()
	full := durabletest.New(t, dir)
	full.Leave(8 << 10)
	if device.WithBackup(path, devicedir.Folder{Dir: dir, Secret: first, Disk: full}.Restore) == nil {
		t.Fatal("the restore had room")
	}
	putBack(dir)

	dir = t.TempDir()
	atEveryStep(t, dir, func(disk durable.Disk) {
		dt.Check(device.WithBackup(path, devicedir.Folder{Dir: dir, Secret: first, Disk: disk}.Restore))
	}, putBack)
}

func TestARestoreInPlaceNeverLowersTheRoster(t *testing.T) {
	t.Parallel()
	network := dt.New(t, 1)
	dir, stale := network.Folder("amina"), t.TempDir()
	older := backUp(t, dir)
	copyOver(dir, stale)
	newest := network.Renew(dt.Patience * 100)
	d := dt.Must(open(hasty(dir, first)))
	dt.Check(errors.Join(d.ImportRoster(t.Context(), newest.Bytes()), d.Close()))
	newer := backUp(t, dir)

	if err := restore(older, dir); err == nil || strings.Contains(err.Error(), "wipe") {
		t.Errorf("over a store, it says %v", err)
	}
	for dir, path := range map[string]string{dir: older, stale: newer} {
		dt.Check(os.Remove(filepath.Join(dir, "mail.db")))
		atEveryStep(t, dir, func(disk durable.Disk) {
			dt.Check(device.WithBackup(path, devicedir.Folder{Dir: dir, Secret: first, Disk: disk}.Restore))
		}, func(image string) {
			restore(path, image) // which refuses if the first was finished
			d := dt.Must(open(hasty(image, first)))
			defer d.Close()
			if got := dt.Must(d.Status()).Version; got != newest.Roster.Version {
				t.Errorf("it has roster %d, not %d", got, newest.Roster.Version)
			}
		})
	}
}

func TestARestoreLeavesAnotherDevicesKeysAlone(t *testing.T) {
	t.Parallel()
	network := dt.New(t, 1)
	path, other := backUp(t, network.Folder("amina")), network.Folder("bilal")
	dt.Check(os.Remove(filepath.Join(other, "mail.db")))
	before := everyByte(other)
	if err := restore(path, other); err == nil || !bytes.Equal(before, everyByte(other)) {
		t.Errorf("it says %v", err)
	}
}

func TestOneBadOrMissingFileOfTheCredentialsCostsNothing(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	zero := func(path string) error { return os.WriteFile(path, make([]byte, 184), 0o600) }
	// Reading a link to itself fails, as it does at a bad sector.
	unreadable := func(path string) error { return errors.Join(os.Remove(path), os.Symlink(path, path)) }
	spoils := []func(string) error{zero, os.Remove}
	if runtime.GOOS != "windows" { // where links need a privilege
		spoils = append(spoils, unreadable)
	}
	for _, spoil := range spoils {
		for _, name := range []string{"card", "card.copy", "identity", "identity.copy"} {
			dt.Check(spoil(filepath.Join(dir, name)))
			if got, err := listing(hasty(dir, first)); got != want {
				t.Fatalf("without %s the device has %.200q, %v", name, got, err)
			}
		}
	}
}

func TestABackupReplacesAnEarlierOneOnlyIfNothingWasLostSince(t *testing.T) {
	t.Parallel()
	spoilFiles := func(dir, _ string) {
		for _, path := range dt.Must(filepath.Glob(filepath.Join(dir, "mail.bulk", "*"))) {
			dt.Check(os.WriteFile(path, make([]byte, dt.Must(os.Stat(path)).Size()), 0o600))
		}
	}
	for name, c := range map[string]struct {
		between  func(dir, older string)
		fullDisk bool
		files    int
	}{
		"nothing":                {between: func(_, _ string) {}, files: 1},
		"nothing on a full disk": {between: func(_, _ string) {}, fullDisk: true, files: 1},
		"damage":                 {between: spoilFiles, files: 2},
		"damage on a full disk":  {between: spoilFiles, fullDisk: true, files: 3},
		"an older folder":        {between: func(dir, older string) { copyOver(older, dir) }, files: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, _ := withMail(t)
			older := t.TempDir()
			copyOver(dir, older)
			d := dt.Must(open(hasty(dir, first)))
			dt.Must(d.Send(t.Context(), "bilal", bytes.Repeat([]byte("a long text "), 20_000), ""))
			dt.Check(d.Close())
			path := backUp(t, dir)
			good := dt.Must(os.ReadFile(path))

			c.between(dir, older)
			disk := durabletest.New(t, dir)
			d = dt.Must(open(devicedir.Folder{Dir: dir, Secret: first, Disk: disk}))
			if c.fullDisk {
				disk.Leave(0)
			} else { // the damage is met and repaired ahead of the backups
				d.Folder().Backup(io.Discard, first, device.Secret{})
				d.Close()
				d = dt.Must(open(hasty(dir, first)))
			}
			dt.Check(errors.Join(saveBackup(d, path), saveBackup(d, path), d.Close()))
			files, keptGood := dt.Must(filepath.Glob(path+"*")), false
			for _, file := range files {
				keptGood = keptGood || bytes.Equal(good, dt.Must(os.ReadFile(file)))
			}
			if len(files) != c.files || keptGood != (c.files > 1) {
				t.Errorf("two more backups leave %q; the first is among them: %v", files, keptGood)
			}
		})
	}
}

func TestADamagedHeaderInABackupCostsOnlyItsFile(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	d := dt.Must(open(hasty(dir, first)))
	dt.Must(d.Attachments().Store(t.Context(), device.About{Name: "map"}, bytes.NewReader(make([]byte, 100_000))))
	path, standby := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	dt.Check(errors.Join(saveBackup(d, path), d.Close()))
	data := dt.Must(os.ReadFile(path))
	name := bytes.Index(data, []byte("mail.bulk/"))
	clear(data[name-30 : name]) // the header that precedes an entry's name
	dt.Check(errors.Join(os.WriteFile(path, data, 0o600), restore(path, standby)))
	if got, err := listing(hasty(standby, first)); got != want {
		t.Errorf("the device has %.200q, %v", got, err)
	}
}

func TestARestoreInPlaceKeepsTheFoldersSecret(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	path := backUp(t, dir)
	dt.Check(errors.Join(hasty(dir, first).Protect(second), os.Remove(filepath.Join(dir, "mail.db")), restore(path, dir)))
	if got, err := listing(hasty(dir, second)); got != want || hasty(dir, first).CheckSecret() == nil {
		t.Errorf("the backup's secret opens it, and the folder's gives %v", err)
	}
}

func TestBackupsOfAReadOnlyFolderReplaceEachOther(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	disk, path := durabletest.New(t, dir), filepath.Join(t.TempDir(), "backup")
	for range 3 {
		d := dt.Must(open(devicedir.Folder{Dir: dir, Secret: first, Disk: readOnlyDisk{disk}}))
		dt.Check(errors.Join(saveBackup(d, path), d.Close()))
	}
	if files := dt.Must(filepath.Glob(path + "*")); len(files) != 1 {
		t.Errorf("they leave %q", files)
	}
}

type readOnlyDisk struct{ durable.Disk }

func (d readOnlyDisk) Open(path string, flag int) (durable.File, error) {
	if flag != os.O_RDONLY {
		return nil, os.ErrPermission
	}
	return d.Disk.Open(path, flag)
}

func TestARestoreInPlaceKeepsAFileThatTheBackupHasDamaged(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	d := dt.Must(open(hasty(dir, first)))
	dt.Must(d.Send(t.Context(), "bilal", bytes.Repeat([]byte("a long text "), 20_000), ""))
	dt.Check(d.Close())
	path := backUp(t, dir)
	data := dt.Must(os.ReadFile(path))
	for _, file := range dt.Must(filepath.Glob(filepath.Join(dir, "mail.bulk", "*"))) {
		clear(data[bytes.Index(data, dt.Must(os.ReadFile(file))):][:4096])
	}
	dt.Check(errors.Join(os.WriteFile(path, data, 0o600), os.Remove(filepath.Join(dir, "mail.db")), restore(path, dir)))
	d = dt.Must(open(hasty(dir, first)))
	defer d.Close()
	if damage := dt.Must(d.Status()).Damage; !damage.At.IsZero() {
		t.Errorf("it reports %+v", damage)
	}
}

// A scratchedDisk cannot read the second sector of any bulk file.
type scratchedDisk struct{ durabletest.Hasty }

type scratchedFile struct{ durable.File }

func (d scratchedDisk) Open(path string, flag int) (durable.File, error) {
	file, err := d.Hasty.Open(path, flag)
	if err == nil && filepath.Base(filepath.Dir(path)) == "mail.bulk" {
		file = scratchedFile{file}
	}
	return file, err
}

func (f scratchedFile) ReadAt(p []byte, at int64) (int, error) {
	if at < 1024 && at+int64(len(p)) > 512 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestARestoreInPlaceFillsWhatTheBackupCouldNotRead(t *testing.T) {
	t.Parallel()
	folder, path := withPhotos(t, "Look"), filepath.Join(t.TempDir(), "backup")
	d := dt.Must(open(devicedir.Folder{Dir: folder.Dir, Disk: scratchedDisk{}}))
	saveBackup(d, path) // which fails once, for the damage
	dt.Check(errors.Join(saveBackup(d, path), d.Close(), os.Remove(filepath.Join(folder.Dir, "mail.db")), device.WithBackup(path, folder.Restore)))
	if !hasPhoto(dt.Open(t, folder.Dir, device.Options{Offline: true}), 1) {
		t.Error("the photo is lost")
	}
}
