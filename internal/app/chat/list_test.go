package chat_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestEnterLeavesTheResultsOfASearch(t *testing.T) {
	_, _, bilal, p := pair(t)
	say(t, bilal, "amina", "The bridge is down")
	p.shows(".body", "The bridge")
	p.run(`const real = fetch;
		window.fetch = async (url, init) => { window.open_calls++; try { const a = await real(url, init); await a.clone().text(); return a; } finally { setTimeout(() => window.open_calls--, 50); } };
		window.open_calls = 0`)
	p.press("#search", "bridge")
	p.shows(".hit", "The bridge")
	p.press("#search", "\r")
	p.until(`window.open_calls === 0`)
	p.until(`find("#peer", "bilal") && find(".hit", "The bridge")`)

	p.run(`find("#search").value = ""`)
	p.press("#search", "chen\r") // which finds nothing else
	p.shows("#peer", "chen")
}

func TestHitsShowTheirWordsInWholeCharacters(t *testing.T) {
	_, _, bilal, p := pair(t)
	say(t, bilal, "amina", "🚚"+strings.Repeat("x", 14)+" ferry "+strings.Repeat("y", 193)+"🚚")
	say(t, bilal, "amina", strings.Repeat("All is quiet. ", 900)+"The ferry has sunk.")
	p.shows("#conversations a", "All is quiet")
	p.press("#search", "ferry")
	p.shows(".hit", "The ferry has sunk")
	p.until(`find(".hit", "xxx").textContent.isWellFormed()`)
}

func TestShowMoreGoesWithTheLastHit(t *testing.T) {
	_, amina, bilal, p := pair(t)
	notes(bilal, "amina", 31)
	last := dt.Next(t, amina, 30)
	p.press("#search", "note")
	p.shows("#results button", "Show more")
	dt.Check(amina.DeleteThrough(dt.Context(t), last.Pos))
	p.lacks("#results button", "Show more")
}

func TestADraftOfOnlyAFileIsMarked(t *testing.T) {
	_, _, _, p := pair(t)
	p.upload("files", "map.pdf", []byte("the route"))
	p.shows("#conversations a", "Draft: Attachment")
}

func TestARemovedMemberIsToldSoAndCanEraseTheDraft(t *testing.T) {
	n, amina, bilal, p := pair(t)
	n.Absent("chen")
	ctx := dt.Context(t)
	dt.Must(bilal.Teams().Set(ctx, "north", []device.Member{{Name: "amina"}, {Name: "chen"}}))
	dt.Must(bilal.Teams().Post(ctx, "north", []byte("Welcome"), device.Terms{}))
	p.click("#conversations a", "Welcome")
	p.shows("#peer", "3 members")
	p.press("#text", "Half a thought")
	p.shows("#conversations a", "Draft")
	dt.Must(bilal.Teams().Set(ctx, "north", []device.Member{{Name: "chen"}}))
	p.shows("#peer", "You are not in this team")
	p.shows(".notice", "Half a thought")
	p.look("removed")
	p.click(".notice button", "Delete the draft")
	p.choose("Delete the draft")
	eventually(t, "no draft", func() bool { return conversation(amina, "north@bilal").Draft.Empty() })
}

func TestTheTickStaysBesideTheUnreadCount(t *testing.T) {
	n, amina, _, p := pair(t)
	say(t, n.Device("chen"), "amina", "Ready?")
	dt.Next(t, amina, 0)
	say(t, amina, "chen", "Yes")
	p.run(`document.dir = "rtl"`)
	p.until(`find(".line .tick").getBoundingClientRect().left - find(".line .unread").getBoundingClientRect().right < 10`)
}

func TestTimesFollowTheMachineToAnotherZone(t *testing.T) {
	_, amina, bilal, p := pair(t)
	say(t, bilal, "amina", "Safe flight")
	sent := dt.Next(t, amina, 0).Sent
	for _, hours := range []int{3, 8} {
		dt.Must(chromedp.Call(p.tab, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: fmt.Sprint("Etc/GMT-", hours)}))
		shown := sent.In(time.FixedZone("", hours*3600)).Format("3:04")
		p.until(`find("#messages time").textContent.startsWith(%s)`, shown)
	}
}

func TestAnUnsentMessageHidesNoUnreadOne(t *testing.T) {
	n, amina, _, p := pair(t)
	say(t, n.Device("chen"), "amina", "HELP")
	dt.Check(amina.Unsent().Keep(dt.Context(t), "chen", device.UnsentMessage{Text: "All well?", Terms: device.Terms{Key: "k"}}))
	p.until(`find("#conversations a", "HELP").textContent.includes("Not sent")`)
}
