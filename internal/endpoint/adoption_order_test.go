package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAReplacedPhonesMailKeepsItsPlaceThroughADisowning(t *testing.T) {
	n, lost, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	earlier := sim.SaveAndVanish(n, lost, to, 3)
	next := lost.Replace()
	n.PublishCards(next.Card)
	later := next.Send(to, 100)
	n.AwaitSaved(minute, later)
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitSettled(n)

	n.PublishCards(next.Reissue(), to.Reissue())
	to.Start()
	n.Never("the successor's mail came first", 40*second, func() bool { return later.Received })
	n.PublishCards(card.Reissue(sim.NetworkName, n.Enroller, lost.Card, 0))
	n.AwaitReceived(sim.Soon, append(earlier, later)...)
}

// The desk dies as soon as any relay has a card that gives a name.
func TestAdoptMakesOldMailDeliverableBeforeItGivesAnyName(t *testing.T) {
	n, lost, _ := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.OpenDesk(t, n)
	n.Must(sim.RevokeAt(t, backup, lost, sim.Online).Err)
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitSettled(n)
	vouched, err := desk.ReadBackup(backup, n.Bundle)
	n.Must(err)
	proofs := 0
	n.NewDesk("new desk", n.Enroller).Do(func(j *sim.Job) {
		j.Gave = func(c *card.Card) {
			if c.Standing(n.Bundle.Roster) == card.Active && c.Key == lost.Key && !c.Revoked && !j.Crashed {
				proofs++
			}
			j.Crashed = j.Crashed || c.Standing(n.Bundle.Roster) == card.Active && c.Serial > 0
		}
		_, _, _ = j.Desk.Adopt(t.Context(), n.Bundle, vouched, holder.Trust{})
	})
	if proofs < len(n.Seated()) {
		t.Errorf("%d relays of %d were given the lost phone's card first", proofs, len(n.Seated()))
	}
}

func TestAThiefsMailDoesNotDelayThePhoneThatItDisplaced(t *testing.T) {
	n, victim, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	forged := victim.Replace().Send(to, 100)
	n.AwaitSaved(minute, forged)
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitSettled(n)
	n.PublishCards(victim.Reissue(), to.Reissue())
	victim.Revoked, n.Bearers[victim.Identity.Name] = false, victim
	victim.Kill()
	victim.Start()
	to.Start()
	n.Await("the true phone to be adopted", 2*minute, func() bool { return victim.Status().CanSend })
	n.AwaitReceived(sim.Soon, victim.Send(to, 100))
}

// formerPhones has three phones of a name save a message each, and then be lost and disowned. The first's is a large body, and its clock
// may be ahead. Those whose numbers are given keep their serials, as if another enroller had signed them.
func formerPhones(t *testing.T, ahead time.Duration, keep ...int) (n *sim.Network, to *sim.Device, mail []*sim.Message) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	from.Skew = ahead
	for _, size := range []int{100_000, 30_000, 100} {
		mail = append(mail, from.Send(to, size))
		n.AwaitSaved(minute, mail...)
		from.Destroy()
		from = replace(n, from)
	}
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitSettled(n)
	for i, m := range mail {
		var serial uint64
		if slices.Contains(keep, i) {
			serial = m.From.Card.Serial
		}
		n.PublishCards(card.Reissue(sim.NetworkName, n.Enroller, m.From.Card, serial))
	}
	n.PublishCards(from.Reissue(), to.Reissue())
	n.Run(sim.Soon)
	return n, to, mail
}

func TestFormerPhonesMailKeepsItsOrderThroughADisowning(t *testing.T) {
	for _, keep := range [][]int{nil, {0}, {1}, {2}} {
		t.Run(fmt.Sprint("with serials ", keep), func(t *testing.T) { takeInOrder(t, 0, keep...) })
	}
}

// takeInOrder reports whether any of the former phones' mail is marked late.
func takeInOrder(t *testing.T, ahead time.Duration, keep ...int) (late bool) {
	n, to, mail := formerPhones(t, ahead, keep...)
	sim.Radio(to, 128, 200*milli)
	to.Start()
	n.AwaitReceived(timers.LongestHold, mail...)
	sim.WantInbox(t, to, mail...)
	return slices.ContainsFunc(to.Endpoint.Inbox(0, 9), func(m report.Incoming) bool { return m.Late })
}

func TestFormerPhonesMailInOrderIsNotLateAfterADisowning(t *testing.T) {
	if takeInOrder(t, 0) || takeInOrder(t, 0, 2) {
		t.Error("a message is marked late")
	}
}

// The recipient has seen no card that outranks the first phone's, and so takes that for the name's holder.
func TestMailInOrderIsNotLateAfterOneOfTwoEnrollersIsDisowned(t *testing.T) {
	if takeInOrder(t, 0, 0) {
		t.Error("a message is marked late")
	}
}

// The recipient has only the two phones' dates to go by.
func TestMailInOrderIsNotLateAfterADisowningWithAWrongClock(t *testing.T) {
	if takeInOrder(t, 10*minute) {
		t.Error("a message is marked late")
	}
}

func TestAFormerPhonesOvertakenMailIsLateAfterADisowning(t *testing.T) {
	n, to, mail := formerPhones(t, 0)
	mend := garble(n, mail[0])
	to.Start()
	n.AwaitReceived(3*minute, mail[1:]...)
	mend()
	to.Kill()
	to.Start()
	n.AwaitReceived(3*minute, mail[0])
	sim.WantInbox(t, to, mail[1], mail[2], mail[0])
	for i, m := range to.Endpoint.Inbox(0, 9) {
		if m.Late != (i == 2) {
			t.Errorf("message %d is late: %v", i, m.Late)
		}
	}
}
