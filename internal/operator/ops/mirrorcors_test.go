package ops_test

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestAMirrorLetsAPageReadItAndCostsOthersNoMore(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	b := rostertest.New(rand.Reader, "tideline").Sign(roster.Roster{Cells: cells})
	for _, held := range []string{"", b.ETag()} {
		for origin, want := range map[string]string{"https://app.example.org": "*", "": ""} {
			poll, answer := httptest.NewRequest("GET", "/roster", nil), httptest.NewRecorder()
			poll.Header = http.Header{"Origin": {origin}, "If-None-Match": {held}}
			ops.NewMirror(b).ServeHTTP(answer, poll)
			if got := answer.Header().Get("Access-Control-Allow-Origin"); got != want {
				t.Errorf("status %d for the origin %q allows %q", answer.Code, origin, got)
			}
		}
	}
}
