package device_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// switchOn opens a folder as after a reboot, so that the device waits for word of an expiry.
func switchOn(t *testing.T, dir string) *device.Device {
	d := dt.Must(device.OpenWith(dir, device.Options{}, seam.Seams{Clock: func() host.Reading {
		reading := live.SystemClock()
		reading.Boot += " again"
		return reading
	}}))
	t.Cleanup(func() { d.Close() })
	return d
}

// A waitingContext tells when its call first waits.
type waitingContext struct {
	context.Context
	waits func()
}

func (c waitingContext) Done() <-chan struct{} {
	c.waits()
	return c.Context.Done()
}

func TestCallsThatWaitForWordOfAnExpiryKeepTheirOrder(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	before := dt.Open(t, dir, device.Options{})
	dt.Must(before.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}}))
	dt.Check(before.Close())
	n.StopRelays()

	amina := switchOn(t, dir)
	kinds := []func(ctx context.Context, text string){
		func(ctx context.Context, text string) {
			dt.Must(amina.Teams().Post(ctx, "north", []byte(text), device.Terms{}))
		},
		func(ctx context.Context, text string) {
			dt.Must(amina.SendChecked(ctx, "bilal", []byte(text), "", dt.Patience))
		},
		func(ctx context.Context, text string) {
			dt.Must(amina.RollCalls().Start(ctx, device.Question{Text: text, To: []string{"bilal"}}))
		},
		func(ctx context.Context, text string) { dt.Must(amina.Send(ctx, "bilal", []byte(text), "")) },
	}
	first, want := dt.Must(amina.Status()).OutboxPos, ""
	var calls sync.WaitGroup
	for i := range 2 * len(kinds) {
		begun, waits := context.WithCancel(ctx)
		calls.Go(func() { kinds[i%len(kinds)](waitingContext{ctx, waits}, fmt.Sprint(i)) })
		<-begun.Done()
		want += fmt.Sprint(i)
	}
	calls.Wait()
	got := ""
	for _, sent := range dt.Must(amina.Outbox(first, 100)) {
		got += string(dt.Must(amina.SentBody(sent.Pos)))
	}
	if got != want {
		t.Errorf("the outbox has them in the order %s", got)
	}
}

func TestAnAnswerIsStoredThoughItsCallerHasGone(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	desk, dir := n.Device("desk").RollCalls(), n.Folder("amina")
	before := dt.Open(t, dir, device.Options{})
	id := dt.Must(desk.Start(ctx, device.Question{Text: "Are you safe?", To: []string{"amina"}})).ID
	dt.Check(desk.Wait(ctx, id, device.Delivered))
	dt.Check(before.Close())
	n.StopRelays()

	gone, hangUp := context.WithCancel(ctx)
	hangUp()
	if call, err := switchOn(t, dir).RollCalls().Answer(gone, id, device.Answer{State: device.Help}); len(call.Answers) != 1 {
		t.Errorf("her phone has %+v: %v", call, err)
	}
}
