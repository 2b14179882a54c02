package main

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/durable"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestWhicheverCommandUpgradesAFolderSaysSoOnce(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"1.0.0", "2.0.0", "2.1.0"} {
		samples := dt.Must(zip.OpenReader("../../internal/testkit/formats/testdata/" + release + "/files.zip"))
		defer samples.Close()
		for _, command := range [][]string{{"status"}, {"inbox"}, {"upgrade"}, {"passphrase", "--none"}, {"init", "--name", "amina"}} {
			amina := user{t, t.TempDir()}
			dt.Check(os.CopyFS(amina.dir, dt.Must(fs.Sub(samples, "amina"))))
			first := amina.command(command...)
			first.Dir = t.TempDir()
			said, _ := first.CombinedOutput() // a command that then fails must say it too
			remarks := string(said) + amina.run(0, "outbox").remarks
			if strings.Count(remarks, "Earlier releases can no longer open it") != 1 {
				t.Errorf("%q and then outbox, on a folder of %s, say: %s", command, release, remarks)
			}
		}
	}
}

// beside returns a user whose folder is run by a program with that status. It counts the calls that ask for anything else.
func beside(t *testing.T, status string, calls *atomic.Int32) user {
	amina := user{t, dt.Must(os.MkdirTemp("", "dw"))} // a socket's path must be short
	dt.Check(os.CopyFS(amina.dir, os.DirFS(dt.New(t, 1).Folder("amina"))))
	lock := dt.Must(durable.Lock(amina.dir))
	socket := filepath.Join(amina.dir, share.Socket)
	dt.Check(os.MkdirAll(filepath.Dir(socket), 0o700))
	listener := dt.Must(net.Listen("unix", socket))
	t.Cleanup(func() { listener.Close(); lock.Close(); os.RemoveAll(amina.dir) })
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/claim/"):
			fmt.Fprintln(w, int(share.Daemon))
		case r.URL.Path == "/v1/status":
			fmt.Fprintln(w, status)
		default:
			calls.Add(1)
		}
	}))
	return amina
}

// Release 3.0.0 would keep an old passphrase's key, erase a call for help, and so on.
func TestNoCommandWorksThroughAProgramThatIsTooOld(t *testing.T) {
	t.Parallel()
	for release, status := range map[string]string{"2.1.0": `{"name":"amina"}`, "3.0.0": `{"name":"amina","protocol":3}`} {
		var calls atomic.Int32
		amina := beside(t, status, &calls)
		for _, command := range [][]string{
			{"upgrade"}, {"status"}, {"doctor"}, {"send", "bilal", "hello"}, {"outbox", "--undelivered"}, {"secrecy", "bilal"},
			{"passphrase", "--none"}, {"backup", "--out", filepath.Join(t.TempDir(), "backup")}, {"rollcall", "delete", "5c0f9e21d7b3a648"},
		} {
			if said := amina.run(1, command...).remarks; !strings.Contains(said, share.ErrTooOld.Error()) || calls.Load() > 0 {
				t.Errorf("beside %s, %q makes %d calls, and says %s", release, command, calls.Load(), said)
			}
		}
	}
}

func TestCommandsWorkThroughRelease4(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	if beside(t, `{"name":"amina","protocol":3,"format":3}`, &calls).run(0, "outbox"); calls.Load() == 0 {
		t.Error("it has made no call")
	}
}

func TestTheStatusNamesTheReleaseThatTheHandshakeDoes(t *testing.T) {
	t.Parallel()
	var status localapi.Status
	dt.Check(json.Unmarshal([]byte(user{t, dt.New(t, 1).Folder("amina")}.run(0, "status", "--json").out), &status))
	if !strings.HasPrefix(status.Release, fmt.Sprint(status.Protocol, ".")) {
		t.Errorf("release %q speaks protocol %d", status.Release, status.Protocol)
	}
}
