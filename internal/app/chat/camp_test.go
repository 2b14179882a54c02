package chat_test

import (
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestACampIsStartedJoinedUsedAndLeftOnThePage(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal := n.Member("amina"), n.Member("bilal")
		say(t, amina, "bilal", "Storm coming")
		say(t, bilal, "amina", "Understood")
		chen := n.Device("chen")
		say(t, amina, "chen", "Arrived")
		dt.Next(t, chen, 0)
		dt.Next(t, amina, 0)
		dt.Next(t, bilal, 0)
		n.StopRelays()

		hers, his := open(t, amina, width), open(t, bilal, width)
		for _, p := range []*page{hers, his} {
			p.click("nav button", "Settings")
			p.choose("Join or start a camp")
		}
		hers.choose("Start a camp")
		hers.until(`find("#camp-qr").naturalWidth > 100`)
		code := dt.Must(amina.Camp().Code())
		hers.shows("#camp-code", code)
		hers.look("camp-code")
		hers.click("dialog button", "Close")

		his.choose("Join a camp")
		his.press("#camp-line", strings.ToLower(code[:len(code)-4])+"\r")
		his.shows(".problem", "mistyped or missing")
		his.press("#camp-line", code[len(code)-4:]+"\r")
		his.shows("#toast", "in the camp")
		his.shows("#link", "Camp: 0 nearby")
		his.write("amina", "Water at tent 4")
		his.shows(".reason", "its recipient is not nearby")

		dt.Introduce(amina, bilal)
		hers.shows("#link", "Camp: 1 nearby")
		his.until(`find("li", "Water at tent 4").querySelector(".tick.delivered")`)
		hers.talkTo("bilal")
		hers.until(`find("#scroll li", "Water at tent 4").textContent.includes("From nearby. Sender not yet confirmed by relays")`)
		hers.until(`!find("#scroll li", "Understood").textContent.includes("nearby")`)
		hers.look("camp-mail")

		dt.Check(bilal.Camp().SetCourier(true))
		dt.Introduce(amina, bilal)
		hers.write("chen", "We need tarpaulins")
		hers.shows(".reason", "With a courier since")
		hers.until(`find("#scroll li", "tarpaulins").querySelector(".tick.queued")`)
		hers.lacks(".stuck button", "Cancel")
		hers.look("camp-courier")

		his.home()
		his.click("nav button", "Settings")
		his.choose("Show the camp's code")
		his.choose("Leave the camp")
		his.click("dialog .danger", "Leave the camp")
		his.shows("#link", "Not connected")
		if _, err := bilal.Camp().Code(); err != device.ErrNoCamp {
			t.Errorf("after leaving: %v", err)
		}
	})
}
