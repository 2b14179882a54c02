package child

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/relay/daemon"
)

// A RelayJob is the work of a relay's process, until it is next killed.
type RelayJob struct {
	Dir, Address string
	Roster       string // the file that it starts from
	Cues         []plan.Cue

	Modes []string // not nil if it is hostile
	Known []string // the files of the rosters published so far
}

func (j *RelayJob) run(l *lab) (err error) {
	link := shape.Link{Spared: spared(j.Cues, -1)}
	config := daemon.Config{Dir: j.Dir, Dial: link.Dial, Log: newLog(), OwnsProcess: true}
	if config.Roster, err = os.ReadFile(j.Roster); err != nil {
		return err
	}
	var dormant atomic.Bool
	if turn := slices.IndexFunc(j.Cues, func(c plan.Cue) bool { return c.Kind == plan.Turn }); turn >= 0 && j.Modes == nil {
		j.Modes, j.Known = j.Cues[turn].Modes, []string{j.Roster}
		dormant.Store(true)
	}
	if j.Modes != nil {
		if err := j.subvert(&config, dormant.Load); err != nil {
			return err
		}
	}
	var hold adversary.Hold
	if slices.ContainsFunc(j.Cues, func(c plan.Cue) bool { return c.Kind == plan.Hold }) {
		config.Layer = adversary.Stack(hold.Layer, config.Layer)
	}
	if tally.Kept() {
		config.Layer = adversary.Stack(countFrames, config.Layer)
	}
	holds := 0
	l.follow(j.Cues, func(cue plan.Cue) {
		switch cue.Kind {
		case plan.Hold:
			holds = nest(holds, cue)
			hold.Set(holds > 0)
		case plan.Turn:
			dormant.Store(false)
		default:
			link.Set(Cut(cue))
		}
	})
	if config.Listener, err = plan.Listen(nil, j.Address); err != nil {
		return err
	}
	l.Ready()
	stopped := make(chan error, 1)
	go func() { stopped <- daemon.Run(context.Background(), config) }()
	select {
	case err := <-stopped:
		return err
	case <-l.finish:
		return nil
	}
}

func (j *RelayJob) subvert(config *daemon.Config, dormant func() bool) error {
	key, err := daemon.LoadKey(j.Dir)
	if err != nil {
		return err
	}
	options := adversary.Options{Dormant: dormant}
	for _, path := range j.Known {
		bundle, err := readBundle(path)
		if err != nil {
			return err
		}
		options.Known = append(options.Known, bundle)
	}
	config.Layer, err = adversary.Hostile(key, j.Modes, options)
	return err
}

// follow applies the cues that are past before it returns, and the others when they fall due.
func (l *lab) follow(cues []plan.Cue, apply func(plan.Cue)) {
	for now := l.elapsed(); len(cues) > 0 && cues[0].At <= now; cues = cues[1:] {
		apply(cues[0])
	}
	go func() {
		for _, cue := range cues {
			time.Sleep(time.Until(l.awaitStart().Add(cue.At)))
			apply(cue)
		}
	}()
}
