package recovery

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An inquiry asks the owners which of a message's awaited files the lost phone went on to fetch. That they still give a
// file does not show it, since they may keep that for another recipient. It takes two, so a liar hides no file.
type inquiry struct {
	*inbox.Awaited
	ask     *wire.Ask
	came    map[roster.Key][]wire.ID // the claims that each owner counts as fetched
	tries   int
	againAt time.Duration
	heardAt time.Duration
	over    bool
}

// TakeReply takes an owner's answer. It may be called on nil.
func (r *Run) TakeReply(p *links.Path, f *wire.Reply) {
	if !r.Running() || f.IsForSender() {
		return
	}
	for _, q := range r.awaited[:min(len(r.awaited), awaitedAtOnce)] {
		if _, heard := q.came[p.Relay().Key]; heard || q.ask == nil || q.ask.Question != f.Question {
			continue
		}
		q.came[p.Relay().Key] = slices.DeleteFunc(slices.Clone(q.ask.IDs), func(id wire.ID) bool {
			return !slices.ContainsFunc(f.Answers, func(k wire.KeptAnswer) bool {
				return k.Counts && k.Answer.Kind == wire.FileCame && k.Answer.Ref.ID == id
			})
		})
		q.heardAt = r.env.Now()
	}
}

// inquire reports whether the owners have said enough.
func (r *Run) inquire(q *inquiry) bool {
	if q.over {
		return true
	}
	if q.ask == nil {
		q.ask, q.came = &wire.Ask{Question: r.env.Chance.Uint64(), To: r.env.Identity.Name}, make(map[roster.Key][]wire.ID)
		q.ask.From, q.ask.IDs = q.Claims()
	}
	saying := func(id wire.ID) int {
		return r.count(func(l *lister) bool { return slices.Contains(q.came[l.owner], id) })
	}
	heard := r.count(func(l *lister) bool { _, heard := q.came[l.owner]; return heard })
	split := slices.ContainsFunc(q.ask.IDs, func(id wire.ID) bool { return saying(id) == 1 })
	if q.over = heard == len(r.listers) || heard == 2 && (!split || r.env.Now()-q.heardAt >= timers.ThirdLister); q.over {
		q.Fetched(func(claim wire.ID) bool { return saying(claim) >= 2 })
	} else if r.env.Now() >= q.againAt {
		r.askOwners(q)
	}
	return q.over
}

func (r *Run) askOwners(q *inquiry) {
	asked := false
	for i := range r.listers {
		_, heard := q.came[r.listers[i].owner]
		if p := r.pathTo(&r.listers[i]); p != nil && !heard {
			p.Send(q.ask)
			asked = true
		}
	}
	if asked {
		q.againAt = r.env.Now() + pace.Backoff(time.Second+2*r.links.Budget().RetryTimeout(), q.tries, timers.SlowestWant)
		q.tries++
	}
}
