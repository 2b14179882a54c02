//go:build long

package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// attached is the files that were sent, by recipient and then by name.
type attached map[string]map[string]string

func (a attached) send(f *fleet, from, to string, size int, wait string) {
	name := rand.Text() + ".bin"
	contents := make([]byte, size)
	rand.Read(contents)
	f.write(name, string(contents))
	if a[to] == nil {
		a[to] = make(map[string]string)
	}
	a[to][name] = string(contents)
	// 2.0.0 takes no text from standard input beside a file.
	p := f.phones[from]
	p.Lock()
	defer p.Unlock()
	f.run("%s/driftwood send --dir %s %s %s --attach %[4]s --wait %s", p.programs, from, to, name, wait)
	f.expect(from, to, digest(name))
}

func (a attached) check(f *fleet) {
	for to, files := range a {
		into := f.TempDir()
		for _, m := range objects[struct {
			Pos         int
			Attachments []struct{ Name string }
		}](f.site, "driftwood inbox --dir %s --json", to) {
			if len(m.Attachments) > 0 {
				f.run("driftwood inbox --dir %s --save %d --into %q", to, m.Pos, into)
			}
		}
		for name, want := range files {
			if got, err := os.ReadFile(filepath.Join(into, name)); string(got) != want {
				f.Errorf("%s has %d of the %d bytes of %s, or others: %v", to, len(got), len(want), name, err)
			}
		}
	}
}

func TestReleaseRollsOnFromTheSecondUnderLoad(t *testing.T) {
	t.Parallel()
	old, today := buildRelease(t, "1a49d68"), programs(t)
	ring, resting := []string{"amina", "bilal", "chen", "laggard"}, []string{"asleep", "offline", "putoff"}
	f := startFleet(t, old, slices.Concat(ring, resting, []string{"gone"})...)
	files := make(attached)

	// Files wait at the relays, at a sender, and behind a text that has arrived.
	files.send(f, "gone", "asleep", 700<<10, "saved")
	f.send("gone", "asleep", 300<<10, "--wait saved")
	files.send(f, "gone", "putoff", 2<<20, "saved")
	f.run("rm -r gone")
	f.phones["putoff"].daemon = f.start("driftwood run --dir putoff --fetch-limit 1kB")
	f.awaitMail("putoff")
	f.switchOff("putoff")
	files.send(f, "offline", "asleep", 3<<20, "queued")
	f.switchOn(ring...)
	once := "driftwood send --dir amina --id once --json --wait delivered chen 'said once'"
	first := objects[outgoing](f.site, "%s", once)
	f.sent["chen"] = map[string][]string{"amina": {digest("said once")}}
	alert := func(text string, status int) {
		if r := f.try(fmt.Sprintf("driftwood send --dir amina --id alert --to-file names.txt --wait queued %q", text)); r.status != status {
			t.Errorf("the alert %q gave %+v", text, r)
		}
	}
	f.write("names.txt", "chen\n")
	alert("to all", 0)
	f.write("names.txt", "chen\nbilal\n") // bilal must not get another text under that id
	f.sent["chen"]["amina"] = append(f.sent["chen"]["amina"], digest("to all"))
	stopLoad := f.load(ring...)

	// Each relay and each device goes by itself, so every mix of the two releases carries mail.
	f.use(today)
	for i, name := range f.running() {
		f.relays[name].stop()
		files.send(f, "amina", "bilal", 100<<10, "delivered")
		f.startRelay(name)
		f.run("driftwood-ops publish --dir desk --wait %s", f.roster())
		f.upgrade(today, ring[i])
		files.send(f, ring[i], "laggard", 100<<10, "delivered")
		files.send(f, "laggard", ring[i], 100<<10, "delivered")
		files.send(f, ring[i], "asleep", 100<<10, "saved")
	}
	if again := objects[outgoing](f.site, "%s", once); !slices.Equal(again, first) {
		t.Errorf("a repeat gave %v, and the first send %v", again, first)
	}

	f.destroy("c01-a")
	f.burn("c01-a", "c01-d")
	f.destroy("c01-b")
	f.burn("c01-b", "c01-e")
	files.send(f, "laggard", "amina", 100<<10, "delivered") // it has followed rosters that this release signed
	f.upgrade(today, resting...)
	f.upgrade(today, "laggard")
	alert("another text", 1)
	f.destroy("c01-c")
	f.burn("c01-c", "c01-f")
	stopLoad()

	living := slices.Concat(ring, resting)
	t.Logf("%d messages arrived", f.awaitMail(living...))
	f.awaitDelivered(living...)
	files.check(f)
	f.run("driftwood-ops status --dir desk --roster %s --check", f.roster())
}
