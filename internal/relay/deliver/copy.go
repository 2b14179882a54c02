package deliver

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// The owner that the device ranks second pushes a copy of each text, so that a bad lead or
// a lost packet costs no round trip. It waits a moment first: a fade of the radio then takes only one
// of the two, and on a fast link the ack comes first and the copy is never sent. The third owner does the
// same after a longer delay, which on a calm link outlasts the ack.

type copier struct {
	pending []pendingCopy
	alarm   host.Alarm
	account pace.Account
}

type pendingCopy struct {
	stream *stream
	letter mailbox.Entry
	due    time.Duration
}

// mostPendingCopies is more than the device's share of copies could ever pay for at once.
const mostPendingCopies = 64

func (f *Feed) copyDelay() time.Duration { return f.prefer.CopyDelay }

// planCopy reports whether a letter that has just arrived may be copied.
func (f *Feed) planCopy(st *stream, e mailbox.Entry) bool {
	c := &f.copier
	if !f.mayCopy(e) || len(c.pending) == mostPendingCopies {
		return false
	}
	due := f.host.Now() + f.copyDelay()
	c.pending = append(c.pending, pendingCopy{st, e, due})
	c.alarm.NoLater(f.host, due, f.pushCopies)
	return true
}

// mayCopy reports whether a copy fits into time in which the downlink would be idle. Whatever else
// waits in the mailbox is probably on its way from the lead.
func (f *Feed) mayCopy(e mailbox.Entry) bool {
	if f.all.node.Overloaded() {
		return false
	}
	return !f.leads() && f.prefer.CopyDelay > 0 && isText(e) &&
		f.copier.account.Wait(pace.Copies, f.host.Now()) == 0 &&
		pace.Transfer(int(f.mailbox.Bytes())-e.Size, f.rate()) <= f.prefer.RetryTimeout
}

// Overdue is for a letter that has already been late on its way up. The second owner pushes its copy at
// once, so that failing relays at both ends cost one delay and not two. A fade may take that copy together
// with the lead's push, so the third owner still waits one delay.
func (f *Feed) Overdue(ref wire.Ref) {
	pending := f.copier.pending
	if len(pending) == 0 || pending[len(pending)-1].letter.Ref != ref {
		return
	}
	due := f.host.Now() + time.Duration(f.prefer.Rank-1)*wire.CopyDelay
	for i := range pending {
		pending[i].due = min(pending[i].due, due)
	}
	f.pushCopies()
}

func (f *Feed) pushCopies() {
	c, now := &f.copier, f.host.Now()
	for len(c.pending) > 0 {
		next := c.pending[0]
		if next.due > now {
			c.alarm.Set(f.host, next.due, f.pushCopies)
			return
		}
		c.pending = pace.Shift(c.pending)
		st, e := next.stream, next.letter
		if _, waits := st.queue.Find(e.Ref); !waits || !f.mayPush(st, e) || !f.reaches(st, e) ||
			!f.mayCopy(e) || !f.all.copies.Take(now, time.Second/copiesASecond, copiesASecond) {
			continue
		}
		c.account.Spend(pace.Copies, now, sizeOf(e), f.rate())
		st.ask(e.Ref)
		f.enqueue(st)
		f.pump()
	}
}

// copiesASecond is what a relay pushes for all its devices together. A busier one sheds the rest.
const copiesASecond = 1000
