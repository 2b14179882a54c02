package e2e

import (
	"strings"
	"testing"
)

func TestAPersonIsAskedBeforeARiskyStep(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina")
	n.run("driftwood init --dir bilal --name bilal --out bilal.request")
	n.run("driftwood-ops enrol --dir desk --roster v1.roster --out passes bilal.request" + unlocked)
	successor := n.run("driftwood-root keygen --out s4.key" + unlocked)
	n.renew("--valid-for 1h")

	screen, err := n.typeIn(t.Context(), "driftwood-root init --yes --dir other --network other --successor "+successor+unlocked, "y")()
	if err == nil || !strings.Contains(screen, "--no-recovery") {
		t.Errorf("a network without a recovery address was started unasked: %v\n%s", err, screen)
	}

	for _, step := range []struct{ command, shown, done string }{
		{"driftwood join --dir bilal passes/bilal.pass", n.fingerprint, "driftwood status --dir bilal" + unlocked + " | grep 'by a passphrase'"},
		{"driftwood-root init --dir other --network other --no-recovery --successor " + successor + unlocked, "--recovery", "test -e other/root.key"},
		{"driftwood-ops publish v2.roster", "expires in", `driftwood-ops status --roster v1.roster --json | grep '"version":2'`},
	} {
		for _, answer := range []string{"n", "y"} {
			screen, err := n.typeIn(t.Context(), step.command, answer)()
			asked, _, _ := strings.Cut(screen, "[y/N]")
			agreed, done := answer == "y", n.try(step.done).status == 0
			if !strings.Contains(asked, step.shown) || (err == nil) != agreed || done != agreed {
				t.Errorf("$ %s\nanswered %q, it ended with %v; done: %v\n%s", step.command, answer, err, done, screen)
			}
		}
	}
}
