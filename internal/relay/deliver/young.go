package deliver

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// A young letter (mailbox/young.go) has no stream. The feed pushes it, or its copy, if the window has room and nothing waits for
// that, and keeps one alarm for all of them. In any other case, and once the letter is late, it lets the letter age.

// TakeYoung implements mailbox.Reader.
func (f *Feed) TakeYoung(y *mailbox.Young, behind bool) bool {
	now, p := f.host.Now(), &y.Progress
	if f.leads() && !f.hasRoomNow(now) {
		return false
	}
	p.Watch = pace.Flight{At: now, Size: sizeOf(y.Entry), Ahead: int(f.mailbox.Bytes())}
	switch {
	case f.leads():
		f.pushYoung(y, behind, now)
	case f.mayCopyBehind(y.Entry, p.Watch.Ahead):
		p.Watch.At, p.HasCopy = now+f.copyDelay(), true
		f.awaitYoung(p.Watch.At)
	}
	if !f.youngAlarm.IsSet() {
		f.awaitYoung(f.due(watch{Flight: p.Watch}))
	}
	return true
}

func (f *Feed) hasRoomNow(now time.Duration) bool {
	return f.inLine(mail) == 0 && !f.hasBacklog() && f.window.Open() && f.window.HeldUntil() <= now
}

func (f *Feed) pushYoung(y *mailbox.Young, behind bool, now time.Duration) {
	frame := &wire.Deliver{Letter: *y.Letter, Behind: behind}
	if f.opensBox(y.Letter, false) {
		frame.Card = y.Sender().Bytes()
	}
	f.link.Send(frame)
	y.Progress.Pushed = f.window.Launch(sizeOf(y.Entry), now)
	f.all.node.Counters.Pushed++
}

func (f *Feed) awaitYoung(until time.Duration) { f.youngAlarm.NoLater(f.host, until, f.onYoungAlarm) }

// reviewYoung pushes the copies that are due, and then looks at the oldest letter, as checkWatches does at the first watch.
func (f *Feed) reviewYoung() {
	now := f.host.Now()
	f.copyYoung(now)
	for y := f.mailbox.Young(0); y != nil; y = f.mailbox.Young(0) {
		if due := f.due(watch{Flight: y.Progress.Watch}); due > now {
			f.awaitYoung(due)
			return
		}
		f.mailbox.AgePair(y.Letter.From)
	}
}

// copyYoung is pushCopies for young letters.
func (f *Feed) copyYoung(now time.Duration) {
	for at := 0; f.mailbox.Young(at) != nil; at++ {
		y := f.mailbox.Young(at)
		p, before := &y.Progress, y.Follows
		switch {
		case !p.HasCopy:
		case p.Watch.At > now:
			f.awaitYoung(p.Watch.At)
			return
		case !f.hasRoomNow(now):
			f.mailbox.AgePair(y.Letter.From)
			at = -1
		default:
			p.HasCopy = false
			reaches := before == nil || before.Ended || before.Progress.Pushed.Size > 0
			if reaches && f.spendOnCopy(y.Entry, now) {
				f.pushYoung(y, f.mailbox.Behind(at), now)
			}
		}
	}
}

// YoungAcked implements mailbox.Reader.
func (f *Feed) YoungAcked(y *mailbox.Young) {
	now := f.host.Now()
	if y.Progress.Pushed.Size > 0 {
		f.window.Land(y.Progress.Pushed, now)
	}
	f.window.ProgressAt, f.watcher.rescued = now, 0
	if f.mailbox.Young(0) == nil {
		f.youngAlarm.Stop()
	}
	if f.inLine(unawaited) > 0 {
		f.pump()
	}
}

// Aged implements mailbox.Reader. It pushes nothing, since it may be called in the middle of anything.
func (f *Feed) Aged(q *mailbox.Queue, y *mailbox.Young) {
	st, p := f.stream(q), &y.Progress
	if p.Pushed.Size > 0 {
		f.noteFlight(st, y.Ref, p.Pushed)
		if f.leads() {
			st.passed = y.Ref
		}
	}
	if p.HasCopy {
		f.planCopyAt(st, y.Entry, p.Watch.At)
	}
	f.adoptWatch(watch{p.Watch, st, y.Ref})
}
