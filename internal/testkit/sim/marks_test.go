package sim

import (
	"testing"
	"time"
)

// The checks of marks and gaps run beside each of these, and must let the true ones pass.

func TestAGarbledTextWhoseSenderStaysAwayComesLate(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 1})
	hello := from.Send(to, 100)
	AwaitDelivered(n, hello)
	to.Kill()
	cut := n.Confine(from)
	garbled := from.Send(to, 100)
	n.Run(time.Second / 2)
	from.CutPower()
	from.garbleLast()
	from.Start()
	cut.Heal()
	next := from.Send(to, 100)
	n.AwaitSaved(time.Minute, garbled, next)
	from.Kill()
	to.Start()
	n.AwaitReceived(2*time.Minute, next)
	from.Start()
	n.AwaitReceived(time.Minute, garbled)
	if inbox := to.Endpoint.Inbox(0, 3); !inbox[1].OrderUnknown || !inbox[2].Late || !to.reportsGapFrom(from) {
		t.Errorf("the inbox is %+v, with the gaps %v", inbox, to.Gaps())
	}
}

func TestALostPhonesUnfinishedTextLeavesAGap(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 1})
	Thin(from)
	from.Send(to, 900_000)
	n.Run(2 * time.Minute)
	from.Destroy()
	replacement := from.Replace()
	n.PublishCards(replacement.Card)
	n.AwaitReceived(2*time.Minute, replacement.Send(to, 100))
	if gaps := to.Gaps(); len(gaps) != 1 || !gaps[0].Unsure {
		t.Errorf("the gaps are %v", gaps)
	}
}
