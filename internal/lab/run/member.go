package run

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/child"
	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/lab/run/trace"
	"tideline.example/driftwood/internal/lab/system"
)

// exitPatience is how long a child may take to exit when it is asked to.
const exitPatience = 20 * time.Second

// A member is a relay or a pack of devices on this machine: a disk, and at most one process.
// Actions change what it should be doing, and reconcile makes it so. A share that starts again
// therefore catches up by going through the past actions before it lets anything run.
type member struct {
	share     *share
	name      string
	disk      string
	log       string
	cores     []int
	namespace *netns.Namespace
	actions   []plan.Action
	command   func(modes []string) (system.Command, error)

	relay *plan.Relay // one of these two is set
	pack  *plan.Pack
	job   *child.PackJob

	traffic float64 // a pack's part of this machine's messages, in and out

	mu                       sync.Mutex
	process                  *proc.Process
	next                     int // the first action that is not done
	launched                 bool
	down, paused, destroyed  bool
	modes                    []string // not nil once it is hostile
	starts                   int
	spent                    time.Duration // CPU time of ended processes, less what was used before t = 0
	peakRSS, rssAtStart, pss int64
}

// launch lets the member run, in the state in which its past actions leave it.
func (m *member) launch() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for now := m.share.elapsed(); m.next < len(m.actions) && m.actions[m.next].At < now; {
		if err := m.performNext(); err != nil {
			return err
		}
	}
	m.launched = true
	m.destroyed = m.destroyed || m.share.noted(m.name+".destroyed")
	return m.reconcile()
}

// play carries out the member's actions at their times.
func (m *member) play(ctx context.Context) error {
	for i, action := range m.actions {
		if err := m.share.sleepUntil(ctx, action.At); err != nil {
			return err
		}
		var err error
		m.mu.Lock()
		if m.next == i {
			err = m.performNext()
		}
		m.mu.Unlock()
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
	}
	return nil
}

func (m *member) performNext() error {
	action, note := m.actions[m.next], fmt.Sprintf("%s.%d", m.name, m.next)
	m.next++
	if m.destroyed {
		return nil
	}
	var onDisk func() error
	switch action.Verb {
	case plan.Kill:
		m.kill()
		m.down = true
	case plan.Start:
		m.down = false
		m.setPaused(false)
	case plan.Pause, plan.Resume:
		m.setPaused(action.Verb == plan.Pause && !m.down)
	case plan.Subvert:
		m.kill()
		m.modes, m.down = action.Modes, true
	case plan.Snapshot:
		onDisk = m.snapshot
	case plan.Rewind:
		onDisk = m.rewind
	case plan.Wipe:
		onDisk = func() error {
			m.kill()
			return os.RemoveAll(m.share.service.data(m.disk))
		}
	case plan.Destroy:
		return m.destroyLocked()
	}
	if onDisk != nil {
		if err := m.share.once(note, onDisk); err != nil {
			return err
		}
	}
	return m.reconcile()
}

// snapshot copies the disk while the process stands still, which gives what a crash would leave.
func (m *member) snapshot() error {
	defer m.setPaused(m.paused)
	m.setPaused(true)
	return copyDisk(m.disk+".snapshot", m.disk)
}

func (m *member) rewind() error {
	m.kill()
	if err := copyDisk(m.disk, m.disk+".snapshot"); err != nil || m.pack == nil {
		return err
	}
	return trace.Add(m.job.Trace(), history.Event{Kind: trace.Restored})
}

// destroy kills the member for good, deletes its disk, and reports whether that was news.
func (m *member) destroy() (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.destroyed && !m.share.noted(m.name+".destroyed"), m.destroyLocked()
}

func (m *member) destroyLocked() error {
	m.kill()
	m.destroyed = true
	return m.share.once(m.name+".destroyed", func() error {
		if m.pack != nil {
			var events []history.Event
			for _, device := range m.pack.Devices {
				events = append(events, history.Event{Kind: history.Destroyed, Device: device})
			}
			if err := trace.Add(m.job.Trace(), events...); err != nil {
				return err
			}
		}
		return os.RemoveAll(m.disk)
	})
}

// revive makes a stopped or paused member run again.
func (m *member) revive() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.down = false
	m.setPaused(false)
	return m.reconcile()
}

func (m *member) setPaused(paused bool) {
	m.paused = paused
	if m.process == nil {
		return
	}
	if paused {
		m.process.Pause()
	} else {
		m.process.Resume()
	}
}

func (m *member) kill() {
	m.paused = false
	if p := m.process; p != nil {
		m.peakRSS = max(m.peakRSS, p.Usage().PeakRSS)
		p.Kill()
		m.process, m.spent = nil, m.spent+p.Usage().CPU
	}
}

func (m *member) reconcile() error {
	if !m.launched || m.down || m.destroyed || m.process != nil {
		return nil
	}
	m.starts++
	command, err := m.command(m.modes)
	if err != nil {
		return err
	}
	output, err := os.OpenFile(m.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	p, err := proc.Start(proc.Spec{Args: command.Args, Env: command.Env, Output: output, Cores: m.cores, Namespace: m.namespace})
	if err != nil {
		return fmt.Errorf("starting %s: %w (if this machine is out of processes or files, raise --devices-per-process)", m.describe(), err)
	}
	m.process = p
	if m.paused {
		p.Pause()
	}
	go m.mourn(p)
	return nil
}

// mourn notices a process that ends by itself. Only a pack whose devices are all destroyed should.
func (m *member) mourn(p *proc.Process) {
	<-p.Done()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != p {
		return
	}
	m.process, m.down, m.spent = nil, true, m.spent+p.Usage().CPU
	m.destroyed = m.pack != nil && p.State().Success()
	if !m.destroyed {
		m.share.casualty(fmt.Errorf("%s ended by itself (%s); see %s, which ends in %q", m.describe(), p.State(), m.log, lastLine(m.log)))
	}
}

func lastLine(path string) string {
	data, _ := os.ReadFile(path)
	text := strings.TrimSpace(string(data))
	return text[strings.LastIndex(text, "\n")+1:]
}

func (m *member) describe() string {
	if m.pack != nil {
		return "the process of " + m.pack.Describe()
	}
	return "relay " + m.name
}

// measured completes the job of the member's next process with what the run's flags ask for.
func (m *member) measured(job child.Job) child.Job {
	files := filepath.Join(m.share.logs, fmt.Sprint(m.name, ".", m.starts))
	if m.share.CPUProfile {
		job.CPUProfile = files + ".pprof"
	}
	if m.share.Counts {
		job.Counts = files + tally.Suffix
	}
	job.Model = m.share.Model
	return job
}

func (m *member) running() *proc.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process
}

// ready reports whether the member has finished starting, or is not meant to run.
func (m *member) ready() bool {
	p := m.running()
	if p == nil {
		return true
	}
	select {
	case <-p.Ready():
		return true
	default:
		return false
	}
}

// baseline starts the member's accounts, at t = 0.
func (m *member) baseline() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spent = 0
	if m.process != nil {
		usage := m.process.Usage()
		m.spent, m.rssAtStart = -usage.CPU, usage.RSS
	}
}

// measure returns the CPU time since t = 0, and brings the member's memory figures up to date.
func (m *member) measure() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == nil {
		return m.spent
	}
	usage := m.process.Usage()
	m.peakRSS, m.pss = max(m.peakRSS, usage.PeakRSS), m.process.PSS()
	return m.spent + usage.CPU
}

// stop ends the member's process. If gently, the child may first complete its counts and profile.
func (m *member) stop(gently bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.launched = false
	if p := m.process; p != nil && gently {
		m.setPaused(false)
		p.Tell(child.Finish)
		select {
		case <-p.Done():
		case <-time.After(exitPatience):
		}
	}
	m.kill()
}
