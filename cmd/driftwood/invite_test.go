package main

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/desk"
	dt "tideline.example/driftwood/internal/devicetest"
	"tideline.example/driftwood/internal/ops"
)

func TestJoinByInvitation(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	enroller := dt.Must(desk.Open(t.TempDir(), n.Enroller))
	invitation := dt.Must(enroller.Invite(n.Bundle, []string{"amina"}, time.Hour, false))[0].Text()
	amina, other := user{t, t.TempDir()}, user{t, t.TempDir()}
	amina.run(1, "join", "--invite", invitation, "--root", "another")
	contains(t, amina.run(1, "join", "--invite", invitation, "--timeout", "1s").remarks, "enroller")

	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		ops.Client{Key: n.Enroller}.ServeDesk(t.Context(), n.Bundle, enroller.Clerk(func(*desk.Redemption) {}), slog.New(slog.DiscardHandler))
	})
	amina.run(0, "join", "--invite", file(t, []byte("\ufeffHello Amina,\r\n\r\n"+invitation+"\r\n")))
	amina.run(0, "join", "--invite", invitation)
	other.run(1, "join", "--invite", invitation)
	user{t, n.Folder("bilal")}.run(0, "send", "amina", "Welcome")
}
