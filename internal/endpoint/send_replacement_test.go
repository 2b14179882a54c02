package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Delivered mail must not come again, whatever becomes of the owners that took its acks.

// shortSends saves each text from a start of its own.
func shortSends(n *sim.Network, from, to *sim.Device, count int) (texts []*sim.Message) {
	for range count {
		from.Kill()
		from.Start()
		texts = append(texts, from.Send(to, 100))
		n.AwaitSaved(minute, texts[len(texts)-1])
	}
	return texts
}

// takeWhileAway has a phone take some mail while its sender is off.
func takeWhileAway(n *sim.Network, from, to *sim.Device, mail ...*sim.Message) {
	n.AwaitSaved(5*minute, mail...)
	from.Kill()
	to.Start()
	n.AwaitReceived(5*minute, mail...)
	sim.AwaitFiles(n, 5*minute, mail...)
	n.Run(minute)
}

func replace(n *sim.Network, d *sim.Device) *sim.Device {
	next := breaks["replaced"](d, sim.Backup{})
	n.Run(minute)
	return next
}

func burnOwners(n *sim.Network, d *sim.Device, count int) {
	for _, r := range d.Home()[:count] {
		n.Burn(r)
		r.Destroy()
		n.Publish()
		sim.AwaitSettled(n)
	}
}

func uploads(n *sim.Network, d *sim.Device) *int {
	return sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		if _, ok := f.(*wire.Upload); ok && from == d.Node {
			return 1
		}
		return 0
	})
}

func TestALostPhonesFileDoesNotComeAgainAfterItsOwnersChange(t *testing.T) {
	changes := map[string]func(*sim.Network, *sim.Device){
		"one burn":    func(n *sim.Network, d *sim.Device) { burnOwners(n, d, 1) },
		"three burns": func(n *sim.Network, d *sim.Device) { burnOwners(n, d, 3) },
		"a new cell":  sim.ReplaceHome,
		"a move": func(n *sim.Network, d *sim.Device) {
			sim.AddHomeFor(n, d)
			n.Publish()
			sim.AwaitSettled(n)
		},
	}
	for name, change := range changes {
		for _, replacedFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", replacedFirst), func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				to.Kill()
				takeWhileAway(n, from, to, from.Send(to, 100), from.SendFile(to, 200_000), from.Send(to, 10_000))
				if replacedFirst {
					to = replace(n, to)
				}
				change(n, to)
				if !replacedFirst {
					to = replace(n, to)
				}
				n.Settle()
				sim.WantInbox(t, to)
			})
		}
	}
}

func TestNoFilesAckMakesWayForAnother(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	var files []*sim.Message
	for range 600 {
		files = append(files, from.SendFile(to, 100))
	}
	takeWhileAway(n, from, to, files...)
	next := replace(n, to)
	n.Settle()
	sim.WantInbox(t, next)
}

func TestAnOwnerThatMissedTheAcksLearnsThemFromTheOtherTwo(t *testing.T) {
	faults := map[string]func(n *sim.Network, missing *sim.Relay) (heal func()){
		"down": func(_ *sim.Network, missing *sim.Relay) func() { missing.Kill(); return missing.Start },
		// It hears that the key has ended before it hears of the acks.
		"cut off": func(n *sim.Network, missing *sim.Relay) func() { return n.Confine(missing, n.Operator).Heal },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			owners := to.Home()
			to.Kill()
			mail := append(sim.SendSome(from, to, 10, 100), from.SendFile(to, 20_000))
			n.AwaitSaved(minute, mail...)
			n.Run(second)
			heal := fault(n, owners[0])
			takeWhileAway(n, from, to, mail...)
			next := replace(n, to)
			heal()
			n.Run(2 * minute)
			owners[1].Kill()
			from.Start()
			text := from.Send(next, 100)
			n.AwaitReceived(2*minute, text)
			sim.WantInbox(t, next, text)
		})
	}
}

func TestAnInquiryAboutMuchMailRepeatsNothingOnASlowLink(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	takeWhileAway(n, from, to, shortSends(n, from, to, 300)...)
	next := replace(n, to)
	sim.Thin(from)
	from.Start()
	text := from.Send(next, 100)
	n.AwaitReceived(minute, text)
	sim.WantInbox(t, next, text)
}

func TestAnInquiryWaitsForASecondOwner(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	takeWhileAway(n, from, to, sim.SendSome(from, to, 3, 100)...)
	next := replace(n, to)
	to.Home()[0].Kill()
	to.Home()[1].Kill()
	from.Start()
	n.Run(3 * minute)
	n.Settle()
	sim.WantInbox(t, next)
}

func TestASenderThatWasAwayUploadsNoDeliveredMail(t *testing.T) {
	for _, burns := range []int{0, 3} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Kill()
		takeWhileAway(n, from, to, shortSends(n, from, to, 100)...)
		burnOwners(n, to, burns)
		again := uploads(n, from)
		n.Settle()
		if *again > 0 {
			t.Errorf("after %d burns the sender made %d uploads of delivered mail", burns, *again)
		}
	}
}

func TestARestoredSenderUploadsNoDeliveredMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	texts := shortSends(n, from, to, 100)
	backup := sim.BackUpAndRestart(from)
	takeWhileAway(n, from, to, append(texts, shortSends(n, from, to, 80)...)...)
	again := uploads(n, from)
	from.Restore(backup)
	n.Settle()
	if *again > 0 {
		t.Errorf("the sender made %d uploads of delivered mail", *again)
	}
}

func TestARelayThatWasDownHandsBackNoDeliveredMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	texts := shortSends(n, from, to, 100)
	n.Run(second)
	down := to.Home()[0]
	down.Kill()
	takeWhileAway(n, from, to, texts...)
	to.Kill()
	down.Start()
	n.Run(minute)
	for _, r := range to.Home() {
		if queued := r.Status().Queued; queued > 0 {
			t.Errorf("%s holds %d delivered letters", r, queued)
		}
	}
}

// The lost store sealed the text again, for a phone that the backup never knew.
func TestARestoredSenderRepeatsNothingAfterTwoReplacements(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	backup := sim.BackUpAndRestart(from)
	second := replace(n, to)
	sim.AwaitDelivered(n, text)
	third := replace(n, second)
	from.Restore(backup)
	n.Settle()
	sim.WantInbox(t, third)
}

// retireHome destroys each relay of a device's cell as soon as it is called safe to destroy.
func retireHome(n *sim.Network, d *sim.Device) {
	old := d.Home()
	n.RetireCell(old[0].Cell)
	n.Publish()
	n.Await("the old owners to hand over", 5*minute, func() bool {
		survey, left := n.Survey(), 0
		for _, r := range old {
			if !r.Destroyed && survey.Relay(r.Name).SafeToDestroy {
				r.Destroy()
			}
			if !r.Destroyed {
				left++
			}
		}
		return left == 0
	})
}

func TestOldAcksFollowTheMailbox(t *testing.T) {
	for name, change := range map[string]func(*sim.Network, *sim.Device){
		"retired":     retireHome,
		"replaced":    sim.ReplaceHome,
		"three burns": func(n *sim.Network, d *sim.Device) { burnOwners(n, d, 1); burnRest(n, d) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			to.Kill()
			texts := shortSends(n, from, to, 3)
			backup := sim.BackUpAndRestart(from)
			takeWhileAway(n, from, to, append(texts, shortSends(n, from, to, 80)...)...)
			change(n, to)
			next := replace(n, to)
			from.Restore(backup)
			n.Settle()
			sim.WantInbox(t, next)
		})
	}
}

func burnRest(n *sim.Network, d *sim.Device) {
	for _, r := range d.Home()[1:] {
		n.Run(sim.Soon)
		n.Burn(r)
		r.Destroy()
		n.Publish()
		sim.AwaitSettled(n)
	}
}

func TestARetiredCellIsNotDestroyedWithTheAcksOfFiles(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	to.Kill()
	var files []*sim.Message
	for range 600 {
		files = append(files, from.SendFile(to, 100))
	}
	takeWhileAway(n, from, to, files...)
	retireHome(n, to)
	next := replace(n, to)
	n.Settle()
	sim.WantInbox(t, next)
}

// Each revocation makes the sender ask how far that phone got.
func TestRevokingManyRecipientsDoesNotHoldUpTheirSender(t *testing.T) {
	n, from, colleague := sim.Script(t, sim.Config{Cells: 1, Devices: 62})
	var absent []*sim.Device
	for _, d := range n.Devices {
		if d != from && d != colleague {
			d.Kill()
			absent = append(absent, d)
		}
	}
	for range 10 {
		var alerts []*sim.Message
		for _, d := range absent {
			alerts = append(alerts, from.Send(d, 50))
		}
		n.AwaitSaved(minute, alerts...)
		from.Kill()
		from.Start()
	}
	sim.Thin(from)
	n.Run(2 * minute)
	n.AwaitSaved(sim.Soon, from.Send(colleague, 50))
	var revocations []*card.Card
	for _, d := range absent {
		revocations = append(revocations, d.Revoke())
	}
	n.PublishCards(revocations...)
	for range 20 {
		n.Run(3 * second)
		n.AwaitSaved(8*second, from.Send(colleague, 50))
	}
}

// The name is known and nobody holds it, though its key has not ended.
func TestAFileIsSeenDeliveredWhileItsRecipientsCardIsVoid(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	deaf := true
	sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if ack, ok := f.(*wire.Delivered); ok && ack.Answer.Kind == wire.FileCame && receiver == from.Node && deaf {
			ack.Answer.Ref.ID[0]++
		}
		return 0
	})
	file := from.SendFile(to, 20_000)
	n.Await("the file", sim.Soon, func() bool { return to.HasFiles(file) })
	n.Run(2 * second)
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitRoster(n, minute, from)
	n.PublishCards(from.Reissue(), card.Reissue(sim.NetworkName, n.Enroller, to.Card, 0)) // the name is known, and nobody's
	n.Run(minute)
	deaf = false
	n.Await("the file to be seen delivered", 2*minute, func() bool { return file.Delivered })
	for _, d := range n.Devices {
		if d != from {
			n.PublishCards(d.Reissue())
		}
	}
	n.Settle()
	n.AwaitRest()
}

// The thief has the lost phone's key, and one owner that has not heard of the loss counts what it signs.
func TestOneRelaysWordKeepsNoMailFromAReplacement(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	var claim wire.ID
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if offer, ok := f.(*wire.OfferClaim); ok {
			claim = letter.ClaimID(from.Key, offer.Claim.Message, offer.Claim.Blob)
		}
		return 0
	})
	to.Kill()
	mail := []*sim.Message{from.Send(to, 100), from.SendFile(to, 20_000)}
	n.AwaitSaved(minute, mail...)
	n.Run(second)
	from.Kill()
	thief, misled := sim.Steal(n, to), to.Home()[0]
	others := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return r == misled })
	cut, next := n.Sever(misled, sim.Parties(others)...), to.Replace()
	next.Kill()
	n.PublishCardsVia(others, next.Card)
	n.Run(sim.Soon)
	fetched := thief.Ack(from.Identity.Name, wire.Ref{ID: claim})
	fetched.Answer.Kind, fetched.Tags = wire.FileCame, wire.Tags{}
	letter.SignAnswer(to.Identity.Key, &fetched.Answer)
	thief.Say(thief.Ack(from.Identity.Name, mail[0].Letters[0].Ref), thief.Ack(from.Identity.Name, mail[1].Letters[0].Ref), fetched)
	cut.Heal()
	n.Run(15 * minute) // in which it hands the acks on
	counted := sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if reply, ok := f.(*wire.Reply); ok && receiver == from.Node && len(reply.Answers) == 3 {
			return 1
		}
		return 0
	})
	next.Start()
	from.Start()
	n.Await("the replacement to have it all", 2*minute, func() bool { return len(next.Inbox) == 2 && next.HasFiles(mail[1]) })
	if *counted == 0 {
		t.Error("no owner has told the sender that the acks count")
	}
}

// One owner alone has the lost phone's acks, a second has none, and the third never replies.
func TestAnInquiryWaitsForASilentThirdOwnerOnlyOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.NewCamp(from, sim.Bystander(n, from, to)) // a member asks about all its mail
	home := to.Home()
	to.Kill()
	mail := shortSends(n, from, to, 100)
	home[1].Kill()
	home[2].Kill()
	takeWhileAway(n, from, to, mail...)
	to.Destroy()
	home[0].Kill()
	home[1].Start()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(10 * second)
	home[0].Start()
	n.Run(minute)
	from.Start()
	n.AwaitReceived(90*second, from.Send(next, 100))
	if at := slices.IndexFunc(next.Endpoint.Inbox(0, len(mail)), func(m report.Incoming) bool { return !m.MayRepeat }); at >= 0 {
		t.Errorf("repeat %d is not marked", at)
	}
}

// The cut is too short to end the owners' links, so the acks come behind it, once their key has ended.
func TestAnOwnerThatGetsAcksTooLateSoonCountsThemOnItsCellmatesWord(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	owners := to.Home()
	to.Kill()
	mail := sim.SendSome(from, to, 10, 100)
	n.AwaitSaved(minute, mail...)
	from.Kill()
	n.Run(30 * second)
	cut := n.Sever(owners[0], owners[1], owners[2], to)
	to.Start()
	n.AwaitReceived(minute, mail...)
	n.Run(second)
	to.Destroy()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(second)
	cut.Heal()
	n.Run(45 * second)
	owners[1].Kill()
	from.Start()
	text := from.Send(next, 100)
	n.AwaitReceived(2*minute, text)
	sim.WantInbox(t, next, text)
}
