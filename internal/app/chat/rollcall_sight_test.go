package chat_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestRollCallsWithOneQuestionAreToldApart(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, _, bilal *device.Device, p *page) {
		for _, team := range []string{"north", "south"} {
			dt.Must(bilal.Teams().Set(dt.Context(t), team, []device.Member{{Name: "amina"}}))
			ask(t, bilal, device.Question{Text: "Are you safe?", Team: team})
		}
		p.reload()
		p.shows(".question .origin:has(time)", "south")
		p.click(".question button", "I need help")
		p.shows("#help-note", "")
		p.until(`find(".question", "north").textContent.includes("You have asked for help in another roll call")`)
		p.look("rollcall-second-question")

		caller := open(t, bilal, p.width)
		caller.click("#rollcalls .row", "north")
		caller.shows("dialog .origin", "north")
		caller.choose("Close the roll call")
		caller.shows("dialog form .origin", "north")
	})
}

func TestAnOrderSaysAtOnceThatItIsOver(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		id := ask(t, bilal, device.Question{Text: "Drive to the depot now"})
		p.shows("#messages li", "depot")
		eventually(t, "it read", func() bool { return conversation(amina, "bilal").Unread == 0 })
		awaitCount(t, bilal, id, device.Seen)
		dt.Check(amina.RollCalls().Wait(dt.Context(t), id, device.Delivered))
		p.touch(`find("#text")`)
		dt.Must(bilal.RollCalls().Close(dt.Context(t), id, ""))
		p.until(`find("#messages li", "depot").textContent.includes("is closed")`)
		p.home()
		p.shows("#conversations a", "is closed")
	})
}

func TestACallForHelpStaysInSightAtBothEnds(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		id := ask(t, bilal, device.Question{Text: "Flood"})
		dt.Must(amina.RollCalls().Answer(dt.Context(t), id, device.Answer{State: device.Help}))
		for i := range 4 {
			ask(t, bilal, device.Question{Text: fmt.Sprint("Drill ", i)})
		}
		p.reload()
		p.shows("#rollcalls .row:has(.help)", "bilal has your answer")

		caller := open(t, bilal, p.width)
		caller.click("#rollcalls .row:has(.help)", "Flood")
		caller.choose("Close the roll call")
		caller.shows("dialog form .reason", "still need help: 1")
		caller.click("dialog form .solid", "")
		caller.choose("Delete")
		caller.shows("dialog .reason", "still need help: 1")
		dt.Must(amina.RollCalls().Answer(dt.Context(t), id, device.Answer{State: device.Help}))
		caller.shows("#rollcalls .row:nth-child(3):has(.help)", "Flood") // it pushes no open one out of sight
		caller.click("dialog .danger", "")
		caller.shows("dialog .problem", "has just called for help")
		caller.click("dialog .danger", "")
		caller.lacks("#rollcalls .row", "Flood")
	})
}

func TestACallForHelpThatIsCancelledOnThePageStaysHere(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, amina, bilal *device.Device, p *page) {
		ask(t, bilal, device.Question{Text: "Flood"})
		p.expire(n, amina)
		p.click(".question button", "I need help")
		p.press("#help-note", "by mistake")
		p.click("dialog form .solid", "")
		p.shows("#rollcalls .row:has(.help)", "cannot leave until the roster is renewed")
		for cancelled, text := range []string{"by mistake", "HELP"} {
			p.act(text, "Cancel sending")
			p.until(`document.querySelectorAll(".withdrawn").length === %s`, cancelled+1)
		}
		p.shows("#rollcalls .question", "Flood")
		p.renew(n, amina)
		p.write("bilal", "All is well")
		wantTexts(t, bilal, "All is well")
	})
}

func TestAnOldAnswerShowsItsDateAndWhoseClockGaveIt(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		id := ask(t, amina, device.Question{Text: "Flood", To: []string{"bilal"}})
		dt.Must(bilal.RollCalls().Answer(dt.Context(t), id, device.Answer{State: device.Safe}))
		p.run(`const real = fetch;
			window.fetch = async (url, init) => {
				const got = await real(url, init);
				return url.includes("/people") ? new Response((await got.text()).replace(/"time":"[^"]*"/g, '"time":"2020-03-15T12:00:00Z","time_by":"phone"')) : got;
			}`)
		p.click("#rollcalls .row", "Flood")
		p.until(`find(".said time", "2020").textContent.includes("by the phone's own clock")`)
	})
}

func TestAnswersReachTheDeviceInTheOrderOfTheirTouches(t *testing.T) {
	_, _, bilal, p := pair(t)
	id := ask(t, bilal, device.Question{Text: "Flood"})
	p.hold("state=safe")
	p.click(".question button", "I am safe")
	p.click(".question button", "I need help")
	p.shows(".verdicts", "Storing your call for help")
	p.release()
	eventually(t, "both answers", func() bool { return len(dt.Must(bilal.RollCalls().People(id, device.Selection{}))[0].Answers) == 2 })
	awaitCount(t, bilal, id, device.Help)
}

func TestANewQuestionComesAboveAnOldOneThatSheHasOpened(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, _, bilal *device.Device, p *page) {
		ask(t, bilal, device.Question{Text: "Morning check"})
		p.click(".question button", "I am safe")
		p.click("#rollcalls .row", "Morning check")
		p.shows("dialog .content .question", "Morning check")
		id := ask(t, bilal, device.Question{Text: "The dam has burst"})
		p.shows("dialog #asking", "The dam has burst")
		p.click("#asking button", "I need help")
		awaitCount(t, bilal, id, device.Help)
	})
}
