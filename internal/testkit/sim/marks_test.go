package sim

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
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

func TestAGreetingThatIsAnsweredOnAnAbandonedLinkLeavesMailMarked(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 1})
	to.Kill()
	first, second := to.Home()[0], to.Home()[1]
	to.Home()[2].Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(time.Minute, m)
	var answers []func()
	second.Tap().Speak = func(l host.Link, f wire.Frame) {
		if _, isShown := f.(*wire.Shown); l.Peer() != to.Key {
			l.Send(f)
		} else if isShown {
			answers = append(answers, func() { l.Send(f) })
		}
	}
	first.Tap().Speak = func(l host.Link, f wire.Frame) {
		if _, isLetter := f.(*wire.Deliver); !isLetter || len(answers) > 1 {
			l.Send(f)
		}
	}
	to.Start()
	n.Await("the silent relay to be dialled again", 2*time.Minute, func() bool { return len(answers) > 1 })
	second.Do(answers[0])
	n.AwaitReceived(2*time.Minute, m)
	if !to.Endpoint.Inbox(0, 1)[0].MayRepeat {
		t.Error("the text is not marked, on the word of one relay")
	}
}
