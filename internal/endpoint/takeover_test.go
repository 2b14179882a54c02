package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A brokenPair has a text saved for a phone that is away, and a sender that has forgotten it.
type brokenPair struct {
	*sim.Network
	from, to     *sim.Device
	hello, first *sim.Message
	oldHome      []*sim.Relay
}

func breakPair(t *testing.T, replaced bool) *brokenPair {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	p := &brokenPair{Network: n, from: from, to: to, hello: from.Send(to, 100), oldHome: to.Home()}
	sim.AwaitDelivered(n, p.hello)
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	p.first = from.Send(to, 100)
	n.AwaitSaved(2*minute, p.first)
	if replaced {
		from.Destroy()
		p.from = from.Replace()
		n.PublishCards(p.from.Card)
	} else {
		from.Restore(backup)
	}
	n.Run(30 * second)
	return p
}

func (p *brokenPair) move(toAddedCell bool) {
	if toAddedCell {
		sim.AddHomeFor(p.Network, p.to)
	} else {
		p.ReplaceCell(p.oldHome[0].Cell)
	}
	p.Publish()
}

func (p *brokenPair) writeAgain() *sim.Message {
	p.to.Start()
	p.to.Import(p.Bundle)
	return p.from.Send(p.to, 100)
}

func marksOf(d *sim.Device) (marks string) {
	for _, m := range d.Endpoint.Inbox(0, 99) {
		marks += map[[2]bool]string{{}: ".", {true, false}: "L", {false, true}: "?", {true, true}: "L"}[[2]bool{m.Late, m.OrderUnknown}]
	}
	return marks
}

func TestMailKeepsItsOrderWhenItsMailboxMovesFromASilentCell(t *testing.T) {
	for variant := range 8 {
		replaced, added, killed := variant&1 != 0, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprint(replaced, added, killed), func(t *testing.T) {
			p := breakPair(t, replaced)
			for _, r := range p.oldHome {
				if killed {
					r.Kill()
					p.After(45*second, r.Start)
				} else {
					r.Pause()
					p.After(45*second, r.Resume)
				}
			}
			p.move(added)
			next := p.writeAgain()
			p.AwaitReceived(3*minute, p.first, next)
			if sim.WantInbox(t, p.to, p.hello, p.first, next); marksOf(p.to) != "..." {
				t.Errorf("the marks are %s", marksOf(p.to))
			}
		})
	}
}

func TestMailKeepsItsOrderWhileItsLettersAreSlowToMove(t *testing.T) {
	p := breakPair(t, false)
	until := p.Elapsed() + 150*second
	for _, r := range p.oldHome {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if parcel, ok := f.(*wire.Parcel); ok && p.Elapsed() < until {
				spoilt := *parcel
				spoilt.Letters = slices.Clone(parcel.Letters)
				for i := range spoilt.Letters {
					spoilt.Letters[i].Letter.Sig[0]++
				}
				f = &spoilt
			}
			l.Send(f)
		}
	}
	p.Run(5 * second)
	p.move(true)
	next := p.writeAgain()
	p.AwaitReceived(5*minute, p.first, next)
	sim.WantInbox(t, p.to, p.hello, p.first, next)
}

func TestMailFlowsMarkedOnceTheOldCellHasBeenSilentForAMinute(t *testing.T) {
	for _, added := range []bool{false, true} {
		p := breakPair(t, false)
		for _, r := range p.oldHome {
			r.Kill()
		}
		p.move(added)
		p.AwaitReceived(minute+sim.Soon, p.writeAgain())
		for _, r := range p.oldHome {
			r.Start()
		}
		if p.AwaitReceived(2*minute, p.first); marksOf(p.to) != ".?L" {
			t.Errorf("the marks are %s", marksOf(p.to))
		}
	}
}

func TestALostCellMarksOnlyTheMailOfItsOwnMailboxes(t *testing.T) {
	for _, wasHome := range []bool{false, true} {
		p := breakPair(t, false)
		lost, want := p.from.Home(), "..."
		if wasHome {
			lost, want = p.oldHome, ".?"
		}
		for _, r := range lost {
			r.Kill()
		}
		p.RetireCell(lost[0].Cell)
		p.Publish()
		if p.AwaitReceived(minute+sim.Soon, p.writeAgain()); marksOf(p.to) != want {
			t.Errorf("the marks are %s, want %s", marksOf(p.to), want)
		}
		for _, r := range lost {
			r.Start()
		}
	}
}

func TestAnOwnerRemembersThatItHasTakenOver(t *testing.T) {
	p := breakPair(t, false)
	p.move(true)
	sim.AwaitSettled(p.Network)
	p.Run(sim.Soon)
	for _, r := range slices.Concat(p.oldHome, p.to.Home()) {
		r.Kill()
	}
	for _, r := range p.to.Home() {
		r.Start()
	}
	if p.AwaitReceived(30*second, p.first, p.writeAgain()); marksOf(p.to) != "..." {
		t.Errorf("the marks are %s", marksOf(p.to))
	}
}

func TestANewPhoneWaitsForABodyThatIsStillBeingHandedOver(t *testing.T) {
	n, from, old := sim.Script(t, sim.Config{Cells: 1})
	old.Destroy()
	to := old.Replace()
	n.PublishCards(to.Card)
	n.Run(sim.Soon)
	hello := from.Send(to, 100)
	n.AwaitReceived(minute, hello)
	to.Kill()
	long, short := from.Send(to, 8000), from.Send(to, 100)
	n.AwaitSaved(2*minute, long, short)
	from.Kill()
	until := n.Elapsed() + 3*minute
	for _, r := range to.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, isBulk := f.(*wire.Chunks); isBulk && n.Elapsed() < until {
				n.After(until-n.Elapsed(), func() { r.Do(func() { l.Send(f) }) })
			} else {
				l.Send(f)
			}
		}
	}
	n.Run(5 * second)
	sim.AddHomeFor(n, to)
	n.Publish()
	n.Run(second)
	to.Start()
	n.AwaitReceived(5*minute, long, short)
	if sim.WantInbox(t, to, hello, long, short); len(to.Gaps()) > 0 {
		t.Errorf("it reports %v", to.Gaps())
	}
}
