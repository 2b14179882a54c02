package devicedir_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var millPhoto = strings.Repeat("The bridge at the old mill. ", 4000)

// withPhotos returns a folder that has received each of these texts with a photo of its own.
func withPhotos(t *testing.T, texts ...string) devicedir.Folder {
	n, ctx := dt.Start(t, 1), dt.Context(t)
	folder := devicedir.Folder{Dir: n.Folder("bilal")}
	amina, bilal := n.Device("amina"), dt.Open(t, folder.Dir, device.Options{})
	for _, text := range texts {
		file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "photo"}, strings.NewReader(millPhoto)))
		sent := dt.Must(amina.SendWith(ctx, "bilal", []byte(text), device.Terms{Attachments: []device.File{file.File}}))
		dt.Must(amina.Wait(ctx, sent.Pos, device.Delivered))
		file.Close()
	}
	dt.Check(bilal.Close())
	return folder
}

func bulkFiles(dir string) []string {
	return dt.Must(filepath.Glob(filepath.Join(dir, "mail.bulk", "*")))
}

func hasPhoto(d *device.Device, pos uint64) bool {
	file, err := d.Attachments().Open(pos, 0)
	return err == nil && string(dt.Must(io.ReadAll(file))) == millPhoto
}

const month = 30 * 24 * time.Hour

func openAMonthLater(dir string) *device.Device {
	return dt.Must(device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Clock: func() host.Reading {
		r := live.SystemClock()
		r.Wall = r.Wall.Add(month)
		return r
	}}))
}

func TestTheFilesOfALostMessageGoAndNoOthers(t *testing.T) {
	t.Parallel()
	folder := withPhotos(t, "Look", "And here")
	dt.Check(folder.LoseRow(rows.PositionKey(rows.InboxTable, 1)))
	for name, end := range map[string]func(*device.Device){
		"a deletion":             func(d *device.Device) { d.Delete(t.Context(), 1) },
		"a deletion up to it":    func(d *device.Device) { dt.Check(d.DeleteThrough(t.Context(), 1)) },
		"the end of the warning": func(d *device.Device) { dt.Must(d.Status()) },
	} {
		dir := t.TempDir()
		copyOver(folder.Dir, dir)
		d, before := openAMonthLater(dir), bulkFiles(dir)
		draft := dt.Must(d.Attachments().Store(t.Context(), device.About{Name: "draft"}, strings.NewReader(millPhoto)))
		end(d)
		dt.Check(d.Unsent().Keep(t.Context(), "amina", device.UnsentMessage{Terms: device.Terms{Key: "later", Attachments: []device.File{draft.File}}}))
		sound := hasPhoto(d, 2)
		dt.Check(d.Close())
		if gone := len(slices.DeleteFunc(before, func(path string) bool { return slices.Contains(bulkFiles(dir), path) })); gone != 1 || !sound {
			t.Errorf("after %s %d files are gone, and the other photo is there: %v", name, gone, sound)
		}
	}
}

func TestAMessageThatIsAwayForAMonthComesBackWithItsPhoto(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("A long report. ", 4000)
	folder := withPhotos(t, "Look", text)
	dt.Check(folder.LoseRow(rows.PositionKey(rows.InboxTable, 1)))
	textFile, away := textFileIn(folder.Dir), filepath.Join(t.TempDir(), "away")
	dt.Check(os.Rename(textFile, away))
	for range 2 {
		d := openAMonthLater(folder.Dir)
		d.Delete(t.Context(), 1)
		status := dt.Must(d.Status())
		if status.Expired = false; !slices.Equal(status.Damage.Inbox, []uint64{2}) || strings.Contains(device.Warning(status, time.Now().Add(month)), "damaged") {
			t.Errorf("it reports %+v", status.Damage)
		}
		dt.Check(d.Close())
	}
	dt.Check(os.Rename(away, textFile))
	d := dt.Open(t, folder.Dir, device.Options{Offline: true})
	if m, err := d.Incoming(2); !bytes.Equal(m.Body, []byte(text)) || !hasPhoto(d, 2) {
		t.Errorf("the text has %d bytes, %v, and the photo is there: %v", len(m.Body), err, hasPhoto(d, 2))
	}
}

func TestAStoreThatIsPutBackFindsItsFilesThoughAnotherHasRun(t *testing.T) {
	t.Parallel()
	original := withPhotos(t, "Look")
	emptied := devicedir.Folder{Dir: t.TempDir()}
	copyOver(original.Dir, emptied.Dir)
	d, path := dt.Must(open(emptied)), filepath.Join(t.TempDir(), "backup")
	dt.Check(errors.Join(d.Delete(t.Context(), 1), saveBackup(d, path), d.Close()))
	_, own, err := original.Credentials()
	dt.Check(err)
	pass := &card.Pass{Card: own, Bundle: dt.Must(original.Roster())}

	for name, replace := range map[string]func(devicedir.Folder) error{
		"restore": func(f devicedir.Folder) error { return device.WithBackup(path, f.Restore) },
		"join":    func(f devicedir.Folder) error { return f.Join(pass) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			folder := devicedir.Folder{Dir: t.TempDir()}
			copyOver(original.Dir, folder.Dir)
			store, litter := filepath.Join(folder.Dir, "mail.db"), filepath.Join(folder.Dir, "mail.bulk", "00")
			dt.Check(errors.Join(os.Rename(store, store+".old"), replace(folder), os.WriteFile(litter, nil, 0o600)))
			d := dt.Must(open(folder))
			for ctx := dt.Context(t); slices.Contains(bulkFiles(folder.Dir), litter); time.Sleep(50 * time.Millisecond) {
				dt.Check(ctx.Err()) // the store has yet to sweep
			}
			dt.Check(errors.Join(d.Close(), os.Rename(store+".old", store), os.Remove(store+"-ages")))
			if !hasPhoto(dt.Open(t, folder.Dir, device.Options{Offline: true}), 1) {
				t.Error("the photo is gone")
			}
		})
	}
}

func TestAnEarlierStoreErasesNoFileOfALaterOne(t *testing.T) {
	t.Parallel()
	t.Run("copied at rest", func(t *testing.T) { putAnEarlierStoreBack(t, false) })
	t.Run("copied as it runs", func(t *testing.T) { putAnEarlierStoreBack(t, true) })
}

func putAnEarlierStoreBack(t *testing.T, running bool) {
	t.Parallel()
	dir, _ := withMail(t)
	text, earlier, later := bytes.Repeat([]byte("a long text "), 20_000), t.TempDir(), t.TempDir()
	copyStore := func(from, to string) {
		for _, name := range []string{"mail.db", "mail.db-wal", "mail.db-ages"} {
			dt.Check(os.WriteFile(filepath.Join(to, name), dt.Must(os.ReadFile(filepath.Join(from, name))), 0o600))
		}
	}
	copyStore(dir, earlier)
	d := dt.Must(open(hasty(dir, first)))
	dt.Must(d.Send(t.Context(), "bilal", []byte("A report follows"), ""))
	if running {
		dt.Check(d.Delete(t.Context())) // which leaves the files at rest
		copyStore(dir, earlier)
	}
	dt.Must(d.Send(t.Context(), "bilal", text, ""))
	dt.Check(d.Close())
	files := bulkFiles(dir)
	copyStore(dir, later)

	copyStore(earlier, dir)
	d = dt.Must(open(hasty(dir, first)))
	dt.Must(d.Send(t.Context(), "bilal", []byte("From the earlier store"), ""))
	for ctx := dt.Context(t); slices.Equal(bulkFiles(dir), files); time.Sleep(50 * time.Millisecond) {
		dt.Check(ctx.Err()) // the store has yet to sweep
	}
	dt.Check(d.Close())
	copyStore(later, dir)
	dt.Must(listing(hasty(dir, first)))
	if got := bulkFiles(dir); !slices.Equal(got, files) {
		t.Errorf("it has %d of %d files", len(got), len(files))
	}
}

func TestDeletingAMessageThatIsAwaySucceedsAndLeavesNothing(t *testing.T) {
	t.Parallel()
	folder := withPhotos(t, strings.Repeat("A long report. ", 4000))
	dt.Check(os.Remove(textFileIn(folder.Dir)))
	d := dt.Open(t, folder.Dir, device.Options{Offline: true})
	err := d.Delete(t.Context(), 1)
	if c, _ := d.Conversations().Find("amina"); err != nil || c.Unread > 0 || len(bulkFiles(folder.Dir)) > 0 {
		t.Errorf("it gives %v, and leaves %d unread and %v", err, c.Unread, bulkFiles(folder.Dir))
	}
}

func textFileIn(dir string) string {
	files := bulkFiles(dir)
	return files[slices.IndexFunc(files, func(path string) bool { return dt.Must(os.Stat(path)).Size() < int64(len(millPhoto)) })]
}
