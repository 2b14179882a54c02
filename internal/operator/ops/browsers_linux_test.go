package ops_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/testkit/ownnet"
	"tideline.example/driftwood/internal/testkit/pebbletest"
	"tideline.example/driftwood/roster"
)

func TestRelaysGetCertificatesWhenSeatedAndServeWithout(t *testing.T) {
	if !ownnet.Enter(t) {
		return
	}
	authority := pebbletest.New(t, 160*time.Hour)
	n := opstest.New(t, 1)
	c := ops.Client{Key: n.Enroller, Patience: opstest.Patience, Roots: authority.Roots}
	warned := func(c ops.Client) string {
		return strings.Join(c.LookOut(t.Context(), c.Survey(t.Context(), n.Bundle)).Warnings, "\n")
	}
	allCertified := func() {
		t.Helper()
		if warnings := c.AwaitCertificates(t.Context(), n.Bundle.Roster, opstest.Patience).Warnings(n.Bundle.Roster); warnings != nil {
			t.Fatal(warnings)
		}
	}
	if got := warned(c); got != "" {
		t.Errorf("with no authority named: %s", got)
	}

	// The authority is down.
	second := n.Sign(func(r *roster.Roster) { r.Web.Authority = pebbletest.Directory })
	publish(t, c, second)
	watchUntil(t, c, second, (*ops.Survey).Settled)
	if got := warned(c); !strings.Contains(got, "no certificate at c01-a, c01-b, c01-c,") {
		t.Errorf("the warnings are %q", got)
	}

	// A spare holds the roster that names the authority all the while.
	burn := n.Burn("c01-b")
	opstest.Eventually(t, "the spare holds it", func() bool { return n.Relays["c01-b2"].Status(t, second).Version == 2 })
	n.Bundle = second
	authority.Start()
	allCertified()
	if got := warned(ops.Client{Patience: opstest.Patience}); !strings.Contains(got, "does not trust the authority") {
		t.Errorf("at a desk with other roots: %q", got)
	}
	n.Relays["c01-a"].Stop()
	n.Resume(n.Relays["c01-a"])
	n.Relays["c01-b2"].Stop()
	n.Resume(n.Relays["c01-b2"])
	allCertified()
	if accounts, orders := authority.Requests("POST /sign-me-up"), authority.Requests("POST /order-plz"); accounts != 3 || orders != 3 {
		t.Errorf("three seated relays and a spare, of which two restarted, made %d accounts and %d orders", accounts, orders)
	}

	n.Bundle = burn
	publish(t, c, burn)
	allCertified()
}
