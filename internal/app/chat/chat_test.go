package chat_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAConversation(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilalDir := n.Device("amina"), n.Folder("bilal")
		p := open(t, amina, width)

		p.write("bilal", "Is the road north open?")
		p.shows("#messages .tick", "Saved")
		bilal := dt.Open(t, bilalDir, device.Options{})
		p.shows("#messages .tick", "Delivered")
		say(t, amina, "bilal", "Sent by a script")
		p.shows(".mine .body", "Sent by a script")

		const markup = `<img src=x onerror="document.title='broken'"> stays text`
		say(t, bilal, "amina", markup)
		p.shows(".body", markup)
		p.until(`!document.querySelector("#messages img")`)
		p.act(markup, "Delete")
		p.choose("Delete")
		p.lacks("#messages", "stays text")
		if left := dt.Must(amina.Inbox(0, 9)); len(left) > 0 {
			t.Errorf("the inbox still has %+v", left)
		}

		// Each line runs in its own direction: the mark that ends the Arabic one is at its left.
		say(t, bilal, "amina", "The road is open, as far as the bridge!\nالطريق مفتوح!")
		p.until(`((text) => {
			const x = (at) => { const r = new Range(); r.setStart(text, at); r.setEnd(text, at + 1); return r.getBoundingClientRect().x; };
			const end = text.data.indexOf("\n");
			return x(end - 1) > x(end - 2) && x(text.length - 1) < x(text.length - 2);
		})(find(".body p", "الطريق").firstChild)`)

		p.act("as far as", "Reply")
		p.shows("#extras", "Reply to bilal")
		p.press("#text", "Thank you\r")
		p.shows(".mine .quote", "The road is open")
		if got, want := dt.Next(t, bilal, 2), dt.Next(t, amina, 0); got.ReplyTo != want.ID {
			t.Errorf("the reply answers %q, not %q", got.ReplyTo, want.ID)
		}

		p.click("#compose button", "Attach")
		p.choose("Location")
		p.press("#place", "north of town\r")
		p.shows("dialog .problem", "is not a location")
		p.run(`find("#place").value = ""`)
		p.press("#place", "33.5138, 36.2765, 20\r")
		p.shows("#extras", "33.5138")
		p.click("#send", "")
		p.shows(".mine .location", "33.51380, 36.27650")
		if got := dt.Next(t, bilal, 3).Location; got == nil || got.Accuracy != 20 {
			t.Errorf("the location arrived as %+v", got)
		}
		p.look("conversation")

		say(t, bilal, "amina", "GIF89a is a kind of file. "+strings.Repeat("So the report goes on. ", 1000)+"The end.")
		p.shows(".body", "GIF89a is a kind")
		p.click(".body button", "Read more")
		p.shows(".body", "The end.")
		p.until(`performance.getEntriesByType("resource").every((r) => r.name.startsWith(location.origin))`)
	})
}

func TestAStuckMessageSaysWhyAndCanBeCancelledOrReaddressed(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		p := open(t, amina, width)

		say(t, amina, "bilaal", "Never mind") // the page itself would refuse that name, unless it had no link
		p.talkTo("bilaal")
		p.shows(".reason", "no device is enrolled")
		p.click(".stuck button", "Cancel")
		p.shows("#messages .tick", "Cancelled")
		say(t, amina, "bilaal", "Bring water")
		p.shows(".reason", "no device is enrolled")
		p.look("stuck")
		p.click(".stuck button", "Send to someone else")
		p.press(".picker", "bilal")
		p.click("dialog .person", "Use the name bilal")
		p.shows("#messages .tick", "Delivered")
		if got := dt.Next(t, bilal, 0); string(got.Body) != "Bring water" {
			t.Errorf("bilal has %q", got.Body)
		}
		if first := dt.Must(amina.Outgoing(2)); first.State != device.Cancelled {
			t.Errorf("the first copy is %v", first.State)
		}
	})
}

func TestAMistypedNameIsRefusedAndNothingWaitsForIt(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		p.write("bilaal", "Bring water")
		p.shows(".unsent .refused", "no device is enrolled")
		p.look("mistyped")
		if last := conversation(amina, "bilaal").Last; last.Order != 0 {
			t.Errorf("the outbox has %+v", last)
		}
		p.onUnsent("Bring water", "Send to someone else")
		p.press(".picker", "bilal\r")
		wantTexts(t, bilal, "Bring water")
		p.shows("#messages .tick", "Delivered")
		p.home()
		p.lacks("#conversations", "not sent")
	})
}

func TestUnreadMarksAndDraftsOutlastARestart(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		dir, bilal, chen := n.Folder("amina"), n.Device("bilal"), n.Device("chen")
		amina := dt.Open(t, dir, device.Options{})
		say(t, bilal, "amina", "Came while the page was closed")
		dt.Next(t, amina, 0)
		p := open(t, amina, width)
		p.shows("#conversations .unread", "1")
		p.click("#conversations a", "bilal")
		p.shows(".divider", "1 unread")
		p.until(`document.title === "Driftwood"`)

		p.run(`window.Notification = class { static permission = "granted"; constructor(...all) { window.notified = JSON.stringify(all); } }`)
		p.press("#text", "Half a thought")
		say(t, chen, "amina", "Two trucks leave at six")
		p.shows("#back .unread, #conversations .unread", "1")
		p.until(`/chen.*1 unread/.test(window.notified) && !/trucks/.test(window.notified)`)
		if width == phone {
			p.shows("#toast", "chen")
		}
		p.look("new-mail")
		eventually(t, "the draft on the device", func() bool { return conversation(amina, "bilal").Draft.Text == "Half a thought" })

		p.stop()
		p.shows("#banner", "has stopped")
		dt.Check(amina.Close())
		p.serve(dt.Open(t, dir, device.Options{}))
		p.until(`document.title === "(1) Driftwood" && find("#conversations a", "chen").querySelector(".unread")`)
		p.click("#conversations a", "Draft: Half a thought")
		p.until(`find("#text").value === "Half a thought"`)
		p.press("#text", ", finished")
		p.reload() // before the pause in the typing that saves it
		p.until(`find("#text").value === "Half a thought, finished"`)
		p.click("#send", "")
		if got := dt.Next(t, bilal, 0); string(got.Body) != "Half a thought, finished" {
			t.Errorf("bilal has %q", got.Body)
		}
		p.home()
		p.lacks("#conversations", "Draft")
	})
}

func TestEightTabsSendAndAgree(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	first := open(t, amina, phone)
	first.do(chromedp.Navigate("about:blank"))
	reader, closeReader := first.another("#bilal") // the first to open reads the events for all
	reader.shows("#messages", "No messages")
	var tabs []*page
	for range 7 {
		tab, _ := first.another("#bilal")
		tabs = append(tabs, tab)
	}
	for i, tab := range tabs {
		tab.run(`find("#text").value = %s; find("#send").click()`, fmt.Sprint("From tab ", i))
		dt.Next(t, bilal, uint64(i))
	}
	reader.shows(".body", "From tab 6")
	closeReader()

	tabs[0].until(`document.querySelectorAll("#messages .tick.delivered").length === 7`)
	tabs[0].act("From tab 3", "Delete")
	tabs[0].choose("Delete")
	tabs[1].press("#text", "A shared draft")
	say(t, bilal, "amina", "To all tabs")
	for _, tab := range tabs {
		tab.shows(".body", "To all tabs")
		tab.until(`document.querySelectorAll(".mine").length === 6 && !find(".body", "From tab 3") && find("#text").value === "A shared draft"`)
	}
}

func TestAMessageDisappears(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	p := open(t, amina, phone)
	p.talkTo("bilal")
	p.click("#peer", "")
	p.choose("Disappearing messages")
	p.choose("1 hour")
	p.shows("#extras", "Disappears 1 hour after")
	p.serve(amina) // on another port, so the browser has kept nothing
	p.talkTo("bilal")
	p.press("#text", "Gate code 4471\r")
	p.shows(".mine .timer", "Disappears")
	if got := dt.Next(t, bilal, 0); got.Expires.Sub(got.Received).Round(time.Minute) != time.Hour {
		t.Errorf("received at %v, it expires at %v", got.Received, got.Expires)
	}

	// The sender's copy lasts until it is delivered, so the page is sure to show it first.
	dir := n.Folder("chen")
	dt.Must(amina.SendWith(dt.Context(t), "chen", []byte("Brief"), device.Terms{ExpiresIn: time.Second}))
	p.talkTo("chen")
	p.shows(".body", "Brief")
	dt.Open(t, dir, device.Options{})
	p.shows("#messages", "No messages")
}

func TestAnExpiryErrorEndsWithAnImportedRoster(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.New(t, 1), dt.Context(t)
		amina := n.Device("amina")
		p := open(t, amina, width)
		p.write("bilal", "Anyone there?")
		p.shows(".reason", "no relay can be reached")
		p.shows("#banner", "may be cut off")
		n.StartRelays()
		n.Absent("bilal")
		amina.NetworkChanged()
		p.lacks("#banner", "")

		dt.Check(amina.ImportRoster(ctx, n.Renew(5*time.Hour+time.Minute).Bytes()))
		p.shows("#banner", "expires in 5 hours")
		dt.Check(amina.ImportRoster(ctx, n.Renew(-time.Minute).Bytes()))
		p.shows("#banner", "has expired")
		p.press("#text", "Still here\r")
		p.shows(".refused", "expired")
		p.reload()
		p.shows(".mine .body", "Still here")
		p.look("expired")

		p.click("#banner button", "Import a roster")
		p.upload("roster-file", "notes.txt", []byte("not a roster"))
		p.shows("dialog .problem", "roster")
		p.look("import")
		p.upload("roster-file", "newest.roster", n.Renew(7*24*time.Hour).Bytes())
		p.lacks("#banner", "")
		p.onUnsent("Still here", "Try again")
		p.until(`document.querySelectorAll("#messages .tick.saved").length === 2`)
	})
}

func TestASendIsStoredOnceThoughItsAnswerIsLostOrThePageReloads(t *testing.T) {
	t.Parallel()
	amina := dt.New(t, 1).Device("amina") // no relay answers
	p := open(t, amina, phone)
	p.run(`const real = fetch;
		window.sends = 0;
		window.fetch = async (url, init) => {
			const answer = await real(url, init);
			if (url.includes("/start?") && ++window.sends) throw new TypeError("lost");
			return answer;
		};`)
	p.write("bilal", "Take the bridge")
	p.shows(".mine .body", "Take the bridge")
	p.until("window.sends > 1")
	p.reload()
	p.shows("#messages .tick", "Queued")
	p.until(`document.querySelectorAll(".mine").length === 1 && find(".mine .body", "Take the bridge")`)
	if sent := dt.Must(amina.Outbox(0, 9)); len(sent) != 1 {
		t.Errorf("the outbox has %+v", sent)
	}
}

func TestANewKeyIsShownUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	say(t, bilal, "amina", "From the old phone")
	p := open(t, amina, phone)
	p.talkTo("bilal")
	p.shows(".body", "From the old phone")
	dt.Check(bilal.Close())

	bilal = replace(t, n, "bilal")
	say(t, bilal, "amina", "From the new phone")
	p.shows(".new-key", "another device")
	p.reload()
	p.shows(".notice", "bilal has a new key")
	p.look("new-key")
	p.click(".notice button", "Check the key")
	p.press("#key", dt.Must(amina.Status()).Key+"\r")
	p.shows("dialog .problem", "not the key")
	p.run(`find("#key").value = ""`)
	p.press("#key", dt.Must(bilal.Status()).Key+"\r")
	p.lacks(".notice", "")
	p.shows(".new-key", "another device")
}

func TestTheLockShutsOutEveryTab(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	dir, bilal := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(t, dir, device.Options{})
	say(t, bilal, "amina", "The safe house has moved")
	p := open(t, amina, phone)
	other, _ := p.another("#bilal")
	other.shows(".body", "safe house")
	p.until(`(window.asked ??= fetch("lock", {method: "POST"}).then((r) => window.answer = r.status)) && window.answer === 409`)

	const passphrase = "river stone lantern"
	p.click("nav button", "Settings")
	p.look("settings")
	p.choose("Set a passphrase")
	p.press("#next", passphrase)
	p.press("#again", passphrase+"\r")
	p.click("nav button", "Lock")
	dt.Check(device.CheckSecret(dir, device.Secret{Passphrase: passphrase}))
	for _, tab := range []*page{p, other} {
		tab.shows("#locked", "is locked")
		tab.lacks("body", "safe house")
	}
	answer := dt.Must(http.Get(p.url + "v1/inbox"))
	answer.Body.Close()
	if answer.StatusCode != http.StatusLocked {
		t.Errorf("the inbox answers %s", answer.Status)
	}
	say(t, bilal, "amina", "Came while it was locked")
	dt.Next(t, amina, 1)

	p.press("#passphrase", "river stone\r")
	p.shows(".problem", "not the passphrase")
	p.look("locked")
	p.press("#passphrase", passphrase+"\r")
	p.shows("#conversations", "Came while it was locked")
	other.shows("#conversations", "Came while it was locked")
}

// notes sends many numbered messages.
func notes(d *device.Device, name string, count int) {
	for i := range count {
		d.Queue(name, fmt.Append(nil, "note ", i, "."), "", func(device.Outgoing, error) {})
	}
}

func TestOldMessagesAreFoundBySearchAndByScrolling(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal, chen := n.Device("amina"), n.Device("bilal"), n.Device("chen")
		say(t, chen, "amina", "The Café by the bridge")
		dt.Next(t, amina, 0)
		notes(bilal, "amina", 600)
		dt.Next(t, amina, 600)
		p := open(t, amina, width)
		p.click("#conversations a", "chen")
		p.shows(".body", "by the bridge")

		// It opens at the first unread message, and marks only what has been on the screen.
		p.talkTo("bilal")
		p.shows(".divider", "600 unread")
		eventually(t, "a screenful read", func() bool { return conversation(amina, "bilal").Unread < 600 })
		if unread := conversation(amina, "bilal").Unread; unread < 550 {
			t.Errorf("only %d are unread", unread)
		}
		const unbroken = `[...document.querySelectorAll(".body")].map((e) => parseInt(e.textContent.slice(5))).every((n, i, all) => n === all[0] + i && i < 200)`
		scroll := func(by int, until string) {
			t.Helper()
			p.until(`(window.broken ||= !`+unbroken+`) || (find("#scroll").scrollBy(0, %s), find(".body", %s))`, by, until)
			p.until(`!window.broken`)
		}
		scroll(2000, "note 400.")
		p.click("#down", "")
		p.shows(".body", "note 599.")
		eventually(t, "all read", func() bool { return conversation(amina, "bilal").Unread == 0 })
		scroll(-2000, "note 250.")

		p.home()
		p.press("#search", "cafe BRIDGE")
		p.shows(".hit", "The Café")
		p.look("search")
		dt.Check(amina.Delete(dt.Context(t), 1))
		p.lacks(".hit", "")
		p.run(`find("#search").value = ""`)
		p.press("#search", "note 77.")
		p.click(".hit", "note 77.")
		p.until(`(({y}) => y > 0 && y < innerHeight)(find(".sought", "note 77.").getBoundingClientRect())`)
	})
}

func TestATeam(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina, bilal, chenDir := n.Device("amina"), n.Device("bilal"), n.Folder("chen")
		p := open(t, amina, width)
		p.click("nav button", "New team")
		p.press("#team-name", "فريق الشمال")
		p.upload("staff-list", "staff.csv", []byte("\ufeffname;display name\r\nbilal;بلال حداد\r\nchen;Chén Wěi\r\n"))
		p.shows(".member", "chen")
		p.click("dialog button", "Save")
		p.shows("#peer", "فريق الشمال")
		p.press("#text", "Meet at the depot at six\r")
		p.shows("#messages .tick", "Delivered to 1 of 2")
		p.click("#messages button.tick", "")
		p.until(`/Not reached yet/.test(find("dialog .row", "Chén Wěi").textContent) && /Delivered/.test(find("dialog .row", "بلال حداد").textContent)`)
		p.lacks("dialog", "Saved")
		p.until(`!find("dialog .row", "Chén Wěi").querySelector(".icon-saved, .icon-delivered") && !find("#messages .icon-saved")`)
		p.look("who-has-it")
		chen := dt.Open(t, chenDir, device.Options{})
		p.until(`/Delivered/.test(find("dialog .row", "Chén Wěi").textContent)`)
		p.click("dialog button", "Close")

		post := dt.Next(t, bilal, 0)
		dt.Must(bilal.Teams().Post(ctx, post.Team, []byte("سأكون هناك، ومعي شاحنتان."), device.Terms{ReplyTo: post.ID}))
		p.shows(".author", "بلال حداد")
		p.shows(".quote", "Meet at the depot")
		photo := dt.Must(chen.Attachments().Store(ctx, device.About{Name: "road.png", Type: "image/png"}, bytes.NewReader(landscape(520, 280))))
		defer photo.Close()
		dt.Next(t, chen, 0)
		eventually(t, "chen's list", func() bool { return conversation(chen, post.Team).Team.State == device.Invited })
		dt.Must(chen.Teams().Post(ctx, post.Team, []byte("The road is dry"), device.Terms{Attachments: []device.File{photo.File}}))
		p.until(`find(".picture img").naturalWidth`)
		p.look("team")

		p.click("#peer", "")
		p.look("team-details")
		p.choose("Change members")
		p.clickOn(`find(".member", "chen").querySelector("button")`)
		p.look("team-edit")
		p.choose("Save")
		p.lacks("dialog", "")
		eventually(t, "chen removed", func() bool { return conversation(chen, post.Team).Team.State == device.Removed })

		p.home()
		p.press("#search", "حداد")
		p.click(".person", "بلال حداد")
		p.shows("#peer", "bilal")

		dt.Must(n.Device("dara").Teams().Set(ctx, "clinic", []device.Member{{Name: "amina"}}))
		p.home()
		p.click("#conversations a", "clinic")
		p.click(".notice button", "Accept")
		p.lacks(".notice", "")
		p.click("#peer", "")
		p.choose("Leave team")
		p.choose("Leave team")
		eventually(t, "the team left", func() bool { return conversation(amina, "clinic@dara").Team.State == device.Left })
	})
}

func TestArabicMirrorsThePage(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		say(t, bilal, "amina", "هل الطريق إلى الشمال مفتوح؟")
		p := open(t, amina, width)
		p.click("nav button", "Settings")
		p.run(`const select = find("#language"); select.value = "ar"; select.dispatchEvent(new Event("change"))`)
		p.until(`document.dir === "rtl" && find("#conversations a")`)
		p.look("arabic-list")
		p.write("bilal", "Yes, as far as the bridge.")
		p.shows("#messages .tick.delivered", "")
		p.until(`find(".mine .bubble").getBoundingClientRect().x < find("li:not(.mine) .bubble").getBoundingClientRect().x`)
		p.look("arabic")
	})
}

func TestAnotherPageCannotSendEvenWithTheLink(t *testing.T) {
	t.Parallel()
	amina := dt.Open(t, dt.New(t, 1).Folder("amina"), device.Options{Offline: true})
	p := open(t, amina, laptop)
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><script>fetch(%q, {method: "POST", mode: "no-cors", body: "x"}).finally(() => window.tried = true)</script>`,
			p.url+"v1/send?to=bilal&wait=queued")
	}))
	defer elsewhere.Close()
	p.do(chromedp.Navigate(elsewhere.URL))
	p.until("window.tried")
	if outbox := dt.Must(amina.Outbox(0, 1)); len(outbox) > 0 {
		t.Errorf("another page sent %+v", outbox)
	}
}

// replace enrols a new device under a name that another has.
func replace(t *testing.T, n *dt.Network, name string) *device.Device {
	dir := t.TempDir()
	request := dt.Must(card.ParseRequest(dt.Must(device.Init(dir, name))))
	issued := card.Issue(n.Bundle.Roster.Network, n.Enroller, request, 2)
	dt.Check(ops.Client{Key: n.Enroller, Patience: dt.Patience}.PublishCards(dt.Context(t), n.Bundle, []*card.Card{issued}))
	dt.Check(device.Join(dir, (&card.Pass{Card: issued, Bundle: n.Bundle}).Bytes(), n.Bundle.Fingerprint()))
	return dt.Open(t, dir, device.Options{})
}
