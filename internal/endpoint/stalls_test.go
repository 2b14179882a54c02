package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// In each of these a short fault could leave a wait of many minutes behind it.

// To an owner, mail that a phone keeps dropping while it waits for something looks like garbled mail.
func TestMailThatWasRejectedInManyShortRunsIsSoonTriedAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	messages := sim.SaveAndVanish(n, from, to, 5*64)
	unusable := true
	n.Garbling = true
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if letter, ok := f.(*wire.Deliver); ok && unusable {
			letter.Letter.Seal = make([]byte, len(letter.Letter.Seal))
		}
		return 0
	})
	for range 20 {
		to.Start()
		n.Run(2 * second)
		to.Kill()
	}
	unusable = false
	to.Start()
	n.AwaitReceived(30*second, messages...)
}

func TestAnAnswerThatSatOutABreakDoesNotKeepADeadPathOpen(t *testing.T) {
	for length := 6 * second; length <= 10*second; length += second / 4 {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			sim.AwaitDelivered(n, from.Send(to, 100))
			outage := n.Confine(from)
			m := from.Send(to, 100)
			n.Run(length)
			outage.Heal()
			n.AwaitReceived(minute, m)
			// The other paths come back, and show that the link is quick.
			n.Await("three paths", minute, func() bool { return len(from.Status().Connected) == 3 })
			sim.AwaitDelivered(n, from.Send(to, 100))

			n.Confine(from)
			n.Await("the dead paths to be closed", 50*second, func() bool { return len(from.Status().Connected) == 0 })
		})
	}
}

// Such a relay sees nothing missing, so it will not tell of the name's next card by itself.
func TestADenialByRelaysThatLagBehindARevocationIsSoonCheckedAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Destroy()
	revocation, shown := to.Revoke(), false
	sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && receiver == from.Node && !shown {
			cards.Cards, shown = append(cards.Cards, revocation.Bytes()), true
		}
		return 0
	})
	m := from.Send(to, 100)
	n.Run(3 * second)
	if m.Outgoing().Reason != wire.RecipientRevoked.String() {
		t.Fatalf("the message waits because %q", m.Outgoing().Reason)
	}
	n.PublishCards(revocation, to.Replace().Card)
	n.AwaitReceived(minute, m)
}

func TestAReplacementAsksAgainForABlobWhoseSourcesDroppedTheRequest(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	n.AwaitSaved(minute, from.SendFile(to, 50_000))
	from.Destroy()
	sim.AwaitSettled(n)

	old, dropped := to.Home()[0], 0
	fresh := n.Burn(old)
	old.Destroy()
	deafUntil := n.Elapsed() + 15*second
	sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if fetch, ok := f.(*wire.Fetch); ok && sender == fresh.Node && fetch.Blob != nil && n.Elapsed() < deafUntil {
			fetch.Blob = nil
			dropped++
		}
		return 0
	})
	n.Publish()
	sim.AwaitSettled(n)
	if dropped == 0 {
		t.Error("no request was dropped")
	}
}

func TestAFullQuotaPassesFilesAtTheirRecipientsPace(t *testing.T) {
	for cells := 1; cells <= 2; cells++ {
		n, from, to := sim.Script(t, sim.Config{Cells: cells, Devices: 20, Limits: relay.Limits{SenderBytes: 10_000, MailboxBytes: 1 << 20}})
		absent := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != from && d != to && d.Home()[0] == to.Home()[0] })]
		absent.Kill()
		n.AwaitSaved(sim.Soon, from.SendFile(absent, 20_000))
		to.Kill()
		var messages []*sim.Message
		for range 150 {
			messages = append(messages, from.SendFile(to, 5000))
		}
		n.Run(minute)
		to.Start()
		n.Await("every file", 30*second, func() bool {
			return !slices.ContainsFunc(messages, func(m *sim.Message) bool { return !m.Delivered })
		})
	}
}

// No letter waits here, so nothing else makes the owners turn from a dead copy.
func TestARefusedFileFindsTheLivingCopyOfItsRecipient(t *testing.T) {
	for dead := range 2 {
		n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{SenderBytes: 10_000, MailboxBytes: 1 << 20}})
		absent := sim.Bystander(n, from, to)
		absent.Kill()
		n.AwaitSaved(sim.Soon, from.SendFile(absent, 20_000))
		muted := true
		sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
			if offer, ok := f.(*wire.OfferClaim); ok && muted {
				offer.Claim.Blob.Size++
			}
			return 0
		})
		m := from.SendFile(to, 5000)
		n.AwaitReceived(sim.Soon, m)
		n.Run(second)
		copies := []*sim.Device{to, to.Copy(to.Snapshot())}
		n.Run(sim.Soon)
		n.Confine(copies[dead])
		muted = false
		n.Await("the living copy to acknowledge the file", 90*second, func() bool { return m.Delivered })
	}
}

func TestACellmateThatWasToldOfAMendedRemovalRemembersItAfterAPowerCut(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	old := to.Home()[0]
	fresh := n.Burn(old)
	old.Destroy()
	// The replacement hears of it from both its cellmates before it is settled itself.
	sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if finished, ok := f.(*wire.Finished); ok && receiver == fresh.Node {
			finished.Lacking = true
		}
		return 0
	})
	n.Publish()
	n.Await("the replacement to be told", minute, func() bool { return len(fresh.Status().Mended) > 0 })
	n.Run(second / 5)
	fresh.CutPower()
	fresh.Start()
	if len(fresh.Status().Mended) == 0 {
		t.Error("it has forgotten that its cell was mended")
	}
}

func TestALostStoreIsNotCalledGoodBeforeThatIsOnDisk(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	r := to.Home()[0]
	r.LoseDisk()
	r.Disk.Latency = second
	r.Start()
	n.Await("the relay to say so", minute, func() bool { return sim.SaysLost(r) })
	n.Await("it to be made good", 5*minute, func() bool { return !sim.SaysLost(r) })
	r.CutPower()
	r.Start()
	if sim.SaysLost(r) {
		t.Error("the loss is back, and its cell may have been called safe meanwhile")
	}
}

// The recipient takes nothing after a large body until it has that body.
func TestATextIsNotSavedBehindABodyThatWasLostWithItsCell(t *testing.T) {
	t.Run("running", func(t *testing.T) { writeBehindALostBody(t, func(*sim.Device) {}) })
	t.Run("restarted", func(t *testing.T) { writeBehindALostBody(t, func(d *sim.Device) { d.Kill(); d.Start() }) })
}

func writeBehindALostBody(t *testing.T, afterRoster func(sender *sim.Device)) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Lossy = true
	to.Kill()
	body := from.Send(to, 50_000)
	n.AwaitSaved(minute, body)
	n.AwaitSaved(sim.Soon, from.Send(to, 100))
	blocked := true
	sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if chunks, ok := f.(*wire.Chunks); ok && sender == from.Node && blocked {
			chunks.Data = make([]byte, len(chunks.Data))
		}
		return 0
	})
	old := to.Home()
	sim.DestroyAll(old)
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	n.PublishCards(from.Card, to.Card)
	sim.AwaitRoster(n, minute, from)
	afterRoster(from)

	text := from.Send(to, 100)
	n.Never("the text was saved without the body", 20*second, func() bool { return text.Saved })
	blocked = false
	n.AwaitSaved(minute, text)
	from.Destroy()
	to.Start()
	n.AwaitReceived(2*minute, body, text)
}

func TestARelayThatTricklesSeveralFilesIsLeft(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	m := from.SendFiles([]int{200_000, 200_000, 200_000}, to)[0]
	n.AwaitSaved(minute, m)
	n.Run(sim.Soon)
	var slow *sim.Tap
	var freeAt time.Duration
	for _, r := range to.Home() {
		tap := r.Tap()
		tap.Speak = func(l host.Link, f wire.Frame) {
			chunks, isChunks := f.(*wire.Chunks)
			if isChunks && len(chunks.Data) > 0 && slow == nil {
				slow = tap
			}
			if !isChunks || tap != slow {
				l.Send(f)
				return
			}
			freeAt = max(freeAt, n.Elapsed()) + time.Duration(len(chunks.Data))*second/4000
			n.After(freeAt-n.Elapsed(), func() { r.Do(func() { l.Send(f) }) })
		}
		n.Run(second)
	}
	to.Start()
	n.Await("the files", minute, func() bool { return to.HasFiles(m) })
}

func TestACellIsNotCalledSafeBeforeItsMendingIsOnDisk(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	old := to.Home()[0]
	fresh := n.Burn(old)
	old.Destroy()
	fresh.Disk.Latency = second
	n.Publish()
	n.Await("the cell to be safe", 5*minute, n.Settled)
	fresh.CutPower()
	fresh.Start()
	if len(fresh.Status().Mended) == 0 {
		t.Error("the replacement has forgotten that its cell was mended")
	}
}

// A check that no path answers may mean a slow link, or that the home cell is blocked.
func TestADeviceThatIsCutOffDuringACheckStillSweepsInTime(t *testing.T) {
	for seat := range 6 {
		n, from, to := sim.Script(t, sim.Config{Cells: 4})
		sim.AwaitDelivered(n, from.Send(to, 100))
		n.Run(sim.Soon)
		others := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return r.Cell == from.Home()[0].Cell || r.Cell == to.Home()[0].Cell })
		from.Delay = 150 * time.Millisecond
		from.NetworkChanged()
		n.Run(40 * second)
		// An answer that is much quicker than the last has every path checked at once.
		from.Delay = time.Millisecond
		cut := false
		sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.Hello); ok && sender == from.Node && !cut {
				cut = true
				n.Confine(from, others[seat])
			}
			return 0
		})
		from.Send(to, 100)
		n.Await("a check", 3*minute, func() bool { return cut })
		n.AwaitReceived(90*second, from.Send(to, 100))
	}
}
