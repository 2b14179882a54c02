package chat_test

import (
	"fmt"
	"strings"
	"testing"

	cdp "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A browser writes to its profile each address, each step's state, the tab's storage, and every field that does not forbid it.
func TestTheBrowserIsGivenNoNameAndNoTextToKeep(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	say(t, bilal, "amina", "Where do we meet?")
	say(t, n.Device("chen"), "amina", "Hello")
	ask(t, bilal, device.Question{Text: "Flood"})
	p := open(t, amina, laptop)
	p.run(`window.visited = []; navigation.addEventListener("navigate", (e) => visited.push(e.destination.url))`)
	for _, name := range []string{"chen", "bilal"} {
		p.click("#conversations a", name)
		p.shows("#peer", name)
		p.until(`history.state`)
	}
	p.hold("/unsent")
	p.press("#text", "Behind the bakery\r")
	p.until(`sessionStorage.length`)
	p.click(".question button", "I need help")
	p.shows("#help-note", "")
	p.until(`[...document.querySelectorAll("input, textarea, select")].every((field) => field.autocomplete === "off")`)

	kept := dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[string](`JSON.stringify([visited, history.state, sessionStorage, localStorage, document.cookie])`)))
	for _, entry := range dt.Must(chromedp.Call(p.tab, cdp.GetNavigationHistory, struct{}{})).Entries {
		kept += fmt.Sprintln(entry.URL, entry.Title)
	}
	for _, secret := range []string{"bilal", "#chen", `"chen`, "bakery", dt.Must(amina.Status()).Key} {
		if strings.Contains(kept, secret) {
			t.Errorf("the browser keeps %q, in %s", secret, kept)
		}
	}

	p.reload()
	p.shows("#peer", "bilal")
	p.shows(".unsent .refused", "only if you try again")
	p.run(`history.back()`)
	p.shows("#peer", "chen")
	p.run(`history.back()`)
	p.lacks("#peer", "")
}

func TestAMessageThatATabOfRelease4HeldIsKept(t *testing.T) {
	_, amina, _, p := pair(t)
	p.run(`sessionStorage.setItem("unsent " + %s, JSON.stringify([{to: "bilal", id: "k1", body: "Do not cross", files: [], unkept: 0}]))`, dt.Must(amina.Status()).Key)
	p.reload()
	p.onUnsent("Do not cross", "Try again")
	p.until(`!sessionStorage.length`)
}
