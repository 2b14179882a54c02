//go:build linux

package webtest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/browsertest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// Passphrase is that of every device that Join makes.
const Passphrase = "seven goats cross the wadi"

// A Tab is used as a person would. Each step waits for what it needs, and none for a set time.
type Tab struct {
	*Browser
	t      testing.TB
	driver driver
}

// helpers are for expressions: the first visible element with a text in it or in its label, and the device's local API.
const helpers = `const find = (selector, text = "") => [...document.querySelectorAll(selector)].find((e) =>
		e.checkVisibility() && (e.textContent + (e.ariaLabel ?? "")).replace(/[\u2068\u2069]/g, "").includes(text));
	const api = async (path, init) => (await import(location.origin + "/api.js")).call(path, init);`

// expand fills each %s with an argument as JSON.
func expand(format string, args []any) string {
	quoted := make([]any, len(args))
	for i, arg := range args {
		quoted[i] = quote(arg)
	}
	return fmt.Sprintf(format, quoted...)
}

func (t *Tab) try(expression string) (string, error) {
	return t.driver.evaluate("(async () => {" + helpers + " return JSON.stringify(await (" + expression + ") ?? null) })()")
}

// Get awaits an expression, in which each %s is an argument.
func Get[T any](t *Tab, format string, args ...any) (value T) {
	t.t.Helper()
	text, err := t.try(expand(format, args))
	if err == nil {
		err = json.Unmarshal([]byte(text), &value)
	}
	if err != nil {
		t.t.Fatalf("%.300s: %v", expand(format, args), err)
	}
	return value
}

// Run is Get for an expression's effect.
func (t *Tab) Run(format string, args ...any) {
	t.t.Helper()
	Get[any](t, format, args...)
}

// Until waits for a condition, even across a reload.
func (t *Tab) Until(format string, args ...any) {
	t.t.Helper()
	condition := expand(format, args)
	for deadline := time.Now().Add(dt.Patience); ; time.Sleep(20 * time.Millisecond) {
		met, err := t.try("Boolean(" + condition + ")")
		if met == "true" {
			return
		}
		// No step waits for the device to fail, so that need not take all of the patience.
		if said, _ := t.try(`document.querySelector("#failed") && document.body.textContent`); time.Now().After(deadline) || strings.HasPrefix(said, `"`) {
			page, _ := t.try(`document.body.innerText + (document.querySelector("details p")?.textContent ?? "")`)
			t.t.Fatalf("%.500s: not met (%v); the page says:\n%.3000s\n%s", condition, err, page, said)
		}
	}
}

// Go opens an address.
func (t *Tab) Go(url string) {
	t.t.Helper()
	if err := t.driver.navigate(url); err != nil {
		t.t.Fatal(err)
	}
}

// Reload returns once the page has been replaced.
func (t *Tab) Reload() {
	t.t.Helper()
	t.Run(`window.isOld = setTimeout(() => location.reload())`)
	t.Until(`!window.isOld`)
}

// Shows waits for an element with a text.
func (t *Tab) Shows(selector, text string) {
	t.t.Helper()
	t.Until("find(%s, %s)", selector, text)
}

// Toasts waits for the toast that an act brings. The page notes it, since it goes after some seconds, which a busy machine may miss.
func (t *Tab) Toasts(text string, act func()) {
	t.t.Helper()
	t.Run(`window.hasToasted = false, new MutationObserver(() => window.hasToasted ||= !!find("#toast", %s)).observe(document, {childList: true, subtree: true})`, text)
	act()
	t.Until(`window.hasToasted`)
}

// Tap finds and clicks in one step, since the page may draw an element again between two. It takes only one that nothing covers.
func (t *Tab) Tap(selector, text string) {
	t.t.Helper()
	t.Until(`((e) => {
		e.scrollIntoView({block: "nearest"});
		const {x, y, width, height} = e.getBoundingClientRect();
		return !e.matches(":disabled") && e.contains(document.elementFromPoint(x + width / 2, y + height / 2)) && !e.click();
	})(find(%s, %s))`, selector, text)
}

// Type replaces what a field holds.
func (t *Tab) Type(selector, text string) {
	t.t.Helper()
	t.Until(`((e) => !e.matches(":disabled") && (e.value = %s, e.dispatchEvent(new Event("input", {bubbles: true}))))(find(%s))`, text, selector)
}

// Choose gives a file input a file.
func (t *Tab) Choose(selector, name, kind string, contents []byte) {
	t.t.Helper()
	t.Until(`((input, files) => {
		files.items.add(new File([Uint8Array.from(atob(%s), (c) => c.charCodeAt(0))], %s, {type: %s}));
		input.files = files.files;
		return input.dispatchEvent(new Event("change"));
	})(document.querySelector(%s), new DataTransfer())`, contents, name, kind, selector)
}

// Look checks that the page fits the phone, and saves a screenshot if those are asked for.
func (t *Tab) Look(name string) {
	t.t.Helper()
	t.Until(`innerWidth === %s && [...document.querySelectorAll("html, .screen, .content")].every((e) => e.scrollWidth <= e.clientWidth)`, width)
	if tab, is := t.driver.(chromiumTab); is {
		browsertest.ScreenshotWindow(tab.ctx, t.t, "app-"+name)
	} else if dir := os.Getenv("DRIFTWOOD_SCREENSHOTS"); dir != "" {
		dt.Check(os.WriteFile(filepath.Join(dir, "firefox-"+name+".png"), t.driver.(firefoxTab).screenshot(), 0o644))
	}
}

// AgeVolume spares a test the wait for a new volume's name to reach the disk.
func (t *Tab) AgeVolume() {
	t.t.Helper()
	t.Run(`localStorage.setItem("volume-made", Date.now() - 3600_000)`)
}

// ChoosePassphrase fills in and sends the form for joining.
func (t *Tab) ChoosePassphrase(passphrase string) {
	t.t.Helper()
	t.Type("#joining #passphrase", passphrase)
	t.Type("#joining #again", passphrase)
	t.Tap("#joining .solid", "")
}

// Join follows an invitation's link up to the chat page.
func (t *Tab) Join(link string) *Tab {
	t.t.Helper()
	t.Go(link)
	t.Tap("#installing button", "Try it without installing")
	t.ChoosePassphrase(Passphrase)
	t.Connected()
	return t
}

// Unlock gives the passphrase at a start, and waits for the chat page.
func (t *Tab) Unlock() *Tab {
	t.t.Helper()
	t.Type("#unlocking #passphrase", Passphrase)
	t.Tap("#unlocking .solid", "")
	t.Shows("main", "")
	return t
}

// Open starts the app in a new tab, and unlocks it.
func (b *Browser) Open(site string) *Tab {
	b.t.Helper()
	tab := b.Tab()
	tab.Go(site)
	return tab.Unlock()
}

// Connected waits for the links to all three home relays.
func (t *Tab) Connected() {
	t.t.Helper()
	t.Until(`find("main") && (await api("v1/status"))[0].connected.length >= 3`)
}

// TalkTo opens a conversation.
func (t *Tab) TalkTo(id string) {
	t.t.Helper()
	t.Run(`location.hash = encodeURIComponent(%s)`, id)
	t.Shows("#peer", "")
}

// Write sends a text in the conversation that is open.
func (t *Tab) Write(text string) {
	t.t.Helper()
	t.Type("#text", text)
	t.Tap("#send", "")
	t.Shows("#messages .body", text)
}

// Inbox returns the texts that the device holds, in order.
func (t *Tab) Inbox() []string {
	t.t.Helper()
	return Get[[]string](t, `(await api("v1/inbox")).map((message) => message.body)`)
}
