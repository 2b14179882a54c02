package e2e

import "testing"

func TestDutyAnAdditionSucceedsOnlyOnceItHasLeft(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	n.run("driftwood sos --dir amina 'flat tyre' --wait delivered")
	n.run("driftwood calls take --dir day %s", n.awaitCall("day", "rings", rings).ID)
	n.awaitOutput("driftwood calls --dir amina", "Taken by security")
	running["amina"].kill()
	n.run("driftwood sos --dir amina 'shots fired'")
	n.awaitCall("day", "has her addition", func(c helpCall) bool { return c.Text == "flat tyre\nshots fired" })

	for _, relay := range n.relays {
		relay.kill()
	}
	n.refuse(4, "use the radio", "driftwood sos --dir amina 'two injured' --timeout 2s")
}
