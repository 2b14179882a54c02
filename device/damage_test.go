package device_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func sendFile(t *testing.T, from *device.Device, to string, contents []byte) device.Outgoing {
	file := dt.Must(from.Attachments().Store(dt.Context(t), device.About{Name: "map"}, bytes.NewReader(contents)))
	defer file.Close()
	return dt.Must(from.SendWith(dt.Context(t), to, nil, device.Terms{Attachments: []device.File{file.File}}))
}

func fileAt(d *device.Device, pos uint64) ([]byte, error) {
	file, err := d.Attachments().Open(pos, 0)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

func bulkFiles(dir string) []string {
	return dt.Must(filepath.Glob(filepath.Join(dir, "mail.bulk", "*")))
}

func zeroSector(path string) {
	data := dt.Must(os.ReadFile(path))
	clear(data[8192:][:512])
	dt.Check(os.WriteFile(path, data, 0o600))
}

func TestADamagedAttachmentIsAnErrorAndShowsAsLost(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, amina := n.Folder("bilal"), n.Device("amina")
	bilal := openOn(t, nil, dir, nil)
	dt.Must(amina.Wait(ctx, sendFile(t, amina, "bilal", noise(600_000)).Pos, device.Delivered))
	dt.Check(bilal.Close())
	zeroSector(bulkFiles(dir)[0])
	for name, find := range map[string]func(*device.Device) error{
		"a read":   func(d *device.Device) error { _, err := fileAt(d, 1); return err },
		"a backup": func(d *device.Device) error { return d.Folder().Backup(io.Discard, device.Secret{}, device.Secret{}) },
	} {
		clone := spoil(t, dir, func([]byte) {})
		d := offlineOn(t, nil, clone)
		if find(d) == nil {
			t.Errorf("%s has succeeded", name)
		}
		for range 2 {
			if file := dt.Must(d.Incoming(1)).Attachments[0]; file.State != device.Lost || !strings.Contains(file.Reason, "damaged") {
				t.Errorf("after %s it shows as %+v", name, file)
			}
			dt.Check(d.Close())
			d = offlineOn(t, nil, clone)
		}
		dt.Check(d.Delete(ctx, 1))
		if left := bulkFiles(clone); len(left) > 0 {
			t.Errorf("deleting it has left %v", left)
		}
	}
}

func TestMailWhoseFilesWereAwayIsWholeOnceTheyAreBack(t *testing.T) {
	t.Parallel()
	n, ctx, contents, body := dt.Start(t, 1), dt.Context(t), noise(600_000), noise(60_000)
	dir, amina := n.Folder("bilal"), n.Device("amina")
	bilal := openOn(t, nil, dir, nil)
	dt.Must(amina.Wait(ctx, sendFile(t, amina, "bilal", contents).Pos, device.Delivered))
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", body, "")).Pos, device.Delivered))
	dt.Check(bilal.Close())
	for _, path := range bulkFiles(dir) {
		away := filepath.Join(t.TempDir(), "away")
		dt.Check(os.Rename(path, away))
		bilal = offlineOn(t, nil, dir)
		fileAt(bilal, 1)
		bilal.Incoming(2)
		dt.Check(bilal.Close())
		dt.Check(os.Rename(away, path))
	}
	bilal = offlineOn(t, nil, dir)
	if got, err := fileAt(bilal, 1); !bytes.Equal(got, contents) {
		t.Errorf("the file has %d bytes, %v", len(got), err)
	}
	if text, err := bilal.Incoming(2); !bytes.Equal(text.Body, body) {
		t.Errorf("the text has %d bytes, %v", len(text.Body), err)
	}
	if damage := dt.Must(bilal.Status()).Damage; len(damage.Inbox) > 0 || damage.Other {
		t.Errorf("it still reports %+v", damage)
	}
}

func TestMailThatIsErasedWhileItsFileIsAwayDoesNotComeBackWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		life  time.Duration
		erase func(context.Context, *device.Device) error
	}{
		"by its timer":          {time.Hour, nil},
		"by its position":       {0, func(ctx context.Context, d *device.Device) error { return d.Delete(ctx, 1) }},
		"up to a position":      {0, func(ctx context.Context, d *device.Device) error { return d.DeleteThrough(ctx, 1) }},
		"with its conversation": {0, func(ctx context.Context, d *device.Device) error { return d.Conversations().Delete(ctx, "amina") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, ctx := dt.Start(t, 1), dt.Context(t)
			dir, amina := n.Folder("bilal"), n.Device("amina")
			bilal := dt.Open(t, dir, device.Options{})
			sent := dt.Must(amina.SendWith(ctx, "bilal", noise(60_000), device.Terms{ExpiresIn: c.life}))
			dt.Must(amina.Wait(ctx, sent.Pos, device.Delivered))
			dt.Check(bilal.Close())
			putBack := takeFilesAway(t, dir)

			later := seam.Seams{Clock: func() host.Reading {
				r := live.SystemClock()
				r.Wall, r.Uptime = r.Wall.Add(2*c.life), r.Uptime+2*c.life
				return r
			}}
			bilal = dt.Must(device.OpenWith(dir, device.Options{Offline: true}, later))
			if c.erase != nil {
				err := c.erase(ctx, bilal)
				if err != nil && !errors.Is(err, device.ErrNoMessage) {
					t.Fatal(err)
				}
			}
			dt.Check(bilal.Close())
			putBack()

			bilal = dt.Must(device.OpenWith(dir, device.Options{Offline: true}, later))
			defer bilal.Close()
			if back := dt.Must(bilal.Inbox(0, 10)); len(back) > 0 {
				t.Error("the message is back")
			}
		})
	}
}

func TestAPageThatIsLostDuringADownloadIsFetchedAgain(t *testing.T) {
	t.Parallel()
	n, ctx, contents := dt.Start(t, 1), dt.Context(t), noise(12<<20) // more than may wait for the disk
	dir, amina := n.Folder("bilal"), n.Device("amina")
	disk, lost := durabletest.New(t, dir), false
	disk.Before(func(op, path string) error {
		if op == "sync" && filepath.Base(path) == "mail.bulk" && !lost {
			lost = true
			return os.Truncate(bulkFiles(dir)[0], 0)
		}
		return nil
	})
	bilal := openOn(t, disk, dir, nil)
	dt.Must(amina.Wait(ctx, sendFile(t, amina, "bilal", contents).Pos, device.Delivered))
	if got, err := fileAt(bilal, 1); !bytes.Equal(got, contents) {
		t.Errorf("it has %d bytes, %v", len(got), err)
	}
}

func TestOneLostFileCostsNoMessageThatWaits(t *testing.T) {
	t.Parallel()
	n, ctx, body := dt.Start(t, 1), dt.Context(t), noise(60_000)
	dir, bilal := n.Folder("amina"), n.Device("bilal")
	amina := offlineOn(t, nil, dir)
	sent := dt.Must(amina.Send(ctx, "bilal", body, ""))
	dt.Check(amina.Close())
	for _, path := range bulkFiles(dir) {
		clone := spoil(t, dir, func([]byte) {})
		dt.Check(os.Remove(filepath.Join(clone, "mail.bulk", filepath.Base(path))))
		if kept := dt.Must(offlineOn(t, nil, clone).Conversations().Find("bilal")).Last.Body; !bytes.Equal(kept, body) {
			t.Errorf("it has %d bytes", len(kept))
		}
	}
	dt.Check(os.Remove(bulkFiles(dir)[0]))
	amina = openOn(t, nil, dir, nil)
	dt.Must(amina.Wait(ctx, sent.Pos, device.Delivered))
	if !bytes.Equal(dt.Next(t, bilal, 0).Body, body) {
		t.Error("it has changed")
	}
}

func TestASavedFileIsKeptOnce(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	n.Absent("bilal")
	amina := openOn(t, nil, dir, nil)
	dt.Must(amina.Wait(ctx, sendFile(t, amina, "bilal", noise(100_000)).Pos, device.Saved))
	if dt.Check(amina.Close()); len(bulkFiles(dir)) != 1 {
		t.Errorf("it has %v", bulkFiles(dir))
	}
}

// A file of one byte encrypts to one of 256 blobs, so some of 300 are the same.
func TestDeletingATinyFileLeavesEveryOther(t *testing.T) {
	t.Parallel()
	d, ctx := offlineOn(t, durabletest.Hasty{}, dt.New(t, 1).Folder("amina")), dt.Context(t)
	const count = 300
	for i := range count {
		sendFile(t, d, "bilal", []byte{byte(i)})
	}
	for pos := uint64(count); pos > 0; pos-- {
		file, err := d.Attachments().OpenSent(pos, 0)
		if err != nil || !bytes.Equal(dt.Must(io.ReadAll(file)), []byte{byte(pos - 1)}) {
			t.Fatalf("file %d is gone or changed: %v", pos, err)
		}
		dt.Must(d.Cancel(ctx, pos))
		dt.Check(d.DeleteSent(ctx, pos))
	}
}

func TestMessagesThatAnEarlierPageHidesAreNamed(t *testing.T) {
	t.Parallel()
	const pageSize, count = 4096, 8
	n := dt.Start(t, 1)
	dir, amina := n.Folder("bilal"), n.Device("amina")
	var stores [][]byte
	for range 2 {
		bilal := openOn(t, nil, dir, nil)
		deliver(t, amina, "bilal", reports(count/2)...)
		if stores != nil {
			dt.Check(bilal.Delete(dt.Context(t), 1))
		}
		dt.Check(bilal.Close())
		stores = append(stores, dt.Must(os.ReadFile(filepath.Join(dir, "mail.db"))))
	}
	for at := 0; at < min(len(stores[0]), len(stores[1])); at += pageSize {
		clone := spoil(t, dir, func(store []byte) { copy(store[at:][:pageSize], stores[0][at:]) })
		inbox, status, err := listOnce(clone)
		if err != nil && strings.Contains(err.Error(), "start again") {
			inbox, status, err = listOnce(clone)
		}
		dt.Check(err)
		positions := status.Damage.Inbox
		for _, m := range inbox {
			positions = append(positions, m.Pos)
		}
		if slices.Sort(positions); !slices.Equal(positions, []uint64{2, 3, 4, 5, 6, 7, 8}) {
			t.Errorf("with the page at %d put back, it has or names %v", at, positions)
		}
	}
}

func listOnce(dir string) ([]device.Incoming, device.Status, error) {
	d, err := device.Open(dir, device.Options{Offline: true})
	if err != nil {
		return nil, device.Status{}, err
	}
	defer d.Close()
	inbox, listErr := d.Inbox(0, 100)
	status, err := d.Status()
	return inbox, status, errors.Join(listErr, err)
}

func TestAConversationCanBeDeletedThoughDamageHasCostItsMessage(t *testing.T) {
	t.Parallel()
	dir := withInbox(t, noise(60_000))
	dt.Check(os.RemoveAll(filepath.Join(dir, "mail.bulk")))
	dt.Check(os.Mkdir(filepath.Join(dir, "mail.bulk"), 0o700))
	d := offlineOn(t, nil, dir)
	dt.Check(d.Conversations().Delete(dt.Context(t), "amina"))
	if left := dt.Must(d.Conversations().Find("amina")); left.Order != 0 || left.Unread != 0 {
		t.Errorf("it has left %+v", left)
	}
}
