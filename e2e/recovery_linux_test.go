package e2e

import "testing"

func TestAScriptMustDeclineARecoveryAddress(t *testing.T) {
	n := newNetwork(t, programs(t), "amina")
	successor := n.run("driftwood-root keygen --out s4.key" + unlocked)
	if n.try("driftwood-root init --dir other --network other --successor "+successor+unlocked).status == 0 {
		t.Error("a network without a recovery address was started unasked")
	}
}
