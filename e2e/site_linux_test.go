package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/testkit/loopback"
	"tideline.example/driftwood/internal/testkit/race"
)

// patience bounds every wait. It catches a hang, and says nothing of speed.
const patience = 5 * time.Minute

var shipped = []string{"driftwood", "driftwood-relay", "driftwood-root", "driftwood-ops"}

// need skips a test whose tool is missing, except in CI, which installs them all.
func need(t *testing.T, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") == "" {
			t.Skip(err)
		}
	}
}

var buildPrograms sync.Once

// programs returns a folder with the shipped programs. Under the race
// detector, so are the two that run for long; scrypt would make the others crawl.
func programs(t *testing.T) string {
	dir := filepath.Join(scratch, "bin")
	buildPrograms.Do(func() {
		var plain, cgo []string
		if race.Enabled {
			plain, cgo = []string{"CGO_ENABLED=0"}, []string{"CGO_ENABLED=1"} // as .ci/run has compiled them already
		}
		inCheckout(t, plain, "go", "build", "-o", dir+"/", "./cmd/driftwood-root", "./cmd/driftwood-ops")
		inCheckout(t, cgo, "go", "build", fmt.Sprint("-race=", race.Enabled), "-o", dir+"/", "./cmd/driftwood", "./cmd/driftwood-relay")
	})
	return dir
}

// A site is an empty folder, a shell that finds the programs, and a block of loopback addresses.
type site struct {
	*testing.T
	dir    string
	env    []string
	subnet string
	hosts  map[string]int // each machine's number in the subnet

	// These are set if each machine has a network namespace of its own.
	namespace *netns.Namespace
	locate    func(machine string) *site
}

func newSite(t *testing.T, programs string) *site {
	s := &site{T: t, dir: t.TempDir(), subnet: loopback.Subnet(t), hosts: map[string]int{}}
	s.env = []string{"PATH=" + programs + ":/usr/bin:/bin", "HOME=" + s.dir, "GORACE=halt_on_error=1 atexit_sleep_ms=0"}
	return s
}

// at returns the site whose commands run on a machine.
func (s *site) at(machine string) *site {
	if s.locate == nil {
		return s
	}
	return s.locate(machine)
}

// ip returns a machine's own address.
func (s *site) ip(machine string) string {
	if s.hosts[machine] == 0 {
		s.hosts[machine] = len(s.hosts) + 1
	}
	return fmt.Sprint(s.subnet, s.hosts[machine])
}

func (s *site) address(machine string) string { return s.ip(machine) + ":7443" }

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) write(name, text string) {
	s.Helper()
	s.must(os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

func (s *site) read(name string) string {
	s.Helper()
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	s.must(err)
	return string(data)
}

func (s *site) exists(name string) bool {
	_, err := os.Stat(filepath.Join(s.dir, name))
	return err == nil
}

// shell prepares a script, which is killed with all its children when ctx ends.
func (s *site) shell(ctx context.Context, script string) *exec.Cmd {
	args := []string{"bash", "--norc", "-euo", "pipefail", "-c", script}
	if s.namespace != nil {
		args = append([]string{"nsenter", "--net=" + s.namespace.Path()}, args...)
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env = s.dir, s.env
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// A result is what a finished command left.
type result struct {
	status       int
	out, remarks string
}

func (s *site) try(script string) result {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	var out, remarks strings.Builder
	cmd := s.shell(ctx, script)
	cmd.Stdout, cmd.Stderr = &out, &remarks
	if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
		s.must(err)
	}
	return result{cmd.ProcessState.ExitCode(), strings.TrimSpace(out.String()), remarks.String()}
}

// run returns the output of a command that must succeed.
func (s *site) run(format string, args ...any) string {
	s.Helper()
	script := fmt.Sprintf(format, args...)
	r := s.try(script)
	if r.status != 0 {
		s.Fatalf("$ %s\nexit status %d\n%s\n%s", script, r.status, r.out, r.remarks)
	}
	return r.out
}

// refuse checks that a command ends with this status, and names the cause on standard error.
func (s *site) refuse(status int, cause, script string) {
	s.Helper()
	r := s.try(script)
	if r.status != status || !strings.Contains(r.remarks, cause) || strings.Contains(r.remarks, "goroutine ") {
		s.Errorf("$ %s\nexit status %d, want %d and a mention of %q\n%s\n%s", script, r.status, status, cause, r.out, r.remarks)
	}
}

// objects runs a command that prints one JSON object a line.
func objects[T any](s *site, format string, args ...any) (all []T) {
	s.Helper()
	for line := range strings.Lines(s.run(format, args...)) {
		var one T
		if err := json.Unmarshal([]byte(line), &one); err != nil {
			s.Fatalf("$ %s\n%q: %v", fmt.Sprintf(format, args...), line, err)
		}
		all = append(all, one)
	}
	return all
}

func (s *site) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("it never happened that %s", what)
		}
	}
}

// A daemon is a program that must keep running until the test ends it.
type daemon struct {
	site   *site
	cmd    *exec.Cmd
	log    string
	exited chan struct{}
	ended  bool
}

func (s *site) start(format string, args ...any) *daemon {
	s.Helper()
	script := fmt.Sprintf(format, args...)
	log, err := os.CreateTemp(s.dir, "*.log")
	s.must(err)
	defer log.Close()
	d := &daemon{site: s, cmd: s.shell(context.Background(), "exec "+script), log: filepath.Base(log.Name()), exited: make(chan struct{})}
	d.cmd.Stdout, d.cmd.Stderr = log, log
	s.must(d.cmd.Start())
	go func() {
		d.cmd.Wait()
		close(d.exited)
	}()
	s.Cleanup(func() {
		d.kill()
		if s.Failed() {
			output := d.output()
			s.Logf("$ %s\n%s", script, output[max(0, len(output)-6000):])
		}
	})
	return d
}

func (d *daemon) output() string { return d.site.read(d.log) }

func (d *daemon) end(signal syscall.Signal) {
	d.site.Helper()
	if d.ended {
		return
	}
	d.ended = true
	select {
	case <-d.exited:
		d.site.Errorf("%s ended by itself: %v", d.cmd.Args[len(d.cmd.Args)-1], d.cmd.ProcessState)
	default:
		d.cmd.Process.Signal(signal)
	}
	defer time.AfterFunc(patience, func() { d.cmd.Process.Kill() }).Stop()
	<-d.exited
}

func (d *daemon) kill() { d.end(syscall.SIGKILL) }

// stop checks that the program ends cleanly when asked to.
func (d *daemon) stop() {
	d.site.Helper()
	d.end(syscall.SIGTERM)
	if !d.cmd.ProcessState.Success() {
		d.site.Errorf("after SIGTERM: %v", d.cmd.ProcessState)
	}
}
