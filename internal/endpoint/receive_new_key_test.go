package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The recipient first learns of the name when it has already passed on, and both phones' mail waits.
func TestANewKeyIsMarkedThoughItsCardCameBeforeTheOldKeysMail(t *testing.T) {
	n, lost, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	old := sim.SendSome(lost, to, 2, 100)
	n.Await("the mail to be saved", minute, func() bool { return old[1].Saved })
	later := sim.SendSome(lost.Replace(), to, 2, 100)
	n.Await("the mail to be saved", minute, func() bool { return later[1].Saved })

	withheld := true
	for _, r := range to.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, isMail := f.(*wire.Deliver); !isMail || !withheld {
				l.Send(f)
			}
		}
	}
	n.Await("the relays to settle", minute, n.Settled)
	to.Start()
	to.Do(func() { to.Endpoint.Lookup(lost.Identity.Name, func(error) {}) })
	n.Run(5 * time.Second)
	withheld = false
	to.NetworkChanged()
	n.AwaitReceived(2*minute, slices.Concat(old, later)...)
	if inbox := to.Endpoint.Inbox(0, 9); !inbox[2].KeyChanged || inbox[3].KeyChanged {
		t.Errorf("the new key's messages are flagged %v and %v", inbox[2].KeyChanged, inbox[3].KeyChanged)
	}
}
