package ops

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Watch polls each relay often while it has something to finish, and less often otherwise.
const (
	busyPoll    = 200 * time.Millisecond
	settledPoll = time.Second
)

// A Survey is what the relays say of themselves, and what follows from it.
type Survey struct {
	Bundle *roster.Bundle // the newest that was seen
	Taken  time.Time
	Relays []RelayState // seated ones in the roster's order, then removed ones
	Cells  []CellState
	Fork   error // proof that two rosters were signed under one version
}

// A RelayState is one relay's word, and the verdict on it.
type RelayState struct {
	Name, Cell string
	Key        roster.Key
	Title      string // the name, and what tells a removed relay from another that has it
	Up         bool
	Err        error // why it is not up; nil if it has not been reached yet
	// Status is what it says, zero unless it is up. WaitingFor and Unreachable keep only the
	// names that the roster lists, so all of it is safe to print.
	Status  wire.Status
	Skew    time.Duration // its clock minus ours
	Current bool          // it holds the newest roster

	Removed       bool // the roster lists it as removed
	Awaited       bool // and its cell may depend on what it holds
	Mended        bool // its cell settled after it left, and before any other relay did
	Replaced      bool // its cell has settled since it left, if only after later removals
	SafeToDestroy bool // it has said that it has handed over all its mail
	WrittenOff    bool // the operator has stopped waiting for it

	LossWrittenOff bool // the operator has stopped waiting for the store that it lost
}

// A report is the result of asking one relay.
type report struct {
	status *wire.Status
	holds  wire.Version
	at     time.Time
	err    error
}

func (s *session) report() (report, error) {
	ask := s.firstStatus
	if s.reported {
		ask = func() (*wire.Status, error) { return s.status() }
	}
	s.reported = true
	status, err := ask()
	return report{status: status, holds: s.peer, at: time.Now()}, err
}

// Survey asks every relay once. It hands nobody a roster, and it starts again with any newer one
// that it is shown.
func (c Client) Survey(ctx context.Context, b *roster.Bundle) *Survey {
	for rosters := newTracker(b); ; b = rosters.newest() {
		targets := seatedAndRemoved(b.Roster)
		answers := make([]report, len(targets))
		errs := c.fanOut(ctx, targets, c.allThatMatter(targets), func(ctx context.Context, i int) error {
			return c.visit(ctx, rosters, targets[i].Relay, false, func(s *session) (err error) {
				answers[i], err = s.report()
				return err
			})
		})
		if rosters.newest() != b {
			continue
		}
		reports := make(map[roster.Key]report)
		for i, t := range targets {
			answers[i].err = errs[i]
			reports[t.Key] = answers[i]
		}
		s := newSurvey(b, reports, rosters.alarm())
		c.Memory.Reconcile(s)
		return s
	}
}

// Watch keeps connections to the relays of the newest roster, and shows the latest survey several
// times a second, until show returns false or ctx ends. With hand, relays that lack the roster are
// given it. A relay that has not answered yet is down with a nil Err.
func (c Client) Watch(ctx context.Context, b *roster.Bundle, hand bool, show func(*Survey) (more bool)) error {
	var (
		rosters  = newTracker(b)
		follower sync.WaitGroup
		mu       sync.Mutex
		reports  = make(map[roster.Key]report)
	)
	record := func(t target, r report) {
		mu.Lock()
		defer mu.Unlock()
		reports[t.Key] = r
	}
	poll := func(t target, s *session) error {
		for {
			r, err := s.report()
			if err != nil {
				return err
			}
			record(t, r)
			pause := busyPoll
			if r.status.Settled && s.holds(rosters.newest()) {
				pause = settledPoll
			}
			if err := s.rest(max(pause, c.Pause)); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer follower.Wait()
	defer cancel()
	follower.Go(func() {
		c.follow(ctx, rosters, following{targets: seatedAndRemoved, hand: hand, work: poll,
			failed: func(t target, err error) { record(t, report{err: err}) }})
	})
	for {
		if err := sleep(ctx, busyPoll); err != nil {
			return err
		}
		mu.Lock()
		latest := maps.Clone(reports)
		mu.Unlock()
		// After this machine has slept, what a relay said before is no longer known to be so.
		maps.DeleteFunc(latest, func(_ roster.Key, r report) bool {
			return r.err == nil && time.Since(r.at.Round(0)) > max(settledPoll, c.Pause)+2*c.patience()
		})
		s := newSurvey(rosters.newest(), latest, rosters.alarm())
		c.Memory.Reconcile(s)
		if !show(s) {
			return nil
		}
	}
}

func newSurvey(b *roster.Bundle, reports map[roster.Key]report, fork error) *Survey {
	s := &Survey{Bundle: b, Taken: time.Now(), Fork: fork}
	targets, newest := seatedAndRemoved(b.Roster), trust.VersionOf(b)
	listed := make(map[string]int)
	for _, t := range targets {
		listed[t.Name]++
	}
	onlyListed := func(names []string) []string {
		kept := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return listed[name] == 0 })
		slices.Sort(kept)
		return kept
	}
	for _, t := range targets {
		r := reports[t.Key]
		state := RelayState{Name: t.Name, Key: t.Key, Title: t.Name, Err: r.err, Up: r.err == nil && r.status != nil}
		if t.removed != nil {
			state.Cell, state.Removed, state.Awaited = t.removed.Cell, true, t.removed.Awaited
			if listed[t.Name] > 1 {
				state.Title += fmt.Sprintf(" (the one that version %d removed, at %s)", t.removed.Version, t.Addresses[0])
			}
		} else {
			state.Cell = b.Roster.Cells[t.cell].Name
		}
		if state.Up {
			state.Status, state.Skew = *r.status, r.status.Clock.Sub(r.at).Round(time.Second)
			state.Status.WaitingFor = slices.Compact(onlyListed(r.status.WaitingFor))
			state.Status.Unreachable = slices.Compact(onlyListed(r.status.Unreachable))
			state.Status.CopyingAnswers = slices.Compact(onlyListed(r.status.CopyingAnswers))
			forked := r.holds.Version == newest.Version && r.holds.Sum != newest.Sum
			state.Current = r.status.Version == newest.Version && !forked
		}
		s.Relays = append(s.Relays, state)
	}
	s.judge()
	return s
}

// Relay returns the relay of that name, or nil.
func (s *Survey) Relay(name string) *RelayState {
	if i := slices.IndexFunc(s.Relays, func(r RelayState) bool { return r.Name == name }); i >= 0 {
		return &s.Relays[i]
	}
	return nil
}

// Cell returns the cell of that name, or nil.
func (s *Survey) Cell(name string) *CellState {
	if i := slices.IndexFunc(s.Cells, func(c CellState) bool { return c.Name == name }); i >= 0 {
		return &s.Cells[i]
	}
	return nil
}

// Seats are the three relays of the cell with that index.
func (s *Survey) Seats(cell int) []RelayState { return s.Relays[3*cell : 3*cell+3] }

// RemovedRelays are the relays that the roster lists as removed, in its order.
func (s *Survey) RemovedRelays() []RelayState { return s.Relays[3*len(s.Bundle.Roster.Cells):] }

// Unasked is the survey of a roster before any relay has answered.
func Unasked(b *roster.Bundle) *Survey { return newSurvey(b, nil, nil) }

// State is the relay's condition in a word or two.
func (r RelayState) State() string {
	switch {
	case !r.Up && r.WrittenOff:
		return "written off"
	case !r.Up && r.Err == nil:
		return "not reached yet"
	case !r.Up:
		return "down"
	case r.Status.Copied:
		return "runs twice"
	case r.lostStore():
		return "lost its store"
	case !r.Current:
		return "behind"
	case !r.Removed && !r.Status.Ready:
		return "catching up"
	case !r.Status.Settled:
		return "settling"
	}
	return "settled"
}

// Spares is how many servers run without a seat, by the cell that sees the most.
func (s *Survey) Spares() (most int64) {
	for cell := range s.Cells {
		most = max(most, s.agreed(cell, func(said wire.Status) int64 { return said.Spares }))
	}
	return most
}

// SparesInWords is Spares, unless too few relays answer to tell.
func (s *Survey) SparesInWords() string {
	if !s.witnessed(func(r RelayState) bool { return r.Up }) {
		return "unknown"
	}
	return fmt.Sprint(s.Spares())
}

// LacksSpares reports whether enough relays answer to tell that no spare runs.
func (s *Survey) LacksSpares() bool { return s.SparesInWords() == "0" }

// CopiedDevices is how many devices say that they run on two machines.
func (s *Survey) CopiedDevices() (all int64) {
	for cell := range s.Cells {
		all += s.agreed(cell, func(said wire.Status) int64 { return said.CopiedDevices })
	}
	return all
}

// agreed is the middle one of a cell's three counts, since one relay may lie or be cut off.
func (s *Survey) agreed(cell int, count func(wire.Status) int64) int64 {
	var counts []int64
	for _, relay := range s.Seats(cell) {
		counts = append(counts, count(relay.Status))
	}
	slices.Sort(counts)
	return counts[1]
}
