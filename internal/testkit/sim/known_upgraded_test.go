package sim

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownOldMailKeepsItsOrderWhileItsMailboxMoves(t *testing.T) {
	known.Bug(t, "Old mail of a restored or replaced sender can come out of order", "and not as")
	n, _, _ := Script(t, Config{Cells: 1})
	p := newOldPair(n, replacedSender)
	p.convert(false)
	former := p.reader.Home()
	for _, r := range former {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, slow := f.(*wire.LegacyAcks); slow {
				n.After(3*second, func() { r.Do(func() { l.Send(f) }) })
			} else {
				l.Send(f)
			}
		}
	}
	n.ReplaceCell(former[0].Cell)
	n.Publish()
	p.check(true)
}
