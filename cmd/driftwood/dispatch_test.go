//go:build unix

package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestTheDispatchExampleDropsNoMessageAndInventsNoAnswer(t *testing.T) {
	t.Parallel()
	node, err := exec.LookPath("node")
	if err != nil {
		t.Skip("this test needs node on PATH")
	}
	n, ctx := dt.Start(t, 1), dt.Context(t)
	desk, bilal, chen := user{t, n.Folder("desk")}, n.Device("bilal"), n.Device("chen")
	desk.start("run").await("running")
	script := exec.CommandContext(ctx, node, dt.Must(filepath.Abs("../../examples/dispatch/dispatch.mjs")), "local/api.sock", "Are you safe?", "bilal", "chen")
	script.Dir = desk.dir
	lines := bufio.NewScanner(dt.Must(script.StdoutPipe()))
	dt.Check(script.Start())
	var printed string
	await := func(want string) {
		t.Helper()
		for !strings.Contains(printed, want) {
			if !lines.Scan() {
				t.Fatalf("%q is not in:\n%s", want, printed)
			}
			printed += lines.Text() + "\n"
		}
	}

	id := dt.Next(t, chen, 0).RollCall.ID
	dt.Next(t, bilal, 0)
	dt.Must(chen.RollCalls().Answer(ctx, id, device.Answer{State: device.Safe}))
	await("chen: safe")
	dt.Must(bilal.Teams().Set(ctx, "lunch", []device.Member{{Name: "desk"}}))
	dt.Must(bilal.Teams().Post(ctx, "lunch", []byte("Anyone have a charger?"), device.Terms{}))
	await(`not an answer: bilal to "lunch@bilal": "Anyone have a charger?"`)
	dt.Must(bilal.SendWith(ctx, "desk", []byte("Trapped"), device.Terms{Location: &device.Location{Latitude: 8.5, Longitude: 39.5}}))
	await(`not an answer: bilal: "Trapped" at 8.5, 39.5`)
	await("bilal: reached")
	dt.Must(chen.RollCalls().Answer(ctx, id, device.Answer{State: device.Help, Text: "Here", Location: &device.Location{Latitude: 9.5, Longitude: 38.5}}))
	await(`chen: HELP "Here" at 9.5, 38.5`)

	dt.Check(script.Process.Signal(os.Interrupt))
	await(`  chen: HELP "Here"`)
	await("  bilal: reached")
	if script.Wait() == nil {
		t.Error("it exits with 0, though nobody is safe")
	}
}
