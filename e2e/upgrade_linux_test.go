//go:build long

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

var lastRelease = flag.String("last-release", "8cb8008", "the commit from which to upgrade")

func buildShipped(t *testing.T, source string, flags ...string) string {
	dir := t.TempDir()
	args := slices.Concat([]string{"go", "build", "-C", source, "-o", dir + "/"}, flags)
	for _, program := range shipped {
		args = append(args, "./cmd/"+program)
	}
	inCheckout(t, nil, args...)
	return dir
}

func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this checkout's history does not go back to %s", commit)
	}
	source := t.TempDir()
	inCheckout(t, nil, "bash", "-c", `set -o pipefail; git archive "$0" | tar -xC "$1"`, commit, source)
	return buildShipped(t, source)
}

// startFleet starts a network whose programs can be swapped.
func startFleet(t *testing.T, programs string, devices ...string) *fleet {
	need(t, "curl")
	installed := filepath.Join(t.TempDir(), "installed")
	if err := os.Symlink(programs, installed); err != nil {
		t.Fatal(err)
	}
	return newFleet(newNetwork(t, installed, devices...), programs, devices...)
}

func (f *fleet) desk(format string, args ...any) string {
	f.Helper()
	return f.run("driftwood-ops "+format+" --dir desk --roster "+f.roster()+unlocked, args...)
}

func (f *fleet) replace(name, programs string) {
	f.run("driftwood init --dir %[1]s-new --name %[1]s --out %[1]s-new.request", name)
	f.desk("enrol --replace --out passes %s-new.request", name)
	f.run("driftwood join --dir %[1]s-new passes/%[1]s.pass --root %s", name, f.fingerprint)
	f.phones[name+"-new"].programs = programs
}

// queued is the most letters that any relay holds.
func (f *fleet) queued() (most int) {
	for _, r := range objects[relayStatus](f.site, "driftwood-ops status --roster %s --json", f.roster()) {
		most = max(most, r.Queued)
	}
	return most
}

// leaveMailAtEveryStage switches off every device that it uses.
func (f *fleet) leaveMailAtEveryStage() {
	const largest = 8<<20 - 64
	sizes := []int{0, 10 << 10, 700 << 10, 0}

	f.send("gone", "halfway", largest, "--wait saved")
	whole := f.queued()
	f.phones["halfway"].daemon = f.start("driftwood run --dir halfway")
	for f.queued() == whole {
	}
	f.switchOff("halfway")
	left := f.queued()
	f.Logf("a recipient stopped with %d of %d letters to come", left, whole)

	f.switchOn("uploader")
	f.send("uploader", "asleep", largest, "--wait queued")
	for f.queued() <= left {
	}
	f.switchOff("uploader")
	f.Logf("a sender stopped with %d of %d letters uploaded", f.queued()-left, whole)

	for _, size := range sizes {
		for _, from := range []string{"gone", "unaware", "stolen"} {
			f.send(from, "asleep", size, "--wait saved")
		}
	}
	for _, size := range sizes {
		for _, to := range []string{"reader", "stolen", "swapped"} {
			f.send("unaware", to, size, "--wait saved")
		}
	}
	f.run("rm -r gone")
	f.switchOn("reader")
	f.awaitMail("reader")
	f.switchOff("reader")
}

func TestReleaseUpgradesTheLastOneUnderLoad(t *testing.T) {
	t.Parallel()
	old, today := buildRelease(t, *lastRelease), programs(t)
	early, late := []string{"amina", "bilal", "chen", "dara"}, []string{"laggard", "halfway", "uploader", "asleep", "unaware", "reader"}
	f := startFleet(t, old, slices.Concat(early, late, []string{"gone", "stolen", "swapped"})...)
	for _, name := range []string{"stolen-new", "swapped-new", "invited"} {
		f.phones[name] = &phone{programs: today}
	}

	f.leaveMailAtEveryStage()
	f.desk("revoke stolen")
	f.replace("swapped", old)
	f.write("staff.csv", "name\ninvited\n")
	f.desk("invite --out invitations staff.csv")
	ring := append(slices.Clone(early), "laggard")
	f.switchOn(ring...)
	once := "driftwood send --dir amina --id once --json --wait delivered chen 'said once'"
	first := objects[outgoing](f.site, "%s", once)
	f.sent["chen"] = map[string][]string{"amina": {digest("said once")}}
	stopLoad := f.load(ring...)
	f.eventually("the load runs", func() bool { return len(f.list("bilal", "inbox")) > 100 })

	// The changelog's steps: the relays and the desk together, and then the devices.
	began := time.Now()
	f.use(today)
	for _, name := range f.running() {
		f.relays[name].stop()
	}
	for _, name := range f.running() {
		f.startRelay(name)
	}
	f.run("driftwood-ops publish --dir desk --wait %s", f.roster())
	t.Logf("the relays were upgraded and settled in %v", time.Since(began))
	f.desk("republish")
	f.upgrade(today, early...)
	f.send("amina", "bilal", 0, "--wait delivered")
	t.Logf("four devices were upgraded, and one pair had caught up, after %v", time.Since(began))
	if again := objects[outgoing](f.site, "%s", once); !slices.Equal(again, first) {
		t.Errorf("a repeat gave %v, and the first send %v", again, first)
	}

	redeem := f.start("driftwood-ops redeem --dir desk --roster %s"+unlocked, f.roster())
	f.run("driftwood join --dir invited --invite invitations/invited.txt")
	redeem.kill()
	f.switchOn("invited")
	f.send("invited", "amina", 0, "--wait delivered")

	// The rest return when two of the three relays that took their mail have been burned.
	f.destroy("c01-a")
	f.burn("c01-a", "c01-d")
	f.destroy("c01-b")
	f.burn("c01-b", "c01-e")
	f.send("reader", "asleep", 700<<10, "--wait queued")
	f.upgrade(today, "stolen", "swapped")
	for _, name := range []string{"stolen", "swapped"} {
		f.send("amina", name, 0, "--wait queued")
		f.attempt(name, "amina", 0, "--wait queued")
		f.eventually(name+" knows that it is revoked", func() bool {
			return objects[struct{ Revoked bool }](f.site, "driftwood status --dir %s --json", name)[0].Revoked
		})
	}
	f.upgrade(today, late...)
	f.replace("stolen", today)
	f.upgrade(today, "stolen-new", "swapped-new")
	f.destroy("c01-c")
	f.burn("c01-c", "c01-f")
	stopLoad()

	living := slices.Concat(early, late, []string{"stolen-new", "swapped-new", "invited"})
	t.Logf("%d messages arrived", f.awaitMail(living...))
	f.awaitDelivered(living...)
	for _, name := range []string{"stolen", "swapped"} {
		if inbox := f.list(name, "inbox"); len(inbox) > 0 {
			t.Errorf("%s was revoked, and got %d messages", name, len(inbox))
		}
	}
	f.run("driftwood-ops status --dir desk --roster %s --check", f.roster())
	t.Logf("between devices that were upgraded at once, the longest wait was %v",
		max(f.longestWait("bilal", "amina"), f.longestWait("chen", "bilal"), f.longestWait("dara", "chen")))
}

// buildNext makes a release with a newer protocol, and with a field that a reader must understand.
// It puts that field in each message whose id is "next".
func buildNext(t *testing.T) string {
	dir, overlay := t.TempDir(), map[string]string{}
	for _, edit := range [][3]string{
		{"internal/protocol/wire/version.go", `NewestProtocol += \d+`, "$0 + 1"},
		{"internal/protocol/label/fields.go", `var known = \[\]Kind\{`, "${0}1001, "},
		{"internal/endpoint/send/post.go", `\tif terms.ExpiresIn `, "if terms.Key == `next` { p.fields = append(p.fields, label.Field{Kind: 1001}) }\n$0"},
	} {
		path, _ := filepath.Abs("../" + edit[0])
		text, _ := os.ReadFile(path)
		pattern := regexp.MustCompile(edit[1])
		overlay[path] = filepath.Join(dir, filepath.Base(path))
		if len(pattern.FindAll(text, -1)) != 1 || os.WriteFile(overlay[path], pattern.ReplaceAll(text, []byte(edit[2])), 0o600) != nil {
			t.Fatalf("cannot edit %s at %s", edit[0], edit[1])
		}
	}
	list, _ := json.Marshal(map[string]any{"Replace": overlay})
	if err := os.WriteFile(dir+"/overlay.json", list, 0o600); err != nil {
		t.Fatal(err)
	}
	return buildShipped(t, ".", "-overlay", dir+"/overlay.json")
}

func TestReleaseRollsOnToTheNext(t *testing.T) {
	t.Parallel()
	next, ring := buildNext(t), []string{"amina", "bilal", "chen"}
	f := startFleet(t, programs(t), append(slices.Clone(ring), "pioneer", "laggard")...)
	f.switchOn(ring...)
	f.switchOn("laggard")
	stopLoad := f.load(ring...)
	f.use(next)
	for _, name := range f.running() {
		f.relays[name].stop()
		f.send("amina", "bilal", 0, "--wait delivered")
		f.startRelay(name)
		f.run("driftwood-ops publish --dir desk --wait %s", f.roster())
		f.send("amina", "bilal", 0, "--wait delivered")
	}
	f.upgrade(next, "pioneer")
	f.send("pioneer", "laggard", 0, "--wait delivered")
	const text = "only for those who understand it"
	f.run("driftwood send --dir pioneer --id next laggard %q", text)
	f.send("pioneer", "laggard", 0, "--wait delivered")
	f.send("laggard", "pioneer", 0, "--wait delivered")
	shown := func(e entry) string { return fmt.Sprintf("%s%.5s", e.Unreadable, e.Body) }
	var inbox []string
	for _, e := range f.list("laggard", "inbox") {
		inbox = append(inbox, shown(e))
	}
	if got := strings.Join(inbox, " "); got != "body- kept body-" {
		t.Errorf("before its upgrade, the recipient shows %q", got)
	}
	f.eventually("the sender is told", func() bool { return f.list("pioneer", "outbox")[1].Unreadable == "kept" })
	stopLoad()
	t.Logf("the longest wait was %v", max(f.longestWait("bilal", "amina"), f.longestWait("chen", "bilal"), f.longestWait("amina", "chen")))

	f.upgrade(next, "laggard", "laggard") // a second start must not show it again
	f.sent["laggard"]["pioneer"] = append(f.sent["laggard"]["pioneer"], digest(text))
	f.send("pioneer", "laggard", 0, "--wait delivered")
	t.Logf("%d messages arrived", f.awaitMail(append(ring, "pioneer", "laggard")...))
}
