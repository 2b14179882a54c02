package devicedir_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAPhoneThatLosesItsStoreStillOpensItsSavedMail(t *testing.T) {
	t.Parallel()
	w, ctx := startWiretap(t, false), dt.Context(t)
	w.greet()
	w.awaitGrants()
	amina, bilal := w.phones["amina"], w.phones["bilal"]
	dt.Check(bilal.Close())
	sent := dt.Must(amina.Send(ctx, "bilal", []byte("Leave at six"), ""))
	dt.Must(amina.Wait(ctx, sent.Pos, device.Saved))
	dt.Check(amina.Close())

	pass := &card.Pass{Card: bilal.card, Bundle: dt.Must(bilal.folder.Roster())}
	dt.Check(os.Remove(filepath.Join(bilal.folder.Dir, "mail.db")))
	dt.Check(bilal.folder.Join(pass))
	if m := dt.Next(t, dt.Open(t, bilal.folder.Dir, device.Options{}), 0); m.ID != sent.ID {
		t.Errorf("it has %+v", m)
	}
}

func TestARestoreWithoutTheLaterKeyFileKeepsTheKeysThatItCannotOpen(t *testing.T) {
	t.Parallel()
	w, ctx := startWiretap(t, false), dt.Context(t)
	w.greet()
	w.awaitGrants()
	amina, bilal := w.phones["amina"], w.phones["bilal"]
	dt.Check(bilal.Close())
	sent := dt.Must(amina.Send(ctx, "bilal", []byte("Leave at six"), ""))
	dt.Must(amina.Wait(ctx, sent.Pos, device.Saved))
	dt.Check(amina.Close())

	// The backup is of a store with another seed, so only the second file has the key of that text.
	dir, other, away := bilal.folder.Dir, t.TempDir(), t.TempDir()
	dt.Check(bilal.folder.Protect(first))
	copyOver(dir, other)
	dt.Check(errors.Join(os.Remove(filepath.Join(other, "mail.db")), os.Remove(filepath.Join(other, "secrets.db"))))
	dt.Check(hasty(other, first).Join(&card.Pass{Card: bilal.card, Bundle: dt.Must(hasty(dir, first).Roster())}))
	backup := backUp(t, other)
	dt.Check(errors.Join(hasty(dir, first).Protect(second), os.Remove(filepath.Join(dir, "mail.db"))))
	moveKey := func(from, to string) {
		for _, name := range []string{"key", "key.copy"} {
			dt.Check(os.Rename(filepath.Join(from, name), filepath.Join(to, name)))
		}
	}
	moveKey(dir, away)
	dt.Check(restore(backup, dir))
	dt.Must(listing(hasty(dir, first)))

	wiped := t.TempDir()
	copyOver(dir, wiped)
	dt.Check(hasty(wiped, first).Wipe())
	if left := dt.Must(filepath.Glob(filepath.Join(wiped, "secrets*"))); len(left) > 0 {
		t.Errorf("a wipe leaves %q", left)
	}

	moveKey(away, dir)
	if m := dt.Next(t, dt.Open(t, dir, device.Options{Secret: second}), 0); m.ID != sent.ID {
		t.Errorf("it has %+v", m)
	}
	if left := dt.Must(filepath.Glob(filepath.Join(dir, "secrets.db.*"))); len(left) > 0 {
		t.Errorf("%q would outlast an erasure", left)
	}
}

func TestARestoredStoreWaitsForASecondFileOfKeysThatCannotBeRead(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	backup, secrets := backUp(t, dir), filepath.Join(dir, "secrets.db")
	before := dt.Must(os.ReadFile(secrets))
	dt.Check(errors.Join(os.Remove(filepath.Join(dir, "mail.db")), restore(backup, dir)))
	disk := durabletest.New(t, dir)
	disk.Before(func(op, path string) error {
		if path == secrets && op != "remove" && op != "rename" {
			return syscall.EMFILE
		}
		return nil
	})
	d, err := open(devicedir.Folder{Dir: dir, Secret: first, Disk: disk})
	if err == nil {
		d.Close()
	}
	if after, _ := os.ReadFile(secrets); !errors.Is(err, syscall.EMFILE) || !bytes.Equal(before, after) {
		t.Errorf("it says %v, and the file is kept: %v", err, bytes.Equal(before, after))
	}
}
