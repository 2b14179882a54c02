package chat_test

import (
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestTextsThatAwaitWordOfKeysOutlastARestartInOrder(t *testing.T) {
	t.Parallel()
	n, silent := dt.New(t, 1), new(atomic.Bool)
	n.RelayLayer = dt.DropLookupsWhile(silent)
	n.StartRelays()
	dir, bilal := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(t, dir, device.Options{})
	dt.Must(amina.WaitStatus(dt.Context(t), func(s device.Status) bool { return len(s.Connected) == 3 }))
	silent.Store(true)
	p := open(t, amina, laptop)
	p.talkTo("bilal")
	for _, text := range []string{"One", "Two", "Three"} {
		p.press("#text", text+"\r")
	}
	eventually(t, "the third text start", func() bool {
		for m := range amina.Unsent().List("bilal") {
			if m.Text == "Three" && m.Started {
				return true
			}
		}
		return len(dt.Must(amina.Outbox(0, 9))) == 3 // on a slow machine, the wait for the keys may be over
	})
	p.stop()
	dt.Check(amina.Close())

	silent.Store(false)
	p.serve(dt.Open(t, dir, device.Options{}))
	p.write("bilal", "Four")
	wantTexts(t, bilal, "One", "Two", "Three", "Four")
	p.lacks(".unsent", "")
}
