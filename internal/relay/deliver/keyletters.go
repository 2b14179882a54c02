package deliver

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// An ask or a grant takes a thin link for seconds, and its sender cannot see whether that link is in use. So owners neither push
// nor watch it there. They send a notice of one at a time, once the link has been quiet, and the device then asks for it.

func (f *Feed) isThin() bool { return pace.KeyLetterTime(f.rate()) > pace.KeyLetterBrief }

func (f *Feed) awaitsQuiet(e mailbox.Entry) bool { return e.Ref.IsKeyLetter() && f.isThin() }

// quietAt is later for each rank, so a standby acts only if the lead has not.
func (f *Feed) quietAt() time.Duration {
	return max(f.window.ProgressAt, f.keyNoticeAt) + f.quietSpell()*time.Duration(f.prefer.Rank+1)
}

func (f *Feed) quietSpell() time.Duration { return pace.KeyLetterQuiet * pace.KeyLetterTime(f.rate()) }

func (f *Feed) awaitQuiet(st *stream, until time.Duration) {
	st.quiet.NoLater(f.host, until, func() { f.noticeKeyLetter(st) })
}

func (f *Feed) noticeKeyLetter(st *stream) {
	front, now := st.front(1), f.host.Now()
	switch {
	case len(front) == 0:
	case now < f.quietAt():
		f.awaitQuiet(st, f.quietAt())
	case f.window.Flying() > 0 || !front[0].Ref.IsKeyLetter():
		f.awaitQuiet(st, now+f.quietSpell())
	default:
		f.keyNoticeAt, st.keyNotices = now, st.keyNotices+1
		f.offer(st, front)
		f.awaitQuiet(st, now+pace.Backoff(f.quietSpell(), 2*st.keyNotices, 24*time.Hour))
	}
}

// endQuietWaits is for a link that has proved faster.
func (f *Feed) endQuietWaits() {
	for _, q := range f.mailbox.Queues() {
		if st := f.stream(q); q.Last().IsKeyLetter() {
			st.quiet.Stop()
			f.watchFront(st, f.host.Now())
			f.rewind(st, q.Last())
		}
	}
	f.pump()
}
