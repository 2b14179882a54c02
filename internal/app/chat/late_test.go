package chat_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// seekPosition touches "Use my position". The browser answers at the page's fix() or noFix().
func (p *page) seekPosition() {
	p.t.Helper()
	p.run(`navigator.geolocation.getCurrentPosition = (found, failed) => {
		window.fix = () => found({coords: {latitude: 33.5138, longitude: 36.2765, accuracy: 20}});
		window.noFix = failed;
	}`)
	p.click("dialog form button", "Use my position")
	p.shows("dialog .hint", "Finding your position")
}

func (p *page) callForHelpBeforeTheFix(text string) {
	p.t.Helper()
	p.click(".question button", "I need help")
	p.press("#help-note", text)
	p.seekPosition()
	p.click("dialog form .solid", "")
	p.shows("#toast", "Your position follows")
	p.until(warnsBeforeClosing)
}

func TestASlowPositionFollowsACallForHelp(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		id := ask(t, bilal, device.Question{Text: "Flood"})
		p.callForHelpBeforeTheFix("Two injured")
		p.run(`fix()`)
		eventually(t, "her position", func() bool {
			last := dt.Must(bilal.RollCalls().People(id, device.Selection{}))[0].Answer
			return last != nil && last.Location != nil && last.Location.Latitude == 33.5138 && last.Text == "Two injured"
		})

		ask(t, bilal, device.Question{Text: "Fire"})
		p.callForHelpBeforeTheFix("Trapped")
		p.run(`noFix()`)
		p.shows("#toast", "has not been sent")

		id = ask(t, bilal, device.Question{Text: "Storm"})
		p.callForHelpBeforeTheFix("The roof is gone")
		answer(t, amina, id, device.Safe, "")
		p.run(`fix()`)
		p.until("!" + warnsBeforeClosing)
		if answers := dt.Must(amina.RollCalls().Find(id)).Answers; answers[len(answers)-1].State != device.Safe {
			t.Errorf("the position has undone her safety: %+v", answers)
		}
	})
}

func TestASlowPositionIsWaitedForAndReplacesNothingTypedSince(t *testing.T) {
	_, _, _, p := pair(t)
	p.click("#compose button", "Attach")
	p.choose("Location")
	p.seekPosition()
	p.click("dialog form .solid", "")
	p.run(`fix()`)
	p.shows("#extras", "33.5138")

	p.click("#compose button", "Attach")
	p.choose("Location")
	p.seekPosition()
	p.press("#place", "9.03, 38.74")
	p.run(`fix()`)
	p.click("dialog form .solid", "")
	p.shows("#extras", "9.03000")
}

func TestALateMicrophoneThrowsAwayNoForm(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.run(`const real = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
		navigator.mediaDevices.getUserMedia = async (wanted) => {
			await new Promise((go) => (window.allow = go));
			return (window.microphone = await real(wanted));
		}`)
	p.click("#compose button", "Attach")
	p.choose("Voice note")
	ask(t, bilal, device.Question{Text: "Flood"})
	p.click(".question button", "I need help")
	p.press("#help-note", "Two injured")
	p.run(`allow()`)
	p.until(`window.microphone && !microphone.active`)
	p.until(`find("#help-note").value === "Two injured"`)
}

func TestAFormThatWasClosedStillTellsOfItsFailure(t *testing.T) {
	_, amina, _, p := pair(t)
	id := ask(t, amina, device.Question{Text: "Flood", To: []string{"bilal"}})
	p.click("#rollcalls .row", "Flood")
	p.choose("Remind")
	p.hold("/remind")
	p.click("dialog form .solid", "")
	p.click("dialog header button", "Close")
	end(t, amina, id, "")
	p.release()
	p.shows("#toast", "closed or has expired")
}

func TestSavingATeamDoesNotPassAStaffListThatIsStillBeingRead(t *testing.T) {
	_, amina, _, p := pair(t)
	dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
	p.talkTo("north@amina")
	p.click("#peer", "")
	p.choose("Change members")
	p.hold("/preview")
	p.shows(".member", "bilal")
	p.upload("staff-list", "staff.csv", []byte("device,team\nchen,north\n"))
	p.click("dialog form .solid", "")
	p.release()
	p.shows("dialog .problem", "only now been read")
	p.shows(".member", "chen")
}

// Such a row is laid out only once it is in view, which changes nothing in the document.
func TestATouchReachesARowOfALongList(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, _ *device.Device, p *page) {
		dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}, {Name: "chen"}, {Name: "dara"}}))
		for i := range 4 {
			end(t, amina, ask(t, amina, device.Question{Text: fmt.Sprint("Drill ", i), To: []string{"bilal"}}), "")
		}
		p.run(`const real = setInterval(() => {}); for (let id = 0; id <= real; id++) clearInterval(id)`) // a tick would redraw the page
		p.talkTo("north@amina")
		for range 2 { // any other change of the page can hide the fault
			p.click("#peer", "")
			p.touch(`((e) => (e.scrollIntoView({block: "nearest"}), e))(find(".choices button", "Change members"))`)
			p.touch(`find(".member", "chen").querySelector("button")`)
			p.shows("#dropped", "chen")
			p.click("dialog header button", "Close")
		}

		p.home()
		p.click("nav header button", "Roll calls")
		p.touch(`find("dialog button", "Start a roll call")`)
		p.shows("#roll-text", "")
	})
}
