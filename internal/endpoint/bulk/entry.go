package bulk

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An upload keeps its entry until that fails, refuses or is slow. Then it goes on through another relay.

func (x *Uploader) firstChoice() *links.Path {
	if x.favourite != nil && slices.Contains(x.links.Ranked(), x.favourite) {
		return x.favourite
	}
	return x.links.Lead()
}

// enter makes a relay the entry. It does not wait to hear what that has: the relay asks for a rewind if
// it has less than the last entry.
func (x *Uploader) enter(u *upload, entry *links.Path) {
	u.beganAt = cmp.Or(u.beganAt, x.env.Now())
	x.forgetPorts(u, u.entry)
	x.count(u)
	u.former, u.ports, u.flights, u.next = u.entry, nil, nil, u.acked
	u.doubled, u.verdict = u.sent, fastEnough
	u.stall.end(x.env.Now())
	u.audit.at, u.audit.chunks = x.env.Now(), u.acked
	u.clearAt = min(x.window.ClearAt(x.sentAt), x.sentAt+mostStallWait)
	u.entry = x.open(u, entry, entry)
	x.callWitnesses(u)
}

// open asks a relay to stage the blob, which it always answers. Asked again, it keeps its port under a new handle.
func (x *Uploader) open(u *upload, path, entry *links.Path) *port {
	p := u.portOn(path)
	if p == nil {
		p = &port{path: path}
		u.ports = append(u.ports, p)
	}
	delete(x.byHandle, p.handle)
	x.lastHandle++
	x.byHandle[x.lastHandle] = u
	p.handle, p.askedAt, p.optional = x.lastHandle, x.env.Now(), path != entry && x.mayAbstain(u)
	key := entry.Relay().Key
	path.Send(&wire.Stage{Handle: p.handle, Blob: u.blob, Entry: [8]byte(key[:]), Body: u.body, Optional: p.optional})
	return p
}

// forgetPorts ends the handles of all but one, which may be nil.
func (x *Uploader) forgetPorts(u *upload, kept *port) {
	for _, p := range append(slices.Clip(u.ports), u.former) {
		if p != nil && p != kept {
			delete(x.byHandle, p.handle)
		}
	}
}

// watch asks another relay if the entry owes an answer for too long.
func (x *Uploader) watch(u *upload) {
	deadline := u.stall.deadline(&x.window, u.flights, x.links.Budget().RetryTimeout(), max(u.clearAt-u.stall.since, 0))
	switch {
	case x.env.Now() < deadline:
		u.alarm.NoLater(x.env.Host, deadline, func() { x.watch(u) })
	case u.entry != nil && (u.acked < u.next || u.whole()):
		x.links.Probe(u.entry.path)
		x.probe(u)
	}
}

func (x *Uploader) probe(u *upload) {
	if !x.hooks.MayUpload() || len(x.links.Ranked()) < 2 {
		u.stall.mistakes++ // nothing can be asked, so it waits longer
		x.turn(u)
		return
	}
	others := lists.Without(slices.Clone(x.links.Ranked()), u.entry.path)
	u.probed = after(others, u.probed)
	if u.probed == u.miser && u.stall.probes == 0 {
		u.probed = after(others, u.probed)
	}
	u.saidAtProbe = u.entry.have
	u.stall.asked(x.open(u, u.probed, u.entry.path), x.env.Now())
	x.watch(u)
}

// turn gives up the entry for the next relay.
func (x *Uploader) turn(u *upload) {
	if !x.hooks.MayUpload() {
		u.entry, u.flights, u.next = nil, nil, u.acked
		return
	}
	next := after(x.links.Ranked(), u.entry.path)
	if next == u.miser && u.refusals == 0 {
		next = after(x.links.Ranked(), next)
	}
	u.trial = true
	x.turnTo(u, next)
}

func (x *Uploader) turnTo(u *upload, next *links.Path) {
	old := u.entry
	x.enter(u, next)
	if !old.answered {
		x.hooks.Began(u.blob) // the claims went the same way
	}
	x.watch(u)
	x.Resume()
}

// leave gives up an entry that has stalled, for a relay that has just answered over an empty link.
func (x *Uploader) leave(u *upload, to *port) {
	if u.entry.have > u.acked {
		u.misers, u.miser = u.misers+1, u.entry.path
	}
	u.acked, u.trial, x.sentAt = min(to.have, u.next), false, 0
	x.turnTo(u, to.path)
}

// A verdict is what an audit makes of an entry's pace.
type verdict uint8

const (
	fastEnough verdict = iota
	// doubtful may be the link's own pace. The entry is left once its flights have landed, so that none is sent twice.
	doubtful
	// tooSlow is much less than the link can carry. The entry is left at once.
	tooSlow
)

// mostUnheeded and a full window together stay below the debt at which a relay refuses chunks.
const mostUnheeded = time.Second / 2

// judge renews the verdict on the entry, at the end of each audit's period or when it is the busiest relay.
// An upload that would leave it first has the witnesses copy what it has.
func (x *Uploader) judge(u *upload) {
	share := x.links.Budget().Rate() / sharers(x.running, u)
	period, moved := x.env.Now()-u.audit.at, (u.acked-u.audit.chunks+1)*wire.ChunkSize
	due, slow := u.audit.review(x.env.Now(), x.window.Timeout(x.links.Budget().RetryTimeout()), u.acked, share)
	switch {
	case len(x.links.Ranked()) < 2:
	// One relay's wait is not heeded. But its debt would grow until it refused a whole window that had crossed the link.
	case u.entry.busyUntil > max(u.postponed(), x.env.Now())+mostUnheeded:
		u.verdict = doubtful
	case !due:
	case slow:
		u.verdict = tooSlow
	// Handshakes show the link's rate only roughly, and a fast one's may be a hundred times that. So an entry
	// that falls short of it is compared with another now and then.
	case !u.unwitnessed() && !x.window.Crowded() && pace.Transfer(moved, share) < period*2/3 && x.comparisons.Take(x.env.Now(), slowestAudit, 2):
		u.verdict = doubtful
	}
	if u.verdict != fastEnough && u.unwitnessed() {
		u.verdict, u.insists = fastEnough, true
	}
}

// draining reports whether the upload sends no more until its flights have landed.
func (u *upload) draining() bool { return u.verdict == doubtful && len(u.flights) > 0 }
