package e2e

import (
	"strings"
	"testing"
)

// The dispatcher's machine is lost once it has a call for help, and its successor plays the rest of the runbook.
func TestAnEvacuationOutlivesTheDispatchersMachine(t *testing.T) {
	t.Parallel()
	for machine, runbook := range map[string]string{"standby": "Standby", "bilal-new": "Lost phone"} {
		t.Run(machine, func(t *testing.T) {
			t.Parallel()
			r := newRehearsal(t, installation{programs(t), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
			first, rest, _ := strings.Cut(r.runbooks["Evacuation"], "**3.")
			r.runbooks["first half"], r.runbooks["second half"] = first, strings.ReplaceAll(rest, "# On bilal", "# On "+machine)
			r.runbooks["Lost phone"] = strings.NewReplacer("amina", "bilal", "next.roster", "v1.roster").Replace(r.runbooks["Lost phone"])
			lists := func(machine, what string) {
				r.eventually(machine+" lists "+what, func() bool {
					return strings.Contains(r.run("driftwood rollcall list --dir machines/%s/.config/driftwood", machine), what)
				})
			}

			r.play("Day one")
			r.play("Backup")
			r.play("first half")
			lists("bilal", "1 help")
			r.switchOff["bilal"]()
			r.run("rm -r machines/bilal flood.id")

			r.play(runbook)
			lists(machine, "1 help")
			r.on(machine, `driftwood rollcall list > asked.txt; head -c 16 asked.txt > flood.id; driftwood rollcall remind "$(cat flood.id)" --to-file valley.txt`)
			r.play("second half")
			if table := r.run("cut -d, -f1,2,4 flood.csv"); table != "name,state,text\namina,safe,at the school\nchen,safe,at the school" {
				t.Errorf("the evacuation's table is:\n%s", table)
			}
			lists("amina", "Stand down")
			lists("chen", "Stand down")
		})
	}
}
