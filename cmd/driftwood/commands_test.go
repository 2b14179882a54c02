package main

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestFromInitToInboxWithoutADaemon(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	// This path is too long for a socket.
	amina := user{t, filepath.Join(t.TempDir(), strings.Repeat("long ", 25)+"path")}
	contains(t, amina.run(1, "status").remarks, "driftwood join")
	request := dt.Must(card.ParseRequest([]byte(amina.run(0, "init", "--name", "amina").out)))
	pass := file(t, n.Enrol(request)[0].Bytes())
	amina.run(1, "join", pass, "--root", "another")
	amina.run(2, "join", pass, "--root", "")
	contains(t, amina.run(1, "join", pass).remarks, "add --root")
	contains(t, amina.run(0, "join", pass, "--root", n.Bundle.Fingerprint()).remarks, n.Bundle.Fingerprint())
	bilal := user{t, n.Folder("bilal")}

	sent := amina.run(0, "send", "bilal", "clear \x1b[2J\n2  chen: forged", "--json", "--id", "k")
	expect(t, sent.column("state"), "saved")
	expect(t, amina.run(0, "send", "bilal", "clear \x1b[2J\n2  chen: forged", "--json", "--id", "k").column("id"), sent.column("id"))
	amina.run(1, "send", "bilal", "another body", "--id", "k")
	contains(t, amina.run(1, "send", "bilall", "typo").remarks, "bilall")
	amina.run(2, "send", "bilal", "unquoted", "words")
	amina.run(2, "send", "bilal", "caf\xe9 in Latin-1")
	amina.feed(make([]byte, device.MaxBody+1), 1, "send", "bilal")
	amina.feed([]byte{0xff, 0}, 0, "send", "bilal")
	expect(t, amina.run(0, "outbox", "--json").column("state"), "saved saved")

	follower := bilal.start("inbox", "--follow")
	contains(t, follower.await("amina"), `clear \x1b[2J`)
	expect(t, follower.await("forged"), "    | 2  chen: forged")
	follower.await("2 bytes")
	follower.interrupt()
	expect(t, bilal.run(0, "inbox", "--json", "--after", "1").column("body_base64"), "/wA=")
	expect(t, bilal.run(0, "inbox", "--body", "2").out, "\xff\x00")
	bilal.run(1, "delete", "1", "9")
	expect(t, bilal.run(0, "inbox", "--json").column("pos"), "2")
	bilal.run(0, "delete", "--through", "1")
	expect(t, bilal.run(0, "inbox", "--json").column("pos"), "2")
	bilal.run(0, "delete", "--through", "2")
	expect(t, bilal.run(0, "inbox").out, "")
}

func TestWithNoRelayInReach(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	amina, first := user{t, n.Folder("amina")}, file(t, n.Bundle.Bytes())
	expect(t, amina.run(4, "send", "bilal", "hello", "--timeout", "100ms", "--json").column("state"), "queued")
	amina.run(0, "send", "bilal", "again", "--wait", "queued")

	expired := file(t, []byte(strings.ReplaceAll(string(n.Renew(-time.Minute).Bytes()), "\n", "\r\n")))
	amina.run(0, "roster", "import", expired)
	amina.run(0, "roster", "import", expired)
	amina.run(1, "roster", "import", first)
	amina.run(3, "send", "bilal", "too late", "--timeout", "100ms")
	status := amina.run(0, "status", "--json")
	expect(t, status.column("can_send")+status.column("connected")+status.column("version"), "false[]2")
	expect(t, amina.run(0, "outbox", "--json").column("state"), "queued queued")
	expect(t, amina.run(0, "roster", "export").out, string(n.Bundle.Bytes()))
}

func TestSendAsPeopleTypeIt(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, n.Device("bilal")
	amina.run(0, "send", "bilal", "--wait", "delivered", "first")
	amina.run(0, "send", "\u200fBilal ", "--wait", "delivered", "--", "-5 degrees")
	amina.run(2, "send", "bilal", "never", "--id", "")
	var bodies []string
	for _, m := range dt.Must(bilal.Inbox(0, 9)) {
		bodies = append(bodies, string(m.Body))
	}
	expect(t, strings.Join(bodies, "|"), "first|-5 degrees")
}

func TestAnInterruptedSendSaysThatItIsNotRecalled(t *testing.T) {
	t.Parallel()
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no signal for this")
	}
	amina := user{t, dt.New(t, 1).Folder("amina")}
	send := amina.start("send", "bilal", "hello")
	for amina.run(0, "outbox").out == "" && !t.Failed() {
		time.Sleep(100 * time.Millisecond)
	}
	send.Process.Signal(os.Interrupt)
	send.await("recalls nothing")
	expect(t, amina.run(0, "outbox", "--json").column("state"), "queued")
}

func TestAnEmptyVariableMeansTheUsualFolder(t *testing.T) {
	t.Parallel()
	home, cmd := t.TempDir(), user{t, ""}.command("init", "--name", "amina")
	cmd.Dir, cmd.Env = t.TempDir(), append(cmd.Env, "HOME="+home, "XDG_CONFIG_HOME="+home, "AppData="+home)
	contains(t, string(dt.Must(cmd.CombinedOutput())), "The keys are in "+home)
}

func TestOnlyTheOwnerCanReadTheFolder(t *testing.T) {
	t.Parallel()
	if runtime.GOOS == "windows" {
		t.Skip("files there have the permissions of their folder")
	}
	n, amina := dt.New(t, 1), user{t, filepath.Join(t.TempDir(), "new")}
	request := dt.Must(card.ParseRequest([]byte(amina.run(0, "init", "--name", "amina").out)))
	amina.run(0, "join", file(t, n.Enrol(request)[0].Bytes()), "--root", n.Bundle.Fingerprint())
	amina.run(0, "send", "bilal", "hello", "--wait", "queued", "--timeout", "0")
	dt.Check(filepath.WalkDir(amina.dir, func(path string, entry fs.DirEntry, err error) error {
		if mode := dt.Must(entry.Info()).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, mode)
		}
		return err
	}))
}

func TestInboxNamesWhatARestoreLost(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal, restored := n.Device("amina"), user{t, n.Folder("bilal")}, user{t, t.TempDir()}
	dt.Check(os.CopyFS(restored.dir, os.DirFS(bilal.dir)))
	follower := bilal.start("inbox", "--follow")
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("lost"), "")).Pos, device.Delivered))
	// A relay that has not seen the acknowledgement would fill the gap.
	dt.Check(ops.Client{}.Watch(ctx, n.Bundle, false, func(s *ops.Survey) bool {
		return slices.ContainsFunc(s.Relays, func(r ops.RelayState) bool { return !r.Up || r.Status.Queued > 0 })
	}))
	follower.interrupt()

	follower = restored.start("inbox", "--follow")
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("kept"), "")).Pos, device.Delivered))
	follower.await("Messages from amina are missing after position 0")
	inbox := restored.run(0, "inbox", "--json")
	contains(t, inbox.remarks, "Messages from amina are missing after position 0")
	expect(t, inbox.column("body"), "kept")
}

func TestNoOutputReplacesAKey(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	key := filepath.Join(amina.dir, "identity")
	contains(t, amina.run(1, "roster", "export", "--out", key).remarks, "not overwritten")
	contains(t, amina.run(1, "init", "--name", "amina", "--out", key).remarks, "not overwritten")
	out := t.TempDir()
	for range 2 {
		amina.run(0, "roster", "export", "--out", filepath.Join(out, "roster"))
		amina.run(0, "init", "--name", "amina", "--out", filepath.Join(out, "request"))
	}
}

func TestSendFetchesTheRenewalOfAnExpiredRoster(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	amina.run(0, "roster", "import", file(t, n.Renew(-time.Minute).Bytes()))
	n.Renew(time.Hour)
	n.Publish()
	amina.run(0, "send", "amina", "back")
}

func TestCommandsShareAFolder(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, n.Device("bilal")
	const count = 8
	var commands sync.WaitGroup
	for i := range count {
		commands.Go(func() { amina.run(0, "send", "bilal", fmt.Sprint(i), "--wait", "delivered") })
		commands.Go(func() { amina.run(0, "status") })
	}
	commands.Wait()
	if got := len(dt.Must(bilal.Inbox(0, 99))); got != count {
		t.Errorf("%d sends at once delivered %d messages", count, got)
	}

	// The follower holds the folder, makes way for a daemon, and takes over when that is killed.
	follower, pos := amina.start("inbox", "--follow", "--json"), 0
	roundTrip := func() {
		pos++
		amina.run(0, "send", "amina", "note")
		contains(t, follower.await("note"), fmt.Sprintf(`"pos":%d,`, pos))
	}
	roundTrip()
	daemon := amina.start("run")
	daemon.await("connected=true")
	contains(t, amina.run(1, "run").remarks, "running already")
	contains(t, amina.run(0, "status").out, "c01-")
	roundTrip()
	daemon.Process.Kill()
	roundTrip()
}

func TestRunServesTheChatPage(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	amina.run(1, "run", "--chat", "--chat-listen", "0.0.0.0:0")
	daemon := amina.start("run", "--chat")
	response := dt.Must(http.Get(daemon.await("http://127.0.0.1:")))
	response.Body.Close()
	contains(t, response.Header.Get("Content-Type"), "text/html")
	daemon.interrupt()
	if mode := dt.Must(os.Stat(filepath.Join(amina.dir, "local"))).Mode().Perm(); mode != 0o700 {
		t.Errorf("the socket's directory has mode %o", mode)
	}
}

func TestAlert(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal", "chen")
	amina := user{t, n.Folder("amina")}
	contains(t, amina.run(1, "send", "--to-file", file(t, []byte("bilal\nchen,driver\n")), "Go").remarks, "line 2")
	list := file(t, []byte("bilal\nchen\n"))
	expect(t, amina.run(0, "send", "--to-file", list, "Go", "--id", "go", "--json").column("state"), "saved saved")
	amina.run(4, "send", "--to-file", list, "Go", "--id", "go", "--wait", "delivered", "--timeout", "100ms")
	mixed := amina.run(1, "send", "--to-file", file(t, []byte("chen\nnobody")), "Go", "--id", "go")
	contains(t, mixed.out, "refused    nobody")
	contains(t, mixed.remarks, "1 of 2 saved")
	if got := amina.run(0, "outbox", "--json").objects(); len(got) != 2 {
		t.Errorf("the outbox has %v", got)
	}
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, list := range []string{
		"\ufeffAl\r\n\r\n bo \r\n", "al\rbo", "\u200fal\u200e\n“bo”", "\"al\",,\n\"bo\",,\n,,\n", "# team\nal # driver\nbo\u00a0\nal", "\xff\xfea\x00l\x00\n\x00b\x00o\x00",
	} {
		if names, _, err := staff.ReadNames([]byte(list)); !slices.Equal(slices.Sorted(maps.Keys(names)), []string{"al", "bo"}) {
			t.Errorf("%q: %v, %v", list, names, err)
		}
	}
}

func TestAFlagThatWouldDoNothingIsRefused(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	for _, line := range []string{"inbox --into photos", "inbox --body 1 --cursor 1", "inbox --decline 1 --after 1", "outbox --body 1 --to bilal", "team set north bilal --column name"} {
		amina.run(2, strings.Fields(line)...)
	}
}
