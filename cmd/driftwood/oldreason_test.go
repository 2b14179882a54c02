package main

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestTeamSetDoesNotGoByWhatAnEarlierRunWasTold(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	amina.run(0, "team", "set", "north", "dara").has(t, "no device is enrolled")
	n.Absent("dara")
	n.StopRelays()
	amina.run(4, "team", "set", "north", "dara", "--timeout", "1ms").has(t, "not saved yet")
}
