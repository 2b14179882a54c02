package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

// awaitTable takes the rows as "name=state", in the table's order.
func (s *site) awaitTable(dir, id, want string) {
	s.Helper()
	s.eventually(dir+" shows "+want, func() bool {
		if s.try(fmt.Sprintf("driftwood rollcall show --dir %s %s", dir, id)).status != 0 {
			return false
		}
		var rows []string
		for _, row := range objects[struct{ Name, State string }](s, "driftwood rollcall show --json --dir %s %s", dir, id) {
			rows = append(rows, row.Name+"="+row.State)
		}
		return strings.Join(rows, " ") == want
	})
}

func TestDutyDispatchersShareARollCallAndNobodyIsSafeWhileHelpStands(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	n.enrol("bilal", "chen")
	n.run("driftwood sos --dir amina 'two injured' --wait delivered")
	n.awaitCall("day", "rings", rings)
	call := n.awaitCall("night", "rings", rings)
	running["amina"].kill()
	n.start("driftwood run --dir bilal")
	id := n.run("printf 'amina\\nbilal\\nchen\\n' >names; driftwood rollcall start --dir day --to-file names 'Are you safe?'")
	n.awaitOutput("driftwood rollcall list --dir bilal", "you owe an answer")
	n.run("driftwood rollcall answer --dir bilal %s safe", id)
	n.awaitTable("day", id, "amina=help chen=not_reached bilal=safe")
	n.awaitTable("night", id, "amina=help chen=not_reached bilal=safe")

	n.refuse(1, "still counts as needing HELP", "driftwood rollcall report --dir night "+id+" amina 'her driver says so'")
	n.refuse(1, "nobody called dara", "driftwood rollcall report --dir night "+id+" dara 'by radio'")
	n.refuse(1, "only the caller", "driftwood rollcall close --dir night "+id)
	n.run("driftwood rollcall report --dir night %s chen 'Omar, on the radio'", id)
	n.awaitTable("day", id, "amina=help bilal=safe chen=reported_safe")
	n.awaitOutput("driftwood rollcall show --csv --dir day "+id, "reported safe by security--2")

	n.start("driftwood run --dir amina")
	n.awaitOutput("driftwood rollcall list --dir amina", `you answered help`)
	n.refuse(1, "open until a dispatcher closes it", "driftwood rollcall answer --dir amina "+id+" safe")
	n.run("driftwood calls close --dir night %s", call.ID)
	n.awaitOutput("driftwood rollcall list --dir amina", "you owe an answer")
	n.run("driftwood rollcall answer --dir amina %s safe", id)
	n.awaitTable("night", id, "amina=safe bilal=safe chen=reported_safe")

	running["day"].kill()
	n.awaitOutput("driftwood status --dir bilal", "help from  security, then hq")
	n.run("driftwood rollcall answer --dir bilal %s help", id)
	n.awaitCall("night", "rings", rings)
	n.awaitTable("night", id, "bilal=help amina=safe chen=reported_safe")
	again := n.run("driftwood rollcall start --dir night --not-safe-in %s 'Are you safe now?'", id)
	n.awaitTable("night", again, "bilal=help chen=not_reached amina=reached") // the dead seat may have her next answer waiting

	n.run("driftwood-ops revoke --only security" + atDesk)
	n.awaitTable("night", id, "bilal=help amina=seen chen=reported_safe")
	n.run("driftwood rollcall report --dir night %s chen --withdraw", id)
	n.awaitTable("night", id, "bilal=help chen=not_reached amina=seen")
}

func TestDutyACallerWithoutAuthorityIsTold(t *testing.T) {
	t.Parallel()
	n, _ := startDuty(t)
	n.enrol("mallory")
	n.start("driftwood run --dir mallory")
	n.awaitOutput("driftwood status --dir mallory", "help from  security, then hq")
	id := n.run("echo amina >names; driftwood rollcall start --dir mallory --to-file names 'Are you safe?' 2>warning")
	n.awaitOutput("cat warning", "NO ALARM")
	n.awaitOutput("driftwood rollcall show --dir mallory "+id, "their device raises NO ALARM")
}

func TestDutyThePageRefusesSafeUntilADispatcherCloses(t *testing.T) {
	need(t, "chromium")
	net, ctx := webtest.Start(t), dt.Context(t)
	words := strings.Fields(dt.Must(net.Operate(ctx, "add-device --duty --web security")))
	seat := webtest.Chromium(t).Tab().Join(words[len(words)-1])
	seat.Shows("#help", "On duty for security")
	her := webtest.Chromium(t).Tab().Join(net.Link("amina"))
	dt.Must(net.Operate(ctx, "duty security"))
	her.Shows("#help", "Call for help")
	seat.Run(`await api("v1/rollcalls", {method: "POST", body: %s})`, `{"text":"Are you safe?","to":["amina"]}`)
	her.Tap("#asking button", "I need help")
	her.Type("#help-note", "two injured")
	her.Tap("dialog form button", "Send")
	seat.Shows("#help", "two injured")

	her.Tap("#rollcalls .row", "You have asked for help")
	her.Tap("dialog button", "I am safe")
	her.Shows("dialog", "open until a dispatcher closes it")
	her.Until(`document.querySelector("dialog .verdicts .problem").textContent.startsWith("Your call for help")`)
	her.Look("safe-refused")
	seat.Tap("#help button", "Close")
	seat.Tap("dialog form button", "Close")
	her.Shows("#help", "has closed the call")
	her.Until(`!document.querySelector("dialog").textContent.includes("open until")`)
	her.Tap("dialog button", "I am safe")
	seat.Shows("#rollcalls .row", "1 of 1")
}

func TestDutyASharedRollCallOnThePage(t *testing.T) {
	need(t, "chromium")
	net, ctx := webtest.Start(t), dt.Context(t)
	join := func() *webtest.Tab {
		words := strings.Fields(dt.Must(net.Operate(ctx, "add-device --duty --web security")))
		seat := webtest.Chromium(t).Tab().Join(words[len(words)-1])
		seat.Shows("#help", "On duty for security")
		return seat
	}
	day, night := join(), join()
	amina := net.Colleague("amina")
	net.Colleague("bilal")
	id := webtest.Get[string](day, `(await api("v1/rollcalls", {method: "POST", body: %s}))[0].id`, `{"text":"Are you safe?","to":["amina","bilal"]}`)
	dt.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return s.InboxPos > 0 }))
	dt.Must(amina.RollCalls().Answer(ctx, id, device.Answer{State: device.Safe}))

	night.Shows("#rollcalls .row", "A copy of the table of security, as of")
	night.Tap("#rollcalls .row", "1 of 2")
	night.Shows("dialog", "A copy of the table of security, as of")
	night.Tap(".respondent button", "Report as safe")
	night.Type("#report-how", "Omar, on the radio")
	night.Tap("dialog form button", "Report as safe")
	night.Shows(".respondent", "Omar, on the radio")
	night.Look("shared-table")
	day.Shows("#rollcalls .row", "Reported safe: 1")
	night.Tap("dialog button", "Ask all who are not safe")
	night.Tap("dialog form button", "Ask all who are not safe")
	day.Shows("#rollcalls", "0 of 1")
}
