package directory

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A device hears that a key has ended only if it writes to that name. So before it acts on a signature
// that someone else has passed on, it asks again.

const mostRefreshTries = 12

// A refresh waits for two relays' records of a name, since one may leave out a revocation.
type refresh struct {
	answered []roster.Key
	waiters  []func(fresh bool)
	member   *card.Card // if only a Recheck waits
	tries    int
	alarm    host.Alarm
}

// Refresh calls done once the name's view has what two relays now know, or with false if they do not answer.
func (d *Directory) Refresh(name string, done func(fresh bool)) {
	r := d.refreshes[name]
	if r == nil {
		r = new(refresh)
		d.refreshes[name] = r
		d.env.After(&r.alarm, 0, func() { d.askAgain(name, r) })
	}
	r.waiters, r.member = append(r.waiters, done), nil
}

func (d *Directory) askAgain(name string, r *refresh) {
	if r.tries == mostRefreshTries {
		d.endRefresh(name, r, false)
		return
	}
	for _, p := range d.links.Ranked() {
		if !slices.Contains(r.answered, p.Relay().Key) {
			p.Send(&wire.Lookup{Name: name})
		}
	}
	r.tries++
	timeout := d.links.Budget().RetryTimeout()
	d.env.After(&r.alarm, pace.Backoff(timeout, r.tries, max(timeout, timers.SlowestRetry)), func() { d.askAgain(name, r) })
}

// refreshed follows the learning of a relay's records.
func (d *Directory) refreshed(p *links.Path, name string) {
	r := d.refreshes[name]
	if r == nil || r.tries == 0 || !p.Ready() || slices.Contains(r.answered, p.Relay().Key) {
		return
	}
	r.answered = append(r.answered, p.Relay().Key)
	if len(r.answered) == 2 {
		d.endRefresh(name, r, true)
	}
}

func (d *Directory) endRefresh(name string, r *refresh, fresh bool) {
	r.alarm.Stop()
	delete(d.refreshes, name)
	for _, done := range r.waiters {
		done(fresh)
	}
}
