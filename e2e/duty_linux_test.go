package e2e

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

type helpCall struct {
	ID, State, Text, By string
	Ringing             bool
}

func (s *site) awaitCall(device, what string, is func(helpCall) bool) (call helpCall) {
	s.Helper()
	s.eventually(device+" shows a call that "+what, func() bool {
		for _, call = range objects[helpCall](s, "driftwood calls --all --json --dir %s", device) {
			return is(call)
		}
		return false
	})
	return call
}

func rings(c helpCall) bool { return c.Ringing }

// startDuty gives amina two duty addresses, whose devices are in the folders day, night and hq.
func startDuty(t *testing.T) (*network, map[string]*daemon) {
	n := newNetwork(t, programs(t), "amina")
	n.start("driftwood-ops redeem" + atDesk)
	n.refuse(1, "no duty address", "driftwood sos --dir amina")
	n.run("driftwood calls close --dir amina %s", n.awaitCall("amina", "is stored", func(c helpCall) bool { return c.State == "not_sent" }).ID)
	n.refuse(1, "no duty address with a working device", "driftwood-ops duty amina"+atDesk)
	running := map[string]*daemon{
		"day": n.addDevice("--duty security", "day"), "night": n.addDevice("--duty security", "night"), "hq": n.addDevice("--duty hq", "hq"),
		"amina": n.start("driftwood run --dir amina"),
	}
	n.run("driftwood-ops duty security hq" + atDesk)
	n.awaitOutput("driftwood status --dir amina", "help from  security, then hq")
	return n, running
}

func TestDutyDispatchersShareADeskAndARevokedOneIsOut(t *testing.T) {
	t.Parallel()
	n, _ := startDuty(t)
	n.refuse(1, "cannot become a duty address", "driftwood-ops add-device --duty amina"+atDesk)
	n.refuse(1, "add --duty", "driftwood-ops add-device security"+atDesk)
	n.refuse(4, "no dispatcher has taken", "driftwood sos --dir amina 'two injured' --location 33.5,36.2 --timeout 3s")
	n.awaitCall("day", "rings", rings)
	call := n.awaitCall("night", "rings", rings)
	if waiting := n.awaitCall("hq", "has come", func(helpCall) bool { return true }); waiting.Ringing || waiting.Text != "two injured" {
		t.Errorf("the second desk has %+v", waiting)
	}
	n.refuse(1, "only a device of a duty address", "driftwood calls close --dir amina "+call.ID)
	n.run("driftwood calls take --dir night %s 'Omar here'", call.ID)
	for _, device := range []string{"amina", "day", "hq"} {
		n.awaitOutput("driftwood calls --dir "+device, "Taken by security--2: Omar here")
	}
	n.run("driftwood send --dir night amina 'Stay in the car' --wait delivered")
	n.awaitConversation("day", "amina", "HELP: two injured", "Omar here", "Stay in the car")
	n.run("driftwood calls close --dir night %s", call.ID)
	n.awaitCall("amina", "is closed", func(c helpCall) bool { return c.State == "closed" })
	n.awaitCall("day", "is closed", func(c helpCall) bool { return c.State == "closed" })

	n.run("driftwood-ops revoke security--2" + atDesk)
	n.awaitCall("day", "rings again", rings)
	n.run("driftwood-ops revoke security--2 --stolen-since 2020-01-01" + atDesk) // a theft may come to light later
	n.enrol("bilal")                                                             // he gets his button from the desk's memory
	n.start("driftwood run --dir bilal")
	n.awaitOutput("driftwood status --dir bilal", "help from  security, then hq")
	n.run("driftwood sos --dir bilal --wait delivered")
	n.awaitConversation("day", "bilal", "HELP")
	n.awaitInbox("night", "HELP: two injured")

	n.run("driftwood-ops duty --for bilal hq" + atDesk + "; driftwood-ops duty --none" + atDesk)
	n.awaitOutput("driftwood-ops duty"+atDesk, "everyone: none\nbilal: hq")
	n.awaitOutput("driftwood status --dir bilal", "help from  hq")
	n.eventually("her button is gone", func() bool { return !strings.Contains(n.run("driftwood status --dir amina"), "help from") })
}

func TestDutyTheSecondDeskRingsThoughTheFirstAndThePhoneAreDead(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	running["day"].kill()
	running["night"].kill()
	following := n.start("driftwood calls --follow --dir hq")
	began := time.Now()
	n.run("driftwood sos --dir amina --wait saved")
	n.awaitCall("hq", "has come", func(helpCall) bool { return true })
	came := time.Now() // the call was made between these two moments, which a busy machine can put far apart
	running["amina"].kill()
	n.eventually("the second desk rings", func() bool { return strings.Contains(following.output(), "RINGING") })
	if took := time.Since(began); took < 175*time.Second || time.Since(came) > 200*time.Second {
		t.Errorf("it rang after %v", took)
	} else {
		t.Logf("it rang after %v", took)
	}
}

func TestDutyOnlyADispatcherOrAManagerRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	n, _ := startDuty(t)
	n.enrol("bilal", "mallory")
	n.run("driftwood team set --dir bilal north amina; echo amina >names")
	n.eventually("she is invited", func() bool { return n.try("driftwood team accept --dir amina north").status == 0 })
	n.refuse(1, "not your duty desk", "driftwood block --dir amina security")
	for _, caller := range []string{"mallory", "bilal", "night"} {
		n.run("driftwood rollcall start --dir %s --to-file names 'EVACUATE, says %[1]s' --wait delivered", caller)
	}
	calls := objects[struct {
		Text string
		Owed bool
	}](n.site, "driftwood rollcall list --dir amina --json")
	for _, c := range calls {
		if c.Owed == strings.HasSuffix(c.Text, "mallory") || len(calls) != 3 {
			t.Errorf("she has %+v", calls)
		}
	}
	n.awaitOutput("driftwood conversations --dir amina | grep mallory", "[request]")
	n.run("driftwood block --dir amina mallory; driftwood send --dir mallory amina again --wait delivered")
	n.expectBodies("amina", "EVACUATE, says mallory", "EVACUATE, says bilal", "EVACUATE, says night")
	n.run("driftwood block --dir amina mallory --undo; driftwood send --dir mallory amina sorry --wait delivered")
	n.expectBodies("amina", "EVACUATE, says mallory", "EVACUATE, says bilal", "EVACUATE, says night", "again", "sorry")
	if blocked := n.run("driftwood block --dir amina"); blocked != "" {
		t.Errorf("she has blocked %q", blocked)
	}
}

func TestDutyOnThePage(t *testing.T) {
	need(t, "chromium")
	net, ctx := webtest.Start(t), dt.Context(t)
	words := strings.Fields(dt.Must(net.Operate(ctx, "add-device --duty --web security")))
	desk := webtest.Chromium(t).Tab().Join(words[len(words)-1])
	desk.Shows("#help", "On duty for security")
	phone := webtest.Chromium(t).Tab().Join(net.Link("farah"))
	phone.Connected()
	dt.Must(net.Operate(ctx, "duty security"))

	phone.Tap("#help button", "Call for help")
	phone.Type("#help-note", "Road blocked")
	phone.Look("help-form")
	phone.Tap("dialog button", "Call for help now")
	phone.Shows("#help", "is at the duty desk. Nobody has taken it yet")
	phone.Look("help-waiting")
	desk.Shows("#help .ringing", "Road blocked")
	desk.Look("help-ringing")
	desk.Tap("#help button", "Take the call")
	phone.Shows("#help", "security has taken the call")
	desk.Tap("#help button", "Close the call")
	desk.Type("#closing-note", "All clear")
	desk.Tap("dialog form button", "Close the call")
	phone.Shows("#help", "All clear")
	phone.Shows("#help button", "Call for help")
	phone.Look("help-closed")

	stranger := net.Colleague("mallory")
	dt.Must(stranger.RollCalls().Start(ctx, device.Question{Text: "EVACUATE NOW", To: []string{"farah"}}))
	phone.Tap("#requests", "Requests: 1")
	phone.Shows("#conversations a", "mallory")
	if webtest.Get[bool](phone, `document.body.innerText.includes("EVACUATE") || !!document.querySelector("#rollcalls .row")`) {
		t.Error("a stranger's order is put before her")
	}
	phone.Tap("#conversations a", "mallory")
	phone.Shows(".notice", "Take no orders")
	phone.Look("request")
	phone.Tap(".notice button", "Block")
	phone.Shows(".notice", "You have blocked mallory")
}
