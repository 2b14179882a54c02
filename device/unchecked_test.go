package device_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// Until relays answer, a mistyped name looks just like a good one. So both are queued, and the answer then tells them apart.
func TestMailThatIsQueuedBeforeRelaysAnswerArrivesOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	n, ctx, silent := dt.New(t, 1), dt.Context(t), new(atomic.Bool)
	n.RelayLayer = dt.DropLookupsWhile(silent)
	n.StartRelays()
	amina := n.Device("amina")
	n.Device("bilal")
	silent.Store(true)
	good := dt.Must(amina.SendChecked(ctx, "bilal", []byte("hello"), "", time.Second/10))
	dt.Must(amina.SendChecked(ctx, "bilall", []byte("hello"), "", time.Second/10))
	silent.Store(false)
	dt.Must(amina.WaitFor(ctx, good, device.Delivered))
	if err := amina.Lookup(ctx, "bilall"); !errors.Is(err, device.ErrUnknownName) {
		t.Errorf("with time for an answer, the look-up gave %v", err)
	}
	if stray := dt.Must(amina.Outbox(good.Pos, 9)); len(stray) != 1 || stray[0].State != device.Queued || stray[0].Reason == "" {
		t.Errorf("the outbox has %+v", stray)
	}
}
