package live

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A socket write, and the wake-up at its other end, cost more than handling a frame. So a quiet
// host writes after each turn, and a busy one once a tick, when many frames share each write.
const (
	tick       = time.Millisecond
	busyWrites = 10 // writes wanted in a tick, on average, from which the host is busy
)

// A holdUp is a reason for a link's frames to wait.
type holdUp int

const (
	hostBusy holdUp = iota
	frameUnhurried
	convoyForms
	holdUps
)

const unhurriedWait = 8 * time.Millisecond

type writes struct {
	waiting  [holdUps][]*link
	wanted   gauge
	toRelays gauge // see convoyLinks
}

// schedule decides when the frame just queued is written. So many bytes wait with it.
func (l *link) schedule(f wire.Frame, queued int) {
	switch h := l.host; {
	case l.dirty:
	case l.joinsConvoy(f, queued, elapsed()):
		l.hold(convoyForms, h.convoyGap())
	case h.config.Unhurried != nil && (l.opening || h.config.Unhurried(f)):
		l.hold(frameUnhurried, unhurriedWait)
	case !h.inRound.Load() && h.writes.want():
		l.hold(hostBusy, tick)
	default:
		l.touch()
	}
}

// want counts a write, and reports whether the host is busy.
func (w *writes) want() bool {
	w.wanted.count++
	return w.wanted.within(tick, elapsed()) >= busyWrites
}

// A gauge measures how often something has happened lately.
type gauge struct {
	since    time.Duration
	count    int           // since then
	last     int           // in the period before
	lastTook time.Duration // that period
}

// within is the average number in a span, rounded down. The longer the span, the longer the average takes.
func (g *gauge) within(span, now time.Duration) int {
	if passed := now - g.since; passed >= 20*span {
		*g = gauge{since: g.since + passed, last: g.count, lastTook: passed}
	}
	return int(time.Duration(g.last) * span / max(g.lastTook, 1))
}

func (l *link) hold(why holdUp, longest time.Duration) {
	if l.waits[why] {
		return
	}
	waiting := &l.host.writes.waiting[why]
	if len(*waiting) == 0 {
		l.host.After(longest, func() {
			for _, l := range *waiting {
				l.waits[why] = false
				if !l.ended {
					l.touch()
				}
			}
			clear(*waiting)
			*waiting = (*waiting)[:0]
		})
	}
	l.waits[why], *waiting = true, append(*waiting, l)
}
