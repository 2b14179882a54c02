package directory

import (
	"slices"
	"time"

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

const (
	mostRefreshTries = 12
	routineRetry     = 30 * time.Second
)

// A refresh waits for two relays' records of a name, since one may leave out a revocation.
type refresh struct {
	answered []roster.Key
	waiters  []func(fresh bool)
	member   *card.Card // if only a Recheck waits
	routine  bool       // only calls of RefreshRoutinely wait
	tries    int
	alarm    host.Alarm
}

// Refresh calls done once the name's view has what two relays now know, or with false if they do not answer.
func (d *Directory) Refresh(name string, done func(fresh bool)) {
	r := d.refreshes[name]
	if r == nil {
		r = new(refresh)
		d.refreshes[name] = r
	}
	if r.tries == 0 || r.routine {
		d.env.After(&r.alarm, 0, func() { d.askAgain(name, r) })
	}
	r.waiters, r.member, r.routine = append(r.waiters, done), nil, false
}

// RefreshRoutinely is Refresh for one of many names that nobody is waiting for. It is slow to ask again, since a link
// that has just turned thin still has a short retry timeout, and the repeats would fill it for minutes.
func (d *Directory) RefreshRoutinely(name string, done func(fresh bool)) {
	if r := d.refreshes[name]; r != nil {
		r.waiters, r.member = append(r.waiters, done), nil
		return
	}
	d.Refresh(name, done)
	d.refreshes[name].routine = true
}

func (d *Directory) askAgain(name string, r *refresh) {
	if r.tries == mostRefreshTries {
		d.endRefresh(name, r, false)
		return
	}
	var screened []wire.HeldKey
	if r.routine {
		screened, d.screening.waiting = d.screening.waiting, nil
	}
	for rank, p := range d.links.Ranked() {
		if rank == screenedAt {
			screened = nil
		}
		if !slices.Contains(r.answered, p.Relay().Key) {
			p.Send(&wire.Lookup{Name: name, Screened: screened})
		}
	}
	r.tries++
	timeout := d.links.Budget().RetryTimeout()
	wait := pace.Backoff(timeout, r.tries, max(timeout, timers.SlowestRetry))
	if r.routine {
		wait = max(wait, routineRetry)
	}
	d.env.After(&r.alarm, wait, func() { d.askAgain(name, r) })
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
