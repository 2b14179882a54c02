package device_test

import (
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A lookupDropper is a relay that says nothing of keys while it is silent.
type lookupDropper struct {
	host.Machine
	silent *atomic.Bool
}

func (d lookupDropper) Received(link host.Link, f wire.Frame) {
	if _, is := f.(*wire.Lookup); !is || !d.silent.Load() {
		d.Machine.Received(link, f)
	}
}

func TestAnAnswerDoesNotOvertakeTextsThatAwaitWordOfKeys(t *testing.T) {
	t.Parallel()
	n, ctx, silent := dt.New(t, 1), dt.Context(t), new(atomic.Bool)
	n.RelayLayer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		return lookupDropper{start(h), silent}
	}
	n.StartRelays()
	amina, bilal := n.Device("amina"), n.Device("bilal")
	call := dt.Must(bilal.RollCalls().Start(ctx, device.Question{Text: "Safe?", To: []string{"amina"}}))
	dt.Next(t, amina, 0)
	n.Absent("chen")
	silent.Store(true)
	dt.Check(amina.Unsent().Keep(ctx, "chen", device.UnsentMessage{Text: "First", Terms: device.Terms{Key: "first"}}))
	dt.Check(amina.Unsent().Start("chen", "first", true))
	for _, text := range []string{"All is well", "Do not come"} {
		dt.Check(amina.Unsent().Keep(ctx, "bilal", device.UnsentMessage{Text: text, Terms: device.Terms{Key: text}}))
		dt.Check(amina.Unsent().Start("bilal", text, true))
	}
	dt.Must(amina.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Help}))
	if _, err := amina.Unsent().Find("chen", "first"); err == nil {
		t.Error("an earlier message has been left behind")
	}
	var got device.Incoming
	for _, want := range []string{"All is well", "Do not come", "HELP"} {
		if got = dt.Next(t, bilal, got.Pos); string(got.Body) != want {
			t.Fatalf("%q came in place of %q", got.Body, want)
		}
	}
}
