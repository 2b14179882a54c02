package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRunbooks(t *testing.T) {
	t.Parallel()
	rehearse(t, installation{programs(t), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
}

// rehearse plays every runbook in turn, and checks that each did what it is for.
func rehearse(t *testing.T, in installation) {
	r := newRehearsal(t, in)
	folder := func(machine string) string { return "machines/" + machine + "/.config/driftwood" }
	devices := map[string]string{"amina": "amina", "bilal": "bilal", "chen": "chen"} // each name's machine
	mail := map[string][]string{"bilal": {"Road north is open"}}
	send := func(from, to, body string) {
		r.run("driftwood send --dir %s %s %q", folder(devices[from]), to, body)
		mail[to] = append(mail[to], body)
	}
	works := func(after string, version int) {
		t.Helper()
		for name, machine := range devices {
			r.eventually(fmt.Sprint(name, " holds roster ", version), func() bool { return r.status(folder(machine)).Version == version })
			send("bilal", name, "after "+after)
			r.awaitInbox(folder(machine), mail[name]...)
		}
	}
	lose := func(machines ...string) {
		for _, machine := range machines {
			if service := r.services[machine]; service != nil {
				service.kill()
			}
			r.run("rm -r machines/%s", machine)
		}
	}

	r.play("Day one")
	works("day one", 1)
	r.exportsWhatAlertsRead("c01-a")
	var cells []string
	for _, machine := range devices {
		cells = append(cells, r.status(folder(machine)).Cell)
	}
	if !slices.Contains(cells, "c01") || !slices.Contains(cells, "c02") {
		t.Fatalf("the devices live in %v, so a cell's loss would go unnoticed", cells)
	}

	r.play("Evacuation")
	if table := r.run("cut -d, -f1,2,4 flood.csv"); table != "name,state,text\namina,safe,at the school\nchen,safe,at the school" {
		t.Errorf("the evacuation's table is:\n%s", table)
	}
	for name := range devices { // a reminder goes only to a phone that already has the question, so the inboxes vary
		r.eventually(name+" is stood down", func() bool {
			return strings.Contains(r.run("driftwood rollcall list --dir %s", folder(name)), "Stand down")
		})
		r.eventually(name+" shows the last of it", func() bool {
			mail[name] = nil
			for _, m := range r.inbox(folder(name)) {
				mail[name] = append(mail[name], m.Body)
			}
			return slices.Contains(mail[name], "Everyone is out. Stand down.") || slices.Contains(mail[name], "HELP: two injured")
		})
	}

	r.play("Renewal")
	works("a renewal", 2)

	r.eventually("the four spares are counted", func() bool {
		return strings.Contains(r.run("driftwood-ops status --roster v2.roster"), "Spares running: 4.")
	})
	r.play("Burn")
	lose("c01-b")
	works("a burn", 3)
	type evidence struct {
		Name    string
		Held    bool
		HeldBy  time.Time `json:"held_by"`
		Exposed bool      `json:"mailbox_exposed"`
	}
	evidenceOf := func(relay string) (all []evidence) {
		for line := range strings.Lines(r.on("desk", "driftwood-ops evidence --json --roster v1.roster "+relay)) {
			var one evidence
			if json.Unmarshal([]byte(line), &one) == nil {
				all = append(all, one)
			}
		}
		return all
	}
	afterTheBurn := evidenceOf("c01-b")
	for _, e := range afterTheBurn {
		if !e.Held || e.Exposed != (r.status(folder(e.Name)).Cell == "c01") {
			t.Errorf("the evidence is %+v", e)
		}
	}
	if len(afterTheBurn) != len(devices) {
		t.Errorf("the evidence is %+v", afterTheBurn)
	}

	lose("c02-a", "c02-b", "c02-c")
	for name := range devices {
		r.run("driftwood send --dir %s %s 'during the seizure' --wait queued", folder("bilal"), name)
		mail[name] = append(mail[name], "during the seizure")
	}
	r.play("Seized cell")
	works("a seizure", 4)

	r.play("More servers")
	works("a new cell", 5)
	r.play("Moving a relay")
	works("a move", 6)
	r.play("Wrong burn")
	if spares := r.on("signer", "driftwood-root spare"); !strings.Contains(spares, "Spares: 2.") {
		t.Errorf("after a wrong burn: %s", spares)
	}
	r.play("Departing officer")

	lose("signer")
	r.run("rm s2.key")
	r.play("Lost root")
	works("a succession", 1000000002)
	if spares := r.on("new-signer", "driftwood-root spare"); !strings.Contains(spares, "spare-4") {
		t.Errorf("after a succession: %s", spares)
	}

	r.play("Lost phone") // the old one is still on
	old := mail["amina"]
	devices["amina"], mail["amina"] = "amina-new", nil
	works("a lost phone", 1000000002)
	r.awaitInbox(folder("amina"), old...)
	r.eventually("the old phone cannot send", func() bool { return !r.status(folder("amina")).CanSend })
	r.refuse(1, "revoked", "driftwood send --dir "+folder("amina")+" bilal 'from the thief'")
	send("amina", "bilal", "from the new phone")
	r.awaitInbox(folder("bilal"), mail["bilal"]...)

	r.play("Signer away")
	works("the signer's leave", 1000000005)

	before := r.services["c01-a"]
	r.play("Rolling upgrade")
	if r.services["c01-a"] == before {
		t.Error("the upgrade restarted no relay")
	}
	works("an upgrade", 1000000005)

	r.play("Backup")
	r.switchOff["bilal"]()
	send("amina", "bilal", "for the standby")
	r.play("Standby")
	hasAllMail := func(machine, name string) {
		r.eventually(machine+" has all the mail", func() bool {
			return slices.EqualFunc(r.inbox(folder(machine)), mail[name], func(m incoming, body string) bool { return m.Body == body })
		})
	}
	hasAllMail("standby", "bilal")

	r.switchOff["chen"]()
	send("amina", "chen", "between two phones")
	r.play("Changing phones")
	devices["chen"] = "new-phone"
	hasAllMail("new-phone", "chen")
	send("chen", "bilal", "from the changed phone")
	hasAllMail("standby", "bilal")
	if r.try("driftwood inbox --dir "+folder("chen")).status == 0 {
		t.Error("the old phone still shows its mail")
	}

	r.play("Another device")
	r.run("driftwood send --dir %s chen 'to both' --wait delivered", folder("standby"))
	r.awaitInbox(folder("chen-laptop"), "Everyone is out. Stand down.", "to both") // a restored caller asks every device that it finds

	r.play("Duty desks")
	r.awaitOutput("driftwood status --dir "+folder("chen-laptop"), "help from")
	r.run("driftwood sos --dir %s --wait delivered", folder("chen-laptop"))
	r.awaitCall(folder("security"), "rings", rings)

	r.play("Leaver")
	if !r.status(folder("security")).CanSend {
		t.Error("a duty address was taken for a leaver")
	}
	r.eventually("nor can her laptop", func() bool { return !r.status(folder("chen-laptop")).CanSend })
	r.eventually("the leaver cannot send", func() bool { return !r.status(folder("new-phone")).CanSend })

	r.play("HR export")
	if people := r.on("desk", "cat invitations/people.csv"); !strings.Contains(people, "amina,1,Amina,Nurse") || !strings.Contains(people, ",3,علي حسن,Driver") {
		t.Errorf("the export has given:\n%s", people)
	}
	r.awaitOutput("driftwood status --dir "+folder("security"), "directory  directory")
	r.awaitOutput("driftwood status --dir "+folder("directory"), "directory  directory")
	r.awaitOutput("driftwood find nurse --dir "+folder("security"), "amina [Amina], Nurse")

	for heading := range r.runbooks {
		t.Errorf("no test plays the runbook %q", heading)
	}
}

func (r *rehearsal) scrape(address string) string {
	response, err := http.Get("http://" + address + "/metrics")
	r.must(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	r.must(err)
	return string(page)
}

func (r *rehearsal) exportsWhatAlertsRead(relay string) {
	monitor := r.ip("monitor") + ":9444"
	r.on("monitor", "sudo apt install ./driftwood_*.deb; sudo install -m 644 v1.roster /etc/driftwood/start.roster")
	r.write("monitor.sh", r.localise("monitor", "exec "+strings.Replace(r.commandOf("monitor"), "127.0.0.1:9444", monitor, 1)))
	r.start("bash -eu monitor.sh")
	r.awaitListener(monitor)
	r.eventually("the monitor finds the mirror current", func() bool {
		return regexp.MustCompile(`mirror_current\{.*\} 1`).MatchString(r.scrape(monitor))
	})
	page := []byte(r.scrape(monitor) + r.scrape(r.ip(relay)+":9443"))
	rules := r.contents("../packaging/prometheus/alerts.yml")
	wanted := regexp.MustCompile(`driftwood_\w+`).FindAllString(rules, -1)
	// The runbooks for a block check the gate's.
	wanted = slices.DeleteFunc(wanted, func(name string) bool { return strings.HasPrefix(name, "driftwood_gate_") })
	wanted = append(wanted, strings.Split(regexp.MustCompile(`reason=~"(.*?)"`).FindStringSubmatch(rules)[1], "|")...)
	for _, name := range wanted {
		if !regexp.MustCompile(`\b` + name + `\b`).Match(page) {
			r.Errorf("the alert rules read %s, which neither the relay nor the monitor exports", name)
		}
	}
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	need(t, "promtool")
	inCheckout(t, nil, "promtool", "test", "rules", "packaging/prometheus/alerts_test.yml")
}

func TestTheUsersUnitsNameRealCommands(t *testing.T) {
	t.Parallel()
	s := newSite(t, programs(t))
	read := func(name string) string {
		file, err := os.ReadFile("../packaging/debian/" + name)
		s.must(err)
		return string(file)
	}
	s.refuse(1, "start.roster", strings.NewReplacer("%E", s.dir, "%t", s.dir).Replace(execStart.FindStringSubmatch(read("driftwood-redeem.service"))[1]))
	s.refuse(1, "driftwood join", "DRIFTWOOD_DIR="+s.dir+"/device "+execStart.FindStringSubmatch(read("driftwood.service"))[1])
	s.must(os.WriteFile(filepath.Join(s.dir, "run.sh"), []byte(strings.ReplaceAll(read("run.sh"), "/usr/bin/", "")), 0o644))
	s.refuse(1, "driftwood join", "DRIFTWOOD_DIR="+s.dir+"/device sh run.sh")
}
