package versions

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestTwoHomeRelaysSayWhichProgramIsTooOld(t *testing.T) {
	for mismatch, want := range map[host.Mismatch]string{host.PeerTooOld: "older", host.PeerTooNew: "newer"} {
		r := envtest.New(t, 2)
		w, home, err := Load(r.Env), r.Home().Relays, fmt.Errorf("dialling: %w", mismatch)
		w.Dialled(home[0].Key, err)
		w.Dialled(r.Foreign()[0].Relays[0].Key, err)
		r.Expect(w.Advice() == "", "on one home relay's word it says %q", w.Advice())

		w.Dialled(home[1].Key, err)
		w.Dialled(home[1].Key, io.EOF)
		r.Expect(strings.Contains(w.Advice(), want), "it says %q", w.Advice())

		w = Load(r.Env)
		r.Expect(strings.Contains(w.Advice(), want), "at its next start it says %q", w.Advice())
		w.Dialled(home[0].Key, nil)
		w.Dialled(home[2].Key, nil)
		r.Expect(Load(r.Env).Advice() == "", "once it has connected it says %q", Load(r.Env).Advice())
	}
}
