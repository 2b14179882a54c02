package e2e

import (
	"testing"
	"time"
)

func TestAnExpiredRosterStopsSendingUntilTheNext(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal")
	amina := n.start("driftwood run --dir amina")
	n.run("driftwood send --dir amina bilal before")

	n.renew("--valid-for 5s")
	n.run("driftwood roster import --dir amina v2.roster")
	time.Sleep(time.Until(n.status("amina").Expires))
	refused := func(when string) {
		n.refuse(3, "expired", "driftwood send --dir amina bilal 'too late'")
		n.refuse(3, "expired", "driftwood send --dir amina bilal 'too late' --wait queued")
		if status, outbox := n.status("amina"), n.outbox("amina"); status.CanSend || status.Version != 2 || len(outbox) != 1 {
			t.Errorf("%s: the status is %+v and the outbox %+v", when, status, outbox)
		}
	}
	refused("at expiry")
	// The first roster has days left, and is no way back.
	n.refuse(1, "v1.roster", "driftwood roster import --dir amina v1.roster")
	amina.kill()
	refused("after a crash")

	// An expired device still spreads rosters, and still receives.
	n.start("driftwood run --dir amina")
	n.start("driftwood run --dir bilal")
	n.awaitConnections("bilal", n.running()...)
	n.awaitInbox("bilal", "before")

	n.renew("")
	n.run("driftwood-ops publish v3.roster --via %s", n.address("c01-c"))
	n.eventually("amina can send", func() bool { return n.status("amina").CanSend })
	n.run("driftwood send --dir amina bilal after")
	n.awaitInbox("bilal", "before", "after")

	n.run("driftwood roster export --dir amina --out newest.roster")
	n.run("cmp newest.roster v3.roster")
}
