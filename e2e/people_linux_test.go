package e2e

import (
	"slices"
	"strings"
	"testing"
)

// addDevice has a person's further device join with an invitation, in a folder of its own, and starts it.
func (n *network) addDevice(name, folder string) *daemon {
	n.Helper()
	n.write(folder+".invitation", n.run("driftwood-ops add-device %s"+atDesk, name))
	n.run("driftwood join --dir %[1]s --invite %[1]s.invitation", folder)
	return n.start("driftwood run --dir %s", folder)
}

// awaitConversation checks that a device comes to show just these texts, sent or received.
func (s *site) awaitConversation(device, with string, want ...string) {
	s.Helper()
	var got []string
	s.eventually(device+" has "+strings.Join(want, ", "), func() bool {
		got = nil
		for _, m := range objects[struct{ Incoming, Outgoing struct{ Body string } }](s, "driftwood read --dir %s %s --json", device, with) {
			got = append(got, m.Incoming.Body+m.Outgoing.Body)
		}
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		s.Fatalf("%s has %q with %s, want %q", device, got, with, want)
	}
}

func (s *site) awaitOutput(script, want string) {
	s.Helper()
	s.eventually(script+" prints "+want, func() bool { return strings.Contains(s.run("%s", script), want) })
}

func TestPeopleHaveSeveralDevicesAndLoseThemOneByOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal")
	n.start("driftwood-ops redeem" + atDesk)
	n.start("driftwood run --dir amina")
	n.start("driftwood run --dir bilal")
	n.run("driftwood send --dir bilal amina before --wait delivered")
	n.refuse(1, "no working device", "driftwood-ops add-device anima"+atDesk)

	n.addDevice("amina", "laptop")
	n.awaitOutput("driftwood status --dir amina", "A new device has your name")
	key := objects[struct{ Key string }](n.site, "driftwood status --dir laptop --json")[0].Key
	n.run("driftwood contacts --dir amina amina --confirm %s", key)
	n.awaitOutput("driftwood status --dir amina", "amina--2, key "+key)
	n.run("driftwood send --dir bilal amina question --wait delivered")
	n.awaitConversation("laptop", "bilal", "question")
	n.run("echo map >map.txt; driftwood send --dir laptop bilal answer --attach map.txt --wait delivered")
	n.awaitConversation("amina", "bilal", "before", "question", "answer")
	n.awaitConversation("bilal", "amina", "before", "question", "answer")
	n.awaitInbox("amina", "before", "question")
	if contacts := n.run("driftwood contacts --dir bilal"); !strings.Contains(contacts, "amina--2 (NEW KEY)") || strings.Count(contacts, "\n    ") != 2 {
		t.Errorf("her colleague's contacts are:\n%s", contacts)
	}

	n.addDevice("amina", "tablet")
	n.addDevice("amina", "spare")
	n.refuse(1, "as many devices as it can", "driftwood-ops add-device amina"+atDesk)
	n.run("driftwood-ops revoke --only amina" + atDesk + "; driftwood-ops revoke amina--3" + atDesk)
	n.run("driftwood send --dir bilal amina later --wait delivered")
	n.awaitInbox("laptop", "question", "later")
	n.awaitInbox("spare", "later")
	n.run("printf 'name\namina\nbilal\n' >staff.csv")
	if leavers := n.run("driftwood-ops leavers staff.csv" + atDesk); leavers != "" {
		t.Errorf("her further devices count as leavers: %s", leavers)
	}
	n.refuse(1, "further device", "printf 'device\namina--3\n' >namesake.csv; driftwood-ops invite --replace --yes namesake.csv"+atDesk)

	unused := n.run("driftwood-ops add-device amina" + atDesk)
	n.run("driftwood-ops revoke amina" + atDesk)
	for _, folder := range []string{"laptop", "spare"} {
		n.awaitOutput("driftwood status --dir "+folder, "revoked")
	}
	n.write("unused", unused)
	n.refuse(1, "withdrawn", "driftwood join --dir thief --invite unused")
}

func TestPeopleWhoseNamesHaveTwoHyphensStayThemselves(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "ali", "ali--2", "bilal")
	n.run("driftwood init --dir wrong --name ali--2 --out wrong.req; driftwood init --dir laptop --name ali--3 --out laptop.req")
	n.refuse(1, "must be called ali--3", "driftwood-ops enrol --another wrong.req"+atDesk)
	n.run("driftwood-ops enrol --another --out passes laptop.req" + atDesk)
	n.run("driftwood join --dir laptop passes/ali--3.pass --root %s", n.fingerprint)
	for _, folder := range []string{"laptop", "ali--2", "bilal"} {
		n.start("driftwood run --dir %s", folder)
	}
	n.run("driftwood send --dir bilal ali 'for ali' --wait delivered --timeout 2m") // his phone is off, so only a look-up finds the laptop
	n.run("driftwood send --dir bilal ali--2 'for his namesake' --wait delivered")
	n.awaitInbox("laptop", "for ali")
	n.run("driftwood-ops revoke ali" + atDesk)
	n.run("driftwood send --dir ali--2 bilal 'still here' --wait delivered")
	n.awaitInbox("ali--2", "for his namesake")
	n.awaitOutput("driftwood status --dir laptop", "revoked")
}

func TestPeopleAreNotSafeWhileAnyOfTheirCallsForHelpStands(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal")
	n.start("driftwood-ops redeem" + atDesk)
	n.start("driftwood run --dir amina")
	n.start("driftwood run --dir bilal")
	n.addDevice("amina", "laptop")
	n.run("driftwood team set --dir bilal north amina")
	id := objects[struct{ ID string }](n.site, "driftwood rollcall start --dir bilal --team north 'Are you safe?' --json")[0].ID
	awaitRow := func(state string) {
		t.Helper()
		n.eventually("her one row says "+state, func() bool {
			rows := objects[struct{ Name, State string }](n.site, "driftwood rollcall show --dir bilal %s --json", id)
			rows = slices.DeleteFunc(rows, func(row struct{ Name, State string }) bool { return row.Name == "" })
			return len(rows) == 1 && rows[0].Name == "amina" && rows[0].State == state
		})
	}
	n.awaitOutput("driftwood rollcall list --dir laptop", "you owe an answer")
	n.run("driftwood rollcall answer --dir laptop %s safe", id)
	awaitRow("safe")
	n.run("driftwood rollcall answer --dir amina %s help", id)
	awaitRow("help")
	n.awaitOutput("driftwood rollcall list --dir laptop", "HELP on amina")
	n.refuse(1, "only that one can end the call", "driftwood rollcall answer --dir laptop "+id+" safe")
	n.run("driftwood rollcall answer --dir amina %s safe", id)
	awaitRow("safe")
}
