package e2e

import (
	"encoding/json"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// webStandIns do for a bridge's server what standIns do for ours.
const webStandIns = `
eval "ours_$(declare -f apt)"
apt() {
	[[ $* == "install nginx certbot" ]] || { ours_apt "$@"; return; }
	mkdir -p /etc/nginx/conf.d
	printf '%s\n' 'daemon off; master_process off; pid pid; user root;' 'events {' 'worker_connections 768; }' 'http { include conf.d/*.conf;' \
		{client_body,proxy,fastcgi,uwsgi,scgi}'_temp_path temp;' 'access_log off; }' > /etc/nginx/nginx.conf
}
eval "ours_$(declare -f install)"
install() { ours_install "${@//:/_}"; } # a site's name has a port here, which a file's name spells with _
certbot() {
	local name=${*: -3:1}
	command install -D -t /etc/letsencrypt/live/${name%:*} fullchain.pem privkey.pem
}
`

// startNginx runs the real nginx with what was installed on a machine, but on that machine's address alone.
func (r *rehearsal) startNginx(machine string) *daemon {
	home := r.dir + "/machines/" + machine
	installed := "machines/" + machine + "/etc/nginx/conf.d/" + machine + ".conf"
	r.write(installed, strings.NewReplacer("listen ", "listen "+r.ip(machine)+":", "/etc/", home+"/etc/").Replace(r.read(installed)))
	nginx, err := exec.LookPath("nginx")
	r.must(err)
	return r.start("%s -e stderr -p %s/etc/nginx -c nginx.conf", nginx, home)
}

func TestTheRunbooksForABlock(t *testing.T) {
	t.Parallel()
	need(t, "nginx")
	r := newRehearsal(t, installation{programs(t), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
	r.certify("mirror", "recipes", "chess", "birds", "poems", "maps", "tools")
	r.play("Day one")
	r.load("bridges.md")

	type bridge struct {
		Bridge, Use, State string
		Dealt, Delivered   int
		Ended              int `json:"ended_phones"`
	}
	look := func() map[string]bridge {
		all := make(map[string]bridge)
		for line := range strings.Lines(r.on("desk", "driftwood-ops bridges --json --through office --roster v1.roster")) {
			var b bridge
			if json.Unmarshal([]byte(line), &b) == nil {
				all[b.Bridge] = b
			}
		}
		return all
	}
	expect := func(when string, delivered map[string]int) {
		t.Helper()
		all := look()
		for machine, want := range delivered {
			if b := all[r.address(machine)]; b.Dealt != want || b.Delivered != want || b.State == "down" || b.State == "" {
				t.Fatalf("%s, %s is %+v", when, machine, b)
			}
		}
	}
	aminaWrites := func(body string) { r.on("amina", "driftwood send bilal --wait delivered "+body) }

	r.play("Before a block")
	expect("before a block", map[string]int{"recipes": 3, "chess": 3, "birds": 3, "poems": 0})
	if state := look()[r.address("poems")].State; state != "unknown" {
		t.Errorf("an unused bridge is %q", state)
	}

	r.on("desk", "cp -a ~/.config/driftwood-ops older && cp -a older bare && rm bare/bridges.ledger")
	r.play("During a block")
	sites, used := []string{"recipes", "chess", "birds"}, -1
	r.eventually("amina is on a bridge", func() bool {
		all := look()
		used = slices.IndexFunc(sites, func(site string) bool { return all[r.address(site)].State == "in use" })
		return used >= 0
	})
	aminaWrites("one")
	metrics := r.scrape(r.ip([]string{"gate-1", "gate-2", "gate-3"}[used]) + ":9445")
	for _, name := range regexp.MustCompile(`driftwood_gate_\w+`).FindAllString(r.contents("../packaging/prometheus/alerts.yml"), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("the alert rules read %s, which a gate does not export", name)
		}
	}

	r.play("A bridge is blocked")
	expect("after a retirement", map[string]int{"recipes": 0, "chess": 3, "birds": 3, "poems": 3})
	r.services["recipes"].kill()
	aminaWrites("two")

	r.services["birds"].kill()
	r.play("Someone has no bridge left")
	aminaWrites("three")

	r.play("A bridge or a gate is seized")
	expect("after a seizure", map[string]int{"birds": 0, "tools": 0, "chess": 3, "poems": 3, "maps": 3})

	said := r.on("desk", "driftwood-ops revoke --roster v1.roster chen")
	if !strings.Contains(said, "chen knew the bridges ") || !strings.Contains(said, r.address("recipes")) || look()[r.address("maps")].Ended != 1 {
		t.Errorf("a revoked phone's bridges are not named:\n%s", said)
	}

	// Neither of these folders was there when amina was dealt with --only.
	if said := r.on("desk", "driftwood-ops bridges link amina --json --dir older --roster v1.roster"); !strings.Contains(said, `"only":true`) {
		t.Errorf("an older copy of the desk deals without --only:\n%s", said)
	}
	const replace = "driftwood-ops enrol --replace --yes --dir bare --out fresh --roster v1.roster next.request"
	r.on("desk", "driftwood init --dir next --name amina --out next.request")
	if said := r.on("desk", "! "+replace+" 2>&1 && test ! -e fresh/amina.pass"); !strings.Contains(said, "dealt with --only") {
		t.Errorf("a desk without bridges does not say why it refuses:\n%s", said)
	}
	aminaWrites("four")
	r.on("desk", replace+" --direct && test -e fresh/amina.pass")
	for heading := range r.runbooks {
		t.Errorf("no test plays the runbook %q", heading)
	}
}
