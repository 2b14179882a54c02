//go:build long

package e2e

import (
	"slices"
	"testing"
)

func TestReleaseScreensDevicesOfTheLastAndBeginsOnUpgrading(t *testing.T) {
	t.Parallel()
	last := buildRelease(t, lastRelease)
	n, _ := startDuty(t)
	for _, name := range []string{"bilal", "chen", "mallory"} {
		n.run("%s/driftwood init --dir %s --name %[2]s --out %[2]s.req; driftwood-ops enrol --out passes %[2]s.req"+atDesk, last, name)
		n.run("%s/driftwood join --dir %s passes/%[2]s.pass --root %s", last, name, n.fingerprint)
	}
	n.start("%s/driftwood run --dir bilal", last)
	n.start("%s/driftwood run --dir mallory", last)
	old := n.start("%s/driftwood run --dir chen", last)
	n.run("%s/driftwood team set --dir bilal north amina chen; printf 'amina\nchen\n' >names", last)
	n.acceptTeam("amina", "north")
	n.eventually("chen is in the team", func() bool { return n.try(last+"/driftwood team accept --dir chen north").status == 0 })
	for _, caller := range []string{"bilal", "mallory"} {
		n.run("%s/driftwood rollcall start --dir %s --to-file names 'from %[2]s' --wait delivered", last, caller)
	}
	old.stop()
	n.start("driftwood run --dir chen")
	n.awaitOutput("driftwood status --dir chen", "help from")
	for _, device := range []string{"amina", "chen"} {
		if !n.owes(device, "from bilal") || n.owes(device, "from mallory") || !n.conversation(device, "mallory").Request {
			t.Errorf("%s takes her manager for a stranger, or the reverse", device)
		}
	}
	n.run("driftwood block --dir amina mallory; %[1]s/driftwood send --dir mallory amina again --wait delivered", last)
	n.run("%[1]s/driftwood team set --dir mallory pest amina; %[1]s/driftwood send --dir mallory --team pest again --wait delivered", last)
	n.expectBodies("amina", "from bilal", "from mallory")
}

// owes reports whether a roll call, which must have come, is put before a device's user.
func (s *site) owes(device, question string) (owed bool) {
	s.Helper()
	type call struct {
		Text string
		Owed bool
	}
	s.eventually(device+" has "+question, func() bool {
		calls := objects[call](s, "driftwood rollcall list --json --dir %s", device)
		owed = slices.Contains(calls, call{question, true})
		return owed || slices.Contains(calls, call{question, false})
	})
	return owed
}

func TestReleaseLetsAuthorityFollowHerToEachDevice(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	n.enrol("bilal", "mallory")
	n.start("driftwood run --dir bilal")
	n.start("driftwood run --dir mallory")
	n.run("driftwood team set --dir bilal north amina; echo amina >names")
	n.acceptTeam("amina", "north")
	n.run("driftwood backup --dir amina --out amina.backup" + unlocked)
	ask := func(question string, devices ...string) {
		t.Helper()
		for _, device := range devices {
			n.awaitOutput("driftwood status --dir "+device, "help from")
			n.awaitOutput("driftwood team list --dir "+device, "north")
		}
		for caller, alarms := range map[string]bool{"bilal": true, "night": true, "mallory": false} {
			n.run("driftwood rollcall start --dir %s --to-file names '%s %[1]s' --wait delivered", caller, question)
			for _, device := range devices {
				if n.owes(device, question+" "+caller) != alarms {
					t.Errorf("on %s, the roll call of %s alarms: %v", device, caller, !alarms)
				}
			}
		}
	}
	n.addDevice("amina", "laptop")
	n.run("driftwood send --dir laptop bilal hello --wait delivered; driftwood send --dir laptop mallory who --wait delivered")
	ask("laptop", "amina", "laptop")
	if n.conversation("amina", "mallory").Request {
		t.Error("someone to whom she has written from her laptop is a request on her phone")
	}

	running["amina"].stop()
	n.run("driftwood restore --dir restored amina.backup" + unlocked)
	restored := n.start("driftwood run --dir restored" + unlocked)
	ask("restored", "restored")

	restored.stop()
	n.run("driftwood-ops revoke --only amina" + atDesk)
	n.addDevice("amina", "replacement")
	n.run("driftwood send --dir replacement bilal 'new phone' --wait delivered")
	n.awaitOutput("driftwood team list --dir replacement", "accepted")
	ask("replaced", "replacement")
}
