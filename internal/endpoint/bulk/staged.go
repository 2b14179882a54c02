package bulk

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Relays answer an upload with how much of it they have. That moves it forward or back, or makes it wait.

// TakeStaged takes a relay's word of how much it has.
func (x *Uploader) TakeStaged(from *links.Path, f *wire.Staged) {
	u := x.byHandle[f.Handle]
	if u == nil || f.Have > u.blob.Chunks() {
		return
	}
	if p, old := u.addressee(from, f.Handle), u.former; p != nil {
		x.takeStaged(u, p, f)
	} else if old != nil && old.path == from && old.handle == f.Handle && f.Have > old.have {
		u.stall.mistakes++
		old.have = u.blob.Chunks() // so that it counts once
	}
}

func (x *Uploader) takeStaged(u *upload, p *port, f *wire.Staged) {
	from, first, abstained, now := p.path, !p.answered, p.abstains, x.env.Now()
	if first || p == u.stall.probe || f.Have > p.most {
		from.Earned()
	}
	p.most = max(p.most, f.Have)
	p.answered, p.have, p.refused, p.busyUntil = true, f.Have, f.Refused != wire.None, now+f.Wait
	p.abstains = f.Abstains && p.optional
	// The entry said that it had more, before this relay was asked, than this relay has now. So it is keeping
	// chunks to itself, however the link behaves.
	kept := p == u.stall.probe && !abstained && !p.abstains && f.Have+wire.StagedEvery < u.saidAtProbe
	blamed := (u.stall.blamesRelay(p, &x.window, now) || kept) && !p.refused && x.hooks.MayUpload()
	switch {
	case u.entry == nil || !u.busy:
	case p != u.entry && first && f.Have > u.next+wire.StagedEvery && u.audit.turns < 2 && u.misers == 0 && (u.former == nil || u.former.path != from):
		// It has what an earlier run sent, and the entry may not.
		u.acked, u.audit.turns = f.Have, u.audit.turns+1
		x.enter(u, from)
		x.hooks.Began(u.blob)
		x.watch(u)
		x.Resume()
	case p == u.entry && p.refused:
		x.rest(u, f)
	case p == u.entry && (f.Rewind || first && u.whole() && f.Have < u.acked):
		x.rewind(u, f.Have)
	case p == u.entry && u.whole():
		x.advance(u, u.acked, false)
	case blamed && (x.witnessed(u) <= u.acked || x.witnessed(u) < u.entry.have):
		x.leave(u, p)
	case x.witnessed(u) > u.acked:
		x.advance(u, x.witnessed(u), !first)
	}
}

func (x *Uploader) rewind(u *upload, to int) {
	const mostRewinds = 2
	u.entry.rewinds++
	if u.entry.rewinds > mostRewinds {
		x.turn(u)
		return
	}
	u.acked, u.next, u.flights, u.sent, u.doubled = to, to, nil, to, to
	for _, p := range u.ports {
		p.most = min(p.most, to)
	}
	u.stall.end(x.env.Now())
	u.audit.chunks = to
	if u.whole() {
		x.advance(u, to, false)
	}
	x.Resume()
}

// rest follows a refusal: the next relay is tried at once, and once all have refused, after a wait.
func (x *Uploader) rest(u *upload, f *wire.Staged) {
	u.refusals++
	if u.refusals%3 != 0 {
		u.entry.answered = false
		x.turn(u)
		return
	}
	x.favourite = after(x.links.Ranked(), u.entry.path)
	u.entry, u.flights, u.next, u.resting, u.stuck = nil, nil, u.acked, true, true
	x.hooks.Stuck(u.blob, f.Refused.String())
	x.env.After(&u.alarm, cmp.Or(f.Wait, pace.Backoff(time.Second, u.refusals/3, mostStallWait)), func() {
		u.resting = false
		x.Resume()
	})
	x.Resume()
}

func (x *Uploader) advance(u *upload, have int, timed bool) {
	now := x.env.Now()
	for len(u.flights) > 0 && u.flights[0].end <= have {
		// What a new entry has may have come by the old one. Its time would shrink the window for good.
		if timed && !u.trial && u.flights[0].end > u.doubled {
			x.window.Land(u.flights[0].BulkFlight, now)
		} else {
			x.window.Pass(u.flights[0].BulkFlight, now)
		}
		x.links.MailCleared(u.flights[0].At, u.flights[0].Size)
		u.flights = pace.Shift(u.flights)
	}
	u.acked, u.next, u.trial = have, max(u.next, have, u.entry.have), false
	u.stall.end(now)
	x.favourite = u.entry.path
	if u.stuck {
		u.stuck = false
		x.hooks.Stuck(u.blob, "")
	}
	if !u.whole() {
		x.judge(u)
	}
	switch {
	case u.whole():
		u.wholeAt, u.neededAt = cmp.Or(u.wholeAt, now), now
		x.count(u)
		x.retire(u)
	case u.verdict != fastEnough && !u.draining():
		u.audit.turns++
		x.turn(u)
	case x.hooks.MayUpload():
		x.callWitnesses(u)
		x.watch(u)
	}
	x.hooks.Moved(u.blob)
	x.Resume()
}
