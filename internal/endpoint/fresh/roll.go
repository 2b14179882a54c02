package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// roll has an entry relay ask every relay whether it holds a newer roster. A proof from one cell
// cannot tell that, since the cell may be seized too. Each relay that answers is spared a visit.
type roll struct {
	env    *env.Env
	links  *links.Set
	sweep  *sweep
	calls  []*call       // the latest few
	asking host.Alarm    // rings if no keep-alive takes the next call along
	round  time.Duration // when the latest round of calls began
	tried  []*links.Path // in that round

	itemisedUntil time.Duration // since a tag was false
	shunned       *links.Path   // it left out relays that another path then brought
	shunnedUntil  time.Duration
}

type call struct {
	wire.RollRequest
	at      time.Duration
	path    *links.Path
	answers int
}

const openCalls = 3

// begin starts a round. One that starts with a keep-alive shares its packets.
func (r *roll) begin(p *links.Path) {
	if !r.usable(p) || p == r.shunned && r.env.Now() < r.shunnedUntil {
		p = r.pathBesides([]*links.Path{p}, p)
	}
	if r.usable(p) {
		r.round, r.tried = r.env.Now(), nil
		r.call(p)
	}
}

// usable reports whether the roll can be called through p. It can't if that relay claims a newer roster. With one
// cell there is no need, since the device has a link to every relay.
func (r *roll) usable(p *links.Path) bool {
	return p != nil && p.Welcomed() && !r.links.Ahead(p) && len(r.env.Roster().Cells) > 1 && !r.sweep.sparesRoll()
}

func (r *roll) pathBesides(tried []*links.Path, fallback *links.Path) *links.Path {
	for _, p := range r.links.Ranked() {
		if r.usable(p) && !slices.Contains(tried, p) {
			return p
		}
	}
	return fallback
}

func (r *roll) call(p *links.Path) {
	c := &call{at: r.env.Now(), path: p}
	c.Version, c.Itemised = r.env.Roster().Version, c.at < r.itemisedUntil
	r.env.Host.Random(c.Nonce[:])
	r.calls, r.tried = append(r.calls, c), append(r.tried, p)
	if len(r.calls) > openCalls {
		r.calls = pace.Shift(r.calls)
	}
	p.Send(&c.RollRequest)
	r.schedule()
}

// schedule sets the alarm for the next round. If this round has had no answer, or lacks a relay that
// answered lately, the entry relay may be at fault. The alarm then rings sooner, to call through another
// path.
func (r *roll) schedule() {
	r.asking.Stop()
	if r.pathBesides(nil, nil) == nil {
		return
	}
	due := r.nextRound()
	if len(r.calls) > 0 && r.pathBesides(r.tried, nil) != nil {
		if last := r.calls[len(r.calls)-1]; last.answers == 0 || r.sweep.missedSince(r.round) {
			due = min(due, last.at+timers.RollRetry+r.links.Budget().RetryTimeout())
		}
	}
	r.asking.Set(r.env.Host, due, func() {
		if r.env.Now() >= r.nextRound() {
			r.begin(r.pathBesides(nil, nil))
		} else if p := r.pathBesides(r.tried, nil); p != nil {
			r.call(p)
		} else {
			r.schedule()
		}
	})
}

// nextRound is at once on a thin link that has just come up. Its answer would otherwise come behind
// the second handshake, and too late to spare it a sweep. A device in a hurry does not wait either.
func (r *roll) nextRound() time.Duration {
	if len(r.calls) == 0 && (r.links.Budget().Thin() || r.sweep.hurried) {
		return r.round
	}
	return r.round + r.links.KeepAlive()
}

// followRoster lets every path be tried again, since a call under the old version may go unanswered.
func (r *roll) followRoster() { r.tried = nil }

// take heeds only the relay that was asked. Every other one learns the nonce too, and could use up the answers.
func (r *roll) take(from *links.Path, f *wire.Roll) {
	at := slices.IndexFunc(r.calls, func(c *call) bool { return c.path == from && [2]byte(c.Nonce[:]) == f.Request })
	if at < 0 {
		return
	}
	c := r.calls[at]
	c.answers++
	if c.answers > wire.MaxRolls || c.Version != r.env.Roster().Version {
		return
	}
	var present []*target
	var tags []wire.Tag
	for _, t := range r.sweep.targets {
		if pair := r.env.Pairs.With(t.relay.Key); pair != nil && !f.Lacks(t.place) {
			present, tags = append(present, t), append(tags, pair.Roll(c.Nonce, c.Version))
		}
	}
	for i, proved := range proof.CheckRoll(tags, c.Itemised, f.Tags) {
		if !proved {
			r.noteFalseTag(c)
			continue
		}
		if len(r.tried) > 1 && c.path != r.tried[0] && present[i].rolledAt < r.round {
			r.shunned, r.shunnedUntil = r.tried[0], r.env.Now()+timers.RollGrudge
		}
		present[i].rolledAt = max(present[i].rolledAt, c.at)
		present[i].clear(c.at)
	}
}

func (r *roll) noteFalseTag(c *call) {
	if !c.Itemised && r.env.Now() >= r.itemisedUntil {
		r.tried = nil // the same path may do better item by item
	}
	r.itemisedUntil = r.env.Now() + timers.RollGrudge
}
