// Package run carries out a workload with real processes, and writes its history and report.
//
// Every machine works out the same plan and runs its share of it; a run on one machine is a
// single share. Children follow their own schedules, and the share does only what must be done
// from outside: killing, pausing, copying disks, and the operator's work.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/child"
	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/radio"
	"tideline.example/driftwood/internal/lab/run/trace"
	"tideline.example/driftwood/internal/lab/system"
	"tideline.example/driftwood/internal/lab/workload"
)

// The files that a run leaves in its output folder.
const (
	HistoryFile      = "history.jsonl"
	ShareHistoryFile = "history.jsonl.gz"
	ReportFile       = "report.json"
)

// A service is the servers' side of the system under test.
type service interface {
	// prepare does what needs no network.
	prepare(context.Context) error
	// command says how to run a relay. Its modes are nil unless it is hostile.
	command(m *member, modes []string) (system.Command, error)
	// data is the part of a relay's disk that it can lose without losing its key.
	data(disk string) string
	// start launches the relays, and completes the packs' jobs once devices may connect.
	start(context.Context) error
	// operate does the operator's work from t = 0 on.
	operate(context.Context) error
	// state is where the operator's work stands.
	state() serviceState
}

// A serviceState is what the end of a run waits for.
type serviceState struct {
	version   uint64 // of the newest roster
	published bool   // no roster is still to come
	settled   bool   // or it cannot be expected to
	holdups   string // who keeps it from being settled
	devices   int    // connected to honest relays; negative if too few relays answer to tell
}

// A share is the part of a run that one machine carries out.
type share struct {
	Options
	*folders
	plan    *plan.Plan
	host    int
	program string
	service service
	relays  []*member
	packs   []*member
	trace   *trace.File

	// These are nil unless links carry packets.
	network *radio.Network
	hub     *netns.Namespace

	began   time.Time
	start   atomic.Pointer[time.Time] // t = 0, once it is known
	fail    context.CancelCauseFunc
	workers sync.WaitGroup

	mu     sync.Mutex
	report Report
}

// Run carries out a workload, or this machine's share of it. The program that calls it must
// call child.Main first thing. If the run got as far as t = 0, Run writes the history and the
// report even when it returns an error. It leaves no process behind.
func Run(ctx context.Context, w *workload.Workload, o Options) (*Report, error) {
	s, err := newShare(ctx, w, o)
	if err != nil {
		return nil, err
	}
	defer s.close()
	if s.trace, err = trace.Open(s.tracePath()); err != nil {
		return nil, err
	}
	defer s.trace.Close()
	if s.Links == Packets {
		err := s.openNetwork()
		if s.network != nil {
			defer s.network.Close()
		}
		if err != nil {
			return nil, err
		}
	}

	ctx, s.fail = context.WithCancelCause(ctx)
	s.spawn(ctx, s.recordUsage)
	if err = s.setUp(ctx); err == nil {
		err = s.play(ctx)
	}
	finished := err == nil
	if finished {
		s.record(history.Event{Kind: history.End})
	}
	s.fail(nil)
	s.workers.Wait()
	s.measure()
	s.stop(s.packs, finished)
	s.stop(s.relays, finished && s.CPUProfile && s.System == Driftwood)

	if s.elapsed() >= 0 {
		err = errors.Join(err, s.writeResults())
	}
	// A share that was cut short may be started again.
	if finished || s.Share == nil {
		err = errors.Join(err, s.tidy())
	}
	if len(s.report.Casualties) > 0 && err == nil {
		err = errors.New(s.report.Casualties[0])
	}
	return &s.report, err
}

// Prepare does a share's work that needs no other machine, and returns the plan. Run does the
// same if it has not been done.
func Prepare(ctx context.Context, w *workload.Workload, o Options) (*plan.Plan, error) {
	s, err := newShare(ctx, w, o)
	if err != nil {
		return nil, err
	}
	s.close()
	return s.plan, nil
}

func newShare(ctx context.Context, w *workload.Workload, o Options) (*share, error) {
	s, err := openShare(w, o)
	if err != nil {
		return nil, err
	}
	if err := s.prepare(ctx); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func openShare(w *workload.Workload, o Options) (s *share, err error) {
	if err := o.Check(w); err != nil {
		return nil, err
	}
	s = &share{Options: o, began: time.Now()}
	if s.Progress == nil {
		s.Progress = io.Discard
	}
	hosts, seed := plan.OneMachine(), plan.Seed(rand.Uint64())
	if o.Share != nil {
		hosts, seed, s.host = o.Share.Hosts, o.Share.Seed, o.Share.Hosts.Index(o.Share.Host)
		s.start.Store(&o.Share.Start)
	}
	if o.Links == Packets {
		hosts = hosts.OverPackets()
	}
	if s.plan, err = plan.New(w, hosts, seed, o.DevicesPerProcess); err != nil {
		return nil, err
	}
	if s.program, err = os.Executable(); err != nil {
		return nil, err
	}
	if s.folders, err = openFolders(o.Out, cmp.Or(o.Data, o.Out)); err != nil {
		return nil, err
	}
	s.addMembers()
	s.service = newDriftwood(s)
	if o.System == NATS {
		s.service = newPeer(s)
	}
	return s, nil
}

func (s *share) play(ctx context.Context) error {
	if err := s.sleepUntil(ctx, 0); err != nil {
		return err
	}
	var played sync.WaitGroup
	for _, m := range slices.Concat(s.relays, s.packs) {
		if len(m.actions) > 0 {
			played.Add(1)
			s.spawn(ctx, func(ctx context.Context) error {
				defer played.Done()
				return m.play(ctx)
			})
		}
	}
	s.spawn(ctx, s.service.operate)
	s.spawn(ctx, s.narrate)
	s.spawn(ctx, s.changeNetworks)
	s.startTransfers(ctx)
	each(slices.Concat(s.relays, s.packs), func(m *member) error {
		m.baseline()
		return nil
	})
	ledger := newLedger(s)
	if err := s.showProgress(ctx, ledger); err != nil {
		return err
	}
	played.Wait()
	return s.settle(ctx, ledger)
}

// spawn runs work beside the run, which fails if it does.
func (s *share) spawn(ctx context.Context, work func(context.Context) error) {
	s.workers.Go(func() {
		if err := work(ctx); err != nil {
			s.fail(err)
		}
	})
}

func (s *share) stop(members []*member, gently bool) {
	each(members, func(m *member) error {
		m.stop(gently)
		return nil
	})
}

// casualty notes a process that ended by itself. Before t = 0 that ends the run.
func (s *share) casualty(err error) {
	s.mu.Lock()
	s.report.Casualties = append(s.report.Casualties, err.Error())
	s.mu.Unlock()
	if s.elapsed() < 0 {
		s.fail(err)
	} else {
		s.say("%v", err)
	}
}

func (s *share) tidy() error {
	if s.KeepDisks {
		return nil
	}
	disks, _ := filepath.Glob(filepath.Join(s.disks, "*"))
	return errors.Join(each(disks, os.RemoveAll), os.RemoveAll(s.disks), os.RemoveAll(s.work))
}

func (s *share) has(role plan.Role) bool { return s.plan.Hosts[s.host].Has(role) }

func (s *share) tracePath() string { return filepath.Join(s.work, "share.trace") }

func (s *share) record(e history.Event) {
	if err := s.trace.Write(e); err != nil {
		s.fail(err)
	}
}

// startTime is t = 0, or zero while that is not known.
func (s *share) startTime() time.Time {
	if start := s.start.Load(); start != nil {
		return *start
	}
	return time.Time{}
}

// elapsed is the time since t = 0, and negative before it.
func (s *share) elapsed() time.Duration {
	if start := s.startTime(); !start.IsZero() {
		return time.Since(start)
	}
	return -1
}

func (s *share) sleepUntil(ctx context.Context, t time.Duration) error {
	return sleepUntil(ctx, s.startTime().Add(t))
}

// say tells the person who watches what is happening.
func (s *share) say(format string, args ...any) {
	when := "set-up"
	if t := s.elapsed(); t >= 0 {
		when = fmt.Sprintf("%.1f s", t.Seconds())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.Progress, "%8s  %s\n", when, fmt.Sprintf(format, args...))
}

// childCommand stores a job and returns the command that runs it.
func (s *share) childCommand(name string, job child.Job) (system.Command, error) {
	path := filepath.Join(s.work, name+".job")
	return system.Command{Args: child.Args(s.program, path, s.startTime())}, job.Write(path)
}
