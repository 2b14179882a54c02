package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

const atDesk = " --dir desk --roster v1.roster" + unlocked

func (n *network) startGate() *daemon {
	gate := n.start("driftwood-ops gate --dir gate --roster v1.roster --listen %s", n.address("gate"))
	n.awaitListener(n.address("gate"))
	n.eventually("the gate has its URL", func() bool { return n.exists("gate/url") })
	return gate
}

func (n *network) checkOnlyBridges(device string) {
	n.Helper()
	if status := n.run("driftwood status --dir %s", device); !strings.Contains(status, "never calls a relay directly") {
		n.Errorf("%s may call the relays:\n%s", device, status)
	}
}

func TestTheModeOnlyOutlastsAStoreAndAPhone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina")
	n.startGate()
	n.run("driftwood-ops bridges add %s --gate gate/url"+atDesk, n.address("bridge"))
	n.run("driftwood-ops bridges link amina --only" + atDesk + " >link; driftwood bridge add --dir amina link")

	loseStore := "rm amina/mail.db*; driftwood join --dir amina passes/amina.pass --root " + n.fingerprint
	n.run("%s", loseStore)
	n.checkOnlyBridges("amina")
	n.run("echo damage | tee amina/deal amina/deal.copy; driftwood bridge --dir amina; %s", loseStore)
	n.checkOnlyBridges("amina")
	n.refuse(1, "bridge link", "echo damage | tee amina/deal amina/deal.copy; "+loseStore)
	n.refuse(1, "bridge link", "driftwood run --dir amina")
	n.run("rm amina/deal amina/deal.copy; driftwood bridge add --dir amina link")
	n.checkOnlyBridges("amina")

	n.run("driftwood init --dir second --name amina --out second.request; driftwood-ops enrol --replace --out passes second.request" + atDesk)
	n.run("driftwood join --dir second passes/amina.pass --root %s", n.fingerprint)
	n.checkOnlyBridges("second")

	n.run("printf 'name\namina\n' >list.csv; driftwood-ops invite --replace --yes --out invitations list.csv" + atDesk)
	n.start("driftwood-ops redeem" + atDesk)
	n.refuse(1, "bridge link", "driftwood join --dir third --invite invitations/amina.txt")
	n.run("driftwood join --dir third --direct --invite invitations/amina.txt")
	n.checkOnlyBridges("third")
}

func TestAGateRefusesABridgeThatIsShut(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	n := newNetwork(t, programs(t), "amina")
	gate := n.startGate()
	add := "driftwood-ops bridges add recipes.test --gate gate/url" + atDesk
	entrance := regexp.MustCompile(`proxy_pass (\S+);`).FindStringSubmatch(n.run("%s", add))[1]
	expect := func(status int) {
		t.Helper()
		if got := n.run("curl -sk -o /dev/null -w '%%{http_code}' %s", entrance); got != fmt.Sprint(status) {
			t.Errorf("the gate answers %s, want %d", got, status)
		}
	}
	n.refuse(1, "retire", "driftwood-ops bridges shut recipes.test"+atDesk)
	expect(200)
	n.run("driftwood-ops bridges retire recipes.test --out links" + atDesk + "; driftwood-ops bridges shut recipes.test" + atDesk)
	expect(404)
	gate.kill()
	n.startGate()
	expect(404)
	n.run("%s --again", add)
	expect(200)
}

// Release 3.0.0 kept --only in the ledger alone. A ledger that is put back after a --direct is in the same state.
func TestADealSharesTheModeOfANameThatIsRevoked(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina")
	n.startGate()
	n.run("driftwood-ops bridges add %s --gate gate/url"+atDesk, n.address("bridge"))
	n.run("driftwood-ops bridges link amina --only" + atDesk + "; cp desk/bridges.ledger older")
	n.run("driftwood-ops bridges link amina --direct" + atDesk + "; cp older desk/bridges.ledger")
	n.run("driftwood-ops revoke amina" + atDesk + "; driftwood-ops bridges deal --out links" + atDesk)

	n.run("rm desk/bridges.ledger*; driftwood init --dir second --name amina --out second.request")
	n.refuse(1, "--only", "driftwood-ops enrol --replace --out next second.request"+atDesk)
}
