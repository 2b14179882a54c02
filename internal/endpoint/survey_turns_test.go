package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The survey and the polls have one share of the link, and the polls alone fill it for many minutes.
func TestARestoredDevicesSurveyDoesNotWaitBehindItsPolls(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 21})
	senders := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d == to })
	var waiting []*sim.Message
	for _, d := range absentees(n, 400) {
		waiting = append(waiting, to.Send(d, 100))
	}
	n.AwaitSaved(5*minute, waiting...)
	backup := sim.BackUpAndRestart(to)
	for _, d := range senders {
		sim.AwaitDelivered(n, d.Send(to, 100))
	}
	to.Restore(backup)
	n.Await("every gap", 90*second, func() bool { return len(gapSenders(to, false)) == len(senders) })
}
