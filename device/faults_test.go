package device_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func offlineOn(t *testing.T, disk durable.Disk, dir string) *device.Device {
	parts := dt.Must(devicedir.Folder{Dir: dir, Disk: disk}.Open())
	d := dt.Must(device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Parts: parts}))
	t.Cleanup(func() { d.Close() })
	return d
}

// withInbox returns the folder of a device that has received some messages, and is closed.
func withInbox(t *testing.T, bodies ...[]byte) (dir string) {
	n := dt.Start(t, 1)
	dir = n.Folder("bilal")
	bilal := openOn(t, durabletest.Hasty{}, dir, nil)
	deliver(t, n.Device("amina"), "bilal", bodies...)
	dt.Check(bilal.Close())
	return dir
}

// failing returns a disk on which some operations fail while broken is set.
func failing(t *testing.T, dir string, err error, ops ...string) (disk *durabletest.Disk, broken *atomic.Bool) {
	disk, broken = durabletest.New(t, dir), new(atomic.Bool)
	disk.Before(func(op, _ string) error {
		if broken.Load() && slices.Contains(ops, op) {
			return err
		}
		return nil
	})
	return disk, broken
}

func TestAListingThatMeetsAReadErrorFails(t *testing.T) {
	t.Parallel()
	dir := withInbox(t, reports(100)...)
	disk, broken := failing(t, dir, syscall.EIO, "read")
	d := offlineOn(t, disk, dir)
	broken.Store(true)
	if inbox, err := d.Inbox(0, 200); err == nil {
		t.Errorf("it lists %d of 100 messages", len(inbox))
	}
}

func TestADeletionThatIsRepeatedStillWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	dir := withInbox(t, []byte("The family shelters behind the old mill"))
	disk, broken := failing(t, dir, syscall.ENOSPC, "write")
	d := offlineOn(t, disk, dir)
	dt.Check(d.Delete(dt.Context(t)))
	broken.Store(true)
	for try := range 2 {
		if d.DeleteThrough(dt.Context(t), 1) == nil {
			t.Errorf("try %d has succeeded", try+1)
		}
	}
}

func TestClosingOnAReadOnlyDiskIsNoFailure(t *testing.T) {
	t.Parallel()
	dir := withInbox(t, []byte("kept"), []byte("not yet deleted"))
	disk, broken := failing(t, dir, os.ErrPermission, "open", "write")
	broken.Store(true)
	d := offlineOn(t, disk, dir)
	if d.Delete(dt.Context(t), 2) == nil {
		t.Error("it has deleted a message")
	}
	dt.Must(d.Incoming(1))
	if err := d.Close(); err != nil {
		t.Error(err)
	}
}

func TestTheKeysAreGoneBeforeADeviceSaysThatItIsWiped(t *testing.T) {
	t.Parallel()
	dir := dt.New(t, 1).Folder("amina")
	disk := durabletest.New(t, dir)
	d := offlineOn(t, disk, dir)
	disk.Before(func(string, string) error {
		if _, err := os.Stat(filepath.Join(dir, "key.copy")); err == nil && errors.Is(d.Err(), device.ErrWiped) {
			t.Error("it says so, and has its key")
		}
		return nil
	})
	if err := d.Wipe(); err != nil || !errors.Is(d.Err(), device.ErrWiped) {
		t.Errorf("it gave %v, and says %v", err, d.Err())
	}
}

func TestAnOpenDeviceReadsNothingOnceItsFolderIsWiped(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be removed")
	}
	t.Parallel()
	dir := withInbox(t, []byte("The safe house is behind the mill"))
	d := offlineOn(t, nil, dir)
	dt.Check(devicedir.Folder{Dir: dir}.Wipe())
	if m, err := d.Incoming(1); !errors.Is(err, device.ErrWiped) {
		t.Errorf("it gives %q and %v", m.Body, err)
	}
}

func TestAWipeStopsADeviceThatThisProgramHasOpen(t *testing.T) {
	t.Parallel()
	dir := dt.New(t, 1).Folder("amina")
	d := offlineOn(t, nil, dir)
	if err := device.Wipe(dir); err != nil || !errors.Is(d.Err(), device.ErrWiped) {
		t.Errorf("it gave %v, and the device says %v", err, d.Err())
	}
}

func TestAWriteThatMeetsAWipeReportsTheWipe(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be removed")
	}
	t.Parallel()
	dir := dt.New(t, 1).Folder("amina")
	disk := durabletest.New(t, dir)
	d := offlineOn(t, disk, dir)
	wipe := sync.OnceValue(devicedir.Folder{Dir: dir}.Wipe)
	disk.Before(func(string, string) error { return wipe() })
	_, err := d.Send(dt.Context(t), "bilal", []byte("Meet at the mill"), "")
	if !errors.Is(err, device.ErrWiped) || !errors.Is(d.Err(), device.ErrWiped) {
		t.Errorf("the send gave %v, and the device says %v", err, d.Err())
	}
}

func TestAnyMessageCanBeCancelledOnAFullDisk(t *testing.T) {
	t.Parallel()
	dir, ctx := dt.New(t, 1).Folder("amina"), dt.Context(t)
	disk := durabletest.New(t, dir)
	d := offlineOn(t, disk, dir)
	var last device.Outgoing
	for range 400 {
		last = dt.Must(d.Send(ctx, "bilal", noise(4000), ""))
	}
	dt.Check(d.Close())
	disk.Leave(0)
	d = offlineOn(t, disk, dir)
	if oldest, err := d.Cancel(ctx, 1); err != nil || oldest.State != device.Cancelled {
		t.Errorf("cancelling the oldest gave %v, %v", oldest.State, err)
	}
	dt.Must(d.Cancel(ctx, last.Pos))
	dt.Check(d.DeleteSent(ctx, last.Pos))
}
