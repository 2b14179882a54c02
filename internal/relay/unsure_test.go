package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestANewOwnerIsUnsureUntilItHasTheAnswers(t *testing.T) {
	for _, formerReturn := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.ByCommand = true
		backup, former := sim.BackUpAndRestart(to), to.Home()
		for _, r := range former {
			r.Kill()
		}
		n.ReplaceCell(former[0].Cell)
		n.Publish()
		unsure := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
			if reply, isReply := f.(*wire.Reply); isReply && reply.Unsure {
				return 1
			}
			return 0
		})
		ask := func() bool {
			*unsure = 0
			to.Restore(backup)
			n.AwaitReceived(45*time.Second, from.Send(to, 100))
			return *unsure > 0
		}
		if !ask() {
			t.Error("the new owners are sure while the former ones are down")
		}
		wait := time.Minute
		for _, r := range former {
			if formerReturn {
				r.Start()
				wait = 10 * time.Second
			}
		}
		if n.Run(wait); ask() {
			t.Errorf("they are still unsure after %v", wait)
		}
	}
}

// In a lone cell with one relay dead, a lost store finds no two witnesses, so it never delivers. It does give receipts.
func TestMailReachesAReplacementPastADeadOwnerAndOneWithoutWitnesses(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Destroy()
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	n.Run(sim.Soon)
	dead, emptied := to.Home()[0], to.Home()[1]
	dead.Destroy()
	emptied.LoseDisk()
	emptied.Start()
	n.PublishCards(to.Replace().Card)
	n.Await("a letter to the replacement", time.Minute+sim.Soon, func() bool { return len(m.Letters) > 1 })
	n.AwaitReceived(time.Minute, m) // it waits for a second owner too
}
