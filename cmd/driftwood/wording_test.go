package main

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestNoTeamsNameStandsInSquareBrackets(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("omar")
	amina := user{t, n.Folder("amina")}
	amina.run(0, "team", "set", "headquarters", "omar")
	if line := amina.run(0, "contacts", "omar").out; strings.Contains(line, "[") || !strings.Contains(line, "headquarters") {
		t.Errorf("contacts prints %q", line)
	}
}

func TestALongTextIsListedByItsStart(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	bilal.start("run").await("running")
	amina.run(0, "send", "bilal", strings.Repeat("road ", 2000), "--wait", "delivered")
	contains(t, bilal.run(0, "conversations").out, "road road")
}

func TestARevokedPhoneIsNotToldToRunForItsRollCalls(t *testing.T) {
	contains(t, whyBehind(localapi.Status{Revoked: true}), "revoked")
}

func TestUndeliveredMailIsListedByAProgramThatHasNoFilters(t *testing.T) {
	t.Chdir(t.TempDir())
	listener := dt.Must(net.Listen("unix", "api.sock"))
	defer listener.Close()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("state") {
			http.Error(w, `{"error":"unknown parameter","code":"bad_request"}`, http.StatusBadRequest)
			return
		}
		fmt.Fprintf(w, "%s\n%s\n", `{"pos":1,"to":"bilal","state":"delivered"}`, `{"pos":2,"to":"chen","state":"saved"}`)
	}))
	var out strings.Builder
	err := (&outboxCommand{Undelivered: true}).list(t.Context(), localapi.NewClient("api.sock"), "&state=queued,saved", &out)
	if err != nil || strings.Contains(out.String(), "bilal") || !strings.Contains(out.String(), "chen") {
		t.Errorf("it prints %q, %v", &out, err)
	}
}
