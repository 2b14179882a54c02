package main

import (
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestShortCommandsAloneGetAGrantAndSayHowFarThatIs(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	n.Absent("chen")
	contains(t, amina.run(0, "secrecy", "bilal").out, "after your second message is delivered")
	for bilal.run(0, "secrecy", "--json", "amina").column("receiving") != "true" {
		dt.Check(ctx.Err())
		amina.run(0, "send", "bilal", "The road north is open")
		bilal.run(0, "send", "chen", "Here")
		time.Sleep(time.Second)
	}
	contains(t, amina.run(0, "secrecy", "bilal").out, "sending:   protected, unless a phone has been replaced: no relay has said\nreceiving: not yet")
	contains(t, amina.run(0, "conversations").out, "[protected: sending]")
	contains(t, bilal.run(0, "conversations").out, "[protected: receiving]")
}
