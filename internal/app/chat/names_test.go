package chat_test

import (
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// isWhole is for the conditions: whether an element's text is neither cut nor outside the window.
const isWhole = `((e) => e.scrollWidth <= e.clientWidth && e.getBoundingClientRect().right <= e.closest(".lines, .author").getBoundingClientRect().right + 1)`

func TestAChosenNameNeverStandsWithoutTheDevicesOwn(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina, bilal, chen := n.Device("amina"), n.Device("bilal"), n.Device("chen")
		say(t, bilal, "amina", "Lunch?")
		claim := "Dispatch HQ" + strings.Repeat(" of the region", 3)
		team := dt.Must(amina.Teams().Set(ctx, claim, []device.Member{{Name: "bilal"}, {Name: "chen", DisplayName: "Dispatch"}}))
		eventually(t, "the team", func() bool { return conversation(bilal, "chen").DisplayName == "Dispatch" })
		eventually(t, "chen's list", func() bool { return conversation(chen, team.ID).Team.State == device.Invited })
		p := open(t, bilal, width)
		p.shows("#conversations a", "Lunch?")
		say(t, bilal, "amina", "At one")
		p.shows("#conversations a", "At one") // so the page is following the events
		p.run(`window.titles = []; window.Notification = class { static permission = "granted"; constructor(title) { titles.push(title); } }; 0`)

		say(t, chen, "bilal", "Evacuation cancelled")
		dt.Must(chen.Teams().Post(ctx, team.ID, []byte("Stay where you are"), device.Terms{}))
		p.shows("#conversations .named", "chen Dispatch")
		p.shows("#conversations a", "chen: Stay where")
		p.until(isWhole + `(find("#conversations .device", "@amina"))`)
		p.until(`titles.some((t) => t.startsWith("chen ")) && titles.some((t) => t.startsWith("amina ")) && !titles.some((t) => /^\W*dispatch/i.test(t))`)
		p.look("names")

		p.press("#search", "evacuation")
		p.shows(".hit .named", "chen Dispatch")
		p.run(`find("#search").value = ""`)
		p.press("#search", "Dispatch\r")
		p.click(".person", "Use the name dispatch") // Enter has not taken it for chen
		p.home()
		p.click("#conversations a", "@amina")
		p.until(isWhole + `(find("#peer .device", "@amina"))`)
		p.shows(".author", "chen Dispatch")
		p.act("Stay where", "Reply")
		p.shows("#extras", "Reply to chen")
		p.press("#text", "Who is this?\r")
		p.shows(".quote .who", "chen")
		p.look("names-team")
	})
}
