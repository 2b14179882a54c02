package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func (r result) has(t *testing.T, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(r.out+r.remarks, part) {
			t.Errorf("%q is not in:\n%s%s", part, r.out, r.remarks)
		}
	}
}

// receive runs a folder's device until it has a message after a position.
func (u user) receive(after uint64) {
	d := dt.Must(device.Open(u.dir, device.Options{}))
	defer d.Close()
	dt.Next(u.t, d, after)
}

func TestATeamFromAStaffList(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	n.Absent("chen", "dara")
	staff := filepath.Join(t.TempDir(), "staff.csv")
	dt.Check(os.WriteFile(staff, []byte("\ufeffStaff, May;;\r\nDevice;Full Name;Team\r\nBilal;بلال حداد;North\r\n"+
		"chen;陈伟;\"south; NORTH \"\r\ndara;Dara;south\r\nnewcomer;Zoë;north\r\n"), 0o600))

	amina.run(1, "team", "set", "west", "--from", staff).has(t, `no row has "west"`, "south")
	amina.run(2, "team", "set", "north")
	amina.run(1, "team", "set", "north@bilal", "chen").has(t, "only its manager")
	amina.run(1, "send", "--team", "north", "Leave").has(t, "no such team")
	amina.run(0, "team", "set", "North", "--from", staff).has(t, "accepted     4  north@amina", "The list for newcomer waits")
	amina.run(0, "team", "set", "north", "bilal,chen")
	amina.run(0, "team", "list", "north").has(t, "bilal (بلال حداد)", "chen (陈伟)")

	post := []string{"send", "--team", "north", "Leave the valley", "--id", "flood", "--location=-1.2863,36.8172,15", "--json"}
	sent := amina.run(0, post...)
	id := sent.objects()[0]["id"].(string)
	if sent.column("id") != id+" "+id || sent.column("state") != "saved saved" || amina.run(0, post...).column("id") != id+" "+id {
		t.Errorf("the post: %s", sent.out)
	}
	amina.run(1, "send", "--team", "north", "Stay", "--id", "flood").has(t, "used before")

	bilal.receive(0)
	if got := bilal.run(0, "inbox", "--json"); got.column("team") != "north" || got.column("id") != id || got.column("received") == "<nil>" {
		t.Errorf("the inbox: %s", got.out)
	}
	bilal.run(0, "inbox").has(t, "amina to north@amina (team invited): Leave the valley", "geo:-1.2863,36.8172;u=15")
	if got := bilal.run(0, "contacts", "--json").column("name"); got != "amina" {
		t.Errorf("before accepting, the contacts are %s", got)
	}
	bilal.run(0, "team", "accept", "north")
	if got := bilal.run(0, "contacts", "--json", "伟"); got.column("display_name") != "陈伟" || got.column("teams") != "[north]" {
		t.Errorf("after accepting: %s", got.out)
	}

	bilal.run(0, "draft", "--team", "north", "On my")
	bilal.run(0, "conversations").has(t, "north@amina  [1 unread]  [draft]: Leave the valley")
	bilal.run(0, "draft", "north@amina").has(t, "On my")
	bilal.run(0, "send", "--team", "north", "On my way to the café", "--reply-to", id)
	bilal.run(0, "read", "--team", "north").has(t, "0 of 2 have it", "> amina: Leave the valley")
	if got := bilal.run(0, "conversations", "--json").column("unread"); got != "0" {
		t.Errorf("after reading, %s are unread", got)
	}
	bilal.run(0, "search", "CAFE", "way").has(t, "On my way")

	amina.receive(0)
	amina.run(0, "inbox").has(t, "bilal (بلال حداد) to north: On my way")
	if got := amina.run(0, "outbox", "--post", id, "--to", "chen", "--json"); got.column("state") != "saved" {
		t.Errorf("who has it: %s", got.out)
	} else if body := amina.run(0, "outbox", "--body", got.column("pos")).out; body != "Leave the valley" {
		t.Errorf("the sender has kept %q", body)
	}
	amina.run(2, "outbox", "--state", "lost")
	amina.run(1, "cancel", "--post", id).has(t, "0 of 2 cancelled")
	amina.run(0, "delete", "--post", id)
	expect(t, amina.run(0, "search", "valley").out, "")
	amina.run(0, "team", "end", "north").has(t, "removed")
	amina.run(1, "send", "--team", "north", "Anyone?").has(t, "not in that team")
}

func TestEveryTeamOfAColumnIsSetAndThenChanged(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	n.Absent("bilal", "chen", "dara", "emeka")
	const staff = "Name;Region \nBilal;North\nChen;\" NORTH, Cafe\u0301\"\nDara;café.\nEmeka;\n"
	all := []string{"team", "set", "--all", "--team-column", "region", "--manager", "Bilal", "--from"}
	amina.run(1, append(all, file(t, []byte(staff+"Farid;north/east\n")))...).has(t, "line 6")
	crowd := staff
	for i := range device.MaxMembers {
		crowd += fmt.Sprintf("p%d;north\n", i)
	}
	amina.run(1, append(all, file(t, []byte(crowd)))...).has(t, `"north" has 1002 members`)
	if got := amina.run(0, "team", "list").out; got != "" {
		t.Errorf("lists that were refused made %s", got)
	}
	if got := amina.run(0, append(all, file(t, []byte(staff)), "--json")...); got.column("id") != "café@amina north@amina" || got.column("size") != "3 2" {
		t.Errorf("the teams are %s", got.out)
	}
	amina.run(0, "team", "add", "north", "emeka=Emeka Obi", "--manager")
	amina.run(0, "team", "demote", "north", "bilal")
	amina.run(1, "team", "remove", "north", "chne").has(t, `"chne" is not in it`)
	amina.run(0, "team", "remove", "north", "chen")
	amina.run(0, "team", "set", "north", "--announcements")
	want := "accepted     3  north@amina  (announcements)\n    bilal (Bilal)\n    emeka (Emeka Obi), who manages it\n    amina, who manages it\n"
	if got := amina.run(0, "team", "list", "north").out; got != want {
		t.Errorf("the team is\n%s", got)
	}
	amina.run(0, "team", "demote", "north", "amina")
	amina.run(1, "send", "--team", "north", "Hello").has(t, "only its managers can post", "emeka")
}

func TestAPostDoesNotWaitForMembersWithoutADevice(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	n.Absent("bilal")
	leaver := n.Enrol(dt.Must(card.NewIdentity("leaver", rand.Reader)).Public())[0].Card
	amina.run(0, "team", "set", "north", "bilal", "leaver", "newcomer")
	revocation := card.Revoke(n.Bundle.Roster.Network, n.Enroller, leaver, 2)
	dt.Check(ops.Client{Key: n.Enroller, Patience: dt.Patience}.PublishCards(dt.Context(t), n.Bundle, []*card.Card{revocation}))

	// A command that waited for them would outlast the test's own deadline.
	sent := amina.run(0, "send", "--team", "north", "Leave the valley", "--timeout", "1h", "--json")
	sent.has(t, "1 of 3 saved", "2 of those waiting will go when a device is enrolled")
	for _, line := range sent.objects() {
		if (line["to"] == "bilal") != (line["state"] == "saved") || (line["to"] == "bilal") == (line["no_device"] == true) {
			t.Errorf("the post gave %v", line)
		}
	}
	amina.run(4, "send", "--to-file", file(t, []byte("bilal\nleaver\n")), "Stay", "--timeout", "1h").has(t, "1 of 2 saved")
	amina.run(0, "team", "set", "gone", "leaver")
	amina.run(4, "send", "--team", "gone", "Anyone?", "--timeout", "1h").has(t, "0 of 1 saved")
}
