package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/workload"
)

// An Action is done to a process or its disk, from outside.
type Action struct {
	At          time.Duration
	SendsBefore int // orders it among a pack's sends
	Verb        Verb
	Modes       []string // of Subvert
}

// A Verb is a kind of action.
type Verb int

const (
	Kill     Verb = iota // it stays down until Start
	Start                // also wakes it
	Pause                // SIGSTOP
	Resume               // SIGCONT
	Snapshot             // copies its disk
	Rewind               // restarts it, if it is up, from the copy
	Wipe                 // restarts it, if it is up, with only its key
	Subvert              // kills it; from now on an adversary runs in its place
	Destroy              // kills it for good and deletes its disk
)

func (p *Plan) planRelayActions() error {
	for _, s := range p.Steps {
		var verbs []Verb
		switch s.Step.Op {
		case workload.Crash:
			verbs = []Verb{Kill}
		case workload.Restart:
			verbs = map[string][]Verb{"empty": {Kill, Wipe, Start}, "old": {Kill, Rewind, Start}}[s.Step.Disk]
			if verbs == nil {
				verbs = []Verb{Kill, Start}
			}
		case workload.Snapshot:
			verbs = []Verb{Snapshot}
		case workload.Pause:
			verbs = []Verb{Pause}
		case workload.Resume:
			verbs = []Verb{Resume}
		case workload.Hostile:
			if !s.Step.KeepLinks {
				verbs = []Verb{Subvert, Start}
			}
		}
		for _, verb := range verbs {
			if verb == Rewind && !Includes(s.relay.Actions, Snapshot) {
				return fmt.Errorf(`line %d: "disk":"old" needs an earlier snapshot of that relay`, s.Line)
			}
			s.relay.Actions = append(s.relay.Actions, Action{At: s.At(), Verb: verb, Modes: s.Step.Modes})
		}
	}
	return nil
}

func (p *Plan) planPackActions() error {
	for _, pack := range p.Packs {
		start := -1 // the index of the last Start, which a crash that comes before it puts off
		for _, s := range pack.fate {
			add := func(at time.Duration, verb Verb) {
				pack.Actions = append(pack.Actions, Action{At: at, SendsBefore: s.SendsBefore, Verb: verb})
			}
			switch s.Step.Op {
			case workload.CrashDevice:
				up := min(s.At()+milliseconds(s.Step.DownMS), p.SettleAt)
				if start >= 0 && pack.Actions[start].At > s.At() {
					pack.Actions[start].At = max(pack.Actions[start].At, up)
					continue
				}
				add(s.At(), Kill)
				start = len(pack.Actions)
				add(up, Start)
			case workload.SnapshotDevice:
				add(s.At(), Snapshot)
			case workload.RestoreDevice:
				if !Includes(pack.Actions, Snapshot) {
					return fmt.Errorf("line %d: restore_device needs an earlier snapshot_device of device %d", s.Line, pack.Devices[0])
				}
				add(s.At(), Rewind)
			case workload.DestroyDevice:
				add(s.At(), Destroy)
			}
		}
		slices.SortStableFunc(pack.Actions, func(a, b Action) int { return cmp.Compare(a.At, b.At) })
	}
	return nil
}

// Includes reports whether any of the actions has the verb.
func Includes(actions []Action, verb Verb) bool { return First(actions, verb) != nil }

// First returns the first action that has one of the verbs, or nil.
func First(actions []Action, verbs ...Verb) *Action {
	if i := slices.IndexFunc(actions, func(a Action) bool { return slices.Contains(verbs, a.Verb) }); i >= 0 {
		return &actions[i]
	}
	return nil
}
