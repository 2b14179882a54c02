package e2e

import (
	"fmt"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// Everybody in the cell that fails is off, since mail to a device that is on would pass by a stand-in.
func TestDutyNoCommandSucceedsWhileHalfOfACallIsUnsent(t *testing.T) {
	t.Parallel()
	n := foundNetwork(newSite(t, programs(t)), programs(t), 2, "")
	cells := dt.Must(roster.Parse([]byte(n.read("v1.roster")))).Roster
	in := func(cell int, stem string) string {
		for i := 0; ; i++ {
			if name := fmt.Sprint(stem, i); cells.Home(name) == cell {
				return name
			}
		}
	}
	const working, failing = 0, 1
	near, far := in(working, "near"), in(failing, "far")
	callsNear, callsFar, cutOff := in(working, "amina"), in(working, "bilal"), in(failing, "chen")
	n.enrol(callsNear, callsFar, cutOff)
	n.start("driftwood-ops redeem" + atDesk)
	n.addDevice("--duty "+near, near)
	farDesk := n.addDevice("--duty "+far, far)
	n.run("driftwood-ops duty %s"+atDesk+"; driftwood-ops duty --for %s %s"+atDesk, near, callsFar, far)
	ask := func(desk, name string) (id string) {
		phone := n.start("driftwood run --dir %s", name)
		defer phone.stop()
		n.awaitOutput("driftwood status --dir "+name, "help from")
		n.write("names", name)
		return strings.Fields(n.run("driftwood rollcall start --dir %s --to-file names 'Are you safe?' --wait delivered", desk))[0]
	}
	ask(far, callsNear)
	asked := ask(near, callsFar)
	n.run("driftwood sos --dir %s --wait delivered", cutOff)
	call := n.awaitCall(near, "rings", rings)
	farDesk.stop()
	for _, seat := range "abc" {
		n.relays["c02-"+string(seat)].kill()
	}

	n.refuse(4, "is not saved yet for "+cutOff, "driftwood calls take --dir "+near+" --timeout 20s "+call.ID)
	n.refuse(4, "your call to the duty desk has not left", "driftwood rollcall answer --dir "+callsFar+" --wait delivered --timeout 1m "+asked+" help")
	n.refuse(4, "in the roll call of "+far, "driftwood sos --dir "+callsNear+" --wait delivered --timeout 2m")
}
