package device_test

import (
	"errors"
	"syscall"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// Where every write needs a new block and none is free, nothing can erase a text. The device must say so.
func TestADeletionOnAFullDiskThatNeverWritesInPlaceFailsAndIsDoneOnceThereIsRoom(t *testing.T) {
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, amina := n.Folder("bilal"), n.Device("amina")
	disk := durabletest.New(t, dir)
	bilal := openOn(t, disk, dir, nil)
	for _, text := range []string{"Leave at six", "Bring water"} {
		dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte(text), "")).Pos, device.Delivered))
	}
	disk.Before(func(op, _ string) error {
		if op == "write" { // each needs a new block, and another program takes all that are freed
			return syscall.ENOSPC
		}
		return nil
	})
	defer disk.Before(nil)
	if err := bilal.Delete(ctx, 1); !errors.Is(err, device.ErrUnwritten) {
		t.Fatalf("a deletion that cannot be written gives %v", err)
	}
	disk.Before(nil)
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("All clear"), "")).Pos, device.Delivered))
	afterCut := dt.Must(openOn(t, durable.System{}, disk.Cut(nil), nil).Inbox(0, 10))
	if len(afterCut) != 2 || string(afterCut[0].Body) != "Bring water" {
		t.Errorf("once there was room, the disk has %v", afterCut)
	}
}
