package main

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestStatusTellsADeviceThatIsOffFromOneThatReachesNoRelay(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")} // no relay answers
	amina.run(0, "status").has(t, "no, since the device is not running")
	amina.start("run").await("running")
	amina.run(0, "status").has(t, "no, though the device is running")
}
