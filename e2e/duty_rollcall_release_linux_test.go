//go:build long

package e2e

import (
	"strings"
	"testing"
)

func TestReleaseSharesARollCallOnRelaysAndWithPhonesOfTheLast(t *testing.T) {
	t.Parallel()
	last := buildRelease(t, lastRelease)
	n := newNetwork(t, last, "bilal", "chen")
	phone := n.start("driftwood run --dir bilal")
	n.start("driftwood run --dir chen")
	for i, setting := range n.env { // the desk and all further devices have this release
		n.env[i] = strings.Replace(setting, last, programs(t), 1)
	}
	n.enrol("amina")
	n.start("driftwood-ops redeem" + atDesk)
	n.start("driftwood run --dir amina")
	day := n.addDevice("--duty security", "day")
	n.addDevice("--duty security", "night")
	n.addDevice("bilal", "laptop")
	n.run("driftwood-ops duty security" + atDesk)
	n.awaitOutput("driftwood status --dir amina", "help from  security")
	n.awaitOutput("driftwood status --dir laptop", "help from  security")

	id := n.run("printf 'amina\\nbilal\\nchen\\n' >names; driftwood rollcall start --dir day --to-file names 'Are you safe?'")
	answer := func(program, dir, state string) {
		t.Helper()
		n.awaitOutput(program+" rollcall list --dir "+dir, "Are you safe?")
		n.run("%s rollcall answer --dir %s %s %s", program, dir, id, state)
	}
	answer("driftwood", "amina", "help")
	answer(last+"/driftwood", "bilal", "safe")
	answer(last+"/driftwood", "chen", "help")
	n.awaitTable("night", id, "amina=help chen=help bilal=safe")
	n.run("driftwood calls close --dir night %s", n.awaitCall("night", "rings", rings).ID)
	n.awaitOutput("driftwood rollcall list --dir amina", "you owe an answer")
	answer("driftwood", "amina", "safe")

	n.run("driftwood sos --dir laptop --wait delivered")
	n.awaitOutput("driftwood rollcall list --dir laptop", "you answered help")
	n.awaitTable("night", id, "bilal=help chen=help amina=safe")
	answer(last+"/driftwood", "bilal", "safe") // his phone knows nothing of the call
	n.run("driftwood calls close --dir night %s", n.awaitCall("night", "rings", rings).ID)
	n.awaitOutput("driftwood rollcall list --dir laptop", "you owe an answer")
	n.awaitTable("day", id, "bilal=help chen=help amina=safe")
	answer("driftwood", "laptop", "safe")
	n.awaitTable("night", id, "chen=help amina=safe bilal=safe")

	phone.stop() // it has kept the laptop's call unread, and has dropped the close
	n.start("driftwood run --dir bilal")
	n.awaitOutput("driftwood read --dir bilal security", "HELP")
	n.eventually("his phone takes a safe", func() bool { return n.try("driftwood rollcall answer --dir bilal "+id+" safe").status == 0 })
	n.awaitTable("night", id, "chen=help amina=safe bilal=safe")

	day.kill()
	id = n.run("driftwood rollcall start --dir night --not-safe-in %s 'And now? Are you safe?'", id)
	n.awaitOutput(last+"/driftwood rollcall list --dir chen", "And now?")
	answer(last+"/driftwood", "chen", "safe")
	n.awaitTable("night", id, "amina=reached bilal=reached chen=safe") // the dead seat may have their next answers waiting
}
