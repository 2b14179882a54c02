package main

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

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

// besideRelease3 returns a user whose folder that release runs. It notes whether the program is asked for its roster.
func besideRelease3(t *testing.T, askedForRoster *atomic.Bool) user {
	amina := user{t, dt.Must(os.MkdirTemp("", "dw"))} // a socket's path must be short
	lock := dt.Must(durable.Lock(amina.dir))
	socket := filepath.Join(amina.dir, share.Socket)
	dt.Check(os.MkdirAll(filepath.Dir(socket), 0o700))
	listener := dt.Must(net.Listen("unix", socket))
	t.Cleanup(func() { listener.Close(); lock.Close(); os.RemoveAll(amina.dir) })
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "roster") {
			askedForRoster.Store(true)
		}
		fmt.Fprintln(w, `{"name":"amina","protocol":3}`)
	}))
	return amina
}

func TestAFolderThatRelease3StillRunsIsNotCalledUpgraded(t *testing.T) {
	t.Parallel()
	if said := besideRelease3(t, new(atomic.Bool)).run(1, "upgrade").remarks; !strings.Contains(said, "stop it") {
		t.Errorf("it says %s", said)
	}
}

// That release may have been told to use only its bridges. Without the roster, no relay can be called.
func TestAnUpgradeBesideRelease3CallsNoRelay(t *testing.T) {
	t.Parallel()
	var askedForRoster atomic.Bool
	if said := besideRelease3(t, &askedForRoster).run(1, "upgrade", "--when-ready").remarks; !strings.Contains(said, "stop it") || askedForRoster.Load() {
		t.Errorf("it has asked for the roster: %v, and says %s", askedForRoster.Load(), said)
	}
}
