package live

import (
	"time"

	"tideline.example/driftwood/internal/wire"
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
	holdUps
)

var holdTimes = [holdUps]time.Duration{hostBusy: tick, frameUnhurried: 8 * time.Millisecond}

type writes struct {
	waiting [holdUps][]*link
	since   time.Duration
	wanted  int // since then
	busy    bool
}

// schedule decides when the frame just queued is written.
func (l *link) schedule(f wire.Frame) {
	switch h := l.host; {
	case l.dirty:
	case h.config.Unhurried != nil && h.config.Unhurried(f):
		l.hold(frameUnhurried)
	case h.writes.want():
		l.hold(hostBusy)
	default:
		l.touch()
	}
}

// want counts a write, and reports whether the host is busy.
func (w *writes) want() bool {
	const period = 20 * tick
	w.wanted++
	if passed := elapsed() - w.since; passed >= period {
		w.busy = w.wanted >= busyWrites*int(passed/tick)
		w.since, w.wanted = w.since+passed, 0
	}
	return w.busy
}

func (l *link) hold(why holdUp) {
	if l.waits[why] {
		return
	}
	waiting := &l.host.writes.waiting[why]
	if len(*waiting) == 0 {
		l.host.After(holdTimes[why], func() {
			for _, l := range *waiting {
				if l.waits[why] = false; !l.ended {
					l.touch()
				}
			}
			clear(*waiting)
			*waiting = (*waiting)[:0]
		})
	}
	l.waits[why], *waiting = true, append(*waiting, l)
}
