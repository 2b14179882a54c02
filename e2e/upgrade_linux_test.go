//go:build long

package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// earlierReleases gives the commit of each.
var earlierReleases = map[string]string{"1.0.0": "8cb8008", "2.0.0": "1a49d68", "2.1.0": "b97365ab"}

func buildShipped(t *testing.T, source, dir string, flags ...string) string {
	args := slices.Concat([]string{"go", "build", "-C", source, "-o", dir + "/"}, flags)
	for _, program := range shipped {
		args = append(args, "./cmd/"+program)
	}
	inCheckout(t, nil, args...)
	return dir
}

// building has a lock for each release. Many tests want one at the same moment, and each would compile all of it.
var building sync.Map

// buildRelease returns a folder that every test shares.
func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this checkout's history does not go back to %s", commit)
	}
	lock, _ := building.LoadOrStore(commit, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	dir := filepath.Join(scratch, commit)
	if _, err := os.Stat(dir); err == nil {
		return dir
	}
	source := t.TempDir()
	inCheckout(t, nil, "bash", "-c", `set -o pipefail; git archive "$0" | tar -xC "$1"`, commit, source)
	if err := os.Rename(buildShipped(t, source, dir+".part"), dir); err != nil {
		t.Fatal(err)
	}
	return dir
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

// An upgrade is a network of an earlier release, on its way to today's.
type upgrade struct {
	*fleet
	release, old, today string
	files               attached
}

func eachEarlierRelease(t *testing.T, devices []string, check func(u *upgrade)) {
	t.Parallel()
	for release, commit := range earlierReleases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			old := buildRelease(t, commit)
			check(&upgrade{startFleet(t, old, devices...), release, old, programs(t), make(attached)})
		})
	}
}

func (u *upgrade) hasFiles() bool { return u.release != "1.0.0" }

// sendFile sends a long text where the release had no files.
func (u *upgrade) sendFile(from, to string, size int, wait string) {
	if u.hasFiles() {
		u.files.send(u.fleet, from, to, size, wait)
	} else {
		u.send(from, to, size, "--wait "+wait)
	}
}

// fetchMail switches a device on until it has all that was sent to it.
func (u *upgrade) fetchMail(folder string) {
	u.switchOn(folder)
	u.awaitMail(folder)
	u.eventually(folder+" has its files", func() bool {
		return !strings.Contains(u.run("%s/driftwood inbox --dir %s --json", u.phones[folder].programs, folder), `"pending"`)
	})
	time.Sleep(time.Second) // for its last acks, which nothing on the device shows
	u.switchOff(folder)
}

func (u *upgrade) bytesIn(folder string) (bytes int64) {
	filepath.WalkDir(filepath.Join(u.dir, folder), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

// cutShort switches a device off once a megabyte of a transfer has reached a folder.
func (u *upgrade) cutShort(device, watched string, start func()) {
	bytes, letters := u.bytesIn(watched), u.queued()
	start()
	for began := time.Now(); time.Since(began) < patience; {
		if (u.hasFiles() && u.bytesIn(watched) > bytes+1<<20) || (!u.hasFiles() && u.queued() != letters) {
			break
		}
	}
	u.switchOff(device)
}

// leaveMailAtEveryStage switches off every device that it uses.
func (u *upgrade) leaveMailAtEveryStage() {
	const largest = 8<<20 - 64
	u.send("gone", "halfway", largest, "--wait saved")
	u.cutShort("halfway", "halfway", func() { u.phones["halfway"].daemon = u.start("driftwood run --dir halfway") })
	u.switchOn("uploader")
	u.cutShort("uploader", "c01-a", func() { u.send("uploader", "asleep", largest, "--wait queued") })

	sizes := []int{0, 10 << 10, 700 << 10, 0}
	for _, size := range sizes {
		for _, from := range []string{"gone", "unaware", "stolen"} {
			u.send(from, "asleep", size, "--wait saved")
		}
	}
	for _, size := range sizes {
		for _, to := range []string{"reader", "stolen", "swapped"} {
			u.send("unaware", to, size, "--wait saved")
		}
	}
	for _, from := range []string{"gone", "unaware"} {
		for _, to := range []string{"asleep", "reader", "putoff"} {
			u.sendFile(from, to, 700<<10, "saved")
		}
	}
	u.sendFile("offline", "asleep", 3<<20, "queued")
	u.run("rm -r gone")
	u.fetchMail("reader")
	if u.hasFiles() { // its texts arrive, and their files wait at the relays
		u.phones["putoff"].daemon = u.start("driftwood run --dir putoff --fetch-limit 1kB")
		u.eventually("putoff runs", func() bool { return u.exists("putoff/local/api.sock") })
		u.awaitMail("putoff")
		u.switchOff("putoff")
	}
}

// changeRelaysOver follows the runbook: the cell settles, and then every relay restarts on the new program.
func (u *upgrade) changeRelaysOver() {
	u.run("driftwood-ops publish --wait %s", u.roster())
	u.use(u.today)
	for _, name := range u.running() {
		u.relays[name].stop()
		u.startRelay(name)
	}
	// A relay listens while it converts its store, which a busy machine can make longer than publish waits.
	u.eventually("a converted relay answers", func() bool {
		r := u.try("driftwood-ops publish --dir desk " + u.roster())
		isSilent := strings.Contains(r.remarks, "no answer within")
		if r.status != 0 && !isSilent {
			u.Fatalf("publish exits with %d: %s", r.status, r.remarks)
		}
		return !isSilent
	})
	u.run("driftwood-ops publish --dir desk --wait %s", u.roster())
	u.desk("republish")
}

func (u *upgrade) expectNoGaps(folders ...string) {
	for _, folder := range folders {
		if gaps := u.gaps(folder); len(gaps) > 0 {
			u.Errorf("%s reports gaps in the mail of %v", folder, gaps)
		}
	}
}

func (u *upgrade) gaps(folder string) []struct{ From string } {
	return objects[struct{ From string }](u.site, "cd %s && curl -sf --unix-socket local/api.sock http://localhost/v1/gaps", folder)
}

func TestReleaseUpgradesEachEarlierOneUnderLoad(t *testing.T) {
	early := []string{"amina", "bilal", "chen", "dara"}
	late := []string{"laggard", "halfway", "uploader", "asleep", "unaware", "reader", "offline", "putoff"}
	eachEarlierRelease(t, slices.Concat(early, late, []string{"gone", "stolen", "swapped"}), func(u *upgrade) {
		for _, name := range []string{"stolen-new", "swapped-new", "invited"} {
			u.phones[name] = &phone{programs: u.today}
		}
		u.leaveMailAtEveryStage()
		u.desk("revoke stolen")
		u.replace("swapped", u.old)
		u.write("staff.csv", "name\ninvited\n")
		u.desk("invite --out invitations staff.csv")
		ring := append(slices.Clone(early), "laggard")
		u.switchOn(ring...)
		once := "driftwood send --dir amina --id once --json --wait delivered chen 'said once'"
		first := objects[outgoing](u.site, "%s", once)
		u.expect("amina", "chen", digest("said once"))
		alert := func(names, text string, status int) {
			u.write("names.txt", names)
			if r := u.try(fmt.Sprintf("driftwood send --dir amina --id alert --to-file names.txt --wait queued %q", text)); r.status != status {
				u.Errorf("the alert %q gave %+v", text, r)
			}
		}
		if u.hasFiles() {
			alert("chen\n", "to all", 0)
			u.expect("amina", "chen", digest("to all"))
		}
		stopLoad := u.load(ring...)
		u.eventually("the load runs", func() bool { return len(u.list("bilal", "inbox")) > 100 })

		began := time.Now()
		u.changeRelaysOver()
		u.Logf("the relays were upgraded and settled in %v", time.Since(began))
		u.upgrade(u.today, early...)
		u.send("amina", "bilal", 0, "--wait delivered")
		u.Logf("four devices were upgraded, and one pair had caught up, after %v", time.Since(began))
		if again := objects[outgoing](u.site, "%s", once); !slices.Equal(again, first) {
			u.Errorf("a repeat gave %v, and the first send %v", again, first)
		}
		if u.hasFiles() {
			alert("chen\nbilal\n", "another text", 1) // which bilal must not get under that id
		}

		redeem := u.start("driftwood-ops redeem --dir desk --roster %s"+unlocked, u.roster())
		u.run("driftwood join --dir invited --invite invitations/invited.txt")
		redeem.kill()
		u.switchOn("invited")
		u.send("invited", "amina", 0, "--wait delivered")

		// The rest return when two of the three relays that took their mail have been burned.
		u.destroy("c01-a")
		u.burn("c01-a", "c01-d")
		u.destroy("c01-b")
		u.burn("c01-b", "c01-e")
		u.send("reader", "asleep", 700<<10, "--wait queued")
		u.upgrade(u.today, "stolen", "swapped")
		for _, name := range []string{"stolen", "swapped"} {
			u.send("amina", name, 0, "--wait queued")
			u.attempt(name, "amina", 0, "--wait queued")
			u.eventually(name+" knows that it is revoked", func() bool {
				return objects[struct{ Revoked bool }](u.site, "driftwood status --dir %s --json", name)[0].Revoked
			})
		}
		u.upgrade(u.today, late...)
		u.replace("stolen", u.today)
		u.upgrade(u.today, "stolen-new", "swapped-new")
		// With no mirror, a phone that has yet to hear of a burn knows no relay but this one.
		for _, name := range append(slices.Clone(late), "swapped-new") {
			u.eventually(name+" has heard of a burn", func() bool {
				return objects[struct{ Version int }](u.site, "driftwood status --dir %s --json", name)[0].Version > 1
			})
		}
		u.destroy("c01-c")
		u.burn("c01-c", "c01-f")
		stopLoad()

		living := slices.Concat(early, late, []string{"stolen-new", "swapped-new", "invited"})
		u.awaitDelivered(living...)
		u.Logf("%d messages arrived", u.awaitMail(living...))
		u.files.check(u.fleet)
		u.expectNoGaps(slices.Concat(early, late)...)
		for _, name := range []string{"stolen", "swapped"} {
			if inbox := u.list(name, "inbox"); len(inbox) > 0 {
				u.Errorf("%s was revoked, and got %d messages", name, len(inbox))
			}
		}
		u.run("driftwood-ops status --dir desk --roster %s --check", u.roster())
		u.Logf("between devices that were upgraded at once, the longest wait was %v",
			max(u.longestWait("bilal", "amina"), u.longestWait("chen", "bilal"), u.longestWait("dara", "chen")))
	})
}

// backUp returns what puts a device's folder back as it is now, with today's program.
func (u *upgrade) backUp(folder string) (restore func()) {
	if !u.hasFiles() { // that release had no command for it
		u.run("cp -r %[1]s %[1]s.backup", folder)
		return func() { u.run("rm -r %[1]s && cp -r %[1]s.backup %[1]s", folder) }
	}
	u.run("driftwood backup --dir %[1]s --out %[1]s.backup --new-passphrase-file passphrase", folder)
	return func() {
		u.run("rm -r %[1]s && driftwood restore --dir %[1]s %[1]s.backup --passphrase-file passphrase && driftwood passphrase --dir %[1]s --none"+unlocked, folder)
	}
}

// A sender's old backup brings back mail that was delivered before the upgrade, or after it. The phone that took it may not show
// it again. Its own old backup and its replacement may, with a mark, unless it was taken after the upgrade. By then every relay is new.
func TestReleaseTakesOldBackupsAfterTheUpgrade(t *testing.T) {
	recipients := []string{"steady", "rewound", "swapped"}
	all := append(slices.Clone(recipients), "tardy") // which takes nothing before the upgrade
	eachEarlierRelease(t, append(slices.Clone(all), "writer"), func(u *upgrade) {
		for _, to := range all {
			u.send("writer", to, 0, "--wait saved")
			u.sendFile("writer", to, 100<<10, "saved")
			u.send("writer", to, 0, "--wait saved")
		}
		restoreWriter, restoreRecipient := u.backUp("writer"), u.backUp("rewound")
		for _, to := range recipients {
			u.fetchMail(to)
		}
		// Later starts leave the old relays with only the last segment's ack.
		for range 3 {
			for _, to := range recipients {
				u.send("writer", to, 0, "--wait saved")
				u.fetchMail(to)
			}
		}
		for _, to := range recipients {
			u.send("writer", to, 0, "--wait saved")
		}

		u.changeRelaysOver()
		u.run("rm -r writer && mkdir writer")
		for _, to := range all {
			u.phones[to].programs = u.today
			u.fetchMail(to)
		}
		for i, relay := range u.running() {
			u.destroy(relay)
			u.burn(relay, fmt.Sprint("c01-", i))
		}
		restoreWriter()
		restoreRecipient()
		for _, name := range []string{"swapped", "tardy"} {
			u.phones[name+"-new"] = &phone{}
			u.replace(name, u.today)
		}
		clear(u.sent["tardy"])
		u.loseOldMail("rewound", "swapped")
		returned := []string{"steady", "rewound", "swapped-new", "tardy-new"}
		for _, folder := range append(slices.Clone(returned), "writer") {
			u.run("driftwood roster import --dir %s %s", folder, u.roster())
			u.upgrade(u.today, folder)
		}
		for _, to := range all {
			u.send("writer", to, 0, "--wait delivered")
		}
		u.awaitDelivered("writer")
		u.awaitMail(returned...)
		u.expectNoGaps("steady")
		if len(u.gaps("rewound")) == 0 {
			u.Error("the restored phone reports no gap")
		}
	})
}

func TestReleaseSaysThatItsRelaysAreTooOld(t *testing.T) {
	eachEarlierRelease(t, []string{"hasty", "friend"}, func(u *upgrade) {
		u.upgrade(u.today, "hasty")
		u.send("hasty", "friend", 0, "--wait queued")
		u.eventually("a device that was upgraded too soon says why it waits", func() bool {
			return strings.Contains(u.run("%s/driftwood status --dir hasty", u.today), "relays run an older Driftwood")
		})
		u.switchOn("friend")
		u.refuse(1, "an earlier one runs this device", u.today+"/driftwood inbox --dir friend")

		u.changeRelaysOver()
		u.upgrade(u.today, "friend", "hasty")
		u.awaitDelivered("hasty")
		u.awaitMail("friend")
		if status := u.run("driftwood status --dir hasty"); strings.Contains(status, "older Driftwood") {
			u.Errorf("with new relays, the status is\n%s", status)
		}
	})
}
