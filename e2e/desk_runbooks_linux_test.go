package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// The desk's laptop is lost three times over, with all that is on it. The operator has only the backup that day one asks for.
func TestTheRunbooksForADesk(t *testing.T) {
	t.Parallel()
	need(t, "nginx")
	r := newRehearsal(t, installation{programs(t), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
	r.certify("mirror", "recipes", "chess", "birds", "poems", "maps", "tools")
	folder := func(machine string) string { return "machines/" + machine + "/.config/driftwood" }
	atTheDesk := func(command string) string { return r.on("desk", "driftwood-ops "+command+" --roster next.roster") }
	r.play("Day one")
	stopRedeeming := r.switchOff["desk"]
	r.run("cp v1.roster next.roster")
	r.play("Duty desks")
	atTheDesk("revoke chen")
	r.play("HR export")
	r.load("bridges.md")
	r.play("Before a block")

	rows := map[int]string{1: "Amina,Active,Nurse", 2: "Bilal,Active,Driver", 3: "علي حسن,Active,Driver"}
	export := func() {
		file := "Employee ID,Name,Status,Job\n"
		for id := 1; id <= len(rows); id++ {
			file += fmt.Sprintf("%d,%s\n", id, rows[id])
		}
		r.write("export.csv", file)
	}
	sync := func() {
		export()
		words := strings.Fields(atTheDesk("sync export.csv"))
		atTheDesk("sync export.csv --apply " + words[len(words)-1])
	}
	nameOf := func(id int) string { return r.run("awk -F, '$2 == %d {print $1}' invitations/people.csv", id) }
	// hireDispatcher returns the id of someone who then has a duty device.
	hireDispatcher := func(machine string) int {
		id := len(rows) + 1
		rows[id] = machine + ",Active,Dispatcher"
		sync()
		r.on("desk", "driftwood-ops add-device --roster next.roster --duty security --for "+nameOf(id)+" >> "+machine+".txt")
		r.on(machine, "driftwood join --invite "+machine+".txt")
		r.leaveRunning(machine, "driftwood run")
		return id
	}
	backUp := func() { r.on("desk", "rm -rf desk-backup; cp -a ~/.config/driftwood-ops desk-backup") }
	loseTheLaptop := func(left string) {
		stopRedeeming()
		r.switchOff["desk"]()
		r.run("rm -rf office invitations %s", left)
	}
	carryOn := func() {
		r.load("desks.md")
		r.leftRunning = nil
		r.play("Carrying on")
		stopRedeeming = r.leftRunning[0]
	}
	allWorks := func(after string, dispatcher int, hers, first string) {
		t.Helper()
		text := fmt.Sprint("help after ", after)
		r.awaitOutput("driftwood status --dir "+folder("amina"), "help from  "+first)
		r.on("amina", fmt.Sprintf("driftwood sos %q --wait delivered", text))
		r.awaitOutput("driftwood calls --dir "+folder(first), text)
		r.awaitOutput("driftwood find driver --dir "+folder("amina"), "bilal [Bilal], Driver")
		if said := atTheDesk("bridges deal --through office --wait 1m"); !strings.Contains(said, "0 of them new: 3 delivered, 0 on the way") {
			t.Errorf("after %s, two phones and a duty device should have their deals:\n%s", after, said)
		}
		r.on("desk", "driftwood-ops plan inventory.csv --roster next.roster --out checked.toml")

		rows[dispatcher] = strings.Replace(rows[dispatcher], "Active", "Terminated", 1)
		sync()
		r.eventually("the leaver's duty device is cut off after "+after, func() bool { return !r.status(folder(hers)).CanSend })
		atTheDesk("status --check")
	}

	backUp()
	omar := hireDispatcher("omar")
	atTheDesk("duty hq security")
	loseTheLaptop("machines/desk")
	rows[1] = "Amina,Active,Head nurse"
	export()
	r.load("desks.md")
	r.play("Restoring a desk")
	carryOn()
	allWorks("a restore", omar, "omar", "hq")

	sara := hireDispatcher("sara")
	loseTheLaptop("desk-backup")
	r.play("Retiring an enroller")
	carryOn()
	r.play("Dropping a retired enroller")
	r.eventually("the old key is gone", func() bool { return r.status(folder("amina")).Version == 3 })
	allWorks("a retirement", sara, "sara", "hq")

	grace := hireDispatcher("grace")
	atTheDesk("duty security hq")
	backUp()
	loseTheLaptop("machines/desk")
	r.play("Disowning the enrollers")
	carryOn()
	allWorks("a disowning", grace, "grace", "security")

	r.on("ali", "driftwood join --invite invitations/"+nameOf(3)+".txt")
	r.leaveRunning("ali", "driftwood run")
	r.awaitOutput("driftwood status --dir "+folder("ali"), "help from  security")
}
