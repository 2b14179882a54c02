//go:build long

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A filedEntry is a line of either box, with the states of its files.
type filedEntry struct {
	entry
	Attachments []struct{ State string }
}

// A mix says what runs the last release.
type mix struct {
	relays        int
	sender, phone bool
}

// A phone takes a text, puts its file off, and goes back to before the text. Only this release keeps the letter for that, or asks for it.
func TestReleaseBringsARestoredPhoneItsFileOrSaysThatItIsLost(t *testing.T) {
	t.Parallel()
	for _, old := range []mix{{relays: 1, sender: true}, {relays: 2}, {phone: true}} {
		t.Run(fmt.Sprintf("%+v", old), func(t *testing.T) {
			t.Parallel()
			f := restoreBeforeAFile(t, old)
			f.eventually("the sender is told", func() bool { return f.withFile("amina", "outbox").State == "delivered" })
			f.send("amina", "bilal", 0, "--wait delivered")
			sent, got := f.withFile("amina", "outbox"), f.withFile("bilal", "inbox")
			if sent.Attachments[0].State == "complete" {
				f.run("mkdir saved; driftwood inbox --dir bilal --save %d --into saved; cmp map.bin saved/map.bin", got.Pos)
			} else if !old.phone && old.relays < 2 {
				t.Errorf("the sender shows %+v, and the phone %+v", sent, got)
			}
			if remarks := f.try("driftwood inbox --dir bilal").remarks; !strings.Contains(remarks, "amina") || (got.Pos != 0 && !got.MayRepeat) {
				t.Errorf("the phone shows %+v, and says: %s", got, remarks)
			}
		})
	}
}

func restoreBeforeAFile(t *testing.T, old mix) *fleet {
	release := map[bool]string{true: buildRelease(t, lastRelease), false: programs(t)}
	f := startFleet(t, release[true], "amina", "bilal")
	relays := f.running()
	startOn := func(programs string, names ...string) {
		f.use(programs)
		for _, name := range names {
			f.startRelay(name)
		}
		f.run("%s/driftwood-ops publish --dir desk --wait %s", release[true], f.roster())
	}
	for _, name := range relays[old.relays:] {
		f.relays[name].stop()
		startOn(release[false], name)
	}
	f.phones["amina"].programs, f.phones["bilal"].programs = release[old.sender], release[old.phone]
	f.switchOn("amina")
	f.relays[relays[0]].stop() // so that the two others are sure to have the letter and the file
	f.run("head -c 300000 /dev/urandom >map.bin; %s/driftwood send --dir amina bilal route --attach map.bin --wait saved", release[old.sender])
	startOn(release[old.relays > 0], relays[0])

	f.use(release[old.phone])
	restore := (&upgrade{fleet: f}).backUp("bilal")
	f.phones["bilal"].daemon = f.start("driftwood run --dir bilal --fetch-limit 1kB")
	f.awaitOutput(release[old.sender]+"/driftwood outbox --dir amina --json", "has the text")
	f.eventually("every relay has the text's ack", func() bool { return f.queued() == 0 })
	f.switchOff("bilal")
	restore()
	f.switchOn("bilal")
	return f
}

// withFile returns the one entry of a box that has a file, or else an empty one.
func (f *fleet) withFile(folder, box string) filedEntry {
	f.Helper()
	all := objects[filedEntry](f.site, "%s/driftwood %s --dir %s --json", f.phones[folder].programs, box, folder)
	if all = slices.DeleteFunc(all, func(e filedEntry) bool { return e.Attachments == nil }); len(all) > 1 {
		f.Fatalf("the %s of %s has %+v", box, folder, all)
	}
	return append(all, filedEntry{})[0]
}

// A manager on the last release cannot keep an acceptance. She must be shown nothing, and lend no authority to a new phone's invitation.
func TestReleaseSendsAcceptancesPastAManagerOnTheLast(t *testing.T) {
	t.Parallel()
	last := buildRelease(t, lastRelease)
	n, running := startDuty(t)
	n.run("%s/driftwood init --dir bilal --name bilal --out bilal.req; driftwood-ops enrol --out passes bilal.req"+atDesk, last)
	n.run("%s/driftwood join --dir bilal passes/bilal.pass --root %s", last, n.fingerprint)
	manager := n.start("%s/driftwood run --dir bilal", last)
	n.run("%s/driftwood team set --dir bilal north amina; echo amina >names", last)
	n.acceptTeam("amina", "north")
	n.run("driftwood send --dir amina bilal accepted --wait delivered")

	running["amina"].stop()
	n.run("driftwood init --dir replacement --name amina --out replacement.req; driftwood-ops enrol --replace --out passes replacement.req" + atDesk)
	n.run("driftwood join --dir replacement passes/amina.pass --root %s", n.fingerprint)
	n.start("driftwood run --dir replacement")
	n.awaitOutput("driftwood status --dir replacement", "help from")
	n.run("%s/driftwood send --dir bilal --team north hello --wait delivered", last)
	n.awaitOutput("driftwood team list --dir replacement", "invited")
	n.run("driftwood send --dir replacement bilal claimed --wait delivered")
	expectOnlyTexts := func(programs string) {
		t.Helper()
		var shown []string
		for _, e := range objects[entry](n.site, "%s/driftwood inbox --dir bilal --json", programs) {
			shown = append(shown, e.Unreadable+e.Body)
		}
		if !slices.Equal(shown, []string{"accepted", "claimed"}) {
			t.Errorf("the manager is shown %q", shown)
		}
	}
	expectOnlyTexts(last)

	manager.stop()
	n.start("driftwood run --dir bilal")
	n.run("driftwood rollcall start --dir bilal --to-file names first --wait delivered")
	if expectOnlyTexts(programs(t)); n.owes("replacement", "first") {
		t.Error("a team that nobody has shown to be accepted raises an alarm")
	}
	n.acceptTeam("replacement", "north")
	n.eventually("it alarms her", func() bool { return n.owes("replacement", "first") })
}
