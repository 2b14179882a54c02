package deliver

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// No user waits for an ask or a grant, so the lead pushes one only when no mail waits, and it is never late while the link is in use.
// Owners send a notice of one at a time once the link has been quiet, and the device then asks for it. A thin link needs seconds for
// each, so there the lead too sends only that notice.

// A quietLine is the streams whose asks or grants wait for such a notice.
type quietLine struct {
	streams  pace.Line[*stream]
	alarm    host.Alarm
	noticeAt time.Duration // of the last, or when the feed started
}

// A keyNotice is a stream's part in that.
type keyNotice struct {
	quiet         pace.Place[*stream]
	quietSince    time.Duration // when it took that place
	keyNotices    int           // that have been sent
	nextKeyNotice host.Alarm
}

func isKeyLetter(e mailbox.Entry) bool { return e.Ref.IsKeyLetter() }

func (f *Feed) isThin() bool { return pace.KeyLetterTime(f.rate()) > pace.KeyLetterBrief }

func (f *Feed) awaitsQuiet(e mailbox.Entry) bool { return isKeyLetter(e) && f.isThin() }

// quietAt is when the first in line has its notice. That is later for each rank, so a standby acts only if the lead has not.
func (f *Feed) quietAt() time.Duration {
	spell, rank := f.quietSpell(), time.Duration(f.prefer.Rank)
	return max(max(f.window.ProgressAt, f.quiet.noticeAt)+spell*(rank+1), f.quiet.streams.First().quietSince+spell*rank)
}

func (f *Feed) quietSpell() time.Duration {
	return max(pace.KeyLetterQuiet*pace.KeyLetterTime(f.rate()), f.retryTimeout())
}

func (f *Feed) awaitQuiet(st *stream) {
	if !st.quiet.Waits() {
		st.quietSince = f.host.Now()
		f.quiet.streams.Join(&st.quiet, st)
	}
	f.quiet.alarm.NoLater(f.host, f.quietAt(), f.noticeKeyLetter)
}

func (f *Feed) noticeKeyLetter() {
	q, now := &f.quiet, f.host.Now()
	st := q.streams.First()
	switch {
	case st == nil:
		return
	case now < f.quietAt():
	case f.window.Flying() > 0:
		q.alarm.Set(f.host, now+f.quietSpell(), f.noticeKeyLetter)
		return
	default:
		st.quiet.Leave()
		again := f.quietSpell()
		if front := st.front(1); len(front) > 0 && isKeyLetter(front[0]) {
			q.noticeAt, st.keyNotices = now, st.keyNotices+1
			f.offer(st, front)
			again = pace.Backoff(again, 2*st.keyNotices, 24*time.Hour)
		} else if len(front) == 0 {
			break
		}
		st.nextKeyNotice.Set(f.host, now+again, func() { f.awaitQuiet(st) })
	}
	if q.streams.Len() > 0 {
		q.alarm.Set(f.host, max(f.quietAt(), now), f.noticeKeyLetter)
	}
}

// endQuietWaits is for a link that has proved faster.
func (f *Feed) endQuietWaits() {
	f.sweep(&f.sweeps.fasterLink, func(st *stream) {
		if last := st.queue.Last(); last.IsKeyLetter() {
			st.nextKeyNotice.Stop()
			f.watchFront(st, f.host.Now())
			f.rewind(st, last)
		}
	})
}
