package main

import (
	"os"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/cli"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAListSendWhoseRepeatFailsSaysThatItIsStored(t *testing.T) {
	known.Bug(t, "A stored send can exit with 1", "a stored list exits with 1")
	amina, kill := besideADaemon(t)
	photo, ctx, ended := file(t, []byte("a bridge")), dt.Context(t), make(chan error, 1)
	c := sendCommand{folder: folder{Dir: amina.dir}, ToFile: file(t, []byte("bilal\n")), Words: []string{"Two trucks"},
		Attach: []string{photo}, Wait: "delivered", Timeout: time.Hour}
	go func() { ended <- c.Run(ctx) }()
	for amina.run(0, "outbox", "--json").out == "" {
		dt.Check(ctx.Err())
	}
	dt.Check(os.Remove(photo))
	kill()
	if status := cli.Run("test", "", &failing{<-ended}, nil); status != cli.TimedOut {
		t.Errorf("a stored list exits with %d", status)
	}
}
