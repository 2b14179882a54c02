package main

import (
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestATimerThatOneCommandSetsCoversTheOtherEndsCommands(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	amina.run(2, "timer", "bilal", "--set", "0s")
	amina.run(2, "timer", "bilal", "24h")
	amina.run(0, "timer", "bilal").has(t, "New messages stay.")
	amina.run(0, "timer", "bilal", "--set", "1d").has(t, "disappear 24h0m0s after")
	amina.run(0, "outbox").has(t, "saved")
	listening := dt.Open(t, bilal.dir, device.Options{})
	for ctx := dt.Context(t); dt.Must(listening.Conversations().Find("amina")).Timer == 0; time.Sleep(10 * time.Millisecond) {
		dt.Check(ctx.Err())
	}
	dt.Check(listening.Close())
	bilal.run(0, "timer", "amina").has(t, "as amina has set")
	bilal.run(0, "send", "amina", "The address").has(t, "disappears after 24h0m0s")
	bilal.run(0, "timer", "amina", "--off").has(t, "New messages stay, as bilal has set.")
}

func TestATimerIsNotSetForAMistypedName(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	n.Folder("bilal")
	amina.run(0, "team", "set", "north", "bilal")
	amina.run(1, "timer", "bilall", "--set", "1h")
	amina.run(1, "timer", "north", "--set", "1h")
	amina.run(0, "timer", "bilall").has(t, "New messages stay.")
	amina.run(0, "timer", "--team", "north", "--set", "1h").has(t, "disappear 1h0m0s after")
}

func TestATimerThatTheOtherEndCannotBeToldOfSaysSo(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	amina := user{t, n.Folder("amina")}
	amina.run(4, "timer", "bilal", "--set", "1h", "--timeout", "1s")
	amina.run(0, "timer", "bilal").has(t, "disappear 1h0m0s after")
}
