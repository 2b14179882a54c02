package main

import (
	"encoding/csv"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// awaitColumn repeats a command until one field of its JSON lines is as wanted.
func (u user) awaitColumn(field, want string, args ...string) {
	u.t.Helper()
	for ctx := dt.Context(u.t); ; time.Sleep(50 * time.Millisecond) {
		got := u.run(0, append(args, "--json")...).column(field)
		if got == want {
			return
		}
		if ctx.Err() != nil || u.t.Failed() {
			u.t.Fatalf("%q gives %q, want %q", args, got, want)
		}
	}
}

func TestARollCallFromItsStartToItsEnd(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, amina, bilal, chen := user{t, n.Folder("desk")}, user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}, user{t, n.Folder("chen")}
	for _, u := range []user{amina, bilal} {
		u.start("run").await("running")
	}
	desk.run(0, "team", "set", "north", "amina", "bilal", "chen")
	start := []string{"rollcall", "start", "--team", "north", "--id", "flood", "--valid-for", "2d", "Flooding. Are you safe?"}
	id := strings.TrimSpace(desk.run(0, start...).out)
	expect(t, desk.run(0, start...).out, id+"\n")
	contains(t, desk.run(0, "rollcall", "show", id).remarks, "not connected")
	desk.start("run").await("running")
	desk.awaitColumn("state", "not_reached reached reached", "rollcall", "show", id)

	expect(t, bilal.run(0, "rollcall", "list", "--json").column("owed"), "true")
	contains(t, amina.run(0, "rollcall", "list").out, "you owe an answer")
	desk.awaitColumn("state", "not_reached reached seen", "rollcall", "show", id)

	amina.run(0, "rollcall", "answer", id[:6], "SAFE", "--wait", "delivered")
	bilal.run(0, "rollcall", "answer", id, "safe")
	bilal.run(0, "rollcall", "answer", id, "help", "=2 injured\x1b[2J\nsafe", "--location", "-1.28,36.82")
	bilal.run(0, "send", "desk", "SAFE", "--wait", "delivered")
	contains(t, desk.run(0, "inbox").out, "bilal: HELP: =2 injured")
	desk.run(0, "delete", "1", "2")
	table := desk.run(0, "rollcall", "show", id, "--json")
	expect(t, table.column("name")+", "+table.column("state"), "bilal chen amina, help not_reached safe")
	shown := desk.run(0, "rollcall", "show", id).out
	contains(t, shown, "answered safe")
	if strings.Contains(shown, "\x1b") || strings.Count(shown, "\nsafe") != 1 {
		t.Errorf("an answer's text controls the terminal, or passes for a row: %q", shown)
	}
	sheet := dt.Must(csv.NewReader(strings.NewReader(desk.run(0, "rollcall", "show", id, "--csv").out)).ReadAll())
	expect(t, sheet[1][3][:3]+" "+sheet[1][4], "'=2 geo:-1.28,36.82")
	expect(t, amina.run(0, "inbox", "--json").column("from"), "desk")

	contains(t, bilal.run(1, "rollcall", "close", id).remarks, "only the caller")
	bilal.run(2, "rollcall", "answer", id, "fine")
	contains(t, desk.run(4, "rollcall", "remind", id, "--to-file", file(t, []byte("\ufeffNobody\r\n"))).remarks, "The question for nobody waits")
	desk.run(1, "rollcall", "delete", id)
	desk.run(0, "rollcall", "close", id, "Stand down")
	desk.run(1, "rollcall", "remind", id)
	chen.start("run").await("running")
	chen.awaitColumn("body", "Flooding. Are you safe? Stand down", "inbox")
	contains(t, chen.run(0, "inbox").out, "safe?\n    ! in roll call "+id+", which is closed")
	amina.awaitColumn("body", "Flooding. Are you safe? Stand down", "inbox")
	chen.run(0, "rollcall", "answer", id, "help", "--wait", "delivered")
	expect(t, desk.run(0, "rollcall", "show", id, "--json").column("state"), "help help not_reached safe")
	contains(t, desk.run(1, "rollcall", "delete", id).remarks, "still needs help: 2 of the 4")
	desk.run(0, "rollcall", "delete", id, "--despite-help")
	expect(t, desk.run(0, "rollcall", "list").out, "")
}

func TestEachPartOfARollCallNamesItAndANewMemberIsMissed(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, amina := user{t, n.Folder("desk")}, user{t, n.Folder("amina")}
	n.Absent("chen")
	amina.start("run").await("running")
	desk.start("run").await("running")
	desk.run(0, "team", "set", "north", "amina")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--team", "north", "Fire drill", "--wait", "delivered").out)
	amina.run(0, "rollcall", "answer", id, "safe", "at home", "--wait", "delivered")
	amina.run(0, "send", "desk", "--reply-to", amina.run(0, "inbox", "--json").column("id"), "On my way")
	contains(t, desk.run(0, "inbox").out, "at home\n    ! in roll call "+id+", which is open: desk asked north@desk at ")
	contains(t, desk.run(0, "rollcall", "show", id).out, "(phone ")

	desk.run(0, "team", "set", "north", "amina", "chen")
	expect(t, desk.run(0, "rollcall", "show", id, "--json").column("state"), "not_reached safe")
	contains(t, desk.run(0, "rollcall", "list").out, "1 of the team were NOT ASKED")

	desk.run(0, "rollcall", "close", id, "All clear", "--wait", "delivered")
	read := amina.run(0, "read", "desk").out
	contains(t, read, `, "Fire drill"`)
	contains(t, read, "> desk  [roll call "+id[:4]+", closed]: Fire drill")
	contains(t, amina.run(0, "conversations").out, "[roll call "+id[:4]+", closed]: All clear")
	contains(t, desk.run(0, "search", "drill").out, "Fire drill\n    ! in roll call "+id+", which is closed")
}

func TestARestoredCallersTableSaysWhomItLacks(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, standby, amina := user{t, n.Folder("desk")}, user{t, t.TempDir()}, user{t, n.Folder("amina")}
	amina.start("run").await("running")
	backup, list := filepath.Join(t.TempDir(), "desk.backup"), file(t, []byte("amina\nnobody\n"))
	desk.run(0, "backup", "--out", backup)
	started := desk.run(4, "rollcall", "start", "--to-file", list, "Are you safe?", "--wait", "delivered")
	contains(t, started.remarks, "The question for nobody waits")
	id, running := strings.TrimSpace(started.out), desk.start("run")
	amina.run(0, "rollcall", "answer", id, "safe", "--wait", "delivered")
	running.interrupt()

	standby.run(0, "restore", backup)
	standby.start("run").await("running")
	standby.awaitColumn("id", id, "rollcall", "list")
	standby.awaitColumn("state", "not_reached safe", "rollcall", "show", id)
	contains(t, standby.run(4, "rollcall", "remind", id, "--to-file", list).remarks, "cannot get it yet")
	standby.awaitColumn("name", "nobody amina", "rollcall", "show", id)
}

func TestTextStaysTextInASpreadsheet(t *testing.T) {
	for cell, want := range map[string]string{
		"": "", "two injured": "two injured", "بخير": "بخير", "陈伟": "陈伟", "maria": "maria", "mark2": "mark2",
		"=1+1": "'=1+1", " =1": "' =1", "+963 11": "'+963 11", "-x": "'-x", "@SUM(A1)": "'@SUM(A1)", "＝1": "'＝1",
		"007": "'007", "3/4": "'3/4", "1e5": "'1e5", "٣": "'٣", "TRUE": "'TRUE", "jan-2": "'jan-2", "ok;=1+1": "ok;'=1+1",
	} {
		expect(t, textCell(cell), want)
	}
}

func TestSomeoneWhoseCallerIsRevokedIsToldThatNobodyListens(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	bilal, amina := user{t, n.Folder("bilal")}, user{t, n.Folder("amina")}
	contains(t, amina.run(0, "rollcall", "list").remarks, "not connected")
	amina.start("run").await("running")
	id := strings.TrimSpace(bilal.run(0, "rollcall", "start", "--to-file", file(t, []byte("amina")), "Are you safe?", "--wait", "delivered").out)
	enroller := dt.Must(desk.Open(t.TempDir(), n.Enroller, ops.Client{Key: n.Enroller, Patience: dt.Patience}))
	dt.Check(desk.Failures(dt.Must(enroller.Revoke(t.Context(), n.Bundle, []string{"bilal"}, false))))
	amina.run(0, "rollcall", "answer", id, "help", "--wait", "queued")
	amina.awaitColumn("revoked", "true", "rollcall", "list")
	contains(t, amina.run(4, "rollcall", "answer", id, "help", "--timeout", "1s").remarks, "nobody reads an answer")
}

func TestATableSaysSoIfItsDeviceTakesNoAnswers(t *testing.T) {
	relays := []string{"c01-a"}
	expect(t, whyBehind(localapi.Status{Connected: relays}), "")
	contains(t, whyBehind(localapi.Status{Connected: relays, RoomWanted: 1}), "disk is full")
	contains(t, whyBehind(localapi.Status{Connected: relays, Copied: true}), "a copy")
}

func TestAPlainReminderAsksWhoeverHasJoinedTheTeam(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, standby := user{t, n.Folder("desk")}, user{t, t.TempDir()}
	n.Absent("amina")
	n.Absent("bilal")
	n.Absent("chen")
	desk.run(0, "team", "set", "north", "amina")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--team", "north", "Are you safe?").out)
	desk.run(0, "team", "add", "north", "bilal")
	desk.run(0, "rollcall", "remind", id)
	expect(t, desk.run(0, "rollcall", "show", id, "--json").column("name"), "amina bilal")
	if shown := desk.run(0, "rollcall", "list").out; strings.Contains(shown, "NOT ASKED") {
		t.Errorf("bilal was not asked: %s", shown)
	}

	// A restored device's list may be old, so it asks nobody new, and says so.
	backup := filepath.Join(t.TempDir(), "backup")
	desk.run(0, "team", "add", "north", "chen")
	desk.run(0, "backup", "--out", backup)
	standby.run(0, "restore", backup)
	contains(t, standby.run(4, "rollcall", "remind", id).remarks, "were not asked: chen")
}

func TestAStandDownTellsOfACallForHelpThatWaitedAtTheRelays(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, amina := user{t, n.Folder("desk")}, user{t, n.Folder("amina")}
	amina.start("run").await("running")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--to-file", file(t, []byte("amina")), "Are you safe?", "--wait", "delivered").out)
	amina.run(0, "rollcall", "answer", id, "help")
	contains(t, desk.run(0, "rollcall", "close", id, "Stand down", "--wait", "delivered").remarks, "need of HELP: 1")
}

func TestAStandDownTellsOfACallForHelpThatWaitedBehindLongTexts(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, amina := user{t, n.Folder("desk")}, user{t, n.Folder("amina")}
	amina.start("run").await("running")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--to-file", file(t, []byte("amina")), "Are you safe?", "--wait", "delivered").out)
	for range 8 {
		amina.run(0, "send", "desk", strings.Repeat("report ", 10_000))
	}
	amina.run(0, "rollcall", "answer", id, "help")
	contains(t, desk.run(0, "rollcall", "close", id, "Stand down", "--wait", "queued").remarks, "may still wait at the relays")
	closed := desk.run(0, "rollcall", "close", id, "Stand down", "--timeout", dt.Patience.String()).remarks
	if !strings.Contains(closed, "need of HELP: 1") || strings.Contains(closed, "may still wait") {
		t.Errorf("the stand-down says %q", closed)
	}
}
