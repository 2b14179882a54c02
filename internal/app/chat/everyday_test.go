package chat_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func (p *page) attachPlace(typed string) {
	p.t.Helper()
	p.click("#compose button", "Attach")
	p.choose("Location")
	p.press("#place", typed+"\r")
	p.shows("#extras", "33.51380")
	p.lacks("dialog", "")
}

func TestAnEditedMessageKeepsItsTimer(t *testing.T) {
	_, amina, bilal, p := pair(t)
	dt.Check(amina.Unsent().Keep(dt.Context(t), "bilal", device.UnsentMessage{Text: "Gate code", Terms: device.Terms{Key: "k", ExpiresIn: time.Hour}}))
	p.onUnsent("Gate code", "Edit")
	p.shows("#extras", "1 hour")
	p.click("#send", "")
	if got := dt.Next(t, bilal, 0); got.Expires.IsZero() {
		t.Error("it never disappears")
	}
}

func TestAPlaceThatIsAttachedAgainCompletesItsDraftAndIsQuotedAsOne(t *testing.T) {
	_, amina, _, p := pair(t)
	p.attachPlace("33.5138 36.2765")
	eventually(t, "the draft", func() bool { return conversation(amina, "bilal").Draft.Unkept == 1 })
	p.reload()
	p.shows("#extras", "not in this tab")
	p.attachPlace("33.5138 N, 36.2765 E")
	p.lacks("#extras", "not in this tab")
	p.click("#send", "")
	p.click("#messages .meta .round", "")
	p.choose("Reply")
	p.press("#text", "Meet here\r")
	p.shows(".quote .last", "Location")
}

func TestAnotherTabsSendLeavesThisTabsFile(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.upload("files", "map.pdf", []byte("the route"))
	p.shows("#extras", "map.pdf")
	p.typeAtOnce("Two trucks")
	draftOf(t, amina, "Two trucks")
	other, _ := p.another("#bilal")
	other.click("#extras .chip button", "")
	other.click("#send", "")
	wantTexts(t, bilal, "Two trucks")
	p.draftIs("")
	p.shows("#extras", "map.pdf")
}

func TestADraftWhoseWritesFailIsNotLeftUnaskedAndIsSavedLater(t *testing.T) {
	_, amina, _, p := pair(t)
	p.run(`const real = fetch; let writes = 0; window.mend = () => (window.fetch = real);
		window.fetch = async (url, init) => {
			if (init?.method !== "PUT") return real(url, init);
			if (writes++ === 0) await real(url, init);
			throw new TypeError("lost");
		}`)
	p.typeAtOnce("Do ")
	draftOf(t, amina, "Do ")
	p.typeAtOnce("Do not cross")
	p.until(warnsBeforeClosing)
	p.run(`mend(); 0`)
	draftOf(t, amina, "Do not cross")
}

func TestAPlaceInWordsHoldsBackNoCallForHelp(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, _, bilal *device.Device, p *page) {
		p.speak("ar")
		ask(t, bilal, device.Question{Text: "Flood"})
		p.click(".question .danger", "")
		p.press("#help-note", "two injured")
		p.press("#place", "behind the school\r")
		wantTexts(t, bilal, "HELP", "HELP: two injured\nbehind the school")
		caller := open(t, bilal, p.width)
		caller.speak("ar")
		caller.shows("#conversations", "نجدة: two injured")
	})
}

func TestTheLanguageOutlastsARestart(t *testing.T) {
	_, amina, _, p := pair(t)
	p.click("nav button", "Settings")
	p.run(`const select = find("#language"); select.value = "ar"; select.dispatchEvent(new Event("change"))`)
	p.until(`document.dir === "rtl"`)
	p.serve(amina)
	p.until(`document.dir === "rtl"`)
}

func TestSearchFindsWhatPeopleTypeAndShowsTheHit(t *testing.T) {
	_, _, bilal, p := pair(t)
	say(t, bilal, "amina", strings.Repeat("road ", 500)+"gate ٤٤٧١")
	p.shows(".body button", "Read more")
	p.press("#search", "4471")
	p.shows("#results .hint", "exact name of their device")
	p.click(".hit", "")
	p.shows(".body", "٤٤٧١")
}

func TestATableFindsDisplayNamesAndSaysWhatItHasDone(t *testing.T) {
	_, amina, _, p := pair(t)
	dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal", DisplayName: "Dr Haddad"}}))
	dt.Must(amina.RollCalls().Start(dt.Context(t), device.Question{Text: "Flood", Team: "north"}))
	p.click("#rollcalls .row", "Flood")
	p.choose("Remind")
	p.click("dialog form .solid", "")
	p.shows("dialog [role=status]", "reminder is stored")
	p.press("#roll-match", "zz")
	p.shows(".people", "Nobody")
	p.run(`find("#roll-match").value = "hadda"`)
	p.press("#roll-match", "d")
	p.shows(".respondent", "bilal")
}

func TestSomeoneWhoCannotPostIsOfferedNoReplyOrRollCall(t *testing.T) {
	_, amina, bilal, p := pair(t)
	say(t, amina, "bilal", "Hello") // so she takes his teams unasked
	manager := open(t, bilal, laptop)
	manager.run(`fetch("v1/teams/news", {method: "PUT", body: JSON.stringify({members: [{name: "amina"}], announcements: true})}); 0`)
	manager.shows("#conversations", "news")
	manager.write("news@bilal", "Curfew at six")
	p.talkTo("news@bilal")
	p.shows(".notice", "Only this team's managers")
	p.clickOn(`find(".body", "Curfew").closest("li").querySelector(".meta .round")`)
	p.until(`find("dialog button", "Copy") && !find("dialog button", "Reply")`)
	p.click("dialog button", "Close")
	p.click("nav button", "Roll calls")
	p.choose("Start a roll call")
	p.shows("#toast", "in which you can post")

	manager.run(`const real = fetch;
		window.fetch = async (url, init) => (url === "v1/contacts" ? new Response('{"name":"amina","desk_name":"Amina Yusuf"}\n') : real(url, init))`)
	manager.click("#messages button.tick", "")
	manager.shows("dialog .recipients", "[Amina Yusuf]")
}

func TestFilesPastTheLimitsAreRefusedBeforeTheSend(t *testing.T) {
	_, _, bilal, p := pair(t)
	drop := func(count, size int) {
		p.run(`const dataTransfer = new DataTransfer();
			for (let i = 0; i < %s; i++) dataTransfer.items.add(new File([new Uint8Array(%s)], "map.pdf"));
			find("section").dispatchEvent(new DragEvent("drop", {dataTransfer}))`, count, size)
	}
	p.run(`window.said = ""; new MutationObserver(() => (said += find("#toast")?.textContent)).observe(find("main"), {childList: true})`)
	drop(1, device.MaxAttachment+1)
	p.until(`said.includes("Nothing was attached") && !find("#extras .chip")`)
	drop(1, device.MaxAttachment)
	drop(device.MaxAttachments-1, 1)
	p.until(`!said.includes("Remove some")`)
	drop(1, 1)
	p.run(`find("#send").click()`)
	p.until(`said.includes("Remove some") && find("#extras").children.length === %s`, device.MaxAttachments+1)

	// Once the files are stored as a draft, the row shows that in place of the last message.
	say(t, bilal, "amina", "Hello")
	p.shows("section", "Hello")
	p.shows("#conversations a", "Draft")
	p.until(`!find("#conversations a", "bilal").focus()`)
	p.click("#conversations a", "bilal")
	p.until(`document.activeElement.id === "text"`)
}

func TestCopyingACampsCodeGivesASign(t *testing.T) {
	t.Parallel()
	amina := dt.Start(t, 1).Member("amina")
	dt.Camp(t, amina)
	p := open(t, amina, phone)
	p.run(`navigator.clipboard.writeText = async () => {}; 0`)
	p.click("nav button", "Settings")
	p.choose("Show the camp's code")
	p.choose("Copy")
	p.shows("dialog button", "Copied")
}

func TestAMistypedMemberIsPointedOut(t *testing.T) {
	_, _, _, p := pair(t)
	p.shows("#link", "Connected")
	p.click("nav button", "New team")
	p.press("dialog .picker", "bilall\r")
	p.shows("#mistyped", "No device is enrolled as bilall")
}

func TestAFirstMessagesFileStaysWhenAnotherTabEmptiesItsDraft(t *testing.T) {
	_, amina, _, p := pair(t)
	p.upload("files", "map.pdf", []byte("the route"))
	p.shows("#extras", "map.pdf")
	p.typeAtOnce("Two trucks")
	draftOf(t, amina, "Two trucks")
	other, _ := p.another("#bilal")
	other.shows("#extras", "not in this tab")
	other.run(`find("#text").value = ""; find("#extras .chip button").click()`)
	p.draftIs("")
	p.run(`if (!find("#extras", "map.pdf")) throw new Error("the file is gone")`)
}
