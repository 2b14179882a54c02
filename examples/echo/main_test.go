package main

import (
	"context"
	"errors"
	"fmt"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestEachMessageIsAnsweredOnceAcrossRestarts(t *testing.T) {
	n := dt.Start(t, 1)
	amina, dir := n.Device("amina"), n.Folder("echo")
	for i := range uint64(3) {
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- run(ctx, dir) }()
		dt.Must(amina.Send(ctx, "echo", fmt.Append(nil, i), ""))
		if got := dt.Next(t, amina, i).Body; string(got) != fmt.Sprint("Got it: ", i) {
			t.Errorf("answer %d is %q", i, got)
		}
		stop()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
}

func TestAMessageThatHasDisappearedEndsNothing(t *testing.T) {
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, echo := n.Device("amina"), n.Device("echo")
	dt.Must(amina.Send(ctx, "echo", []byte("Brief"), ""))
	message := dt.Next(t, echo, 0)
	dt.Check(echo.Delete(ctx, message.Pos)) // as its timer would
	if err := handle(ctx, echo, message); err != nil {
		t.Error(err)
	}
}
