package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

func TestOrderHoldsAcrossAChangeOfFolder(t *testing.T) {
	troubles := map[string]func(n *sim.Network, to *sim.Device, old []*sim.Message){
		"":                    func(*sim.Network, *sim.Device, []*sim.Message) {},
		" with a relay down":  func(_ *sim.Network, to *sim.Device, _ []*sim.Message) { to.Home()[0].CutPower() },
		" with a lying relay": hideOldMail,
	}
	for how, lose := range breaks {
		for what, trouble := range troubles {
			t.Run(how+what, func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				backup := sim.BackUpAndRestart(from)
				to.Kill()
				old := []*sim.Message{from.Send(to, 3<<20), from.Send(to, 100)}
				n.AwaitSaved(minute, old...)
				from = lose(from, backup)
				n.Run(second)
				latest := from.Send(to, 100)
				n.AwaitSaved(minute, latest)
				trouble(n, to, old)
				to.Start()
				n.AwaitReceived(minute, latest)
				sim.WantInbox(t, to, append(old, latest)...)
			})
		}
	}
}

// The sender has rebooted, and hears the time from that relay alone. It may itself be a replacement.
func TestOneFastClockCannotPutSavedMailBehindTheNextStores(t *testing.T) {
	for how, lose := range breaks {
		for _, fast := range []string{"relay", "phone", "replacement's relay"} {
			t.Run(how+" with a fast "+fast, func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 1})
				if fast == "replacement's relay" {
					from = breaks["replaced"](from, sim.Backup{})
					n.Run(minute)
				}
				backup, only := sim.BackUpAndRestart(from), from.Home()[0]
				to.Kill()
				from.CutPower()
				if fast == "phone" {
					from.Skew = time.Hour
				} else {
					only.Skew = time.Hour
				}
				openNoTunnels(n, only)
				cut := n.Confine(from, only)
				from.Start()
				old := from.Send(to, 100)
				n.AwaitSaved(2*minute, old)
				from.Kill()
				cut.Heal()
				from.Skew = 0
				from = lose(from, backup)
				n.Run(10 * second)
				latest := from.Send(to, 100)
				n.AwaitSaved(minute, latest)
				to.Start()
				n.AwaitReceived(minute, old, latest)
				sim.WantInbox(t, to, old, latest)
			})
		}
	}
}

func openNoTunnels(n *sim.Network, r *sim.Relay) {
	r.Kill()
	r.Modes = []string{}
	r.Layer = (&sim.Meddler{Speak: host.Link.Send, Hear: func(_ host.Link, f wire.Frame) {
		if tunnel, ok := f.(*wire.Tunnel); ok {
			tunnel.To = roster.Key{}
		}
	}}).Layer
	r.Start()
	n.Run(5 * second)
}

// hideOldMail has the relay that is nearest to the device push only the latest message, and deny the rest.
func hideOldMail(n *sim.Network, to *sim.Device, old []*sim.Message) {
	for _, r := range to.Home()[1:] {
		r.Delay = 30 * time.Millisecond
	}
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		switch f := f.(type) {
		case *wire.Deliver:
			f.Behind = false
			if slices.Contains(old, messageIn(n, f)) {
				return
			}
		case *wire.Offer:
			return
		case *wire.Reply:
			f.Earlier = nil
		}
		l.Send(f)
	})
	n.Run(sim.Soon)
}

func TestHonestOwnersKeepOrderForASenderThatDoesNotKnowItWasRestored(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	old := []*sim.Message{from.Send(to, 3<<20), from.Send(to, 100)}
	n.AwaitSaved(minute, old...)
	n.Run(2 * second)
	from.Restore(backup)
	latest := from.Send(to, 100)
	n.AwaitSaved(minute, latest)
	to.Start()
	n.AwaitReceived(minute, latest)
	sim.WantInbox(t, to, append(old, latest)...)
}

// stuckLetter is a thief's that can never be taken, since it names one that no relay has. Only a liar would keep it.
func stuckLetter(th sim.Thief, from, to *sim.Device) *wire.Deliver {
	up := th.Write(to, wire.Ref{Date: 1, ID: wire.ID{1}}, []byte("never"))
	return &wire.Deliver{Letter: up.Letter, Card: from.Card.Bytes()}
}

// The phone runs for only a few seconds at a time, as one in a pocket does.
func TestNeitherAThiefNorALiarHoldsAReplacementsMailForOverAMinute(t *testing.T) {
	for name, block := range map[string]func(n *sim.Network, from, to *sim.Device){
		"a thief's mail that does not open": func(n *sim.Network, from, to *sim.Device) {
			th := sim.Steal(n, from)
			garbage := th.Write(to, wire.Ref{}, nil).Letter
			clear(garbage.Seal)
			first := th.Sign(garbage)
			th.Say(first, th.Seal(to, wire.Letter{Date: garbage.Date + 1, After: letter.RefOf(&first.Letter)}, unparsable))
		},
		"a thief's mail that a liar brings": func(n *sim.Network, from, to *sim.Device) {
			stuck := stuckLetter(sim.Steal(n, from), from, to)
			sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
				l.Send(f)
				if _, greets := f.(*wire.Shown); greets && l.Peer() == to.Key {
					l.Send(stuck)
				}
			})
			n.Run(sim.Soon)
		},
		"a liar that says that mail waits": func(n *sim.Network, _, to *sim.Device) {
			listFalsely(n, to.Home()[0])
			n.Run(sim.Soon)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			block(n, from, to)
			from = breaks["replaced"](from, sim.Backup{})
			first := from.Send(to, 100)
			n.AwaitSaved(minute, first)
			to.Start()
			n.Never("nothing held it back", 2*second, func() bool { return first.Received })
			for range 3 {
				n.Run(15 * second)
				to.Kill()
				to.Start()
			}
			if first.Received {
				t.Error("the wait was cut short")
			}
			n.AwaitReceived(sim.Soon, first)
			from.Kill()
			from.Start()
			n.AwaitReceived(2*second, from.Send(to, 100))
		})
	}
}

func inventedMail(n *sim.Network) []wire.Ref {
	ref := wire.Ref{Date: 1}
	_, _ = n.Read(ref.ID[:])
	return []wire.Ref{ref}
}

// listFalsely has an owner say in every reply that earlier mail waits.
func listFalsely(n *sim.Network, liar *sim.Relay) {
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if reply, ok := f.(*wire.Reply); ok {
			reply.Earlier = inventedMail(n)
		}
		l.Send(f)
	})
}

// messageIn is nil for a letter that no device has sent.
func messageIn(n *sim.Network, f *wire.Deliver) *sim.Message {
	if l := n.Letters[letter.RefOf(&f.Letter)]; l != nil {
		return l.Message
	}
	return nil
}

func TestALiarCannotHoldBackOrdinaryMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	for _, r := range to.Home()[1:] {
		r.Delay = 30 * time.Millisecond
	}
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		switch f := f.(type) {
		case *wire.Deliver:
			f.Behind = true
		case *wire.Reply:
			f.Earlier = inventedMail(n)
		}
		l.Send(f)
	})
	to.Start()
	n.Run(sim.Soon)
	n.AwaitReceived(second, from.Send(to, 100))
}

func TestARestoredSendersTextWaitsForAsLongAsItsPhotoIsArriving(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	photo := from.Send(to, 900_000)
	n.AwaitSaved(minute, photo)
	from.Restore(backup)
	n.Run(second)
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	sim.Thin(to)
	to.Start()
	n.AwaitReceived(10*minute, text)
	sim.WantInbox(t, to, photo, text)
}

// savedUnderClocks has each of some phones, which are all restored from one backup, save two texts for a recipient that is away.
func savedUnderClocks(t *testing.T, skews ...time.Duration) (n *sim.Network, from, to *sim.Device, mail []*sim.Message) {
	n, from, to = sim.Script(t, sim.Config{Cells: 1, Life: day})
	n.ByCommand = true
	n.Run(2 * minute)
	mail = append(mail, from.Send(to, 100))
	sim.AwaitDelivered(n, mail[0])
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	for i, skew := range skews {
		n.Run(5 * second)
		from.Skew = skew
		if i > 0 {
			from.Restore(backup)
		}
		for range 2 {
			mail = append(mail, from.Send(to, 100))
			n.AwaitSaved(minute, mail...)
			sim.BackUpAndRestart(from)
		}
	}
	return n, from, to, mail
}

func TestSavedMailKeepsItsOrderWhateverARestoredSendersClocksSay(t *testing.T) {
	for _, skews := range [][]time.Duration{{minute, 0}, {time.Hour, 0}, {0, -minute}, {0, -time.Hour}, {time.Hour, minute, 0}, {0, time.Hour, 0}} {
		for name, meanwhile := range map[string]func(*sim.Network, *sim.Device){
			"":                       func(*sim.Network, *sim.Device) {},
			"and an owner is burned": func(n *sim.Network, to *sim.Device) { burnOwners(n, to, 1) },
			"and the owners restart": func(n *sim.Network, to *sim.Device) {
				for _, r := range to.Home() {
					r.Kill()
					r.Start()
				}
			},
		} {
			t.Run(fmt.Sprint(skews, name), func(t *testing.T) {
				n, _, to, mail := savedUnderClocks(t, skews...)
				meanwhile(n, to)
				n.Run(sim.Soon)
				to.Start()
				n.AwaitReceived(timers.LongestHold/2, mail...)
				sim.WantInbox(t, to, mail...)
			})
		}
	}
}

func TestMailThatIsStuckUnderAFastClockHoldsUpOnlyOneMessage(t *testing.T) {
	n, from, to, mail := savedUnderClocks(t, time.Hour, 0)
	garble(n, mail[1])
	to.Start()
	n.AwaitReceived(2*timers.LongestHold, mail[3:]...)
	for range 3 {
		sim.BackUpAndRestart(from)
		n.AwaitReceived(sim.Soon, from.Send(to, 100))
	}
}

// Relays hand mail on by index, and say nothing of when it came.
func TestSavedMailKeepsItsOrderUnderTwoClocksWhenItsOwnersChange(t *testing.T) {
	n, _, to, mail := savedUnderClocks(t, time.Hour, 0)
	sim.ReplaceHome(n, to)
	to.Start()
	n.AwaitReceived(3*minute, mail...)
	sim.WantInbox(t, to, mail...)
}
