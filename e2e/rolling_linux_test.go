//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// buildNext makes a release with a newer protocol, and with a field that a reader must understand.
// It puts that field in each message whose id is "next".
func buildNext(t *testing.T) string {
	dir, overlay := t.TempDir(), map[string]string{}
	for _, edit := range [][3]string{
		{"internal/protocol/wire/version.go", `NewestProtocol += \d+`, "$0 + 1"},
		{"internal/protocol/label/fields.go", `var known = \[\]Kind\{`, "${0}1001, "},
		{"internal/endpoint/outbox/accept.go", `\tif terms.ExpiresIn `, "if terms.Key == `next` { fields = append(fields, label.Field{Kind: 1001}) }\n$0"},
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
	return buildShipped(t, ".", t.TempDir(), "-overlay", dir+"/overlay.json")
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

// lastRelease is the commit of 4.0.0.
const lastRelease = "9c0ff8c4"

// The network began under 2.1.0, so the relays of 4.0.0 have old acks, which they offer to each other and show to phones.
func TestReleaseRollsOnFromTheLast(t *testing.T) {
	t.Parallel()
	ring, losers := []string{"amina", "bilal", "chen"}, []string{"rewound", "swapped"}
	first, last, today := buildRelease(t, earlierReleases["2.1.0"]), buildRelease(t, lastRelease), programs(t)
	u := &upgrade{startFleet(t, first, slices.Concat(ring, losers, []string{"writer"})...), "2.1.0", first, last, make(attached)}
	restoreRecipient := u.backUp("rewound")
	for _, to := range losers {
		u.send("writer", to, 0, "--wait saved")
		u.send("writer", to, 10<<10, "--wait saved")
	}
	restoreWriter := u.backUp("writer")
	for _, name := range losers {
		u.fetchMail(name)
	}
	u.changeRelaysOver()
	u.upgrade(last, ring...)
	stopLoad := u.load(ring...)

	settle := func() {
		u.run("%s/driftwood-ops publish --dir desk --wait --timeout 1m %s", last, u.roster())
		u.run("%s/driftwood-ops status --dir desk --roster %s --check", last, u.roster())
		u.send("amina", "bilal", 0, "--wait delivered")
	}
	// The first new relay takes a burned one's seat, and so has none of what the two others want it to have.
	u.destroy("c01-a")
	u.run("rm %[1]q && mkdir %[1]q && ln -s %[2]q/* %[1]q && ln -sf %[3]q/driftwood-relay %[1]q", u.installed(), last, today)
	u.burn("c01-a", "c01-d")
	settle()
	for _, name := range []string{"c01-b", "c01-c"} {
		u.relays[name].stop()
		u.startRelay(name)
		settle()
	}

	// These phones still run 4.0.0, and no relay tells them any more what was acknowledged under 2.1.0.
	restoreWriter()
	restoreRecipient()
	u.phones["swapped-new"] = &phone{}
	u.replace("swapped", last)
	u.loseOldMail(losers...)
	u.upgrade(last, "rewound", "swapped-new", "writer")
	for _, to := range losers {
		u.send("writer", to, 0, "--wait delivered")
	}
	u.awaitDelivered("writer")
	u.awaitMail("rewound", "swapped-new")

	u.run("rm -r %q", u.installed())
	u.use(today)
	for _, name := range ring {
		u.run("driftwood send --dir %s --wait delivered writer 'through the running 4.0.0'", name)
		u.upgrade(today, name)
		u.send("amina", "bilal", 0, "--wait delivered")
	}
	stopLoad()
	u.awaitDelivered(ring...)
	t.Logf("%d messages arrived", u.awaitMail(ring...))
	u.run("driftwood-ops status --dir desk --roster %s --check", u.roster())
}
