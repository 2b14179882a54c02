package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// addUninformedHome moves a mailbox to a new cell, whose relays can reach devices and each other, but no other relay.
func addUninformedHome(n *sim.Network, d *sim.Device) *sim.Cut {
	name := sim.AddHomeFor(n, d)
	apart := n.Block(func(from, to *world.Node) bool {
		one, other := n.ByKey[from.Key], n.ByKey[to.Key]
		return one != nil && other != nil && (one.Cell == name) != (other.Cell == name)
	})
	n.Publish()
	return apart
}

// eachKindOfMail runs a test for a text, and for a file.
func eachKindOfMail(t *testing.T, test func(t *testing.T, send func(from, to *sim.Device) *sim.Message)) {
	t.Run("a text", func(t *testing.T) { test(t, func(from, to *sim.Device) *sim.Message { return from.Send(to, 100) }) })
	t.Run("a file", func(t *testing.T) {
		test(t, func(from, to *sim.Device) *sim.Message { return from.SendFile(to, 9000) })
	})
}

func TestANewCellSavesNothingForAPhoneThatWasReplacedBeforeIt(t *testing.T) {
	eachKindOfMail(t, func(t *testing.T, send func(from, to *sim.Device) *sim.Message) {
		n, from, old := sim.Script(t, sim.Config{Cells: 2})
		sim.AwaitDelivered(n, from.Send(old, 100))
		n.Run(sim.Soon)
		from.Kill()
		old.Destroy()
		n.PublishCards(old.Replace().Card)
		n.Run(sim.Soon)
		apart := addUninformedHome(n, old)
		from.Start()
		sim.AwaitRoster(n, minute, from)
		m := send(from, old)
		n.Never("mail for the replaced phone was saved", 2*minute, func() bool { return m.Saved })
		apart.Heal()
		n.AwaitReceived(2*minute, m)
	})
}

func TestANewCellTakesNothingFromAPhoneThatWasRevokedBeforeIt(t *testing.T) {
	eachKindOfMail(t, func(t *testing.T, send func(from, to *sim.Device) *sim.Message) {
		n, stolen, to := sim.Script(t, sim.Config{Cells: 1})
		sim.AwaitDelivered(n, stolen.Send(to, 100))
		stolen.Kill()
		n.PublishCards(stolen.Revoke())
		n.Run(sim.Soon)
		apart := addUninformedHome(n, to)
		n.RetireCell("c1")
		n.Publish()
		n.Sever(stolen, sim.Parties(n.Relays[:3])...)
		stolen.Start()
		stolen.Import(n.Bundle)
		m := send(stolen, to)
		n.Never("a relay took the revoked phone's mail", 2*minute, func() bool {
			return slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return r.Holds(m) })
		})
		apart.Heal()
		n.Never("the revoked phone's mail arrived", 2*minute, func() bool { return m.Received })
	})
}

func TestAPhoneIsRevokedWhileMailStillMovesToItsCell(t *testing.T) {
	n, from, stolen := sim.Script(t, sim.Config{Cells: 1})
	stolen.Kill()
	backlog := sim.SendSome(from, stolen, 400, 3000)
	n.AwaitSaved(minute, backlog...)
	for _, r := range n.Cell(sim.AddHomeFor(n, stolen)) {
		r.Rate = 10_000
	}
	n.Publish()
	n.Run(5 * second)
	n.Must(sim.RevokeAt(t, n.NewDesk("second desk", n.Enroller), stolen, sim.Online).Err)
	if stolen.Home()[0].Holds(backlog[len(backlog)-1]) {
		t.Error("the revocation waited for the mail")
	}
}

func TestARelayThatMissedARevocationTakesNothingWhileItCatchesUp(t *testing.T) {
	n, stolen, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, stolen.Send(to, 100))
	late, mates := n.Relays[0], sim.Parties(n.Relays[1:])
	n.Sever(stolen, mates...)
	late.Kill()
	n.PublishCardsVia(n.Relays[1:], stolen.Revoke())
	n.Run(second)
	n.Sever(late, mates...)
	late.Start()
	m := stolen.Send(to, 100)
	n.Never("it took the revoked phone's mail", minute, func() bool { return late.Holds(m) })
}

// The phone has asked its former owners ever less often, since the mail never reached them.
func TestAReplacementSoonHearsOfStrandedMailThatMoves(t *testing.T) {
	n, from, old := sim.Script(t, sim.Config{Cells: 1})
	old.Destroy()
	sim.SaveAndVanish(n, from, old, 3)
	next := old.Replace()
	next.Kill()
	n.PublishCards(next.Card)
	n.Run(second)
	slow := true
	for _, r := range n.Relays {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if parcel, ok := f.(*wire.Parcel); ok && slow {
				parcel.Letters = nil
			}
			if _, isLast := f.(*wire.AnswerDigests); !isLast || !slow {
				l.Send(f)
			}
		}
	}
	next.Start()
	for _, wait := range []time.Duration{11 * minute, 5 * second} {
		sim.AddHomeFor(n, next)
		n.Publish()
		n.Run(wait)
	}
	slow = false
	n.Await("the gap", 2*minute, func() bool { return len(next.Gaps()) > 0 })
}

// The cell before it in the roster, which supplies its ends, was down as well.
func TestAWholeCellThatMissedARevocationHearsTheOthersBeforeItTakesMail(t *testing.T) {
	n, stolen, to := sim.Script(t, sim.Config{Cells: 3})
	sim.AwaitDelivered(n, stolen.Send(to, 100))
	cells := n.Bundle.Roster.Cells
	informed := n.Cell(cells[(n.Bundle.Roster.Home(to.Name)+1)%3].Name)
	down := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return slices.Contains(informed, r) })
	th := sim.Steal(n, stolen)
	to.Kill()
	for _, r := range down {
		r.Kill()
	}
	n.PublishCardsVia(informed, stolen.Revoke())
	n.Run(sim.Soon)
	for _, r := range informed {
		r.Delay = second / 10
	}
	for _, r := range down {
		r.Start()
	}
	owner, upload := to.Home()[0], th.Write(to, wire.Ref{}, nil)
	phone := sim.DialAs(n, stolen.Key, owner)
	phone.Link.Send(&wire.Hello{Card: stolen.Card.Bytes()})
	before := rowsOf(owner, node.IndexTable)
	for i := 0; i < 100 && !phone.Dropped; i++ {
		phone.Link.Send(upload)
		n.Run(second / 10)
	}
	n.Run(sim.Soon)
	if rowsOf(owner, node.IndexTable) > before {
		t.Error("the cell took the revoked phone's mail")
	}
}

func TestAWholeCellThatRestartsServesThoughTheOthersAreDown(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 3})
	for _, r := range n.Relays {
		r.Kill()
	}
	for _, r := range to.Home() {
		r.Start()
	}
	n.Await("the cell to be ready", 5*second, func() bool { return to.Home()[0].Status().Ready })
}
