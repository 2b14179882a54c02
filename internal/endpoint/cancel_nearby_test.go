package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARestoredSenderGivesNoCancelledMailToANeighbourWhileItConnects(t *testing.T) {
	n, from, to, backup, order := cancelAfterBackup(t)
	slowUplink := n.NewCamp(from, to).Isolate(from)
	from.Restore(backup)
	n.Run(6 * second)
	slowUplink.Heal()
	n.Run(minute)
	if state := order.Outgoing().State; state != report.Cancelled || order.Received {
		t.Errorf("it is %v, and was received: %v", state, order.Received)
	}
}

func TestARestoredSenderWithShortWakesAndNoRelaysSendsItsQueueNearby(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	_, order, heal := deliverOneAndQueueOne(n, from, to)
	from.Start()
	backup := sim.BackUpAndRestart(from)
	from.Kill()
	heal()
	n.NewCamp(from, to).Isolate(from)
	from.Restore(backup)
	for range 6 {
		n.Run(10 * second)
		restartDevice(from)
	}
	if !order.Received {
		t.Error("the queue has not left")
	}
}

func TestARestoredSenderPacksNoCancelledMailWhileItConnects(t *testing.T) {
	n, from, to, backup, order := cancelAfterBackup(t)
	slowUplink, stick := n.NewCamp(from).Isolate(from), new(sim.Stick)
	from.Restore(backup)
	n.After(18*second, slowUplink.Heal)
	from.Swap(stick)
	sim.Bystander(n, from, to).Swap(stick)
	n.Run(minute)
	if state := order.Outgoing().State; state != report.Cancelled || order.Received {
		t.Errorf("it is %v, and was received: %v", state, order.Received)
	}
}
