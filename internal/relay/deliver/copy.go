package deliver

import (
	"slices"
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
	return f.mayCopy(e) && f.planCopyAt(st, e, f.host.Now()+f.copyDelay())
}

// planCopyAt puts the copy of a letter that has aged before those that are due later.
func (f *Feed) planCopyAt(st *stream, e mailbox.Entry, due time.Duration) bool {
	c := &f.copier
	if len(c.pending) == mostPendingCopies {
		return false
	}
	at := len(c.pending)
	for at > 0 && c.pending[at-1].due > due && c.pending[at-1].stream != st {
		at--
	}
	c.pending = slices.Insert(c.pending, at, pendingCopy{st, e, due})
	c.alarm.NoLater(f.host, due, f.pushCopies)
	return true
}

// mayCopy reports whether a copy fits into time in which the downlink would be idle. Whatever else
// waits in the mailbox is probably on its way from the lead.
func (f *Feed) mayCopy(e mailbox.Entry) bool {
	return f.mayCopyBehind(e, int(f.mailbox.Bytes())-e.Size)
}

func (f *Feed) mayCopyBehind(e mailbox.Entry, others int) bool {
	if f.all.node.Overloaded() {
		return false
	}
	return !f.leads() && f.prefer.CopyDelay > 0 && isText(e) &&
		f.copier.account.Wait(pace.Copies, f.host.Now()) == 0 &&
		pace.Transfer(others, f.rate()) <= f.prefer.RetryTimeout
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

// SpareCopy implements mailbox.Reader. The letter is still watched.
func (f *Feed) SpareCopy(ref wire.Ref) {
	f.copier.pending = slices.DeleteFunc(f.copier.pending, func(c pendingCopy) bool { return c.letter.Ref == ref })
	if y := f.mailbox.Youngest(); y != nil && y.Ref == ref {
		y.Progress.HasCopy = false
	}
}

// CopyAfterAll implements mailbox.Reader.
func (f *Feed) CopyAfterAll(q *mailbox.Queue, e mailbox.Entry) {
	if f.planCopy(f.stream(q), e) {
		f.Overdue(e.Ref)
	}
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
		if _, waits := st.queue.Find(e.Ref); !waits || !f.mayPush(st, e) || !f.reaches(st, e) || !f.spendOnCopy(e, now) {
			continue
		}
		st.ask(e.Ref)
		f.enqueue(st)
		f.pump()
	}
}

// spendOnCopy reports whether a copy that is due may go.
func (f *Feed) spendOnCopy(e mailbox.Entry, now time.Duration) bool {
	may := f.mayCopy(e) && f.all.copies.Take(now, time.Second/copiesASecond, copiesASecond)
	if may {
		f.copier.account.Spend(pace.Copies, now, sizeOf(e), f.rate())
	}
	return may
}

// copiesASecond is what a relay pushes for all its devices together. A busier one sheds the rest.
const copiesASecond = 1000
