package devicedir_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// pagesUnder joins the pages of a store that a key opens.
func pagesUnder(key box.Key, path string) (opened string) {
	const pageSize = 4096
	file := dt.Must(os.ReadFile(path))
	for at := 0; at < len(file); at += pageSize {
		page, _, _ := key.Open(nil, file[at:][:pageSize], binary.BigEndian.AppendUint64([]byte{'p'}, uint64(at)))
		opened += string(page)
	}
	return opened
}

func TestAnOldSecretOpensNoLaterMail(t *testing.T) {
	t.Parallel()
	const later = "written after the change"
	for _, how := range []string{"stopped", "running", "running on a full disk"} {
		dir, _ := withMail(t)
		before, store := t.TempDir(), filepath.Join(dir, "mail.db")
		copyOver(dir, before)
		oldKey := dt.Must(hasty(dir, first).MailKey())
		if how == "stopped" {
			dt.Check(hasty(dir, first).Protect(second))
		}
		disk := durabletest.New(t, dir)
		d := dt.Must(open(devicedir.Folder{Dir: dir, Secret: secretOf(dir), Disk: disk}))
		if how == "running on a full disk" {
			disk.Leave(0)
		}
		if how != "stopped" {
			dt.Check(d.Folder().Protect(first, second))
		}
		disk.Leave(1 << 30)
		dt.Must(d.Send(t.Context(), "chen", []byte(later), ""))
		dt.Check(d.Close())
		if strings.Contains(pagesUnder(oldKey, store), later) || !strings.Contains(pagesUnder(dt.Must(hasty(dir, second).MailKey()), store), later) {
			t.Errorf("%s: later mail is not under the new key alone", how)
		}

		dt.Must(listing(hasty(dir, second)))
		if pagesUnder(oldKey, store)+pagesUnder(devicedir.SecretsKey(oldKey), filepath.Join(dir, "secrets.db")) != "" {
			t.Errorf("%s: after a start with room, the old key still opens pages", how)
		}
		for _, name := range []string{"key", "key.copy"} {
			dt.Check(os.Rename(filepath.Join(before, name), filepath.Join(dir, name)))
		}
		if _, _, err := hasty(dir, first).Credentials(); err == nil {
			t.Errorf("%s: the old key file opens the private keys", how)
		}
	}
}

var third = devicedir.Secret{Key: []byte("the third key of sixteen bytes")}

func secretOf(dir string) devicedir.Secret {
	for _, secret := range []devicedir.Secret{{}, first, second} {
		if hasty(dir, secret).CheckSecret() == nil {
			return secret
		}
	}
	return third
}

func TestAChangeOfKeySurvivesAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	atEveryStep(t, dir, func(disk durable.Disk) {
		dt.Check(devicedir.Folder{Dir: dir, Secret: first, Disk: disk}.Protect(second))
	}, func(image string) {
		got, err := listing(hasty(image, secretOf(image)))
		if got != want {
			t.Fatalf("the device has %.200q, %v", got, err)
		}
		d := dt.Must(open(hasty(image, secretOf(image))))
		defer d.Close()
		if damage := dt.Must(d.Status()).Damage; !damage.At.IsZero() {
			t.Errorf("it reports %+v", damage)
		}
	})
}

func TestABackupIsRestoredIntoAFolderWhoseKeysHaveGoneTheirOwnWay(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	parted, path := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	copyOver(dir, parted)
	d := dt.Must(open(hasty(dir, first)))
	dt.Check(d.Folder().Protect(first, second))
	dt.Must(devicedir.SaveBackup(path, second, func(draft *os.File) error { return d.Folder().Backup(draft, second, device.Secret{}) }))
	dt.Check(d.Close())
	for _, c := range []struct{ changed, opening *devicedir.Secret }{{nil, &first}, {&third, &third}, {new(devicedir.Secret), &second}} {
		standby := t.TempDir()
		copyOver(parted, standby)
		if c.changed != nil {
			dt.Check(hasty(standby, first).Protect(*c.changed))
		}
		dt.Check(errors.Join(os.Remove(filepath.Join(standby, "mail.db")), device.WithBackup(path, hasty(standby, second).Restore)))
		for range 2 {
			if got, err := listing(hasty(standby, *c.opening)); got != want {
				t.Errorf("under %s the device has %.200q, %v", c.opening.Key, got, err)
			}
		}
	}
}

func TestKeysAndMailThatWereMovedAwayForARestoreOpenWhenTheyArePutBack(t *testing.T) {
	t.Parallel()
	dir, want := withMail(t)
	path, earlier := backUp(t, dir), t.TempDir()
	moveOut := func(to string) {
		for _, file := range dt.Must(filepath.Glob(filepath.Join(dir, "[km]*"))) {
			dt.Check(os.Rename(file, filepath.Join(to, filepath.Base(file))))
		}
	}
	dt.Check(hasty(dir, first).Protect(second))
	moveOut(earlier)
	dt.Check(errors.Join(restore(path, dir), hasty(dir, first).Protect(third)))
	moveOut(t.TempDir())
	copyOver(earlier, dir)
	if got, err := listing(hasty(dir, second)); got != want {
		t.Errorf("the device has %.200q, %v", got, err)
	}
}

func TestARestoreWithoutTheLaterKeyFileKeepsTheFoldersBridges(t *testing.T) {
	t.Parallel()
	withDeal := func(folder devicedir.Folder, use func(host.Vault)) {
		parts := dt.Must(folder.Open())
		use(parts.SpareDeal)
		dt.Check(parts.Files.Close())
	}
	for _, dealtUnder := range []devicedir.Secret{first, second} {
		dir, _ := withMail(t)
		path := backUp(t, dir)
		if !bytes.Equal(dealtUnder.Key, first.Key) {
			dt.Check(hasty(dir, first).Protect(dealtUnder))
		}
		withDeal(hasty(dir, dealtUnder), func(deal host.Vault) { dt.Check(deal.Save([]byte("a later deal"))) })
		dt.Check(hasty(dir, dealtUnder).Protect(third))
		for _, file := range dt.Must(filepath.Glob(filepath.Join(dir, "[km]*"))) {
			dt.Check(os.RemoveAll(file))
		}
		dt.Check(restore(path, dir))
		withDeal(hasty(dir, first), func(deal host.Vault) {
			if got, err := deal.Load(); string(got) != "a later deal" {
				t.Errorf("it has %q, %v", got, err)
			}
		})
	}
}
