package chat_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/platform/localweb"
	"tideline.example/driftwood/internal/testkit/browsertest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// The widths of a window, in pixels.
const phone, laptop = 360, 1000

// A page is one tab, used as a person would. Each step waits for what it needs, and none for a set time.
type page struct {
	t     testing.TB
	tab   context.Context
	width int64
	url   string
	stop  func()
}

func atBothWidths(t *testing.T, test func(t *testing.T, width int64)) {
	t.Parallel()
	for name, width := range map[string]int64{"phone": phone, "laptop": laptop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, width)
		})
	}
}

// open shows a device's page in a new browser.
func open(t testing.TB, d *device.Device, width int64) *page {
	p := &page{t: t, tab: browsertest.Start(t), width: width}
	p.serve(d)
	return p
}

// serve starts the page's server as the program does, with a new port and a new link, and goes there.
func (p *page) serve(d *device.Device) {
	site := dt.Must(localweb.Listen("127.0.0.1:0"))
	ctx, stop := context.WithCancel(p.t.Context())
	go site.Serve(ctx, chat.Handler(d))
	p.url, p.stop = site.URL(), stop
	p.load("")
}

func (p *page) load(hash string) {
	p.t.Helper()
	p.do(chromedp.EmulateViewport(p.width, 680))
	p.agreeToLeave()
	p.do(chromedp.Navigate(p.url + hash))
	p.until(`document.querySelector("main, #locked")`)
	// A window without the focus marks nothing as read. The click that gives it must not touch whatever the page has in that corner.
	p.run(`window.corner = document.documentElement.appendChild(document.createElement("div"));
		corner.style.cssText = "position: fixed; top: 0; left: 0; width: 4px; height: 4px; z-index: 99"`)
	p.do(chromedp.MouseClickXY(1, 1))
	p.run(`window.corner?.remove()`)
}

func (p *page) reload() {
	p.t.Helper()
	p.agreeToLeave()
	p.do(chromedp.Reload())
}

// another opens the same link beside the page, in the same browser.
func (p *page) another(hash string) (other *page, closeIt func()) {
	tab, closeIt := chromedp.NewContext(p.tab, chromedp.WithNewWindow(true))
	p.t.Cleanup(closeIt)
	other = &page{t: p.t, tab: tab, width: p.width, url: p.url}
	other.load(hash)
	return other, closeIt
}

func (p *page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.tab, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// find is for the conditions: the first visible element with a text in it, or in its label.
const find = `const find = (selector, text = "") => [...document.querySelectorAll(selector)].find((e) =>
	e.checkVisibility() && (e.textContent + (e.ariaLabel ?? "")).replace(/[\u2068\u2069]/g, "").includes(text));`

// script fills each %s with an argument as JSON.
func script(format string, args ...any) string {
	for i, arg := range args {
		args[i] = dt.Must(json.Marshal(arg))
	}
	return fmt.Sprintf("{"+find+format+"}", args...)
}

func (p *page) run(format string, args ...any) {
	p.t.Helper()
	p.do(chromedp.Evaluate[chromedp.Void](script(format, args...)))
}

// until waits for a condition, even across a reload.
func (p *page) until(condition string, args ...any) {
	p.t.Helper()
	code := script("Boolean("+condition+")", args...)
	for deadline := time.Now().Add(dt.Patience); ; time.Sleep(5 * time.Millisecond) {
		met, err := chromedp.Run(p.tab, chromedp.Evaluate[bool](code))
		if met {
			return
		}
		if time.Now().After(deadline) {
			text, _ := chromedp.Run(p.tab, chromedp.Evaluate[string](`document.body.innerText + "\nTyped: " + document.querySelector("#text")?.value`))
			p.t.Fatalf("%s: not met (%v); the page says:\n%.3000s", strings.Replace(code, find, "", 1), err, text)
		}
	}
}

func (p *page) shows(selector, text string) {
	p.t.Helper()
	p.until("find(%s, %s)", selector, text)
}

func (p *page) lacks(selector, text string) {
	p.t.Helper()
	p.until("!find(%s, %s)", selector, text)
}

// click finds and clicks in one step, since the page may draw an element again between two. It takes
// only an element that nothing covers.
func (p *page) click(selector, text string) {
	p.t.Helper()
	p.clickOn("find(%s, %s)", selector, text)
}

func (p *page) clickOn(element string, args ...any) {
	p.t.Helper()
	p.until(`((e) => {
		e.scrollIntoView({block: "nearest"});
		const {x, y, width, height} = e.getBoundingClientRect();
		return e.contains(document.elementFromPoint(x + width / 2, y + height / 2)) && !e.click();
	})(`+element+")", args...)
}

func (p *page) choose(label string) {
	p.t.Helper()
	p.click("dialog[open] .content button", label)
}

// act chooses from the menu of the message with a text.
func (p *page) act(text, label string) {
	p.t.Helper()
	p.clickOn(`find(".body", %s).closest("li").querySelector(".meta .round")`, text)
	p.choose(label)
}

// press types into a field, where a last \r is Enter.
func (p *page) press(selector, keys string) {
	p.t.Helper()
	p.until("find(%s) && !find(%[1]s).focus()", selector)
	text, enter := strings.CutSuffix(keys, "\r")
	p.do(chromedp.KeyEvent(text))
	if enter { // chromedp's own Enter types a new line even if the page has taken the key
		p.run(`const field = document.activeElement;
			if (field.dispatchEvent(new KeyboardEvent("keydown", {key: "Enter", cancelable: true}))) field.form?.requestSubmit()`)
	}
}

// typeAtOnce replaces all that the message field holds.
func (p *page) typeAtOnce(text string) {
	p.t.Helper()
	p.run(`find("#text").value = %s; find("#text").dispatchEvent(new Event("input"))`, text)
}

// agreeToLeave answers the warning that the tab may give before it is closed.
func (p *page) agreeToLeave() {
	p.t.Helper()
	p.run(`BeforeUnloadEvent.prototype.preventDefault = () => {}`)
}

func (p *page) upload(id, name string, contents []byte) {
	p.t.Helper()
	file := filepath.Join(p.t.TempDir(), name)
	dt.Check(os.WriteFile(file, contents, 0o600))
	p.do(chromedp.SetUploadFiles(chromedp.ID(id), []string{file}))
}

// home shows the list, which on a phone takes leaving the conversation.
func (p *page) home() {
	p.t.Helper()
	p.until(`find("nav") || find("#back").click()`)
}

func (p *page) talkTo(name string) {
	p.t.Helper()
	p.run(`location.hash = %s`, name)
	p.shows("#peer", name)
}

func (p *page) write(to, text string) {
	p.t.Helper()
	p.talkTo(to)
	p.press("#text", text)
	p.click("#send", "")
}

// look checks that the page fits its window, and saves a screenshot if those are asked for.
func (p *page) look(name string) {
	p.t.Helper()
	p.until(`[...document.querySelectorAll("html, #scroll, #conversations, .content")].every((e) => e.scrollWidth <= e.clientWidth)`)
	browsertest.ScreenshotWindow(p.tab, p.t, fmt.Sprintf("chat-%s-%d", name, p.width))
}

func say(t testing.TB, from *device.Device, to, text string) {
	dt.Must(from.Send(dt.Context(t), to, []byte(text), ""))
}

// eventually waits for something on the device's side.
func eventually(t testing.TB, what string, met func() bool) {
	t.Helper()
	for deadline := time.Now().Add(dt.Patience); !met(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func conversation(d *device.Device, id string) device.Conversation {
	return dt.Must(d.Conversations().Find(id))
}
