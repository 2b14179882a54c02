package endpoint_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestKnownACopysAckOfARepeatHidesNoGapFromOneThatHasTakenMail(t *testing.T) {
	known.Bug(t, "A folder that ran twice can miss a gap", "in vain for the gap")
	n, from, other := sim.Script(t, sim.Config{Cells: 1})
	var old *wire.Deliver
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if deliver, is := f.(*wire.Deliver); is && old == nil {
			old = deliver
		}
		return 0
	})
	sim.AwaitDelivered(n, from.Send(other, 100))
	backup := sim.BackUpAndRestart(other)
	n.Run(minute)
	asleep := n.Confine(other)
	n.Run(2 * minute)
	survivor := other.Copy(backup)
	m := sim.Bystander(n, from, other).Send(other, 100)
	n.Await("the survivor to take mail", minute, func() bool { return m.Delivered })
	asleep.Heal()
	n.Run(minute)
	away := n.Confine(survivor)
	m = from.Send(other, 100)
	n.Await("the other copy to take mail", 2*minute, func() bool { return m.Delivered })
	n.On(other, func() { other.Endpoint.Bring(old) })
	n.Run(sim.Soon)
	away.Heal()
	n.Confine(other)
	n.Await("the gap", 5*minute, func() bool { return len(survivor.Endpoint.Gaps()) > 0 })
}

func TestKnownARepeatIsMarkedThoughItsRecipientWasRestoredTwice(t *testing.T) {
	known.Bug(t, "After two restores, a standby's repeat can lack its mark", "came again with no mark")
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
	send := func(what string) {
		for i := range 12 {
			key := fmt.Sprint(what, i)
			n.On(hq, func() {
				hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
			})
			n.Run(second / 10)
		}
		n.Await("their delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
	}
	standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
	her.Restore(hers)
	n.Run(minute)
	send("order")
	her.Restore(hers)
	n.Run(minute)
	send("between")
	n.Run(2 * minute)
	hq.Restore(standby)
	send("order")
	for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
		if strings.HasPrefix(string(m.Body), "order") && !m.MayRepeat {
			t.Fatalf("%q came again with no mark", m.Body)
		}
	}
}
