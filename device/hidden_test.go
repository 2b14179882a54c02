package device_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestNeitherADeletionNorAScriptPassesOverAHiddenMessage(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	d := openOn(t, nil, dir, nil)
	for _, life := range []time.Duration{0, time.Hour, 0} {
		dt.Must(d.Wait(ctx, dt.Must(d.SendWith(ctx, "amina", []byte("Gate code 4471"), device.Terms{ExpiresIn: life})).Pos, device.Delivered))
	}
	dt.Check(d.Close())
	fast := func() host.Reading {
		now := live.SystemClock()
		return host.Reading{Wall: now.Wall.Add(2 * time.Hour), Uptime: now.Uptime, Boot: "the next"}
	}
	d = dt.Must(device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Clock: fast}))
	if all, next := dt.Must(d.Inbox(0, 9)), dt.Must(d.Inbox(1, 9)); len(all) != 2 || len(next) != 0 {
		t.Errorf("it lists %d messages, and %d after the first", len(all), len(next))
	}
	dt.Check(d.DeleteThrough(ctx, 3))
	dt.Check(d.DeleteSentThrough(ctx, 3))
	dt.Check(d.Close())

	d = openOn(t, nil, dir, fast)
	dt.Must(d.Wait(ctx, dt.Must(d.SendWith(ctx, "amina", []byte("Later"), device.Terms{})).Pos, device.Delivered))
	for m, err := range d.Follow(ctx, 0) { // which waits for the relays' time, if anything is still hidden
		if sent := dt.Must(d.Outbox(0, 9)); err != nil || m.Pos != 4 || len(sent) != 1 {
			t.Errorf("the inbox begins at %d (%v), and the outbox has %d messages", m.Pos, err, len(sent))
		}
		break
	}
}
