package main

import (
	"bufio"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAWaitForAnAnswerFailsIfThatIsCancelled(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, amina := user{t, n.Folder("desk")}, user{t, n.Folder("amina")}
	running := amina.start("run")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--to-file", file(t, []byte("amina")), "Are you safe?", "--wait", "delivered").out)
	running.interrupt()
	n.StopRelays()
	amina.start("run").await("running")
	waiting := amina.command("rollcall", "answer", id, "help", "--wait", "delivered", "--timeout", "5m")
	dt.Check(waiting.Start())
	amina.awaitColumn("state", "queued", "outbox")
	amina.run(0, "cancel", "1")
	if exit, _ := errors.AsType[*exec.ExitError](waiting.Wait()); exit == nil || exit.ExitCode() != 1 {
		t.Errorf("the command ends with %v", exit)
	}
}

func TestAStandDownFailsUntilEveryoneIsKnown(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, standby, amina := user{t, n.Folder("desk")}, user{t, t.TempDir()}, user{t, n.Folder("amina")}
	n.Absent("chen")
	amina.start("run").await("running")
	backup, list := filepath.Join(t.TempDir(), "desk.backup"), file(t, []byte("amina\nchen\n"))
	desk.run(0, "backup", "--out", backup)
	id, running := strings.TrimSpace(desk.run(0, "rollcall", "start", "--to-file", list, "Are you safe?").out), desk.start("run")
	amina.awaitColumn("id", id, "rollcall", "list")
	amina.run(0, "rollcall", "answer", id, "safe", "--wait", "delivered")
	running.interrupt()

	standby.run(0, "restore", backup)
	standby.start("run").await("running")
	standby.awaitColumn("id", id, "rollcall", "list")
	contains(t, standby.run(4, "rollcall", "close", id, "Stand down").remarks, "1 who are unknown")
	standby.run(0, "rollcall", "remind", id, "--to-file", list)
	expect(t, standby.run(0, "outbox", "--json", "--to", "chen").column("state"), "saved")
}

func TestAnEmptyRollCallIdIsRefusedInPlainWords(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	contains(t, amina.run(2, "rollcall", "answer", "", "help").remarks, "give the roll call's id")
	contains(t, amina.run(2, "rollcall", "show", "").remarks, "give the roll call's id")
}

func TestEveryTimeInASheetNamesItsZoneAndAnyDoubt(t *testing.T) {
	said := localapi.Details{Time: time.Date(2027, 1, 9, 2, 4, 0, 0, time.UTC), TimeBy: "arrival"}
	var sheet strings.Builder
	out := bufio.NewWriter(&sheet)
	printSheet(out, []localapi.Person{{Name: "amina", State: "seen", Details: said, Answers: []localapi.Answer{{State: "safe", Details: said}}}})
	dt.Check(out.Flush())
	contains(t, sheet.String(), "answered safe  2027-01-09T02:04:00Z (when it arrived) | the time is not sure")
}

func TestAStandDownNamesARevokedPhoneThatHadCalledForHelp(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, amina := user{t, n.Folder("desk")}, user{t, t.TempDir()}
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(amina.dir, "amina")))))[0]
	dt.Check(device.Join(amina.dir, pass.Bytes(), n.Bundle.Fingerprint()))
	amina.start("run").await("running")
	desk.start("run").await("running")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--to-file", file(t, []byte("amina")), "Are you safe?", "--wait", "delivered").out)
	amina.run(0, "rollcall", "answer", id, "help", "--wait", "delivered")
	revocation := card.Revoke(n.Bundle.Roster.Network, n.Enroller, pass.Card, 2)
	dt.Check(ops.Client{Key: n.Enroller, Patience: dt.Patience}.PublishCards(dt.Context(t), n.Bundle, []*card.Card{revocation}))
	desk.awaitColumn("revoked", "true", "rollcall", "show", id)
	contains(t, desk.run(4, "rollcall", "close", id, "Stay where you are").remarks, "The stand-down for amina waits")
}

func TestThoseWhomAListMarksAsLeaversAreNamedWhenTheyAreLeftOut(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk := user{t, n.Folder("desk")}
	n.Absent("amina")
	list := file(t, []byte("name,contract end\namina,\nbilal,2020-01-31\n"))
	for _, command := range [][]string{{"rollcall", "start", "Are you safe?", "--to-file"}, {"send", "Leave now", "--to-file"}, {"team", "set", "north", "--from"}} {
		contains(t, desk.run(0, append(command, list)...).remarks, "as having left: bilal")
	}
	list = file(t, []byte("name,team,status\namina,South,active\nchen,south,left\nbilal,north,left\n"))
	contains(t, desk.run(0, "team", "set", "--all", "--from", list).remarks, `only leavers are in ["north"]`)
}
