package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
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

	r.play("Renewal")
	works("a renewal", 2)

	r.play("Burn")
	lose("c01-b")
	works("a burn", 3)

	lose("c02-a", "c02-b", "c02-c")
	for name := range devices {
		r.run("driftwood send --dir %s %s 'during the seizure' --wait queued", folder("bilal"), name)
		mail[name] = append(mail[name], "during the seizure")
	}
	r.play("Seized cell")
	works("a seizure", 4)

	lose("signer")
	r.run("rm s2.key")
	r.play("Lost root")
	works("a succession", 1000000001)

	r.play("Lost phone") // the old one is still on
	old := mail["amina"]
	devices["amina"], mail["amina"] = "amina-new", nil
	works("a lost phone", 1000000001)
	r.awaitInbox(folder("amina"), old...)
	r.eventually("the old phone cannot send", func() bool { return !r.status(folder("amina")).CanSend })
	r.refuse(1, "revoked", "driftwood send --dir "+folder("amina")+" bilal 'from the thief'")
	send("amina", "bilal", "from the new phone")
	r.awaitInbox(folder("bilal"), mail["bilal"]...)

	before := r.services["c01-a"]
	r.play("Rolling upgrade")
	if r.services["c01-a"] == before {
		t.Error("the upgrade restarted no relay")
	}
	works("an upgrade", 1000000001)

	for heading := range r.runbooks {
		t.Errorf("no test plays the runbook %q", heading)
	}
}

func (r *rehearsal) exportsWhatAlertsRead(relay string) {
	response, err := http.Get("http://" + r.ip(relay) + ":9443/metrics")
	r.must(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	r.must(err)
	rules := r.contents("../packaging/prometheus/alerts.yml")
	wanted := regexp.MustCompile(`driftwood_\w+`).FindAllString(rules, -1)
	wanted = append(wanted, strings.Split(regexp.MustCompile(`reason=~"(.*?)"`).FindStringSubmatch(rules)[1], "|")...)
	for _, name := range wanted {
		if !regexp.MustCompile(`\b` + name + `\b`).Match(page) {
			r.Errorf("the alert rules read %s, which the relay does not export", name)
		}
	}
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	need(t, "promtool")
	inCheckout(t, nil, "promtool", "test", "rules", "packaging/prometheus/alerts_test.yml")
}
