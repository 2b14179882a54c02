//go:build long

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestReleaseKeepsTheMailOfPeopleOnTheLastAndGivesThemTheButton(t *testing.T) {
	t.Parallel()
	last := buildRelease(t, lastRelease)
	n := newNetwork(t, programs(t), "chen")
	n.start("driftwood-ops redeem" + atDesk)
	n.run("%[1]s/driftwood init --dir amina --name amina --out amina.req; %[1]s/driftwood init --dir bilal --name bilal --out bilal.req", last)
	n.run("driftwood-ops enrol --out passes amina.req bilal.req" + atDesk)
	n.run("for d in amina bilal; do %s/driftwood join --dir $d passes/$d.pass --root %s; done", last, n.fingerprint)
	phone := n.start("%s/driftwood run --dir amina", last)
	n.start("%s/driftwood run --dir bilal", last)
	n.start("driftwood run --dir chen")
	n.addDevice("amina", "laptop")
	n.addDevice("--duty hq", "hq")
	n.run("printf 'device,display name\namina,Amina Yusuf\n' >names.csv; driftwood-ops duty hq" + atDesk + "; driftwood-ops names names.csv" + atDesk)

	n.run("driftwood send --dir laptop chen one --wait delivered")
	n.run("driftwood send --dir chen amina two --wait delivered")
	n.awaitConversation("laptop", "chen", "one", "two")
	n.run("%s/driftwood send --dir bilal amina three --wait delivered", last)
	n.run("driftwood send --dir laptop bilal four --wait delivered")
	n.awaitOutput(last+"/driftwood inbox --dir bilal", "four")
	n.awaitOutput(last+"/driftwood inbox --dir amina", "two")
	n.run("%s/driftwood send --dir amina chen five --wait delivered", last)
	n.awaitOutput("driftwood contacts --dir chen", "Amina Yusuf")

	releases := func() string {
		return fmt.Sprint(objects[struct{ Release int }](n.site, "driftwood-ops devices --json"+atDesk))
	}
	if got := releases(); got != "[{4} {5} {4} {5} {5}]" {
		t.Errorf("amina, her laptop, bilal, chen and hq run %s", got)
	}

	phone.stop()
	n.start("driftwood run --dir amina")
	n.awaitOutput("driftwood status --dir amina", "help from  hq")
	n.run("driftwood sos --dir amina --wait delivered")
	if inbox := n.run("driftwood inbox --dir amina"); strings.Count(inbox, "two") != 1 || strings.Count(inbox, "three") != 1 {
		t.Errorf("her phone has:\n%s", inbox)
	}
}
