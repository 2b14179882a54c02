package main

import (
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
