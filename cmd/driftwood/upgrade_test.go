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

func TestAFolderThatRelease3StillRunsIsNotCalledUpgraded(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.Must(os.MkdirTemp("", "dw"))} // a socket's path must be short
	defer os.RemoveAll(amina.dir)
	defer dt.Must(durable.Lock(amina.dir)).Close()
	socket := filepath.Join(amina.dir, share.Socket)
	dt.Check(os.MkdirAll(filepath.Dir(socket), 0o700))
	listener := dt.Must(net.Listen("unix", socket))
	defer listener.Close()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, `{"name":"amina","protocol":3}`) }))
	if said := amina.run(1, "upgrade").remarks; !strings.Contains(said, "stop it") {
		t.Errorf("it says %s", said)
	}
}
