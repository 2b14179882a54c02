package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/localweb"
	"tideline.example/driftwood/internal/testkit/browsertest"
)

func TestABurnAsTheOperatorSeesIt(t *testing.T) {
	browser := browsertest.Start(t)
	n := opstest.New(t, 3)
	first, client := n.Bundle, ops.Client{Key: n.Enroller, Patience: opstest.Patience}
	amina, bilal := opstest.Identity("amina"), opstest.Identity("bilal")
	cards := n.Issue(amina, bilal, opstest.Identity("chen"))
	if err := client.PublishCards(t.Context(), first, cards); err != nil {
		t.Fatal(err)
	}
	n.Appear(amina, cards[0], first)

	site, err := localweb.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	console := New(client)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { console.Watch(t.Context(), first) })
	serving, stopServing := context.WithCancel(t.Context())
	defer stopServing()
	running.Go(func() { site.Serve(serving, console) })
	if err := chromedp.Do(browser, chromedp.Navigate(site.URL())); err != nil {
		t.Fatal(err)
	}
	holds := func(expression string) {
		t.Helper()
		opstest.Eventually(t, expression, func() bool {
			yes, _ := chromedp.Run(browser, chromedp.Evaluate[bool](expression))
			return yes
		})
	}
	shows := func(selector, text string) {
		t.Helper()
		holds(fmt.Sprintf(`document.querySelector(%q).innerText.replace(/\s+/g, " ").includes(%q)`, selector, text))
	}
	shows("#safe", "3 of 3")
	shows("#expiry", "6 d 23 h")
	shows("#adopted", "1 of 3")

	if _, err := client.Publish(t.Context(), n.Burn("c01-b")); err != nil {
		t.Fatal(err)
	}
	n.Appear(bilal, cards[1], n.Bundle)
	shows("#version", "2")
	shows("#removed", "c01-b c01 safe to destroy")
	shows("#adoption", "roster 2 1 1 roster 1 1 1 unheard from 1 0")
	shows("#behind", "amina")
	shows("#safe", "3 of 3")

	// The page changes in place, and keeps the operator's focus.
	if err := chromedp.Do(browser, chromedp.SendKeys("#find", "Bilal")); err != nil {
		t.Fatal(err)
	}
	shows("#found", "s ago 2 none")

	n.Relays["c02-c"].Stop()
	shows("#cell-c02", "not safe to burn c02-c does not answer")
	shows("#relays", "8 of 9")
	holds(`document.activeElement.id == "find"`)

	if err := chromedp.Do(browser, chromedp.EmulateViewport(1280, 800)); err != nil {
		t.Fatal(err)
	}
	holds(`getComputedStyle(document.querySelector(".cells")).display == "grid"`)
	browsertest.Screenshot(browser, t, "console")
	if err := chromedp.Do(browser, chromedp.EmulateViewport(375, 700)); err != nil {
		t.Fatal(err)
	}
	holds(`document.documentElement.scrollWidth <= 375`)
	browsertest.Screenshot(browser, t, "console-phone")

	// Devices that can't be asked about are unknown, not gone.
	for _, relay := range n.Relays {
		relay.Stop()
	}
	shows("#alarms", "No relay answers")
	shows("#devices", "Unknown: the devices of c01, c02, c03")
	shows("#found", "unknown; last seen")
	shows("#unknown", "amina")
	shows("#adopted", "at least 1")

	stopServing()
	shows("#silence", "All below is out of date")
}

func TestThePageIsReadOnlyAndEscapesErrors(t *testing.T) {
	n := opstest.New(t, 1)
	console := New(ops.Client{})
	serve := func(method string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		console.ServeHTTP(w, httptest.NewRequest(method, "/", nil))
		return w
	}
	if page := serve("GET").Body.String(); !strings.Contains(page, "Asking the relays") {
		t.Errorf("before the first survey: %s", page)
	}
	console.known.survey = ops.Unasked(n.Bundle)
	console.known.survey.Relays[0].Err = fmt.Errorf(`"><script>alert(1)</script>`)
	if page := serve("GET").Body.String(); strings.Contains(page, "<script>") || !strings.Contains(page, "alert(1)") || !strings.Contains(page, "--dir") {
		t.Errorf("the page: %s", page)
	}
	console.known.survey.Taken = time.Now().Add(-time.Hour)
	if page := serve("GET").Body.String(); !strings.Contains(page, "last asked 1 h 0 min ago") {
		t.Errorf("after a sleep: %s", page)
	}
	if code := serve("POST").Code; code != http.StatusMethodNotAllowed {
		t.Errorf("a POST got %d", code)
	}
}
