package chat_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/platform/localweb"
	"tideline.example/driftwood/internal/testkit/browsertest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestALockedPageCallsForHelpAndShowsNoNameOrReply(t *testing.T) {
	w := startDutyPost(t)
	p, desk := open(t, w.her, phone), open(t, w.omar, laptop)
	p.setPassphrase()
	p.run(`window.isFirstLoad = true`)
	p.click("nav button", "Lock")
	p.until(`!window.isFirstLoad && find("#locked")`)
	p.click("#locked button", "Call for help")
	p.click("#locked button", "Call for help now")
	desk.shows("#help .ringing", "Amina Yusuf")
	p.shows("#locked", "Nobody has taken it yet")
	dt.Must(w.omar.HelpCalls().Take(dt.Context(t), dt.Must(w.omar.HelpCalls().List())[0].ID, "Hide in the school"))
	p.shows("#locked", "Duty desk has taken the call")
	p.look("locked-help")
}

func TestWhoeverHoldsALockedDeviceCanNeitherReadNorChangeHerCall(t *testing.T) {
	w := startDutyPost(t)
	w.call(w.her, "two injured")
	ask := func(method, url string) string {
		answer := httptest.NewRecorder()
		chat.Calls(w.her).ServeHTTP(answer, httptest.NewRequest(method, url, strings.NewReader("all is well")))
		return string(dt.Must(io.ReadAll(answer.Body)))
	}
	if got := ask("GET", "/help"); got != `{"can_call":true}`+"\n" {
		t.Errorf("he is told %s", got)
	}
	if got := ask("POST", "/help?location=1,1"); strings.Contains(got, "injured") || strings.Contains(got, "security") {
		t.Errorf("his press gives %s", got)
	}
	eventually(t, "the desk has his press, and only her words", func() bool {
		hers, calls := dt.Must(w.her.HelpCalls().List())[0], dt.Must(w.omar.HelpCalls().List())
		return len(calls) == 1 && calls[0].ID == hers.ID && calls[0].Text == "two injured" && calls[0].Location == nil
	})
}

func TestACallFromAPageThatWaitsForItsPassphraseLeavesAsItIsUnlocked(t *testing.T) {
	w := startDutyPost(t)
	var started atomic.Bool
	running, shut := chat.Handler(w.her), chat.Shut(func(string) error { started.Store(true); return nil })
	site := dt.Must(localweb.Listen("127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	go site.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		map[bool]http.Handler{true: running, false: shut}[started.Load()].ServeHTTP(w, r)
	}))
	p := &page{t: t, tab: browsertest.Start(t), width: phone, url: site.URL(), stop: stop}
	p.load("")
	p.click("#locked button", "Call for help")
	p.shows("#locked", "leaves as soon as you unlock")
	p.look("shut-help")
	p.press("#passphrase", lockPassphrase+"\r")
	p.shows("#help .call", "is at the duty desk")
}
