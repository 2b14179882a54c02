//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/testkit/webtest"
)

// A trial is a run of "try", with a folder of its own for temporary files.
type trial struct {
	*call
	keyboard io.WriteCloser
	scratch  string
}

func startTrial(t *testing.T, workingDir string, flags ...string) *trial {
	t.Helper()
	// The name of t.TempDir is too long for a device's socket.
	scratch, err := os.MkdirTemp("", "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(scratch) })
	c := prepare(t, append([]string{"try"}, flags...)...)
	c.Dir, c.Env = workingDir, append(c.Env, "TMPDIR="+scratch, "DRIFTWOOD_PASSPHRASE_FILE=/of/the/real/device")
	keyboard, err := c.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { t.Logf("%s%s", &c.stderr, &c.stdout) })
	return &trial{c, keyboard, scratch}
}

// await waits until a pattern is printed, and returns its groups.
func (tr *trial) await(t *testing.T, pattern string) (groups []string) {
	t.Helper()
	eventually(t, "it printed "+pattern, func() bool {
		if !holdsFiles(fmt.Sprint("/proc/", tr.Process.Pid)) {
			t.Fatal("it has ended")
		}
		groups = regexp.MustCompile(pattern).FindStringSubmatch(tr.stdout.String())
		return groups != nil
	})
	return groups
}

func (tr *trial) endsAndLeavesNothing(t *testing.T, status int) {
	t.Helper()
	tr.expect(t, status)
	files, err := os.ReadDir(tr.scratch)
	if processes := processesUsing(tr.scratch + "/"); err != nil || len(files) > 0 || processes != nil {
		t.Errorf("it left the files %v and the processes %v (%v)", files, processes, err)
	}
}

// ask makes a request of a page, and returns the answer.
func ask(t *testing.T, method, url, body string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s %s: %s, %v: %s", method, url, response.Status, err, answer)
	}
	return string(answer)
}

func TestTryKeepsAChatGoingThroughBurns(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, ".")
	links := tr.await(t, `amina's chat +(\S+)\s+chen's chat +(\S+)\s+the console +(\S+)\n`)
	amina, chen, console := links[1], links[2], links[3]

	fmt.Fprint(tr.keyboard, "burn\nkill c02-b\nburn c02-c\nburn nobody\n  Burn  c02-b\r\nstatus\n")
	var sent []string
	eventually(t, "both burns were over", func() bool {
		over := strings.Contains(tr.stdout.String(), "Roster 3 of playground")
		sent = append(sent, fmt.Sprint("text ", len(sent)))
		ask(t, "POST", chen+"v1/send?to=amina&wait=delivered", sent[len(sent)-1])
		return over
	})
	for page, want := range map[string][]string{
		amina: sent,
		chen:  {"Road north is open", "Sent while c01-a was being burned", "Sent while c02-b was being burned"},
	} {
		var got []string
		for line := range strings.Lines(ask(t, "GET", page+"v1/inbox", "")) {
			var message struct{ Body string }
			if err := json.Unmarshal([]byte(line), &message); err != nil {
				t.Fatal(err)
			}
			got = append(got, message.Body)
		}
		if !slices.Equal(got, want) {
			t.Errorf("an inbox has %q, want %q", got, want)
		}
		eventually(t, "the device held the last roster", func() bool { return strings.Contains(ask(t, "GET", page+"v1/status", ""), `"version":3`) })
	}
	tr.awaitRemark(t, "c02-b is down: burn it first")
	tr.awaitRemark(t, `no relay is called "nobody"`)
	eventually(t, "the console showed the second spare in its seat", func() bool { return strings.Contains(ask(t, "GET", console, ""), "spare-2") })

	fmt.Fprintln(tr.keyboard, "quit")
	tr.endsAndLeavesNothing(t, 0)
}

func TestTryInvitesABrowserToTheWebApp(t *testing.T) {
	t.Parallel()
	browser, tr := webtest.Chromium(t), startTrial(t, ".", "--web")
	links := tr.await(t, `amina's chat +(\S+)[^$]*farah's app +(\S+)\n`)
	phone := browser.Tab().Join(links[2])
	fmt.Fprintln(tr.keyboard, "burn")
	tr.await(t, "has taken over")
	ask(t, "POST", links[1]+"v1/send?to=farah&wait=delivered", "Welcome")
	phone.Shows("#conversations", "Welcome")
	fmt.Fprintln(tr.keyboard, "quit")
	tr.endsAndLeavesNothing(t, 0)
}

func TestTryStaysUpWithoutInputUntilItIsInterrupted(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, ".")
	tr.keyboard.Close()
	ask(t, "POST", tr.await(t, `amina's chat +(\S+)\n`)[1]+"v1/send?to=chen&wait=delivered", "still here")
	tr.Process.Signal(syscall.SIGINT)
	tr.endsAndLeavesNothing(t, 0)
}

func TestTryTidiesUpIfItsTerminalClosesWhileItStarts(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, ".")
	tr.awaitRemark(t, "Starting")
	eventually(t, "relays ran", func() bool { return len(processesUsing(tr.scratch+"/")) > 3 })
	tr.Process.Signal(syscall.SIGHUP)
	tr.endsAndLeavesNothing(t, 0)
}

func TestTrySaysWhatItNeedsOutsideACheckout(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, t.TempDir())
	tr.endsAndLeavesNothing(t, 1)
	tr.awaitRemark(t, "run this in a checkout")
}
