package adversary

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	maxDelayed  = 2048 // frames; any more are lost
	reorderSpan = 1500 * time.Millisecond
	slowSpan    = 8 * time.Second
)

// emit sends a frame, late if the modes say so.
func (a *liar) emit(l *tapped, f wire.Frame) {
	_, fresh := f.(*wire.FreshnessProofs)
	if roll, ok := f.(*wire.Roll); ok {
		fresh = roll.Proving != nil
	}
	shuffled := a.has(reorder) && a.oneIn(2)
	switch {
	case fresh || reassures(f) || !shuffled && !a.has(slow):
		l.Link.Send(f)
	case a.delayed == maxDelayed:
	case shuffled:
		a.delayed++
		a.tap.After(a.upTo(reorderSpan), func() {
			a.delayed--
			l.Link.Send(f)
		})
	default:
		a.delayed++
		l.late = append(l.late, f)
		a.tap.After(slowSpan/4+a.upTo(slowSpan*3/4), func() {
			a.delayed--
			l.Link.Send(l.late[0])
			l.late[0], l.late = nil, l.late[1:]
		})
	}
}

func (a *liar) upTo(span time.Duration) time.Duration { return time.Duration(a.Int64N(int64(span))) }
