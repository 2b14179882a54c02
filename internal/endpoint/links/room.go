package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Mail waits here for room in the budget's ledger of unanswered bytes.

// About what each request costs the link, with its packet's headers.
const (
	// UploadOverhead is what a letter costs beyond its seal.
	UploadOverhead = 230
	// LookupBytes is what the three owners' answers to a look-up cost.
	LookupBytes  = 600
	requestBytes = 100
	connectBytes = 60
)

// room is who waits to send mail.
type room struct {
	waiters     []waiter
	clearing    host.Alarm // rings if no answer has made room for them
	yieldUntil  time.Duration
	yieldPaidAt time.Duration // when mail will have had its share of the time since

	chunksWaitUntil time.Duration // see HoldChunks
}

type waiter struct {
	alarm  *host.Alarm
	resume func()
}

// owe enters a frame in the ledger.
func (l *Set) owe(frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Upload:
		l.budget.OweMail(budget.Letters, len(f.Letter.Seal)+UploadOverhead)
	case *wire.Bundle, *wire.ReadersRequest, *wire.SlotsRequest:
		l.budget.OweMail(budget.Letters, Cost(f))
	case *wire.Chunks:
		l.budget.OweMail(budget.Chunks, len(f.Data))
		l.budget.Occupy(requestBytes)
	case *wire.Lookup:
		l.budget.OweMail(budget.Lookups, LookupBytes)
	case *wire.Offer, *wire.OfferClaim, *wire.FreshnessRequest, *wire.RollRequest:
		l.budget.Owe(requestBytes)
	default:
		l.budget.Occupy(Cost(frame) + budget.PacketOverhead)
	}
}

// HasRoom reports whether more mail may leave. If not, it sets the alarm for resume as soon as that may have changed.
func (l *Set) HasRoom(kind budget.Mail, alarm *host.Alarm, resume func()) bool {
	r, now := &l.room, l.env.Now()
	if l.Yielding() {
		alarm.NoLater(l.env.Host, r.yieldUntil, resume)
		return false
	}
	if kind == budget.Chunks && now < r.chunksWaitUntil {
		alarm.NoLater(l.env.Host, r.chunksWaitUntil, resume)
	} else if l.budget.HasRoom(kind) {
		return true
	}
	if !slices.ContainsFunc(r.waiters, func(w waiter) bool { return w.alarm == alarm }) {
		r.waiters = append(r.waiters, waiter{alarm, resume})
	}
	// What is unanswered may have gone to a relay that is dead, or lying.
	passing := min(pace.Transfer(l.budget.Unanswered(), l.budget.Rate()), timers.LongestTrip)
	r.clearing.NoLater(l.env.Host, now+l.budget.RetryTimeout()+passing, l.checkAll)
	return false
}

func (l *Set) checkAll() {
	for _, p := range l.ranked {
		p.ask()
	}
}

// Cleared takes the answer to a request of so many bytes that left at some time.
func (l *Set) Cleared(sentAt time.Duration, bytes int) {
	r, now := &l.room, l.env.Now()
	l.budget.Answered(sentAt, bytes)
	if now < sentAt+timers.LongestTrip { // so the link has no queue
		r.chunksWaitUntil = 0
	}
	r.clearing.Stop()
	for _, w := range r.waiters {
		w.alarm.NoLater(l.env.Host, now, w.resume)
	}
	r.waiters = r.waiters[:0]
}

// MailCleared is Cleared for mail. If that is far later than it should be, checks show whether the link has slowed.
func (l *Set) MailCleared(sentAt time.Duration, bytes int) {
	l.Cleared(sentAt, bytes)
	if l.env.Now()-sentAt > max(timers.LongestTrip, 2*l.budget.RetryTimeout()) && !l.budget.Thin() && l.passedAt() < sentAt {
		l.checkAll()
	}
}

// MayRepeat reports whether a request may be copied or tried again. Its silence may mean that the link has slowed, and
// repeats would then keep a new roster waiting for minutes (P3). So beyond a few bytes they wait until it has left the
// link. For then, see Passed.
func (l *Set) MayRepeat(sentAt time.Duration, bytes int, then func()) bool {
	return !l.Behind() && l.budget.Unanswered()-bytes < budget.BlindBytes || l.Passed(sentAt, then)
}

// Behind reports whether a late request more likely waits in a thin link's queue than is lost.
func (l *Set) Behind() bool {
	return l.Queued() || l.budget.Thin() && (l.gauge.lateCheck() != nil || l.budget.FreeAt() > l.env.Now()+timers.LongestTrip)
}

// MailIsBehind is Behind, unless the link only seems thin because its downlink is underrated, or its queue only seems
// long because it is reckoned at the thinnest link's rate.
func (l *Set) MailIsBehind() bool {
	if l.Queued() || !l.Behind() || !l.budget.ThinForMail() {
		return l.Queued()
	}
	queue := (l.budget.FreeAt() - l.env.Now()) * pace.LeastRate / time.Duration(max(l.budget.Rate(), pace.LeastRate))
	return l.gauge.lateCheck() != nil || queue > timers.LongestTrip
}

// Yielding reports whether mail waits for the search. It does not once the link has turned out not to be thin.
func (l *Set) Yielding() bool { return l.env.Now() < l.room.yieldUntil && l.budget.ThinForMail() }

// YieldToSearch keeps mail off a thin link for a moment, since datagrams that meet its queue may be dropped. Mail still
// gets a third of each minute, however long the search goes on.
func (l *Set) YieldToSearch() {
	r, now := &l.room, l.env.Now()
	if !l.budget.ThinForMail() {
		return
	}
	until, from := now+timers.LongestTrip+timers.QuietLink, max(r.yieldUntil, now)
	if r.yieldPaidAt < now+timers.Unbroken {
		r.yieldPaidAt = max(r.yieldPaidAt, now) + (until-from)*(timers.Unbroken/time.Second)/(timers.LongestYield/time.Second)
		r.yieldUntil = until
	}
}

// HoldChunks follows a datagram to a link that has fallen silent. If it has slowed, each chunk that comes would ask for another, and
// the answers would be dropped behind them. So chunks wait for a while, or until something is answered promptly.
func (l *Set) HoldChunks() { l.room.chunksWaitUntil = l.env.Now() + timers.PresumedQueue }
