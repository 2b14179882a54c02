package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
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
	mirror := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		printed <- string(dt.Must(os.ReadFile(out.Name())))
	}))
	n := dt.New(t, 1) // no relay runs, so only the device polls
	n.Renew(72*time.Hour, func(r *roster.Roster) { r.Mirrors = []string{mirror.URL} })
	send := user{t, n.Folder("amina")}.command("send", "bilal", "Two trucks", "--wait", "queued")
	send.Stdout = out
	dt.Check(send.Run())
	mirror.Close()
	close(printed)
	contains(t, <-printed, "queued")
}
