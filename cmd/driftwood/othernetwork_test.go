package main

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAFolderOfAnotherNetworkPresentsNoInvitation(t *testing.T) {
	t.Parallel()
	training, live := dt.Start(t, 1), dt.Start(t, 1)
	enroller := dt.Must(desk.Open(t.TempDir(), live.Enroller, ops.Client{Key: live.Enroller, Patience: dt.Patience}))
	invitation := dt.Must(enroller.Invite(t.Context(), live.Bundle, []string{"bilal"}, time.Hour, nil))[0].Text()
	contains(t, user{t, training.Folder("bilal")}.run(1, "join", "--invite", invitation, "--timeout", "1s").remarks, "has joined another network")
}
