// Package child is what runs in the processes that the lab starts from its own program: a pack
// of devices, a relay, or the signer. Each reads its job from a file and then needs no orders.
package child

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"sync"
	"time"

	"tideline.example/driftwood/internal/lab/run/proc"
)

// marker is the first argument of a child.
const marker = "child"

// Finish is the line that asks a child to complete its counts and exit.
const Finish = "finish"

// StartLine is the line that tells a child when t = 0 is.
func StartLine(start time.Time) string { return strconv.FormatInt(start.UnixMicro(), 10) }

// A Job is the work of one child. One of its first three fields is set.
type Job struct {
	Pack   *PackJob   `json:",omitempty"`
	Relay  *RelayJob  `json:",omitempty"`
	Signer *SignerJob `json:",omitempty"`

	CPUProfile string `json:",omitempty"` // a file for the profile from t = 0 on
	Counts     string `json:",omitempty"` // a file for package tally
	Model      int    `json:",omitempty"` // see scale.Factor
}

// Write stores a job.
func (j Job) Write(path string) error {
	data, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// Args is the command that runs a stored job. If start is zero, a StartLine must follow.
func Args(program, job string, start time.Time) []string {
	if start.IsZero() {
		return []string{program, marker, job}
	}
	return []string{program, marker, job, StartLine(start)}
}

// Main does not return if this process is a child. A program that starts runs calls it first.
func Main() {
	if len(os.Args) < 3 || os.Args[1] != marker {
		return
	}
	runtime.MemProfileRate = 0 // as in a program that does not link the profiler
	if err := run(os.Args[2], os.Args[3:]); err != nil {
		fail(err)
	}
	os.Exit(0)
}

func fail(err error) {
	fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[2], err)
	os.Exit(1)
}

func run(path string, lines []string) error {
	var job Job
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &job)
	}
	if err != nil {
		return err
	}
	if job.Signer != nil {
		return job.Signer.run()
	}
	l := &lab{told: make(chan struct{}), finish: make(chan struct{})}
	for _, line := range lines {
		l.hear(line)
	}
	l.Parent = proc.Attach(l.hear)
	if job.CPUProfile != "" {
		go l.profile(job.CPUProfile)
		defer pprof.StopCPUProfile()
	}
	if job.Model > 1 {
		sources := 0
		if job.Pack != nil && job.Pack.OwnSources {
			sources = 1 << 20
		}
		modelScale(job.Model, sources)
	}
	if job.Counts != "" {
		if err := job.keepCounts(); err != nil {
			return err
		}
	}
	if job.Relay != nil {
		return job.Relay.run(l)
	}
	return job.Pack.run(l)
}

// lab is what a child hears from its parent.
type lab struct {
	proc.Parent
	once         sync.Once
	start        time.Time
	told, finish chan struct{}
}

func (l *lab) hear(line string) {
	if line == Finish {
		close(l.finish)
	} else if micros, err := strconv.ParseInt(line, 10, 64); err == nil {
		l.once.Do(func() {
			l.start = time.UnixMicro(micros)
			close(l.told)
		})
	}
}

// awaitStart returns the time of t = 0 as soon as it is known, which may be before it.
func (l *lab) awaitStart() time.Time {
	<-l.told
	return l.start
}

// elapsed is the time since t = 0, or just below zero before then.
func (l *lab) elapsed() time.Duration {
	select {
	case <-l.told:
		return max(time.Since(l.start), -1)
	default:
		return -1
	}
}

func (l *lab) profile(path string) {
	time.Sleep(time.Until(l.awaitStart()))
	f, err := os.Create(path)
	if err == nil {
		err = pprof.StartCPUProfile(f)
	}
	if err != nil {
		fail(err)
	}
}

func newLog() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }
