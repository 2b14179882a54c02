package chat_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func (p *page) speak(language string) {
	p.t.Helper()
	p.run(`localStorage.setItem("language", %s)`, language)
	p.load("")
	p.until(`document.documentElement.lang === %s`, language)
}

func TestARollCallOnTwoPhones(t *testing.T) {
	t.Parallel()
	for language, says := range map[string]struct{ calls, start, safe, help, waits, arrived, close, closed string }{
		"en": {"Roll calls", "Start a roll call", "I am safe", "I need help", "has not reached amina", "amina has your answer", "Close the roll call", "is closed"},
		"ar": {"نداءات التفقّد", "بدء نداء", "أنا بأمان", "أحتاج مساعدة", "لم تصل إلى amina", "وصلت إجابتك", "إغلاق نداء", "أُغلق نداء"},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			n := dt.Start(t, 1)
			amina, bilal := n.Device("amina"), n.Device("bilal")
			n.Absent("chen")
			dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
			caller := open(t, amina, phone)
			caller.speak(language)
			stateOf := func(name, state string) {
				t.Helper()
				caller.until(`find(".respondent", %s).querySelector(".state." + %s)`, name, state)
			}
			caller.click("nav header button", says.calls)
			caller.choose(says.start)
			caller.until(`find("#roll-text").value = "Flooding. <b>Are you safe?</b>"`)
			caller.click("dialog form .solid", "")
			stateOf("chen", "not_reached")
			stateOf("bilal", "reached")

			asked := open(t, bilal, phone)
			asked.speak(language)
			asked.shows("#rollcalls .question", "Flooding. <b>Are you safe?</b>")
			stateOf("bilal", "seen")
			asked.talkTo("amina")
			asked.until(`[...document.querySelectorAll(".verdicts button")].filter((b) => b.offsetHeight >= 64 && b.offsetWidth >= 140).length === 2`)
			asked.look("rollcall-asked-" + language)

			// One touch calls for help, whether or not any details follow.
			asked.click("#rollcalls button", says.help)
			stateOf("bilal", "help")
			asked.press("#help-note", "two injured")
			asked.press("#place", "33.51, 36.27")
			asked.click("dialog form .solid", "")
			caller.shows(".respondent:first-child .said:not(.earlier)", "two injured")
			caller.shows(".respondent .location", "33.51000, 36.27000")
			caller.look("rollcall-table-" + language)
			asked.lacks("#rollcalls .question", "")
			asked.shows("#rollcalls .row", says.arrived)

			asked.click("#rollcalls .row", "")
			asked.choose(says.safe)
			stateOf("bilal", "safe")
			caller.shows(".respondent .earlier", "two injured")
			caller.click(".counts .not_reached", "")
			caller.lacks(".respondent", "bilal")
			stateOf("chen", "not_reached")

			caller.choose(says.close)
			caller.press("#roll-closing", "Stand down\r")
			caller.shows("dialog .ended", "Stand down")
			asked.lacks("#rollcalls .row", "")
			asked.until(`find("#messages li", "Flooding").textContent.includes(%s)`, says.closed)

			// An answer that is still on this phone must not look as if somebody knows.
			n.StopRelays()
			asked.home()
			asked.click("nav header button", says.calls)
			asked.choose("Flooding")
			asked.choose(says.help)
			asked.shows("#help-note", "")
			asked.click("dialog header button", "")
			asked.shows("#rollcalls .row:has(.help)", says.waits)
			asked.look("rollcall-answered-" + language)
			caller.shows("dialog .offline", "")
		})
	}
}

func TestEachOwedQuestionIsAskedInTurnAndNoneThatIsClosed(t *testing.T) {
	_, _, bilal, p := pair(t)
	ask := func(text string) string {
		id := dt.Must(bilal.RollCalls().Start(dt.Context(t), device.Question{Text: text, To: []string{"amina"}})).ID
		p.shows("#rollcalls", text)
		return id
	}
	ask("Flood")
	ask("Fire")
	dt.Must(bilal.RollCalls().Close(dt.Context(t), ask("Drill"), ""))
	p.lacks("#rollcalls", "Drill")
	p.reload()
	for answered := range 2 {
		p.click("#rollcalls .question button", "I am safe")
		p.until(`document.querySelectorAll("#rollcalls .safe").length === %s`, answered+1)
	}
	p.lacks("#rollcalls .question", "")
}

func TestALargeTableIsDrawnAPageAtATime(t *testing.T) {
	_, amina, _, p := pair(t)
	var names []string
	for i := range 400 {
		names = append(names, fmt.Sprintf("worker%03d", i))
	}
	dt.Must(amina.RollCalls().Start(dt.Context(t), device.Question{Text: "Are you safe?", To: names}))
	rows := func(n int) { p.until(`document.querySelectorAll(".respondent").length === %s`, n) }
	p.click("#rollcalls .row", "Safe: 0 of 400")
	p.shows(".counts .not_reached", "400")
	rows(50)
	p.choose("Show more")
	rows(100)
	p.press("#roll-match", "worker39")
	rows(10)
}

func TestACallForHelpAfterTheCloseComesBackIntoSight(t *testing.T) {
	_, amina, bilal, p := pair(t)
	ctx := dt.Context(t)
	id := dt.Must(amina.RollCalls().Start(ctx, device.Question{Text: "Flood", To: []string{"bilal"}})).ID
	p.shows("#rollcalls .row", "Flood")
	dt.Must(amina.RollCalls().Close(ctx, id, ""))
	dt.Check(amina.RollCalls().Wait(ctx, id, device.Delivered))
	p.lacks("#rollcalls .row", "")
	dt.Must(bilal.RollCalls().Answer(ctx, id, device.Answer{State: device.Help}))
	p.shows("#rollcalls .row .help", "")
	dt.Must(bilal.RollCalls().Answer(ctx, id, device.Answer{State: device.Safe}))
	p.lacks("#rollcalls .row", "")
}

func TestManyQuestionsOfOneCallerDoNotBuryAnothers(t *testing.T) {
	n, amina, bilal, p := pair(t)
	dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal", DisplayName: "Duty desk"}}))
	ask := func(caller *device.Device, text string) {
		call := dt.Must(caller.RollCalls().Start(dt.Context(t), device.Question{Text: text, To: []string{"amina"}}))
		dt.Check(caller.RollCalls().Wait(dt.Context(t), call.ID, device.Delivered))
	}
	chen := n.Device("chen")
	ask(bilal, "Flood")
	for range 5 {
		ask(chen, "Lunch")
	}
	p.reload()
	p.shows("#rollcalls .row", "Lunch")
	p.shows("#rollcalls .question", "Flood")
	p.shows("#rollcalls .question", "Duty desk")
}
