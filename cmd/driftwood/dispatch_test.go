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

	dt.Next(t, chen, 0)
	dt.Must(chen.Send(ctx, "desk", []byte("SAFE"), ""))
	await(`chen replied: "SAFE"`)
	dt.Must(bilal.Teams().Set(ctx, "lunch", []device.Member{{Name: "desk"}}))
	dt.Must(bilal.Teams().Post(ctx, "lunch", []byte("Anyone have a charger?"), device.Terms{}))
	await(`not an answer: bilal to "lunch@bilal": "Anyone have a charger?"`)
	dt.Must(bilal.SendWith(ctx, "desk", []byte("Here"), device.Terms{Location: &device.Location{Latitude: 9.5, Longitude: 38.5}}))
	await(`bilal replied: "Here" at 9.5, 38.5`)
	await("Everyone has replied")
	dt.Must(chen.Send(ctx, "desk", []byte("Correction: HELP"), ""))
	await(`chen replied AGAIN: "Correction: HELP"`)

	dt.Check(script.Process.Signal(os.Interrupt))
	await(`  chen: "Correction: HELP"`)
	dt.Check(script.Wait())
}
