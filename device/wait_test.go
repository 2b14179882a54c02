package device_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A waiting context says when its Done is first asked for.
type waiting struct {
	context.Context
	asked func()
}

func (w waiting) Done() <-chan struct{} {
	w.asked()
	return w.Context.Done()
}

func TestAWaitForFilesEndsWhenTheirMessageIsDeleted(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal := n.Device("amina"), dt.Open(t, n.Folder("bilal"), device.Options{FetchLimit: 1000})
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "photo"}, bytes.NewReader(noise(100_000))))
	defer file.Close()
	dt.Must(amina.SendWith(ctx, "bilal", nil, device.Terms{Attachments: []device.File{file.File}}))
	pos := dt.Next(t, bilal, 0).Pos
	dt.Must(bilal.Conversations().MarkRead(ctx, "amina", 0)) // so that the arrival's own events are over
	erase := sync.OnceFunc(func() { dt.Check(bilal.Delete(ctx, pos)) })
	if _, err := bilal.Attachments().Wait(waiting{ctx, erase}, pos); !errors.Is(err, device.ErrNoMessage) {
		t.Errorf("the wait ended with %v", err)
	}
}
