package main

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func TestARevocationFollowsARosterThatIsPublishedWhileItRuns(t *testing.T) {
	n := opstest.New(t, 1)
	var flags deskFlags
	flags.Dir, flags.Roster, flags.Patience = t.TempDir(), filepath.Join(t.TempDir(), "v1.roster"), opstest.Patience
	kvtest.Must(t, os.WriteFile(flags.Roster, n.Bundle.Bytes(), 0o600))
	e, err := flags.openWith(t.Context(), func() (ed25519.PrivateKey, error) { return n.Enroller, nil })
	kvtest.Must(t, err)
	kvtest.Must(t, e.client.PublishCards(t.Context(), n.Bundle, n.Issue(opstest.Identity("bilal"))))

	kvtest.Must(t, e.client.Watch(t.Context(), n.Sign(nil), true, func(s *ops.Survey) bool { return !s.Settled() }))
	kvtest.Must(t, e.revoke(t.Context(), jsonFlag{}, []string{"bilal"}, false))
}
