package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

func TestSendSaysThatTwoRelaysHaveItWhileASilentMirrorHoldsUpSaved(t *testing.T) {
	t.Parallel()
	mirror := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(mirror.Close)
	n := dt.Start(t, 1)
	n.Renew(72*time.Hour, func(r *roster.Roster) { r.Mirrors = []string{mirror.URL} })
	n.Publish()
	n.Absent("bilal")
	amina := user{t, n.Folder("amina")}
	amina.start("send", "bilal", "Two trucks").await("Two relays have it")
	contains(t, amina.run(0, "outbox").out, "two relays have had it since")
	expect(t, amina.run(0, "outbox", "--json").column("state"), "queued")
}
