package device_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func openOn(t *testing.T, disk durable.Disk, dir string, clock func() host.Reading) *device.Device {
	parts := dt.Must(devicedir.Folder{Dir: dir, Disk: disk}.Open())
	d := dt.Must(device.OpenWith(dir, device.Options{}, seam.Seams{Parts: parts, Clock: clock}))
	t.Cleanup(func() { d.Close() })
	return d
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func deliver(t *testing.T, from *device.Device, to string, bodies ...[]byte) {
	var last device.Outgoing
	for i, body := range bodies {
		if i == len(bodies)-1 {
			last = dt.Must(from.Send(dt.Context(t), to, body, ""))
		} else {
			from.Queue(to, body, "", func(_ device.Outgoing, err error) { dt.Check(err) })
		}
	}
	dt.Must(from.Wait(dt.Context(t), last.Pos, device.Delivered))
}

func reports(count int) (bodies [][]byte) {
	for i := range count {
		bodies = append(bodies, fmt.Appendf(nil, "report %03d %s", i, strings.Repeat(".", 300)))
	}
	return bodies
}

func TestOnlyTheMessageThatDoesNotFitWaits(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("bilal")
	disk := durabletest.New(t, dir)
	disk.Leave(6 << 20)
	amina, chen, bilal := n.Device("amina"), n.Device("chen"), openOn(t, disk, dir, nil)
	deliver(t, amina, "bilal", []byte("old"))
	photo := noise(5 << 20)
	sent := dt.Must(amina.Send(ctx, "bilal", photo, ""))
	for range 2 {
		status := dt.Must(bilal.WaitStatus(ctx, func(s device.Status) bool { return s.RoomWanted > 0 && s.CanSend }))
		if !strings.Contains(status.Cause, "free some space") {
			t.Errorf("the status is %+v", status)
		}
		deliver(t, chen, "bilal", []byte("EVACUATE"))
		deliver(t, bilal, "chen", []byte("help"))
		dt.Check(bilal.Delete(ctx, dt.Must(bilal.Status()).InboxPos))
		if _, err := bilal.Send(ctx, "chen", noise(6<<20), ""); !errors.Is(err, device.ErrNoRoom) {
			t.Errorf("a send that cannot fit gave %v", err)
		}
		dt.Check(bilal.Close())
		bilal = openOn(t, disk, dir, nil)
	}
	dt.Must(bilal.WaitStatus(ctx, func(s device.Status) bool { return s.RoomWanted > 0 }))
	disk.Leave(20 << 20)
	dt.Must(amina.Wait(ctx, sent.Pos, device.Delivered))
	if !bytes.Equal(dt.Next(t, bilal, 1).Body, photo) {
		t.Error("the photo has changed")
	}
}

func TestADeviceWhoseFolderIsMovedStopsConfirming(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be removed")
	}
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, moved := n.Folder("bilal"), t.TempDir()
	amina, bilal := n.Device("amina"), dt.Open(t, dir, device.Options{})
	deliver(t, amina, "bilal", []byte("before"))
	dt.Check(bilal.Delete(ctx, 1))
	dt.Check(errors.Join(os.CopyFS(moved, os.DirFS(dir)), os.RemoveAll(dir)))
	sent := dt.Must(amina.Send(ctx, "bilal", []byte("after"), ""))
	select {
	case <-bilal.Done():
	case <-ctx.Done():
	}
	if err := bilal.Err(); !errors.Is(err, durable.ErrGone) || !strings.Contains(err.Error(), "start it there") {
		t.Fatalf("the device says %v", err)
	}
	if m := dt.Next(t, dt.Open(t, moved, device.Options{}), 1); m.ID != sent.ID {
		t.Errorf("in its new place it got %+v", m)
	}
}

// spoil returns a copy of a folder whose store has been changed.
func spoil(t *testing.T, dir string, change func(store []byte)) string {
	clone := t.TempDir()
	dt.Check(os.CopyFS(clone, os.DirFS(dir)))
	store := dt.Must(os.ReadFile(filepath.Join(clone, "mail.db")))
	change(store)
	dt.Check(os.WriteFile(filepath.Join(clone, "mail.db"), store, 0o600))
	return clone
}

func TestDamageCostsOnlyTheMailThatItHits(t *testing.T) {
	t.Parallel()
	const pageSize, perPage = 4096, 4096 / 300
	n, ctx, bodies := dt.Start(t, 1), dt.Context(t), reports(200)
	dir := n.Folder("bilal")
	bilal := dt.Open(t, dir, device.Options{})
	deliver(t, n.Device("amina"), "bilal", bodies...)
	dt.Must(bilal.Send(ctx, "chen", []byte("unsent"), ""))
	dt.Check(bilal.Close())

	lostInAll, mended := 0, 0
	for at := 0; at < int(dt.Must(os.Stat(filepath.Join(dir, "mail.db"))).Size()); at += pageSize {
		for most, change := range map[int]func([]byte){
			0:       func(store []byte) { store[at+at/pageSize*37%4000] ^= 4 },
			perPage: func(store []byte) { clear(store[at+512:][:512]) },
		} {
			parts := dt.Must(devicedir.Folder{Dir: spoil(t, dir, change), Disk: durabletest.Hasty{}}.Open())
			d := dt.Must(device.OpenWith("", device.Options{Offline: true}, seam.Seams{Parts: parts}))
			inbox, status := dt.Must(d.Inbox(0, 300)), dt.Must(d.Status())
			positions := slices.Clone(status.Damage.Inbox)
			for _, m := range inbox {
				positions = append(positions, m.Pos)
				if !bytes.Equal(m.Body, bodies[m.Pos-1]) {
					t.Fatalf("damage at %d changed message %d", at, m.Pos)
				}
			}
			lost := len(status.Damage.Inbox)
			slices.Sort(positions)
			if len(slices.Compact(positions)) != len(bodies) || lost > most || status.Undelivered != 1 || status.Damage.Other {
				t.Fatalf("damage at %d left %d messages, and the status %+v", at, len(inbox), status)
			}
			lostInAll += lost
			if most == 0 && strings.Contains(device.Warning(status, time.Time{}), "mended") {
				mended++
			}
			dt.Check(d.Close())
		}
	}
	if lostInAll != len(bodies) || mended < len(bodies)/perPage {
		t.Errorf("all pages together cost %d messages, and %d flipped bits were reported", lostInAll, mended)
	}
}

// A large body is lost after its letter has left. The recipient waits for it, and must not hold up the rest.
func TestAnOutboxGoesOnWithoutItsDamagedMessage(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	amina, bilal := dt.Open(t, dir, device.Options{}), n.Folder("bilal")
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("saved"), "")).Pos, device.Saved))
	dt.Check(amina.Close())
	amina = dt.Open(t, dir, device.Options{Offline: true})
	for _, body := range [][]byte{noise(100_000), []byte("queued")} {
		dt.Must(amina.Send(ctx, "bilal", body, ""))
	}
	dt.Check(amina.Close())
	for _, file := range dt.Must(filepath.Glob(filepath.Join(dir, "mail.bulk", "*"))) {
		dt.Check(os.WriteFile(file, noise(int(dt.Must(os.Stat(file)).Size())), 0o600))
	}

	amina = dt.Open(t, dir, device.Options{})
	if _, err := amina.Wait(ctx, 2, device.Delivered); !errors.Is(err, device.ErrAbandoned) {
		t.Fatalf("the wait for the damaged message gave %v", err)
	}
	amina.Close()
	amina, recipient := dt.Open(t, dir, device.Options{}), dt.Open(t, bilal, device.Options{})
	deliver(t, amina, "bilal", []byte("new"))
	var got []string
	for _, m := range dt.Must(recipient.Inbox(0, 10)) {
		got = append(got, string(m.Body))
	}
	lost := dt.Must(amina.Outgoing(2))
	if !slices.Equal(got, []string{"saved", "queued", "new"}) || lost.State != device.Abandoned || !strings.Contains(lost.Reason, "damaged") || !dt.Must(amina.Status()).Damage.Other {
		t.Errorf("the recipient has %.20q, and the sender says %+v", got, lost)
	}
}

func TestMailThatExpiredWhileTheDeviceWasOffIsNeverShown(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	d := openOn(t, nil, dir, nil)
	for _, life := range []time.Duration{time.Hour, 3 * time.Hour, 0} {
		dt.Must(d.Wait(ctx, dt.Must(d.SendWith(ctx, "amina", []byte("Gate code 4471"), device.Terms{ExpiresIn: life})).Pos, device.Delivered))
	}
	if left := time.Until(dt.Must(d.Incoming(1)).Expires); left > time.Hour || left < time.Hour/2 {
		t.Errorf("the first expires in %v", left)
	}
	dt.Check(d.Close())
	// Its wall clock is turned back meanwhile, so it goes by the time that the machine has run.
	const off = 2 * time.Hour
	d = openOn(t, nil, dir, func() host.Reading {
		now := live.SystemClock()
		return host.Reading{Wall: now.Wall.Add(-time.Hour), Uptime: now.Uptime + off, Boot: now.Boot}
	})
	if inbox, outbox := dt.Must(d.Inbox(0, 9)), dt.Must(d.Outbox(0, 9)); len(inbox) != 2 || inbox[0].Pos != 2 || len(outbox) != 2 || outbox[0].Pos != 2 {
		t.Errorf("it has %+v and %+v", inbox, outbox)
	}
}

func TestAFolderGivesBackTheRoomOfDeletedMail(t *testing.T) {
	t.Parallel()
	// What is left is each message's trace, which goes after half a year, and the keys that it skipped, which are kept twice and go after 32 days.
	t.Run("unprotected", func(t *testing.T) { deleteAndMeasure(t, false, 100) })
	t.Run("protected", func(t *testing.T) { deleteAndMeasure(t, true, 100+2*1700) })
}

func deleteAndMeasure(t *testing.T, protected bool, mostEach int64) {
	t.Parallel()
	n, ctx := dt.New(t, 1), dt.Context(t)
	if !protected {
		n.RelayLayer = dt.DropAsks
	}
	n.StartRelays()
	dirs := []string{n.Folder("amina"), n.Folder("bilal")}
	amina, bilal := openOn(t, durabletest.Hasty{}, dirs[0], nil), openOn(t, durabletest.Hasty{}, dirs[1], nil)
	size := func() (total int64) {
		for _, dir := range dirs {
			for _, path := range append(dt.Must(filepath.Glob(filepath.Join(dir, "mail.bulk", "*"))), filepath.Join(dir, "mail.db")) {
				total += dt.Must(os.Stat(path)).Size()
			}
		}
		return total
	}
	if protected {
		deliver(t, amina, "bilal", reports(2)...)
		dt.AwaitGrant(ctx, amina, "bilal")
	}
	const rounds, texts = 5, 1100
	var sizes []int64
	for range rounds {
		deliver(t, amina, "bilal", append(reports(texts), noise(400<<10))...)
		dt.Check(errors.Join(bilal.Conversations().Delete(ctx, "amina"), amina.Conversations().Delete(ctx, "bilal")))
		sizes = append(sizes, size())
	}
	if each := (sizes[rounds-1] - sizes[0]) / (rounds - 1) / texts; each > mostEach {
		t.Errorf("the folders grow by %d bytes a message: %d", each, sizes)
	}
	t.Log(sizes)
}

func TestAStandbyGoesOnFromABackupOfARunningDevice(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, hq := n.Device("amina"), n.Device("hq")
	deliver(t, amina, "hq", []byte("before"), noise(100_000))
	dt.Must(hq.Send(ctx, "bilal", []byte("for a name that comes later"), ""))

	// Mail goes on while the backup is being written.
	var file bytes.Buffer
	var during atomic.Bool
	dt.Check(hq.Folder().Backup(writerFunc(func(p []byte) (int, error) {
		if !during.Swap(true) {
			deliver(t, amina, "hq", []byte("during"))
		}
		return file.Write(p)
	}), device.Secret{}, device.Secret{}))
	dt.Check(hq.Close())
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "hq", []byte("after"), "")).Pos, device.Saved))

	dir, bilal := t.TempDir(), n.Device("bilal")
	path := filepath.Join(t.TempDir(), "backup")
	dt.Check(os.WriteFile(path, file.Bytes(), 0o600))
	dt.Check(device.WithBackup(path, func(b *device.Backup) error { return device.Restore(dir, b, device.Secret{}) }))
	standby := dt.Open(t, dir, device.Options{})
	if m := dt.Next(t, standby, 2); string(m.Body) != "after" || m.Pos <= 3 {
		t.Errorf("the standby went on with %q at %d", m.Body, m.Pos)
	}
	if gaps := dt.Must(standby.Gaps()); len(gaps) != 1 || len(dt.Must(standby.Inbox(0, 9))) != 3 || !dt.Must(standby.Status()).Restored {
		t.Errorf("the standby reports the gaps %+v", gaps)
	}
	dt.Next(t, bilal, 0)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
