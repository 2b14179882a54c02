package devicedir_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var (
	first  = devicedir.Secret{Key: []byte("the first key of sixteen bytes")}
	second = devicedir.Secret{Key: []byte("the second key of sixteen bytes")}
)

func open(f devicedir.Folder) (*device.Device, error) {
	parts, err := f.Open()
	if err != nil {
		return nil, err
	}
	return device.OpenWith(f.Dir, device.Options{Offline: true}, seam.Seams{Parts: parts})
}

func hasty(dir string, secret devicedir.Secret) devicedir.Folder {
	return devicedir.Folder{Dir: dir, Secret: secret, Disk: durabletest.Hasty{}}
}

// listing is what a user can see of a device.
func listing(f devicedir.Folder) (string, error) {
	d, err := open(f)
	if err != nil {
		return "", err
	}
	defer d.Close()
	status := dt.Must(d.Status())
	return fmt.Sprint(status.Name, status.Version, status.Undelivered, dt.Must(d.Inbox(0, 100)), dt.Must(d.Outbox(0, 100))), nil
}

// atEveryStep gives check what a power cut could leave, ahead of each change that work makes and after the last.
func atEveryStep(t *testing.T, dir string, work func(durable.Disk), check func(image string)) {
	disk, chance, cuts := durabletest.New(t, dir), rand.New(rand.NewPCG(1, 2)), 0
	cut := func() {
		for _, chance := range []*rand.Rand{nil, chance} {
			image := disk.Cut(chance)
			check(image)
			dt.Check(os.RemoveAll(image))
			cuts++
		}
	}
	var cutting sync.Mutex // a store's upkeep uses the disk from its own goroutine
	disk.Before(func(op, _ string) error {
		cutting.Lock()
		defer cutting.Unlock()
		if op != "read" && op != "look" && (op != "write" || chance.IntN(8) == 0) && !t.Failed() {
			cut()
		}
		return nil
	})
	work(disk)
	disk.Before(nil)
	cutting.Lock()
	defer cutting.Unlock()
	cut()
	t.Logf("%d cuts", cuts)
}

func everyByte(dir string) (all []byte) {
	dt.Check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		all = append(all, strings.TrimPrefix(path, dir)...)
		if err == nil && entry.Type().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			all = append(all, data...)
		}
		if path != dir && errors.Is(err, fs.ErrNotExist) { // a running store has removed it
			return nil
		}
		return err
	}))
	return all
}

// released returns a copy of a folder that the first release wrote, with a chat page's copy in it.
func released(t *testing.T, name string) string {
	archive := dt.Must(zip.OpenReader("../../testkit/formats/testdata/1.0.0/files.zip"))
	defer archive.Close()
	dir := t.TempDir()
	dt.Check(os.CopyFS(dir, dt.Must(fs.Sub(archive, name))))
	dt.Check(os.MkdirAll(filepath.Join(dir, "sent"), 0o700))
	dt.Check(os.WriteFile(filepath.Join(dir, "sent", fmt.Sprintf("%x", "0123456789abcdef")), []byte("a chat page's copy"), 0o600))
	return dir
}

func TestAConversionSurvivesAPowerCutAtAnyStepAndLeavesNoPlainText(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"amina", "bilal"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := released(t, name)
			plain := []string{"amina", "bilal", "formats", "c01-a", "a chat page's copy", string(dt.Must(os.ReadFile(filepath.Join(dir, "identity")))[8:30])}
			for _, text := range plain {
				if !bytes.Contains(everyByte(dir), []byte(text)) {
					t.Fatalf("the first release did not write %q in plain", text)
				}
			}
			want := dt.Must(listing(hasty(released(t, name), first)))
			atEveryStep(t, dir, func(disk durable.Disk) {
				dt.Must(listing(devicedir.Folder{Dir: dir, Secret: first, Disk: disk}))
			}, func(image string) {
				if got, err := listing(hasty(image, first)); got != want {
					t.Errorf("after a cut the device has %.200q, %v", got, err)
				}
				for _, text := range plain {
					if bytes.Contains(everyByte(image), []byte(text)) {
						t.Errorf("after a cut %q is left in plain", text)
					}
				}
			})
		})
	}
}

func TestAConversionWithoutRoomChangesNothing(t *testing.T) {
	t.Parallel()
	dir := released(t, "bilal")
	before, disk := dt.Must(os.ReadFile(filepath.Join(dir, "mail.db"))), durabletest.New(t, dir)
	disk.Leave(60 << 10)
	if _, err := listing(devicedir.Folder{Dir: dir, Disk: disk}); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "room for a second copy") {
		t.Errorf("opening gave %v", err)
	}
	if !bytes.Equal(before, dt.Must(os.ReadFile(filepath.Join(dir, "mail.db")))) {
		t.Error("the old store has changed")
	}
	if got := dt.Must(listing(hasty(dir, devicedir.Secret{}))); got != dt.Must(listing(hasty(released(t, "bilal"), devicedir.Secret{}))) {
		t.Errorf("with room, the device has %.200q", got)
	}
}

// withMail returns a folder under the first key, with a message that waits in its outbox.
func withMail(t *testing.T) (dir, listed string) {
	dir = dt.New(t, 1).Folder("amina")
	d := dt.Must(open(hasty(dir, first)))
	dt.Must(d.Send(t.Context(), "bilal", bytes.Repeat([]byte("Road north is open. "), 4000), ""))
	dt.Check(d.Close())
	return dir, dt.Must(listing(hasty(dir, first)))
}

func TestAChangeOfSecretSurvivesAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	changed := false
	atEveryStep(t, dir, func(disk durable.Disk) {
		dt.Check(devicedir.Folder{Dir: dir, Secret: first, Disk: disk}.Protect(second))
		changed = true
	}, func(image string) {
		got, err := listing(hasty(image, second))
		if errors.Is(err, devicedir.ErrWrongSecret) && !changed {
			got, err = listing(hasty(image, first))
		}
		if got != want {
			t.Errorf("after a cut the device has %q, %v", got, err)
		}
	})
	for _, name := range []string{"key", "key.copy"} { // neither copy keeps the old one
		alone := t.TempDir()
		dt.Check(os.CopyFS(alone, os.DirFS(dir)))
		dt.Check(os.Remove(filepath.Join(alone, name)))
		if _, err := listing(hasty(alone, first)); !errors.Is(err, devicedir.ErrWrongSecret) {
			t.Errorf("without %s, the old secret gave %v", name, err)
		}
	}
}

func TestAWrongOrMissingPassphraseHarmsNothing(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	dt.Check(hasty(dir, first).Protect(devicedir.Secret{Passphrase: "caf\u00e9 au lait"}))
	before := everyByte(dir)
	for secret, refusal := range map[string]error{"": devicedir.ErrLocked, "cafe au lait": devicedir.ErrWrongSecret} {
		if _, err := listing(hasty(dir, devicedir.Secret{Passphrase: secret})); !errors.Is(err, refusal) || !bytes.Equal(before, everyByte(dir)) {
			t.Errorf("the passphrase %q gave %v", secret, err)
		}
	}
	if got, err := listing(hasty(dir, devicedir.Secret{Passphrase: "cafe\u0301 au lait"})); got != want {
		t.Errorf("as another keyboard spells it: %q, %v", got, err)
	}
}

func TestAWipeThatIsCutShortIsFinished(t *testing.T) {
	t.Parallel()
	sealed, _ := withMail(t)
	for _, dir := range []string{sealed, released(t, "bilal")} {
		clone := t.TempDir()
		dt.Check(os.CopyFS(clone, os.DirFS(dir)))
		want, wiped := dt.Must(listing(hasty(clone, first))), false
		atEveryStep(t, dir, func(disk durable.Disk) {
			dt.Check(devicedir.Folder{Dir: dir, Disk: disk}.Wipe())
			wiped = true
		}, func(image string) {
			got, err := listing(hasty(image, first))
			if left := string(everyByte(image)); (wiped || got != want) && (!errors.Is(err, devicedir.ErrNotJoined) || left != string(filepath.Separator)+"lock") {
				t.Errorf("after a cut, opening gave %v, and %d bytes are left", err, len(left))
			}
		})
	}
}

func TestARestoreThatIsCutShortCanBeRepeated(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	var file bytes.Buffer
	d := dt.Must(open(hasty(dir, first)))
	if err := d.Folder().Backup(&file, second, second); !errors.Is(err, devicedir.ErrWrongSecret) {
		t.Errorf("a backup under a new secret, without the present one, gave %v", err)
	}
	dt.Check(errors.Join(d.Folder().Backup(&file, first, second), d.Close()))
	if bytes.Contains(file.Bytes(), []byte("north")) || bytes.Contains(file.Bytes(), []byte("amina")) {
		t.Error("the backup has plain text")
	}
	backup, target := dt.Must(devicedir.ReadBackup(bytes.NewReader(file.Bytes()), int64(file.Len()))), t.TempDir()
	if hasty(dir, second).Restore(backup) == nil || !errors.Is(hasty(target, first).Restore(backup), devicedir.ErrWrongSecret) {
		t.Error("a restore went over a device, or did without its secret")
	}
	restored := false
	atEveryStep(t, target, func(disk durable.Disk) {
		dt.Check(devicedir.Folder{Dir: target, Secret: second, Disk: disk}.Restore(backup))
		restored = true
	}, func(image string) {
		// The web app offers to restore again only if the folder does not look like a device.
		if !restored && !hasty(image, second).HasJoined() {
			hasty(image, second).Restore(backup)
		}
		if got, err := listing(hasty(image, second)); got != want {
			t.Errorf("after a cut the device has %q, %v", got, err)
		}
	})
}

func TestAFolderThatTakesNoWritesCanBeRead(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	disk := durabletest.New(t, dir)
	disk.Before(func(op, _ string) error {
		if op == "look" || op == "read" {
			return nil
		}
		return fs.ErrPermission
	})
	if got, err := listing(devicedir.Folder{Dir: dir, Secret: first, Disk: disk}); got != want {
		t.Errorf("the device has %q, %v", got, err)
	}
}
