package device_test

import (
	"syscall"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownADeviceDeletesOnAFullDiskThatNeverWritesInPlace(t *testing.T) {
	known.Bug(t, "A device on a full copy-on-write disk may be unable to delete", "it cannot delete")
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, amina := n.Folder("bilal"), n.Device("amina")
	disk := durabletest.New(t, dir)
	bilal := openOn(t, disk, dir, nil)
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("Leave at six"), "")).Pos, device.Delivered))
	disk.Before(func(op, _ string) error {
		if op == "write" { // each needs a new block, and another program takes all that are freed
			return syscall.ENOSPC
		}
		return nil
	})
	defer disk.Before(nil)
	if err := bilal.Delete(ctx, 1); err != nil {
		t.Errorf("it cannot delete: %v", err)
	}
}
