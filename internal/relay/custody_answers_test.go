package relay_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func hasAck(r *sim.Relay, m *sim.Message) bool {
	ack := m.Letters[0].Ack()
	return ack != nil && slices.Contains(ack.On, r)
}

// withhold restarts a relay as a liar that sends one kind of frame to all but one relay or, if that is nil, to none.
func withhold[F wire.Frame](liar, from *sim.Relay) {
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if _, isThatKind := f.(F); !isThatKind || (from != nil && l.Peer() != from.Key) {
			l.Send(f)
		}
	})
}

// answersPaged counts the answers that reach a relay in pages from now on.
func answersPaged(n *sim.Network, r *sim.Relay) *int {
	return sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if page, ok := f.(*wire.AnswersPage); ok && to == r.Node {
			return len(page.Answers)
		}
		return 0
	})
}

// showsAck asks a relay whether it has a phone's ack of an id. The link displaces that of the relay which it stands for.
func showsAck(n *sim.Network, r, as *sim.Relay, a *wire.Answer) bool {
	rogue := sim.DialAs(n, as.Key, r)
	rogue.Say(&wire.Manifest{Lists: []wire.LetterList{{From: a.From, To: a.To, ToKey: a.ToKey, Refs: []wire.Ref{a.Ref}}}})
	return slices.ContainsFunc(rogue.Heard, func(f wire.Frame) bool {
		holdings, ok := f.(*wire.Holdings)
		return ok && holdings.Items[0].Answer != nil
	})
}

func TestAcksOutlastTheBurningOfEverySeat(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	messages := sim.SendSome(from, to, 10, 100)
	sim.AwaitDelivered(n, messages[9])
	to.Kill()
	for _, old := range to.Home() {
		old.Destroy()
		replacement := n.Burn(old)
		n.Publish()
		sim.AwaitSettled(n)
		for _, m := range messages {
			if !hasAck(replacement, m) {
				t.Fatalf("the cell has settled, and %s lacks the ack of %s", replacement.Name, m)
			}
		}
	}
}

func TestAcksFollowTheirMailbox(t *testing.T) {
	for name, move := range map[string]func(*sim.Network, *sim.Device){
		"to a replaced cell":  func(n *sim.Network, d *sim.Device) { n.ReplaceCell(d.Home()[0].Cell) },
		"from a retired cell": func(n *sim.Network, d *sim.Device) { n.RetireCell(d.Home()[0].Cell) },
		"to an added cell":    func(n *sim.Network, d *sim.Device) { sim.AddHomeFor(n, d) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			m := from.Send(to, 100)
			sim.AwaitDelivered(n, m)
			to.Kill()
			move(n, to)
			n.Publish()
			n.Await("every new owner to have the ack", sim.Soon, func() bool {
				return !slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return !hasAck(r, m) })
			})
		})
	}
}

func TestARetiredCellIsNotSafeToDestroyUntilTwoOwnersHaveItsAcks(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	m := from.Send(to, 100)
	sim.AwaitDelivered(n, m)
	to.Kill()
	old := to.Home()
	n.RetireCell(old[0].Cell)
	full := to.Home()[1:]
	room := full[0].Disk.Capacity
	for _, r := range full {
		r.Disk.Capacity = 1 << 20
	}
	n.Publish()
	n.Never("a relay was settled though one owner has its acks", minute, func() bool {
		return slices.ContainsFunc(old, func(r *sim.Relay) bool { return r.Status().Version > 1 && r.Status().Settled })
	})
	full[0].Disk.Capacity = room
	n.Await("it to be settled", minute, func() bool { return old[0].Status().Settled })
	if !hasAck(full[0], m) {
		t.Error("the second owner lacks the ack")
	}
}

func TestACellIsSafeToBurnWhileItsAcksAreStillBeingCopied(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	replacement := n.Burn(to.Home()[0])
	withhold[*wire.AnswersRequest](replacement, nil)
	n.Publish()
	n.Await("the cell to be safe to burn", 10*second, n.Settled)
	cell, _, _ := n.Bundle.Roster.Find(replacement.Key)
	if copying := n.Survey().CopyingAcks(cell); !slices.Equal(copying, []string{replacement.Name}) {
		t.Errorf("%q are said to be copying acks", copying)
	}
}

// Each burn that is called safe would take away one of the relays that have them.
func TestACellIsNotSafeToBurnUntilTwoOwnersHaveItsAcks(t *testing.T) {
	for name, newOwners := range map[string]func(*sim.Network, *sim.Device) []*sim.Relay{
		"in an added cell": func(n *sim.Network, d *sim.Device) []*sim.Relay {
			sim.AddHomeFor(n, d)
			return d.Home()[1:]
		},
		"after two burns": func(n *sim.Network, d *sim.Device) []*sim.Relay {
			first := n.Burn(d.Home()[0])
			withhold[*wire.AnswersRequest](first, nil)
			n.Publish()
			sim.AwaitSettled(n)
			return []*sim.Relay{n.Burn(d.Home()[1])}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			m := from.Send(to, 100)
			sim.AwaitDelivered(n, m)
			to.Kill()
			keeper := to.Home()[2]
			full, room := newOwners(n, to), keeper.Disk.Capacity
			for _, r := range full {
				r.Disk.Capacity = 1 << 20
			}
			n.Publish()
			isSafe := func() bool {
				cell, _, _ := n.Bundle.Roster.Find(keeper.Key)
				return n.Survey().Cells[cell].Safe
			}
			n.Never("the cell was safe to burn though one owner has its acks", minute, isSafe)
			full[0].Disk.Capacity = room
			n.Await("it to be safe", minute, isSafe)
			if !hasAck(full[0], m) {
				t.Error("the second owner lacks the ack")
			}
		})
	}
}

// Only a relay that checks no signature can have a false one, so that shows how it was copied.
func TestAnswersAreCopiedUncheckedOnlyWhereBothCellmatesAgree(t *testing.T) {
	for _, agree := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		home, thief := to.Home(), sim.Steal(n, to)
		ack := falseAck(thief, to, from.Card.Name, wire.Ref{ID: wire.ID{1}})
		thief.Say(ack)
		if !agree {
			sim.Meddle(home[1], func(l host.Link, f wire.Frame) {
				if page, ok := f.(*wire.AnswersPage); ok {
					*page = wire.AnswersPage{Number: page.Number}
				}
				l.Send(f)
			})
		}
		replacement := n.Burn(home[0])
		n.Publish()
		n.Run(minute)
		if copied := showsAck(n, replacement, home[0], &ack.Answer); copied != agree {
			t.Errorf("the cellmates agree: %v, and the ack was copied: %v", agree, copied)
		}
	}
}

func TestARelayThatMissedOneAckOfManyIsSentOnePage(t *testing.T) {
	const many = 6 * wire.MaxPageAnswers
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	home, thief := to.Home(), sim.Steal(n, to)
	ackOf := func(i int) *wire.Acknowledge {
		sum := sha256.Sum256(fmt.Append(nil, i))
		return thief.Ack(from.Card.Name, wire.Ref{ID: wire.ID(sum[:])})
	}
	var acks []wire.Frame
	for i := range many {
		acks = append(acks, ackOf(i))
	}
	thief.Say(acks...)
	n.Run(minute)
	home[2].Kill()
	missed := ackOf(many)
	thief.Say(missed)
	paged := answersPaged(n, home[2])
	home[2].Start()
	n.Run(minute)
	if *paged == 0 || *paged > 2*wire.MaxPageAnswers {
		t.Errorf("its two cellmates sent it %d answers", *paged)
	}

	replacement := n.Burn(home[0])
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(sim.Soon)
	for _, a := range []wire.Frame{acks[0], acks[many/2], acks[many-1], missed} {
		if answer := &a.(*wire.Acknowledge).Answer; !showsAck(n, home[2], home[0], answer) || !showsAck(n, replacement, home[0], answer) {
			t.Errorf("the ack of %x is missing", answer.Ref.ID)
		}
	}
}

func TestCellmatesThatAgreeSendEachOtherNoAnswers(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, sim.SendSome(from, to, 10, 100)[9])
	n.Run(minute)
	requests := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if _, ok := f.(*wire.AnswersRequest); ok {
			return 1
		}
		return 0
	})
	to.Home()[0].Kill()
	to.Home()[0].Start()
	n.Run(25 * minute)
	if *requests > 0 {
		t.Errorf("%d pages were asked for", *requests)
	}
}
