package main

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/testkit/browsertest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// launch does what a click on the launcher does, and returns the link that the browser is given.
func (u user) launch() (cmd *exec.Cmd, ticket string) {
	u.t.Helper()
	links := file(u.t, nil)
	cmd = u.command("open")
	cmd.Env = append(cmd.Env, "PATH="+dt.Must(filepath.Abs("testdata/desktop")), "OPENED_LINKS="+links)
	dt.Check(cmd.Start())
	u.t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	for ctx := dt.Context(u.t); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if ticket, whole := strings.CutSuffix(string(dt.Must(os.ReadFile(links))), "\n"); whole {
			return cmd, ticket
		}
	}
	u.t.Fatal("no browser was started")
	return nil, ""
}

// visit expects a status, and returns where the link led and what is there.
func visit(t *testing.T, status int, method, link, body string) (page, text string) {
	t.Helper()
	response := dt.Must(http.DefaultClient.Do(dt.Must(http.NewRequestWithContext(dt.Context(t), method, link, strings.NewReader(body)))))
	defer response.Body.Close()
	text = string(dt.Must(io.ReadAll(response.Body)))
	if response.StatusCode != status {
		t.Fatalf("%s %s gave %s, and not %d: %s", method, link, response.Status, status, text)
	}
	return response.Request.URL.String(), text
}

func TestOpenStartsTheDeviceAndThenReturnsToItsPage(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	first, ticket := amina.launch()
	page, _ := visit(t, http.StatusOK, "GET", ticket, "")
	if strings.Contains(ticket, filepath.Base(page)) {
		t.Errorf("the browser's command line, %s, has the secret of %s", ticket, page)
	}
	_, status := visit(t, http.StatusOK, "GET", page+"v1/status", "")
	contains(t, status, `"name":"amina"`)
	visit(t, http.StatusForbidden, "GET", ticket, "")

	second, ticket := amina.launch()
	dt.Check(second.Wait())
	again, _ := visit(t, http.StatusOK, "GET", ticket, "")
	expect(t, again, page)
	background{Cmd: first, t: t}.interrupt()
}

func TestOpenReachesADeviceThatRunsWithNoPageAndKeepsItsLock(t *testing.T) {
	t.Parallel()
	amina, secret := user{t, dt.New(t, 1).Folder("amina")}, file(t, []byte("river stones\n"))
	amina.run(0, "passphrase", "--new-passphrase-file", secret)
	daemon := amina.start("run", "--passphrase-file", secret)
	daemon.await("running")
	_, ticket := amina.launch()
	page, _ := visit(t, http.StatusOK, "GET", ticket, "")
	visit(t, http.StatusOK, "GET", page+"v1/inbox", "")
	visit(t, http.StatusOK, "POST", page+"lock", "")

	_, ticket = amina.launch()
	page, _ = visit(t, http.StatusOK, "GET", ticket, "")
	visit(t, http.StatusLocked, "GET", page+"v1/inbox", "")
	daemon.interrupt()
}

func TestOpenAsksForThePassphraseOnThePage(t *testing.T) {
	t.Parallel()
	tab := browsertest.Start(t)
	amina := user{t, dt.New(t, 1).Folder("amina")}
	amina.run(0, "passphrase", "--new-passphrase-file", file(t, []byte("river stones\n")))
	forgotten, ticket := amina.launch()
	forgottenPage, _ := visit(t, http.StatusOK, "GET", ticket, "")
	visit(t, http.StatusLocked, "GET", forgottenPage+"v1/inbox", "")

	_, ticket = amina.launch()
	shows := func(text string) {
		t.Helper()
		for seen := ""; !strings.Contains(seen, text); time.Sleep(20 * time.Millisecond) {
			seen, _ = chromedp.Run(tab, chromedp.Evaluate[string]("document.body.innerText"))
			if tab.Err() != nil {
				t.Fatalf("the page never said %q", text)
			}
		}
	}
	enter := func(passphrase string) {
		dt.Must(chromedp.Run(tab, chromedp.Evaluate[bool](`passphrase.value = "`+passphrase+`"; locked.requestSubmit(); true`)))
	}
	dt.Check(chromedp.Do(tab, chromedp.Navigate(ticket)))
	shows("Nothing is sent or received until you unlock it.")
	enter("river")
	shows("not the passphrase")
	contains(t, amina.run(2, "status").remarks, "passphrase")
	enter("river stones")
	shows("amina")
	amina.run(0, "status")

	// The launch that lost makes way for the one that runs the device.
	visit(t, http.StatusOK, "POST", forgottenPage+"unlock", "river stones")
	dt.Check(forgotten.Wait())
}

func TestOpenShowsInTheBrowserWhyItFailed(t *testing.T) {
	t.Parallel()
	cmd, ticket := user{t, t.TempDir()}.launch()
	_, text := visit(t, http.StatusServiceUnavailable, "GET", ticket, "")
	contains(t, text, "join")
	if cmd.Wait(); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", cmd.ProcessState)
	}
}
