package links

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A path that has fallen silent may only be behind a long queue, as when a link slows down under its mail. A new
// roster may be in that queue, and a new handshake would cross it three times. So the device stops using such
// a path and dials again, but leaves its link open for a while, to the keeper alone.

// listenBytes is the most that such a link may bring. It has no grant, and could otherwise keep the queue full.
const listenBytes = 4 << 10

// giveUp is Fail for a path that has been silent for too long.
func (l *Set) giveUp(p *Path) {
	l.preferences.noteSilent(p)
	l.listenTo(p)
	l.Fail(p)
}

func (l *Set) listenTo(p *Path) {
	if p.closed || !p.Opened() {
		return
	}
	l.listening = append(l.listening, p)
	until, most := l.env.Now()+timers.LongestListen, p.link.BytesArrived()+listenBytes
	var look func()
	look = func() {
		if l.env.Now() < until && p.link.BytesArrived() <= most {
			l.env.Host.After(timers.TransferLook, look)
		} else {
			l.stopListening(func(other *Path) bool { return other == p })
		}
	}
	look()
}

func (l *Set) stopListening(to func(*Path) bool) {
	l.listening = slices.DeleteFunc(l.listening, func(p *Path) bool {
		stops := to(p)
		if stops {
			l.hangUp(p)
		}
		return stops
	})
}

func (l *Set) hangUp(p *Path) {
	p.link.Close()
	l.env.Keeper.Forget(p.link)
}
