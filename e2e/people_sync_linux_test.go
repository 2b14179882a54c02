package e2e

import (
	"fmt"
	"strings"
	"testing"
)

const exportHeader = "Employee ID;Legal First Name;Legal Last Name;Work Email;Status;Job Title;Duty Station;Team\r\n"

type syncStep struct {
	Action, Name, Hash string
	ID                 string `json:"employee_id"`
}

// preview returns the names in a plan, by what it does and for which id, and the plan's hash.
func (n *network) preview(args string) (names map[string]string, hash string) {
	n.Helper()
	names = make(map[string]string)
	for _, step := range objects[syncStep](n.site, "driftwood-ops sync --json %s"+atDesk, args) {
		if hash = step.Hash; hash == "" {
			names[step.Action+" "+step.ID] += step.Name
		}
	}
	return names, hash
}

func (n *network) sync(args string) map[string]string {
	n.Helper()
	names, hash := n.preview(args)
	n.run("driftwood-ops sync %s --apply %s"+atDesk, args, hash)
	return names
}

func (n *network) joinAs(name, folder string) *daemon {
	n.Helper()
	n.run("driftwood join --dir %s --invite invitations/%s.txt", folder, name)
	return n.start("driftwood run --dir %s", folder)
}

func TestPeopleComeAndGoAsTheExportSays(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina-yusuf")
	n.start("driftwood-ops redeem" + atDesk)
	n.start("driftwood run --dir amina-yusuf")
	n.run("cp -r desk desk.backup")
	export := exportHeader + "007;Amina;Yusuf;a@example.org;Active;Head;Goma;north\r\n100;Ali;Hassan;b@example.org;Active;Driver;Goma;north\r\n" +
		"200;Ali;Hassan;c@example.org;Active;Nurse;Goma;north\r\n300;علي;حسن;d@example.org;Active;Nurse;Aden;south\r\n400;Old;Hand;;Terminated;;;north\r\n"
	n.write("export.csv", "\ufeff"+export)
	n.refuse(1, "add --link", "driftwood-ops sync export.csv"+atDesk)
	n.refuse(1, "nothing was done", "driftwood-ops sync --link export.csv --apply 000000000000"+atDesk)
	if plan := n.run("driftwood-ops sync --link export.csv" + atDesk); strings.LastIndex(plan, "Ali Hassan") > strings.Index(plan, "علي") {
		t.Errorf("the plan is not in the order of people's names:\n%s", plan)
	}
	names := n.sync("--link export.csv")
	driver, nurse := names["invite 100"], names["invite 200"]
	if sheet := n.read("invitations/invitations.csv"); len(names) != 5 || strings.Count(sheet, "@example.org") != 3 || strings.Contains(driver+nurse, "ali") {
		t.Fatalf("the plan is %v, and the sheet:\n%s", names, sheet)
	}
	n.joinAs(driver, "driver")
	n.joinAs(nurse, "nurse")
	n.addDevice(driver, "laptop")
	n.addDevice("--duty security --for "+driver, "seat")
	n.addDevice("--duty security --for "+nurse, "other-seat")
	n.refuse(1, "people.csv", "driftwood-ops revoke ali"+atDesk)
	n.refuse(2, "give it with --from", "driftwood team set --dir amina-yusuf --all invitations/people.csv")
	n.run("driftwood team set --dir amina-yusuf --all --from invitations/people.csv")
	if again, _ := n.preview("export.csv"); len(again) > 0 {
		t.Errorf("the same export would do %v", again)
	}
	n.refuse(1, "use driftwood-ops sync", "printf 'name\namina-yusuf\n' >old.csv; driftwood-ops leavers --revoke --yes old.csv"+atDesk)
	n.refuse(1, "people.csv", "printf 'id,name\n100,Ali Hassan\n' >old.csv; driftwood-ops invite old.csv"+atDesk)

	n.write("export.csv", strings.Replace(export, "Active;Driver", "Terminated;Driver", 1))
	if restored, _ := n.preview("export.csv"); restored["revoke 100"] != min(driver, "security")+max(driver, "security") {
		t.Fatalf("the plan is %v", restored)
	}
	restored := n.run("driftwood-ops sync --link export.csv%s", strings.Replace(atDesk, "--dir desk", "--dir desk.backup", 1))
	if !strings.Contains(restored, "invite 1, update 2, revoke 2") ||
		!strings.Contains(restored, "revoke  security ") || !strings.Contains(restored, "revoke  "+driver+" ") {
		t.Errorf("a desk from before the first sync would do:\n%s", restored)
	}
	n.sync("export.csv")
	for _, folder := range []string{"driver", "laptop", "seat"} {
		n.awaitOutput("driftwood status --dir "+folder, "revoked")
	}
	n.run("driftwood send --dir nurse security 'still here' --wait delivered")
	n.awaitInbox("other-seat", "still here")
	if people := n.read("invitations/people.csv"); strings.Contains(people, driver) || !strings.Contains(people, nurse) {
		t.Errorf("the list for teams is:\n%s", people)
	}
}

func TestPeopleAreNotRevokedByATruncatedExport(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina")
	export := "Employee ID,Device,Name,Status,Team\n1,amina,Amina,Active,north\n"
	first := len(export)
	for id := 2; id <= 30; id++ {
		export += fmt.Sprintf("%d,,Ali Hassan,Active,north\n", id)
	}
	n.write("export.csv", export)
	n.sync("export.csv")
	whole := n.read("invitations/people.csv")

	n.write("export.csv", export[:first+8])
	n.refuse(1, "cut short", "driftwood-ops sync export.csv"+atDesk)
	n.write("export.csv", export[:first])
	if names := n.sync("export.csv"); len(names) != 29 || names["missing 30"] == "" || n.read("invitations/people.csv") != whole {
		t.Errorf("the plan is %v", names)
	}
	_, hash := n.preview("--revoke-missing export.csv")
	n.refuse(1, "--count 29", "driftwood-ops sync --revoke-missing export.csv --apply "+hash+atDesk)
	if invitations := n.run("driftwood-ops invitations --dir desk --roster v1.roster"); strings.Count(invitations, "open") != 29 {
		t.Errorf("the invitations are:\n%s", invitations)
	}
	n.run("driftwood-ops sync --revoke-missing export.csv --count 29 --apply %s"+atDesk, hash)
	if invitations := n.run("driftwood-ops invitations --dir desk --roster v1.roster"); strings.Count(invitations, "withdrawn") != 29 {
		t.Errorf("the invitations are:\n%s", invitations)
	}
}

func TestPeopleKeepAnUnseenLaptopUntilItIsNamed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina")
	n.start("driftwood-ops redeem" + atDesk)
	laptop := n.addDevice("amina", "laptop")
	n.run("driftwood send --dir laptop amina hello --wait saved")
	laptop.stop()
	n.write("export.csv", "id,name,device\n1,Amina,amina\n")
	if names := n.sync("export.csv"); names["unseen 1"] != "" {
		t.Errorf("a laptop that was just seen is listed: %v", names)
	}
	n.eventually("it is listed", func() bool { return n.sync("--unseen-for 1s export.csv")["unseen 1"] == "amina--2" })
	type listed struct {
		Name    string
		Release int
	}
	if got := fmt.Sprint(objects[listed](n.site, "driftwood-ops devices --json"+atDesk)); got != "[{amina 0} {amina--2 5}]" {
		t.Errorf("the devices are %s", got)
	}
	n.sync("--unseen-for 1s --revoke amina--2 export.csv")
	if got := fmt.Sprint(objects[listed](n.site, "driftwood-ops devices --json"+atDesk)); got != "[{amina 0}]" {
		t.Errorf("the devices are %s", got)
	}
}

func TestTheCheckWarnsWhileNoSpareRuns(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina")
	const check = "driftwood-ops status --dir desk --roster v1.roster --check 2>&1 && echo passes; true"
	n.awaitOutput(check, "\"More servers\" in runbooks.md.\npasses")
	n.initRelay("spare")
	n.startRelay("spare")
	n.awaitOutput(check, "Every cell is safe to burn.\npasses")
}
