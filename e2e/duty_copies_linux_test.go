package e2e

import "testing"

// Bilal and Chen call only "hq", so the seats of "security" hear of them by the table alone.
func TestDutyNoTableLosesACallForHelpToARestoreADeadSeatOrADeletion(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	n.enrol("bilal", "chen")
	n.run("driftwood-ops duty hq" + atDesk)
	bilal := n.start("driftwood run --dir bilal")
	n.start("driftwood run --dir chen")
	id := n.run("printf 'bilal\\nchen\\n' >names; driftwood rollcall start --dir day --to-file names 'Are you safe?'")
	for _, name := range []string{"bilal", "chen"} {
		n.awaitOutput("driftwood status --dir "+name, "help from  hq")
		n.awaitOutput("driftwood rollcall list --dir "+name, "you owe an answer")
		n.run("driftwood rollcall answer --dir %s %s safe", name, id)
	}
	n.awaitTable("night", id, "bilal=safe chen=safe")
	n.awaitOutput("driftwood rollcall show --csv --dir night "+id, "this copy has no later answers")
	n.awaitOutput("driftwood rollcall show --json --dir night "+id, `"as_of"`)

	running["day"].stop()
	n.run("driftwood backup --dir day --out day.backup" + unlocked)
	n.run("driftwood rollcall answer --dir bilal %s help 'at the bridge' --wait saved", id)
	bilal.kill()
	again := n.run("driftwood rollcall start --dir night --not-safe-in %s 'Are you safe now?'", id)
	n.awaitOutput("driftwood rollcall show --dir night "+again, "bilal")
	day := n.start("driftwood run --dir day")
	n.awaitOutput("driftwood rollcall show --dir night "+id, "at the bridge")
	day.kill()

	n.run("rm -r day; driftwood restore --dir day day.backup" + unlocked)
	n.start("driftwood run --dir day" + unlocked)
	n.awaitOutput("driftwood rollcall show --dir day "+id+unlocked, "at the bridge")
	n.awaitTable("night", id, "bilal=help chen=safe")

	n.run("driftwood rollcall delete --dir chen %s", id)
	n.run("driftwood sos --dir chen 'two injured' --wait delivered")
	n.awaitTable("night", id, "bilal=help chen=help")
}
