//go:build long

package e2e

import (
	"slices"
	"testing"
)

// Nothing marks a folder that is copied back by hand. Only the old acks show that its successor took more, and the
// relays push new mail at once.
func TestReleaseFindsThatAnOldFolderWasPutBackByHand(t *testing.T) {
	eachEarlierRelease(t, []string{"writer", "other", "reader"}, func(u *upgrade) {
		u.send("writer", "reader", 0, "--wait saved")
		u.fetchMail("reader")
		u.run("cp -r reader reader.copy")
		for range 3 {
			u.send("writer", "reader", 0, "--wait saved")
		}
		u.fetchMail("reader")
		lostUpTo := u.list("reader", "inbox")[3].Pos
		u.switchOn("writer")
		u.awaitDelivered("writer")
		u.sent["reader"]["writer"] = u.sent["reader"]["writer"][:1]

		u.changeRelaysOver()
		u.upgrade(u.today, "other")
		for range 5 {
			u.send("other", "reader", 0, "--wait saved")
		}
		u.run("rm -r reader && mv reader.copy reader")
		u.upgrade(u.today, "reader")
		u.awaitMail("reader")
		if next := u.list("reader", "inbox")[1]; next.Pos <= lostUpTo {
			u.Errorf("new mail has position %d, and the lost folder had reached %d", next.Pos, lostUpTo)
		}
		type gap struct {
			From   string
			After  int
			Unsure bool
		}
		gaps := objects[gap](u.site, "cd reader && curl -sf --unix-socket local/api.sock http://localhost/v1/gaps")
		want := []gap{{"writer", 1, false}}
		if u.release == "1.0.0" { // its cards do not show that a phone is the first of its name, so this one marks a break
			want = append(want, gap{"other", 1, true})
		}
		if !slices.Equal(gaps, want) {
			u.Errorf("the gaps are %v, not %v", gaps, want)
		}
	})
}
