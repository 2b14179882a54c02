package e2e

import (
	"os/exec"
	"testing"
)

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

// The same boot where the volumes are real mount points. The two relays save nothing without them, and need no command once they are back.
func TestMailArrivesByItselfOnceTheVolumesAreBack(t *testing.T) {
	t.Parallel()
	need(t, "unshare")
	n := newNetwork(t, programs(t), "amina", "bilal")
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("needs root: ", err)
	}
	const mount = "mount --bind volume data"
	pair := []string{"c01-a", "c01-b"}
	reboot := func(script string) {
		for _, name := range pair {
			n.relays[name].kill()
		}
		for _, name := range pair {
			n.relays[name] = n.start(`unshare --mount sh -c '(cd %s && %s) && exec driftwood-relay run --dir %[1]s --listen %[3]s'`, name, script, n.address(name))
			n.awaitListener(n.address(name))
		}
	}
	reboot("mv data volume && mkdir data && " + mount)
	amina := n.start("driftwood run --dir amina")
	n.run(`driftwood send --dir amina bilal "with the volumes"`)
	n.destroy("c01-c")

	reboot("true")
	if sent := n.try(`driftwood send --dir amina --id second --timeout 10s bilal "without them"`); sent.status != 4 {
		t.Fatalf("without the volumes, a send must time out: %+v", sent)
	}
	reboot(mount)
	n.run(`driftwood send --dir amina --id second bilal "without them"`)
	amina.kill()
	n.run("rm -r amina")
	n.start("driftwood run --dir bilal")
	n.awaitInbox("bilal", "with the volumes", "without them")
}
