package devicedir_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/endpoint/rows"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAnOldSecretOpensNoLaterMail(t *testing.T) {
	known.Bug(t, "An old passphrase can open later mail", "the old secret opens later mail")
	dir, _ := withMail(t)
	before := t.TempDir()
	copyOver(dir, before)
	dt.Check(hasty(dir, first).Protect(second))
	d := dt.Must(open(hasty(dir, second)))
	dt.Must(d.Send(t.Context(), "chen", []byte("written after the change"), ""))
	dt.Check(d.Close())
	later := dt.Must(listing(hasty(dir, second)))
	for _, name := range []string{"key", "key.copy"} {
		dt.Check(os.Rename(filepath.Join(before, name), filepath.Join(dir, name)))
	}
	if got, _ := listing(hasty(dir, first)); got == later {
		t.Error("with an old copy of the key file, the old secret opens later mail")
	}
}

func TestKnownTheFilesOfALostMessageCanBeDeleted(t *testing.T) {
	known.Bug(t, "Damage can leave files that nobody can delete", "still has the photo")
	n, ctx, photo := dt.Start(t, 1), dt.Context(t), strings.Repeat("The bridge at the old mill. ", 4000)
	folder := devicedir.Folder{Dir: n.Folder("bilal")}
	amina, bilal := n.Device("amina"), dt.Open(t, folder.Dir, device.Options{})
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "photo"}, strings.NewReader(photo)))
	defer file.Close()
	dt.Must(amina.SendWith(ctx, "bilal", []byte("Look"), device.Terms{Attachments: []device.File{file.File}}))
	pos := dt.Next(t, bilal, 0).Pos
	dt.Must(bilal.Attachments().Wait(ctx, pos))
	dt.Check(errors.Join(bilal.Close(), folder.LoseRow(rows.PositionKey(rows.InboxTable, pos))))

	dt.Check(dt.Open(t, folder.Dir, device.Options{Offline: true}).DeleteThrough(ctx, pos))
	if len(dt.Must(filepath.Glob(filepath.Join(folder.Dir, "mail.bulk", "*")))) > 0 {
		t.Error("with the whole inbox deleted, the folder still has the photo")
	}
}
