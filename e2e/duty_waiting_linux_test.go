package e2e

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestDutyACloseFailsIfANewerCallWaitedAtTheRelays(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	n.run("driftwood sos --dir amina 'two injured' --wait delivered")
	call := n.awaitCall("day", "rings", rings)
	running["day"].kill()
	n.run("driftwood sos --dir amina 'now three' --wait delivered")
	n.refuse(1, "she has called again", "driftwood calls close --dir day --timeout "+dt.Patience.String()+" "+call.ID)
}

func TestThoseWhoAreNotSafeIncludeOneWhoseCallWaitedAtTheRelays(t *testing.T) {
	t.Parallel()
	n, _ := startDuty(t)
	n.enrol("bilal", "chen", "dara")
	desk := n.start("driftwood run --dir dara")
	n.start("driftwood run --dir bilal")
	id := n.run("printf 'bilal\\nchen\\n' >names; driftwood rollcall start --dir dara --to-file names 'Are you safe?'")
	n.awaitOutput("driftwood rollcall list --dir bilal", "Are you safe?")
	n.run("driftwood rollcall answer --dir bilal %s safe", id)
	n.awaitTable("dara", id, "chen=not_reached bilal=safe")
	desk.kill()
	n.run("driftwood rollcall answer --dir bilal %s help", id)
	again := n.run("driftwood rollcall start --dir dara --not-safe-in %s 'Are you safe now?' 2>remarks", id)
	n.run("driftwood rollcall show --dir dara %s | grep bilal || grep 'may wait' remarks", again)
}
