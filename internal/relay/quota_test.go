package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Rule 10.
func TestAFullQuotaRefusesAndHarmsNobodyElse(t *testing.T) {
	for reason, limits := range map[wire.Reason]relay.Limits{wire.SenderQuota: {SenderBytes: 8000}, wire.MailboxFull: {MailboxBytes: 8000}} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: limits})
		n.Confine(to)
		flood := sim.SendSome(from, to, 40, 1000)
		sim.AwaitReason(n, reason, flood...)
		n.Run(minute)
		if flood[20].Saved || !flood[5].Saved {
			t.Fatalf("%v: the limit is not where it was set", reason)
		}
		// Another pair's next message has room in reserve.
		other := sim.Bystander(n, from, to)
		n.AwaitSaved(sim.Soon, other.Send(to, 1000))
		n.AwaitReceived(sim.Soon, other.Send(from, 1000))
		n.Settle()
	}
}

// Rule 10: without the reserve, a mailbox full of letters that wait for a missing one never drains.
func TestAFullMailboxStillTakesTheLetterThatItWaitsFor(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{MailboxBytes: 2000}})
	away := n.Confine(to)
	first := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, first)
	others := sim.SaveAndVanish(n, sim.Bystander(n, from, to), to, 3)

	// The mailbox moves, and its new home fills with later letters before the old one hands over.
	old := to.Home()
	n.RetireCell(old[0].Cell)
	var slow []*sim.Cut
	for _, r := range old {
		slow = append(slow, n.Confine(r))
	}
	n.Publish()
	sim.AwaitRoster(n, minute, from)
	later := sim.SendSome(from, to, 12, 3000)
	sim.AwaitReason(n, wire.MailboxFull, later...)
	from.Destroy()
	for _, cut := range slow {
		cut.Heal()
	}
	n.Await("the hand-off, which has an allowance of its own", minute, n.Settled)
	sim.DestroyAll(old)
	away.Heal()
	n.Settle()
	n.AwaitReceived(0, append(others, first)...)
}

func TestAFullDiskRefusesNewMailServesOldAndResumes(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	away := n.Confine(to)
	old := sim.SaveAndVanish(n, sim.Bystander(n, from, to), to, 3)
	for _, r := range to.Home() {
		r.Kill()
		r.Disk.Capacity = r.Disk.Used() + 1<<20
		r.Start()
	}
	refused := from.Send(to, 100)
	sim.AwaitReason(n, wire.DiskFull, refused)
	away.Heal()
	n.AwaitReceived(minute, old...)
	if refused.Saved {
		t.Error("a full disk took new mail")
	}
	n.Settle()
}

func TestACellThatRestartsOnDisksThatTakeNoWritesDeliversAndConfirmsNothing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	old := sim.SaveAndVanish(n, sim.Bystander(n, from, to), to, 3)
	for _, r := range to.Home() {
		r.Kill()
		r.Disk.Failing = true
		r.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
			if compared, ok := f.(*wire.Compared); ok && r.Disk.Failing && compared.Version != wire.NotOnDisk {
				t.Errorf("%s confirms what it cannot store, under version %d", r, compared.Version)
			}
			l.Send(f)
		}}).Layer
		r.Start()
	}
	refused := from.Send(to, 100)
	to.Start()
	n.AwaitReceived(minute, old...)
	n.Never("a relay that can store nothing saved mail, or settled", minute, func() bool {
		return refused.Saved || slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return r.Status().Settled })
	})
	n.Settle()
}

func TestARelayThatCanStoreNoRosterIsNotReadyUnderItsOldOne(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	failing := to.Home()[0]
	failing.Kill()
	n.Burn(to.Home()[1])
	n.Publish()
	n.Run(sim.Soon)
	failing.Disk.Failing = true
	failing.Start()
	n.Never("it was ready", minute, func() bool { return failing.Status().Ready })
	failing.Disk.Failing = false
	sim.AwaitSettled(n)
}

func TestAFailingDiskGivesNoReceipt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	for _, r := range to.Home()[:2] {
		r.Disk.Failing = true
	}
	m := from.Send(to, 100)
	// The second offer finds the letter readable, and still not synced.
	n.Never("mail was saved on one disk", 2*minute, func() bool { return m.Saved })
	to.Home()[0].Disk.Failing = false
	n.AwaitSaved(minute, m)
}

func TestARelayWithNoRoomToRefillIsNotSettled(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	_, third := saveOnTwo(n, from, to)
	a, c := to.Home()[0], to.Home()[2]
	c.Disk.Capacity = 1 << 20
	a.LoseDisk()
	a.Disk.Capacity = 1 << 20
	a.Start()
	third.Heal()
	n.Never("a cell with one copy was called safe", 2*minute, n.Settled)
	n.Settle()
}

func TestATinyQuotaDrainsAtThePaceOfItsRecipient(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{SenderBytes: 200}})
	n.AwaitReceived(minute, from.Send(to, 300_000))
}

// A device whose disk takes no writes drops letters without a word, so its relays take them to be
// on their way. Later ones filled the window, and nobody asked for them again.
func TestMailGoesOnAsSoonAsItsRecipientsDiskWorksAgain(t *testing.T) {
	for _, outage := range []time.Duration{5 * second, 30 * minute} {
		n, from, to := sim.Script(t, sim.Config{Cells: 3})
		lead := slices.IndexFunc(to.Home(), func(r *sim.Relay) bool { return r.Name == to.Status().Connected[0] })
		for _, standby := range slices.Delete(to.Home(), lead, lead+1) {
			standby.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
				if _, notice := f.(*wire.Offer); !notice { // as if its window had filled too
					l.Send(f)
				}
			}}).Layer
			standby.Kill()
			standby.Start()
			n.Run(5 * second)
		}
		to.Disk.Failing = true
		for _, size := range []int{100, 3000, 100_000} {
			from.Kill()
			from.Start()
			n.AwaitSaved(sim.Soon, from.Send(to, size))
			n.Run(second)
		}
		n.Run(outage)
		to.Disk.Failing = false
		n.AwaitReceived(sim.Soon, n.Messages...)
	}
}

// No phone answers a letter of a form that it does not know.
func TestMailThatNobodyWillTakeLeavesItsMailboxWhenItsSenderIsRevoked(t *testing.T) {
	const quota = 44_000
	for _, restart := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{MailboxBytes: quota}})
		other, thief := sim.Bystander(n, from, to), sim.Steal(n, from)
		for range 12 {
			l := thief.Write(to, wire.Ref{}, make([]byte, wire.MaxPart)).Letter
			l.Form = 7
			thief.Say(thief.Sign(l))
		}
		n.Run(minute)
		to.Kill()
		texts := sim.SendSome(other, to, 50, 500)
		sim.AwaitReason(n, wire.MailboxFull, texts...)
		n.PublishCards(from.Revoke())
		n.Run(sim.Soon)
		for _, r := range to.Home() {
			if restart {
				r.Kill()
				r.Start()
			}
		}
		n.AwaitSaved(10*minute, texts...)
		sim.AwaitReason(n, wire.MailboxFull, sim.SendSome(other, to, 50, 500)...)
	}
}
