package e2e

import "testing"

// Two relays boot without their volumes while the third is off, and the sender is then lost. These are no mount points,
// so the relays take the empty folders for new disks.
func TestMailSavedWithoutTheVolumesArrivesAfterAMerge(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal")
	amina := n.start("driftwood run --dir amina")
	n.run(`driftwood send --dir amina bilal "with the volumes"`)
	reboot := func(script string) {
		for _, name := range []string{"c01-a", "c01-b"} {
			n.relays[name].kill()
			n.run("cd %s; %s", name, script)
		}
		n.startRelay("c01-a")
		n.startRelay("c01-b")
	}
	n.eventually("all three have the first message", func() bool {
		return n.try(`driftwood-ops status --roster v1.roster --json | grep -Ec '"queued": ?1\b'`).out == "3"
	})
	reboot("mv data volume; mkdir data")
	n.eventually("the third has told them who is revoked", func() bool {
		ready := n.try(`driftwood-ops status --roster v1.roster --json | grep -Ec '"ready": ?true'`).out == "3"
		return ready && n.try(`driftwood-ops status --roster v1.roster 2>&1 | grep -c 'who is revoked'`).out == "0"
	})
	n.relays["c01-c"].kill()
	n.run(`driftwood send --dir amina bilal "without them"`)
	amina.kill()
	n.run("rm -r amina")

	reboot("mv data meanwhile; mv volume data; driftwood-relay merge --dir . meanwhile")
	n.startRelay("c01-c")
	n.start("driftwood run --dir bilal")
	n.awaitInbox("bilal", "with the volumes", "without them")
}
