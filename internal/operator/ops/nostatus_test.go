package ops_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/porttest"
)

// A relay whose store takes no writes greets, and holds its status back.
func TestARelayThatGivesNoStatusIsToldFromOneThatIsDown(t *testing.T) {
	n, c := start(t, 1)
	stalled := liar{trust.VersionOf(n.Bundle), func(wire.Frame) wire.Frame { return nil }}.replace(t, c, n.Relays["c01-a"])
	dead := diverted(c, n.Relays["c01-a"], porttest.Listen(t))
	dead.Patience = 100 * time.Millisecond
	if a := dead.Survey(t.Context(), n.Bundle).Relay("c01-a"); a.Up || a.Silence() != "does not answer" {
		t.Errorf("the dead relay %s: %v", a.Silence(), a.Err)
	}
	// A busy machine may need longer for the greeting.
	for stalled.Patience = 200 * time.Millisecond; ; stalled.Patience *= 2 {
		s := stalled.Survey(t.Context(), n.Bundle)
		if a := s.Relay("c01-a"); errors.Is(a.Err, ops.ErrNoStatus) {
			if a.Up || s.Settled() || !strings.Contains(s.Cells[0].Holdups(), "c01-a runs but gives no status") {
				t.Errorf("its cell is held up as %s", s.Cells[0].Holdups())
			}
			return
		} else if stalled.Patience > c.Patience {
			t.Fatalf("the stalled relay %s: %v", a.Silence(), a.Err)
		}
	}
}
