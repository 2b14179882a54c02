//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run"
	"tideline.example/driftwood/internal/testkit/race"
)

// These tests show that each step has its effect. They assert only that something did not happen
// before a step allowed it, which holds on a machine of any speed.

func (r result) notBefore(t *testing.T, limit time.Duration, kind history.Kind, match func(history.Event) bool, what string) {
	t.Helper()
	if at := r.when(t, kind, match); at < limit {
		t.Errorf("%s at %v, before %v", what, at, limit)
	}
}

func TestStepsOnLinks(t *testing.T) {
	t.Parallel()
	r := runWorkload(t, writeLines(t, "w.jsonl",
		`{"workload":"links","devices":8,"cells":1,"duration_ms":3000,"roster_ttl_ms":600000,"start_offline":[1]}`,
		`{"t":0,"op":"send","from":0,"to":1,"size":100}`,
		`{"t":100,"op":"offline","devices":[2]}`,
		`{"t":100,"op":"send","from":2,"to":0,"size":100}`,
		`{"t":100,"op":"link","devices":[3],"rtt_ms":400,"kbit":200}`,
		`{"t":100,"op":"send","from":0,"to":3,"size":25000}`,
		`{"t":100,"op":"reach","devices":[4],"relays":[]}`,
		`{"t":100,"op":"send","from":4,"to":0,"size":100}`,
		`{"t":100,"op":"hold_roster","devices":[5],"for_ms":2400}`,
		`{"t":100,"op":"clock","devices":[6],"offset_ms":86400000}`,
		`{"t":100,"op":"send","from":6,"to":0,"size":100}`,
		`{"t":100,"op":"reach","devices":[7],"neighbours":[0]}`,
		`{"t":500,"op":"renew"}`,
		`{"t":1500,"op":"online","devices":[1,2]}`,
	), "--devices-per-process", "8", "--device-store", "memory")
	r.notBefore(t, 1500*time.Millisecond, history.Received, message(0), "a device that started offline received")
	r.notBefore(t, 1500*time.Millisecond, history.Saved, message(1), "an offline device's message was saved")
	r.notBefore(t, 1300*time.Millisecond, history.Received, message(2), "a second's worth of bytes crossed a link of 400 ms")
	r.notBefore(t, 3*time.Second, history.Saved, message(3), "a device that reached nobody had its message saved")
	r.notBefore(t, 2500*time.Millisecond, history.Roster, func(e history.Event) bool { return e.Device == 5 && e.Version == 2 }, "a held roster got through")
	if refused := r.all(history.Refused, nil); len(refused) != 1 || refused[0].ID != 4 || refused[0].Why != history.WhyExpired {
		t.Errorf("the refusals are %+v; want only that of the device whose clock is a day ahead", refused)
	}
	if bytes := r.report.DeviceLinkBytes; bytes < 2*25000 || r.report.DevicePackets == 0 || r.report.RelayCPUSeconds <= 0 || r.report.DevicePSSBytes == 0 {
		t.Errorf("the report has missed something: %+v", r.report)
	}
}

func TestStepsOnDevices(t *testing.T) {
	t.Parallel()
	r := runWorkload(t, writeLines(t, "w.jsonl",
		`{"workload":"devices","devices":6,"cells":1,"duration_ms":3500,"roster_ttl_ms":600000}`,
		`{"t":0,"op":"send","from":1,"to":0,"size":100}`,
		`{"t":0,"op":"send","from":0,"to":1,"size":100}`,
		`{"t":1,"op":"crash_device","devices":[1],"down_ms":1500}`,
		`{"t":100,"op":"snapshot_device","devices":[2]}`,
		`{"t":100,"op":"send","from":3,"to":0,"size":9000}`,
		`{"t":100,"op":"destroy_device","devices":[3],"when":"saved"}`,
		`{"t":200,"op":"destroy_device","devices":[4]}`,
		`{"t":1000,"op":"send","from":1,"to":0,"size":100}`,
		`{"t":1000,"op":"send","from":0,"to":2,"size":100}`,
		`{"t":1000,"op":"send","from":2,"to":0,"size":100}`,
		`{"t":2000,"op":"restore_device","devices":[2]}`,
		`{"t":2000,"op":"send","from":2,"to":5,"size":100}`,
		`{"t":3000,"op":"send","from":0,"to":2,"size":100}`,
		`{"t":3000,"op":"send","from":2,"to":0,"size":100}`,
		`{"t":3000,"op":"send","from":4,"to":0,"size":100}`,
	), "--devices-per-process", "3")
	r.notBefore(t, 1501*time.Millisecond, history.Send, message(3), "a device that was down was handed a message")
	r.notBefore(t, r.when(t, history.Saved, message(2)), history.Destroyed, device(3), "a sender was destroyed")
	r.notBefore(t, 200*time.Millisecond, history.Destroyed, device(4), "a device was destroyed")
	for number, starts := range []int{1, 2, 2, 1, 1, 1} {
		if n := len(r.all(history.Up, device(number))); n != starts {
			t.Errorf("device %d started %d times, want %d", number, n, starts)
		}
	}
	for _, id := range []int{0, 1, 2, 3, 6, 7, 8} {
		if len(r.all(history.Send, message(id))) != 1 || r.all(history.Received, message(id)) == nil {
			t.Errorf("message %d was not sent once and received", id)
		}
	}
	if r.all(history.Send, message(9)) != nil {
		t.Error("a destroyed device was handed a message")
	}
}

func TestStepsOnRelays(t *testing.T) {
	t.Parallel()
	r := runWorkload(t, writeLines(t, "w.jsonl",
		`{"workload":"relays","devices":2,"cells":1,"duration_ms":5000,"roster_ttl_ms":600000}`,
		`{"t":0,"op":"snapshot","relay":[0,0]}`,
		`{"t":0,"op":"crash","relay":[0,0]}`,
		`{"t":0,"op":"pause","relay":[0,1]}`,
		`{"t":1000,"op":"send","from":0,"to":1,"size":100}`,
		`{"t":1500,"op":"resume","relay":[0,1]}`,
		`{"t":1500,"op":"restart","relay":[0,0],"disk":"old"}`,
		`{"t":2500,"op":"cut","relay":[0,0]}`,
		`{"t":2500,"op":"cut","relay":[0,1],"from":"devices"}`,
		`{"t":2500,"op":"cut","relay":[0,2],"from":"devices"}`,
		`{"t":2500,"op":"send","from":1,"to":0,"size":100}`,
		`{"t":3500,"op":"heal","relay":[0,1]}`,
		`{"t":4000,"op":"restart","relay":[0,0],"disk":"empty"}`,
		`{"t":4500,"op":"hostile","relay":[0,0],"modes":["drop","forge"]}`,
		`{"t":5000,"op":"send","from":1,"to":0,"size":100}`,
	))
	// With two relays away, only the recipient's own word can say that the message is saved.
	if saved := r.all(history.Saved, message(0))[0]; len(saved.Relays) > 0 {
		r.notBefore(t, 1500*time.Millisecond, history.Saved, message(0), "two relays vouched for a message")
	}
	r.notBefore(t, 3500*time.Millisecond, history.Received, message(1), "a message crossed a cut")
}

func TestStepsOnRosters(t *testing.T) {
	t.Parallel()
	r := runWorkload(t, writeLines(t, "w.jsonl",
		`{"workload":"rosters","devices":4,"cells":1,"duration_ms":2000,"roster_ttl_ms":600000,"start_offline":[3]}`,
		`{"t":0,"op":"send","from":0,"to":3,"size":100}`,
		`{"t":100,"op":"burn","relay":[0,0],"via":[[0,1]]}`,
		`{"t":200,"op":"replace_cell","cell":0,"after":"settled"}`,
		`{"t":300,"op":"add_cell","after":"settled"}`,
		`{"t":400,"op":"lose_root"}`,
		`{"t":500,"op":"retire_cell","cell":0,"after":"settled"}`,
		`{"t":600,"op":"renew","after":"settled"}`, // so that a run that is late still sees the retirement through
		`{"t":1500,"op":"send","from":1,"to":2,"size":100}`,
	), "--devices-per-process", "4")
	var versions []uint64
	for _, e := range r.all(history.Published, nil) {
		versions = append(versions, e.Version)
	}
	if want := []uint64{1, 2, 3, 4, 1e9 + 1, 1e9 + 2, 1e9 + 3}; !slices.Equal(versions, want) {
		t.Errorf("published %v, want %v", versions, want)
	}
	version := func(v uint64) func(history.Event) bool {
		return func(e history.Event) bool { return e.Version == v }
	}
	r.notBefore(t, r.when(t, history.Settled, version(2)), history.Published, version(3), "a cell was replaced")
	if gone := r.all(history.Gone, nil); len(gone) != 6 {
		t.Errorf("%d removed relays were destroyed as safe, want the three that were replaced and the three that were retired", len(gone))
	}
}

func TestAnExpiredRosterIsRenewedWhenTheRunSettles(t *testing.T) {
	t.Parallel()
	r := runWorkload(t, writeLines(t, "w.jsonl",
		`{"workload":"expiry","devices":2,"cells":1,"duration_ms":3000,"roster_ttl_ms":600000}`,
		`{"t":0,"op":"renew","ttl_ms":1000}`,
		`{"t":2900,"op":"send","from":0,"to":1,"size":100}`,
	))
	r.notBefore(t, 3*time.Second, history.Published, func(e history.Event) bool { return e.Version == 3 }, "the roster was renewed")
}

func TestDemo(t *testing.T) {
	t.Parallel()
	if testing.Short() || race.Enabled {
		t.Skip("it starts 70 processes")
	}
	out := t.TempDir()
	if said := start(t, "demo", "--out", out).expect(t, 0); !strings.Contains(said, "PASS") {
		t.Errorf("the demo printed %s", said)
	}
	if r := resultIn(t, out); len(r.all(history.Published, nil)) != 2 || r.all(history.Received, nil) == nil {
		t.Error("the demo burned no relay, or delivered nothing")
	}

	path := filepath.Join(out, run.HistoryFile)
	if image := start(t, "plot", path).expect(t, 0); !strings.Contains(image, "<svg") {
		t.Errorf("the plot is %.100q", image)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(string(text), "\n")
	lost := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, `"received"`) })
	if said := start(t, "check", "--json", writeLines(t, "lost.jsonl", slices.Delete(lines, lost, lost+1)...)).expect(t, 1); !strings.Contains(said, `"ok":false`) {
		t.Errorf("with one delivery left out, check printed %.200s", said)
	}
}

func TestShortFormsOfNamedWorkloads(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"burn-in-turn", "hostile"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runNamed(t, name, []string{"--devices=20", "--cells=1", "--rate=30", "--duration=6s"}, "--devices-per-process", "20")
			if r.all(history.Received, nil) == nil {
				t.Error("nothing was delivered")
			}
		})
	}
}
