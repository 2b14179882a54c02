package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// besideASilentMirror returns a sender whose mail to Bilal and Chen gets its receipts long before it is saved.
func besideASilentMirror(t *testing.T) user {
	mirror := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(mirror.Close)
	n := dt.Start(t, 1)
	n.Renew(72*time.Hour, func(r *roster.Roster) { r.Mirrors = []string{mirror.URL} })
	n.Publish()
	n.Absent("bilal", "chen")
	return user{t, n.Folder("amina")}
}

func TestSendSaysThatTwoRelaysHaveItWhileASilentMirrorHoldsUpSaved(t *testing.T) {
	t.Parallel()
	amina := besideASilentMirror(t)
	amina.start("send", "bilal", "Two trucks").await("Two relays have it")
	contains(t, amina.run(0, "outbox").out, "two relays have had it since")
	expect(t, amina.run(0, "outbox", "--json").column("state"), "queued")
}

func TestSendSaysSoOfAPostToo(t *testing.T) {
	t.Parallel()
	amina := besideASilentMirror(t)
	amina.run(0, "team", "set", "north", "--from", file(t, []byte("name\nbilal\nchen\n")), "--wait", "queued")
	amina.start("send", "--team", "north", "Two trucks").await("Two relays have it for each member")
}
