package endpoint_test

import (
	"strings"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAStoreThatTakesNoWritesSaysWhy(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Run(minute)
	to.Disk.Failing = true
	from.Send(to, 100)
	n.Await("the store's error", minute, func() bool { return strings.Contains(to.Status().Cause, "the disk took no write") })
}
