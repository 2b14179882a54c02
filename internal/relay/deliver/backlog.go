package deliver

import (
	"math"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/timers"
)

// Package admit limits only uploads. A backlog is read from the disk, and deleted at three owners, as fast
// as its device takes it. A few hundred devices that return together would thus fill their cell's cores,
// and live mail would wait behind them. So large backlogs take turns, and share a rate that is more than
// any one field link carries.

const (
	smallBacklog   = 32 << 10 // bytes; so much goes as live mail does
	lettersATurn   = 8
	backlogsAtOnce = 32 // letters: on a slow core or disk, live mail gets the loop after so many
)

type backlogs struct {
	line   []*Feed
	ration pace.Ration
	alarm  host.Alarm
}

// hasBacklog reports whether the feed must take turns. Mail that another owner has delivered meanwhile does
// not count. A standby never takes turns, since it pushes only what the device asks for.
func (f *Feed) hasBacklog() bool {
	f.backlog = min(f.backlog, f.mailbox.Bytes())
	return f.leads() && f.backlog > smallBacklog
}

// await gives a feed a turn, at once if the ration allows.
func (b *backlogs) await(f *Feed) {
	b.add(f)
	if !b.alarm.IsSet() {
		b.serve(f.host)
	}
}

func (b *backlogs) add(f *Feed) {
	if !f.rationed {
		f.rationed, b.line = true, append(b.line, f)
	}
}

func (b *backlogs) serve(h host.Host) {
	for now := h.Now(); len(b.line) > 0; {
		if !b.ration.Take(now, timers.BacklogLetter, backlogsAtOnce) {
			b.alarm.Set(h, now+timers.BacklogPause, func() { b.serve(h) })
			return
		}
		f := b.line[0]
		b.line, f.rationed = pace.Shift(b.line), false
		if f.stopped {
			continue
		}
		pushed := f.pushSome(lettersATurn)
		for range pushed - 1 {
			b.ration.Take(now, timers.BacklogLetter, math.MaxInt32)
		}
		if pushed == lettersATurn {
			b.add(f)
		}
	}
}
