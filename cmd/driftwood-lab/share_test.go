//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run"
	"tideline.example/driftwood/internal/lab/run/radio"
	"tideline.example/driftwood/internal/testkit/loopback"
)

func TestSharesMakeOneRunThoughTheirMachinesLosePower(t *testing.T) {
	t.Parallel()
	runShares(t)
}

func TestSharesHandEachOtherPackets(t *testing.T) {
	t.Parallel()
	if err := radio.Available(); err != nil {
		t.Skip("needs root: ", err)
	}
	runShares(t, "--links", "packets")
}

func runShares(t *testing.T, flags ...string) {
	steps := []string{`{"workload":"shares","devices":6,"cells":1,"duration_ms":6000,"roster_ttl_ms":600000}`}
	const sends = 120
	for n := range sends {
		steps = append(steps, fmt.Sprintf(`{"t":%d,"op":"send","from":%d,"to":%d,"size":200}`, 50*n, n%6, (n+1+n/6%5)%6))
		switch n {
		case 10:
			steps = append(steps, `{"t":500,"op":"burn","relay":[0,0]}`)
		case 80:
			steps = append(steps, `{"t":4000,"op":"burn","relay":[0,2],"after":"settled"}`)
		}
	}
	path := writeLines(t, "w.jsonl", steps...)

	network := loopback.Subnet(t)
	var lines, outs []string
	for n, roles := range []string{"signer", "relays", "relays", "relays", "spares", "devices", "devices"} {
		lines, outs = append(lines, fmt.Sprint(network, n+1, " ", roles)), append(outs, filepath.Join(t.TempDir(), "out"))
	}
	hosts := writeLines(t, "hosts", lines...)
	command := func(name string, n int, more ...string) *call {
		return start(t, append([]string{name, path, "--hosts", hosts, "--host", fmt.Sprint(network, n+1), "--seed", "7", "--out", outs[n], "--devices-per-process", "3", "--counts"}, slices.Concat(flags, more)...)...)
	}
	if table := command("prepare", 1).expect(t, 0); !strings.Contains(table, network+"5  c00-a2") {
		t.Errorf("prepare does not put the replacement on the spare machine:\n%s", table)
	}
	var zero string
	shares := make([]*call, len(outs))
	cutPower := func(n int) {
		children := processesUsing(outs[n])
		shares[n].Process.Kill()
		shares[n].Wait()
		eventually(t, "the share's children were gone", func() bool {
			return processesUsing(outs[n]) == nil && !slices.ContainsFunc(children, holdsFiles)
		})
	}
	// As a person would, choose a later start if the machines were not all ready for this one.
	for notice := 4 * time.Second; ; notice *= 2 {
		at, ready := time.Now().Add(notice).Truncate(time.Second), false
		zero = at.Format(time.RFC3339)
		for n := range shares {
			shares[n] = command("share", n, "--start", zero)
		}
		eventually(t, "the shares were ready, or late", func() bool {
			ready = !slices.ContainsFunc(shares, func(c *call) bool { return !strings.Contains(c.stderr.String(), "set-up  ready") })
			return ready || time.Now().After(at)
		})
		if ready {
			break
		}
		for n := range shares {
			cutPower(n)
			t.Logf("with %v of notice, share %d said:\n%s", notice, n, &shares[n].stderr)
		}
		if notice > time.Minute {
			t.Fatal("the shares were never ready")
		}
	}

	shares[0].awaitRemark(t, "roster 2 is settled")
	// The run ends with the devices' share. So that goes down first and comes back last, or it could end uncut.
	// A cut can take seconds on a busy machine, so all three stand still before the first.
	for _, n := range []int{5, 2, 0} {
		shares[n].awaitRemark(t, "running")
		shares[n].Process.Signal(syscall.SIGSTOP)
	}
	for _, n := range []int{5, 2, 0} {
		cutPower(n)
		shares[n].expect(t, -1)
	}
	command("share", 5, "--salvage", "--start", fmt.Sprint(time.Now().Unix()+60)).expect(t, 1) // which must delete nothing
	command("share", 5, "--salvage", "--start", zero).expect(t, 0)
	if salvaged, err := os.Stat(filepath.Join(outs[5], run.ShareHistoryFile)); err != nil || salvaged.Size() < 200 {
		t.Errorf("the salvaged history is %v, %v", salvaged, err)
	}
	for _, n := range []int{0, 2, 5} {
		shares[n] = command("share", n, "--start", zero)
	}
	for _, share := range shares {
		share.expect(t, 0)
	}

	if table := start(t, append([]string{"counts", "--start", zero}, outs...)...).expect(t, 0); !strings.Contains(table, "\n   0 ") {
		t.Errorf("the counts have no line for t = 0:\n%s", table)
	}
	merged := t.TempDir()
	start(t, append([]string{"merge", "--out", merged}, outs...)...).expect(t, 0)
	r := resultIn(t, merged)
	for kind, want := range map[history.Kind]int{history.Send: sends, history.Saved: sends, history.Received: sends, history.Published: 3, history.Start: 1, history.End: 1} {
		if n := len(r.all(kind, nil)); n != want {
			t.Errorf("%d %s events, want %d", n, kind, want)
		}
	}
	if r.all(history.Skew, nil) == nil {
		t.Error("no share compared its clock")
	}
	if report := r.report; report.Machines != len(outs) || report.Devices != 6 || report.Relays != 5 || !report.Resumed {
		t.Errorf("the merged report is %+v", report)
	}
}
