package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAnUnseenNoteDoesNotMakeTheLastMessageProtected(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, RollCalls: true})
	for range 2 {
		from.Send(to, 100)
		n.Run(minute)
	}
	var id string
	n.On(to, func() { id, _ = to.RollCalls.Start(rollcall.Question{Text: "Safe?", To: []string{from.Identity.Name}}) })
	n.Run(minute)
	n.On(from, func() { n.Must(from.RollCalls.See(id)) })
	n.Never("her unprotected text is called protected", minute, func() bool { return secrecyAt(to, from).Receiving })
	if call, _ := to.RollCalls.Find(id); call.Counts[rollcall.Seen] != 1 || !secrecyAt(from, to).Sending {
		n.Failf("no protected note has come: %+v", call)
	}
}

func TestAFormerPhonesMailMakesNothingProtected(t *testing.T) {
	n, from, to := granted(t)
	awaitProtected(n, true, from.Send(to, 100))
	next := from.Replace()
	n.PublishCards(next.Card)
	awaitProtected(n, false, to.Send(next, 100))
	if shown := secrecyAt(to, next); shown.Receiving {
		n.Failf("it shows %+v", shown)
	}
}

func TestASenderIsToldWhileItsKeysStayWithTheRecipient(t *testing.T) {
	n, from, to := granted(t)
	to.Disk.Capacity = 4 << 20
	n.AwaitReceived(5*minute, sim.SendSome(from, to, 5000, 16)[4999])
	n.Run(minute)
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Never("the sender shows protection", 5*minute, func() bool { return secrecyAt(from, to).Sending })
	to.Disk.Capacity = 200 << 20
	n.Run(timers.FirstAskRepeat)
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Await("protection again", 5*minute, func() bool { return secrecyAt(from, to).Sending })
	awaitProtected(n, true, from.Send(to, 100))
	if !secrecyAt(to, from).Receiving {
		n.Failf("the recipient has kept the key")
	}
}
