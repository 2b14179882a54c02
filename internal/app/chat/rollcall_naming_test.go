package chat_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func answer(t *testing.T, d *device.Device, id string, state device.PersonState, text string) {
	dt.Must(d.RollCalls().Answer(dt.Context(t), id, device.Answer{State: state, Text: text}))
	dt.Check(d.RollCalls().Wait(dt.Context(t), id, device.Delivered))
}

func end(t *testing.T, caller *device.Device, id, text string) {
	dt.Must(caller.RollCalls().Close(dt.Context(t), id, text))
	dt.Check(caller.RollCalls().Wait(dt.Context(t), id, device.Delivered))
}

// beside waits until the first such element with one text has another too.
func (p *page) beside(selector, text, other string) {
	p.t.Helper()
	p.until(`find(%s, %s).textContent.replace(/[\u2068\u2069]/g, "").includes(%s)`, selector, text, other)
}

func TestAClosingTextAnAnswerAndEachFormNameTheirRollCall(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		drill := ask(t, bilal, device.Question{Text: "Fire drill"})
		flood := ask(t, bilal, device.Question{Text: "Evacuate now"})
		end(t, bilal, drill, "All clear, you can go back")
		p.beside("#messages li", "All clear", "End of the roll call “Fire drill”")
		p.beside("#messages li", "All clear", drill[:4])
		p.shows(".question .origin", flood[:4])
		p.look("rollcall-closing-text")
		p.home()
		p.beside("#conversations a", "All clear", "Fire drill")

		p.click(".question button", "I need help")
		p.beside("dialog form .subject", "Evacuate now", "bilal")
		p.look("rollcall-help-form")

		caller := open(t, bilal, p.width)
		caller.talkTo("amina")
		caller.beside("#messages li", "HELP", "Answer to the roll call “Evacuate now”")
		caller.click("#rollcalls .row", "Evacuate now")
		caller.choose("Remind")
		caller.beside("dialog form .subject", "Evacuate now", flood[:4])

		dt.Check(amina.RollCalls().Delete(dt.Context(t), drill))
		p.talkTo("bilal")
		p.shows("#messages li", "has been deleted here")
		p.beside("#messages li", "All clear", "Fire drill")
	})
}

func TestAnOrderThatIsOverSaysSoWhereverItIsRead(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		id := ask(t, bilal, device.Question{Text: "Drive to the depot"})
		p.click(".question button", "I am safe")
		p.act("Drive to", "Reply")
		p.press("#text", "On my way\r")
		p.shows(".quote", "Drive to")
		p.click("#rollcalls .row", "Drive to")
		p.shows("dialog .question", "Drive to")
		searching, _ := p.another("")
		searching.press("#search", "depot")
		searching.shows(".hit", "depot")

		end(t, bilal, id, "")
		p.shows("dialog .question .ended", "is closed")
		p.click("dialog header button", "Close")
		p.shows(".quote .ended", "is closed")
		p.look("rollcall-quoted")
		searching.shows(".hit .ended", "is closed")
		searching.look("rollcall-found")

		ask(t, bilal, device.Question{Text: "Stay indoors", ValidFor: time.Second})
		caller := open(t, bilal, p.width)
		caller.talkTo("amina")
		caller.beside("#messages .mine", "Drive to", "is closed")
		caller.beside("#messages .mine", "Stay indoors", "has expired")
	})
}

func TestASearchHitNamesItsAuthor(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, amina, bilal *device.Device, p *page) {
		ctx := dt.Context(t)
		dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal", DisplayName: "Bilal Said"}}))
		eventually(t, "the team", func() bool { _, err := bilal.Teams().Accept(ctx, "north@amina"); return err == nil })
		dt.Must(bilal.Teams().Post(ctx, "north@amina", []byte("Headquarters: take the east road"), device.Terms{}))
		say(t, bilal, "amina", "The road is open")
		dt.Next(t, amina, 1)
		p.run(`const real = fetch;
			window.fetch = async (url, init) => {
				const got = await real(url, init);
				return /search|contacts/.test(url) ? new Response((await got.text()).replaceAll('"display_name":"Bilal Said"', '$&,"desk_name":"Bilal Said"')) : got;
			}`)
		p.home()
		p.press("#search", "road")
		p.beside(".hit", "east road", "bilal [Bilal Said]")
		p.beside(".hit", "is open", "bilal [Bilal Said]")
		p.look("search-authors")
		p.run(`find("#search").value = ""`)
		p.press("#search", "bil")
		p.shows(".person", "[Bilal Said]")
	})
}

func TestOnlyTheDesksNameComesBeforeADrawnOne(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, amina, _ *device.Device, p *page) {
		const named, other = "k54b9-j2v647", "z00b9-j2v648"
		dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: named, DisplayName: "Ali Hassan"}, {Name: other, DisplayName: "Ali Hassan ✓"}}))
		p.run(`const real = fetch;
			window.fetch = async (url, init) => {
				const got = await real(url, init);
				return /contacts/.test(url) ? new Response((await got.text()).replaceAll('"display_name":"Ali Hassan"', '$&,"desk_name":"Ali Hassan"')) : got;
			}`)
		p.home()
		p.press("#search", "ali")
		p.shows(".person .named:has(.icon-seal) > :first-child", "Ali Hassan")
		p.shows(".person .named:has(.icon-seal) > :last-child", named)
		p.shows(".person .named:not(:has(.icon-seal)) > :first-child", other)
		p.look("drawn-names")
	})
}

func TestSomeoneWhoJoinsATeamDuringItsRollCallIsMissedAndThenAsked(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, amina, bilal *device.Device, p *page) {
		chen := n.Device("chen")
		dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
		id := ask(t, amina, device.Question{Text: "Flood", Team: "north"})
		answer(t, bilal, id, device.Safe, "")
		dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
		p.click("#rollcalls .row", "Not asked: 1")
		p.shows("dialog .reason", "not asked: chen")
		p.shows(".respondent .checked", "checked")
		p.look("rollcall-newcomer")
		p.choose("Remind")
		p.click("dialog form .solid", "")
		p.shows(".respondent", "chen")
		p.lacks("dialog .reason", "not asked")
		wantTexts(t, chen, "Flood")
	})
}

func TestACallForHelpOutlastsItsRollCallUntilItIsPutAway(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		id := ask(t, bilal, device.Question{Text: "Flood"})
		end(t, bilal, id, "")
		caller := open(t, bilal, p.width)
		for range 2 { // the next call for help brings it back
			answer(t, amina, id, device.Help, "")
			p.beside("#rollcalls .row", "is closed", "bilal has your answer")
			p.look("rollcall-help-after-the-end")
			for _, end := range []*page{p, caller} {
				end.click("#rollcalls .row:has(.help)", "Flood")
				end.choose("Put away")
				end.lacks("dialog, #rollcalls .row", "")
			}
			if !dt.Must(amina.RollCalls().Find(id)).PutAway || !dt.Must(bilal.RollCalls().Find(id)).PutAway {
				t.Error("only the pages know that it is put away")
			}
			answer(t, amina, id, device.Safe, "")
		}
		if rows := dt.Must(bilal.RollCalls().People(id, device.Selection{})); len(rows[0].Answers) != 4 {
			t.Errorf("the record is %+v", rows)
		}
	})
}

func TestClosingNamesWhomItLeavesAndStopsAtANewCallForHelp(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, amina, bilal *device.Device, p *page) {
		n.Absent("chen")
		id := dt.Must(amina.RollCalls().Start(dt.Context(t), device.Question{Text: "Flood", To: []string{"bilal", "chen"}})).ID
		awaitCount(t, amina, id, device.Reached)
		p.click("#rollcalls .row", "Flood")
		p.choose("Close the roll call")
		p.shows("dialog form .reason", "not been reached: 1")
		answer(t, bilal, id, device.Help, "")
		p.press("#roll-closing", "Stand down\r")
		p.shows("dialog .problem", "has just called for help")
		p.shows("dialog form .reason", "still need help: 1")
		p.look("rollcall-closing")
		if phase := dt.Must(amina.RollCalls().Find(id)).Phase; phase != device.RollCallOpen {
			t.Fatalf("it is %v", phase)
		}
		p.click("dialog form .solid", "")
		p.shows("dialog .ended", "Stand down")
	})
}

func TestAQuestionThatIsTooLongSaysHowMuchWouldFit(t *testing.T) {
	_, amina, _, p := pair(t)
	dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
	p.click("nav header button", "Roll calls")
	p.choose("Start a roll call")
	p.until(`find("#roll-text").value = %s`, strings.Repeat("ن", 1200))
	p.click("dialog form .solid", "")
	p.shows("dialog .problem", "The text is too long. Only 1000 of its characters would fit.")
}

func TestOnlyARealAnswerHasItsFirstWordTranslated(t *testing.T) {
	_, amina, bilal, p := pair(t)
	answer(t, amina, ask(t, bilal, device.Question{Text: "Flood"}), device.Help, "two injured")
	say(t, amina, "bilal", "HELP: bring water")
	p.speak("ar")
	p.talkTo("bilal")
	p.shows(".mine .body", "نجدة: two injured")
	p.shows(".mine .body", "HELP: bring water")
}
