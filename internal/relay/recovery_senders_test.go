package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestASendersNewPhoneHasNoRecoveryBringADeliveredMessageBack(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	away := sim.Bystander(n, from, to)
	away.Kill()
	to.SetFetchLimit(10_000)
	m := from.SendFiles([]int{sim.PhotoSize}, to, away)[0]
	n.AwaitReceived(minute, m)
	n.Run(minute)
	from = replaced(n, from)
	from.Start()
	n.AwaitReceived(minute, from.Send(to, 20))
	backup := sim.BackUpAndRestart(to)
	to.SetFetchLimit(0)
	n.Run(minute)
	next := replaced(n, to)
	next.Unwatched = true
	next.Start()
	if got, err := next.Recover(to, backup); got != (report.Recovered{}) || err != nil {
		t.Errorf("it gives %+v, %v", got, err)
	}
}
