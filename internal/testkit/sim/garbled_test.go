package sim

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The checks must count the garbled letter itself, and not a liar's copy that bears its signature under another name.
func TestAGarbledTextLeavesAGapThoughALiarFirstRenamesItsSender(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 1})
	AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	cut := n.Confine(from)
	garbled := from.Send(to, 100)
	n.Run(time.Second / 2)
	from.CutPower()
	from.garbleLast()
	from.Start()
	cut.Heal()
	n.AwaitSaved(time.Minute, garbled)
	for _, r := range to.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if deliver, is := f.(*wire.Deliver); is {
				renamed := *deliver
				renamed.Letter.From = "nobody"
				l.Send(&renamed)
			}
			l.Send(f)
		}
	}
	to.Start()
	n.AwaitReceived(2*time.Minute, garbled)
	if !to.reportsGapFrom(from) {
		t.Error("no gap is reported")
	}
}
