//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/check"
	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/testkit/race"
)

// asProgram makes the test binary, and so its children too, behave as driftwood-lab.
const asProgram = "DRIFTWOOD_LAB_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

// A call is one run of the program.
type call struct {
	*exec.Cmd
	stdout, stderr transcript
}

type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func prepare(t *testing.T, args ...string) *call {
	c := &call{Cmd: exec.CommandContext(t.Context(), os.Args[0], args...)}
	// The race detector otherwise sleeps a second at each exit, and lets a racing child go on.
	c.Env = append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	c.Stdout, c.Stderr = &c.stdout, &c.stderr
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // in case the tests time out
	return c
}

func start(t *testing.T, args ...string) *call {
	t.Helper()
	c := prepare(t, args...)
	if err := c.Start(); err != nil {
		t.Fatal(err)
	}
	return c
}

// expect waits for the call's end, and returns its standard output.
func (c *call) expect(t *testing.T, status int) string {
	t.Helper()
	c.Wait()
	if c.ProcessState.ExitCode() != status {
		t.Fatalf("%v: %v, want status %d\n%s%s", c.Args[1:], c.ProcessState, status, &c.stderr, &c.stdout)
	}
	return c.stdout.String()
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(race.Slowdown * 5 * time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *call) awaitRemark(t *testing.T, remark string) {
	t.Helper()
	said := func() bool { return strings.Contains(c.stderr.String(), remark) }
	defer func() {
		if !said() {
			t.Logf("%v said:\n%s", c.Args[1:], &c.stderr)
		}
	}()
	eventually(t, "the lab said "+remark, said)
}

func writeLines(t *testing.T, name string, lines ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// processesUsing lists the /proc folders of the processes whose arguments name something in a folder.
func processesUsing(dir string) (found []string) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if args, _ := os.ReadFile(file); bytes.Contains(args, []byte(dir)) {
			found = append(found, filepath.Dir(file))
		}
	}
	return found
}

// holdsFiles is true until a process's last thread has ended. Its arguments are gone sooner, with its first.
func holdsFiles(process string) bool {
	threads, _ := os.ReadDir(process + "/task")
	status, _ := os.ReadFile(process + "/status")
	return len(threads) > 1 || len(status) > 0 && !bytes.Contains(status, []byte("(zombie)"))
}

// A result is what a run left, after it has passed the check.
type result struct {
	report  run.Report
	figures check.Figures
	events  []history.Event
}

func resultIn(t *testing.T, out string) (r result) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(out, run.ReportFile))
	if err == nil {
		err = json.Unmarshal(data, &r.report)
	}
	if err == nil {
		err = history.ScanFile(filepath.Join(out, run.HistoryFile), func(e *history.Event) error {
			r.events = append(r.events, *e)
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	verdict := check.History(r.events)
	if !verdict.OK() || r.report.GaveUp {
		t.Fatalf("%s%s", &r.report, verdict)
	}
	r.figures = verdict.Figures
	return r
}

func runWorkload(t *testing.T, path string, flags ...string) result {
	t.Helper()
	out := t.TempDir()
	start(t, append([]string{"run", path, "--out", out}, flags...)...).expect(t, 0)
	if left := processesUsing(out); left != nil {
		t.Errorf("the run left %q", left)
	}
	return resultIn(t, out)
}

func runNamed(t *testing.T, name string, options []string, flags ...string) result {
	t.Helper()
	path := filepath.Join(t.TempDir(), "w.jsonl.gz")
	start(t, append([]string{"workload", name, "--out", path}, options...)...).expect(t, 0)
	return runWorkload(t, path, flags...)
}

// all returns the events of a kind that match.
func (r result) all(kind history.Kind, match func(history.Event) bool) (found []history.Event) {
	for _, e := range r.events {
		if e.Kind == kind && (match == nil || match(e)) {
			found = append(found, e)
		}
	}
	return found
}

// when is the time, from t = 0, of the first event of a kind that matches.
func (r result) when(t *testing.T, kind history.Kind, match func(history.Event) bool) time.Duration {
	t.Helper()
	found := r.all(kind, match)
	if found == nil {
		t.Fatalf("no such %s event", kind)
	}
	return time.Duration(found[0].At-r.all(history.Start, nil)[0].At) * time.Microsecond
}

func message(id int) func(history.Event) bool {
	return func(e history.Event) bool { return e.ID == id }
}

func device(number int) func(history.Event) bool {
	return func(e history.Event) bool { return e.Device == number }
}

func TestNoProcessOutlivesTheLab(t *testing.T) {
	path := writeLines(t, "w.jsonl",
		`{"workload":"long","devices":3,"cells":1,"duration_ms":600000,"roster_ttl_ms":6000000}`,
		`{"t":0,"op":"pause","relay":[0,0]}`,
		`{"t":500,"op":"offline","devices":[0]}`,
	)
	for signal, status := range map[syscall.Signal]int{syscall.SIGINT: 1, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			lab := start(t, "run", path, "--out", out)
			lab.awaitRemark(t, "offline")
			if n := len(processesUsing(out)); n != 7 {
				t.Errorf("%d processes run, want the lab, three relays and three devices", n)
			}
			second := start(t, "run", path, "--out", out)
			second.expect(t, 1)
			if !strings.Contains(second.stderr.String(), "its own folder") {
				t.Errorf("a second run in the folder said: %s", &second.stderr)
			}
			lab.Process.Signal(signal)
			lab.expect(t, status)
			eventually(t, "every child was gone", func() bool { return processesUsing(out) == nil })
			if _, err := os.Stat(filepath.Join(out, run.HistoryFile)); signal == syscall.SIGINT && err != nil {
				t.Errorf("an interrupted run wrote no history: %v", err)
			}
		})
	}
}

func TestWrongCallsSayWhy(t *testing.T) {
	out := t.TempDir()
	const header = `{"workload":"w","devices":2,"cells":1,"duration_ms":10,"roster_ttl_ms":60000}`
	crash := writeLines(t, "crash.jsonl", header, `{"t":1,"op":"crash_device","devices":[0],"down_ms":1}`)
	hosts := writeLines(t, "hosts", "127.0.0.2 signer devices", "127.0.0.3 relays", "127.0.0.4 relays", "127.0.0.5 relays")
	share := []string{"share", crash, "--out", out, "--hosts", hosts, "--seed", "1"}
	for _, c := range []struct {
		status    int
		complaint string
		args      []string
	}{
		{1, "line 2", []string{"run", writeLines(t, "op.jsonl", header, `{"t":1,"op":"explode"}`), "--out", out}},
		{2, "line 2: NATS cannot run crash_device", []string{"run", crash, "--out", out, "--system", "nats"}},
		{2, "needs the devices' disks", []string{"run", crash, "--out", out, "--device-store", "memory"}},
		{2, "from 1 to", []string{"run", crash, "--out", out, "--devices-per-process", "0"}},
		{1, "lower --relay-cores", []string{"run", crash, "--out", out, "--relay-cores", "5000"}},
		{2, "nothing-like-it", []string{"workload", "nothing-like-it"}},
		{2, "within a day", append(share[:8:8], "--host", "127.0.0.2", "--start", "60")},
		{2, "not in the list", append(share[:8:8], "--host", "127.0.0.9", "--start", time.Now().Format(time.RFC3339))},
		{1, "not the output folder of a share", []string{"merge", t.TempDir(), "--out", out}},
		{1, "crash.jsonl: line 1", []string{"check", crash}},
	} {
		lab := start(t, c.args...)
		lab.expect(t, c.status)
		if !strings.Contains(lab.stderr.String(), c.complaint) {
			t.Errorf("%v said %q, want %q", c.args, &lab.stderr, c.complaint)
		}
	}
}

// The manual leaves the list of workloads to this command.
func TestEveryWorkloadIsListed(t *testing.T) {
	list := start(t, "workload").expect(t, 0)
	for _, e := range workload.Catalogue() {
		if !strings.Contains(list, "\n"+e.Name+" ") || !strings.Contains(list, e.About) {
			t.Errorf("the list lacks %s:\n%s", e.Name, list)
		}
	}
}
