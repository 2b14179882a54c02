package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

func TestSendPrintsBeforeItGivesUpOnASilentMirror(t *testing.T) {
	t.Parallel()
	out := dt.Must(os.Create(filepath.Join(t.TempDir(), "out")))
	defer out.Close()
	printed := make(chan string, 100)
	var silent atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if silent.Load() {
			<-r.Context().Done()
			printed <- string(dt.Must(os.ReadFile(out.Name())))
		}
		w.WriteHeader(http.StatusNotFound)
	}))
	n := dt.Start(t, 1)
	n.Renew(72*time.Hour, func(r *roster.Roster) { r.Mirrors = []string{mirror.URL} })
	n.Publish()
	n.Absent("bilal")
	amina := user{t, n.Folder("amina")}
	amina.run(0, "send", "bilal", "This one learns the time")
	n.StopRelays() // so that only the device polls
	silent.Store(true)
	send := amina.command("send", "bilal", "Two trucks", "--wait", "queued")
	send.Stdout = out
	dt.Check(send.Run())
	mirror.Close()
	close(printed)
	contains(t, <-printed, "queued")
}
