package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// breaks are the ways in which a name goes on from another folder. Each returns the device that bears it.
var breaks = map[string]func(d *sim.Device, b sim.Backup) *sim.Device{
	"restored": func(d *sim.Device, b sim.Backup) *sim.Device { d.Restore(b); return d },
	"emptied":  func(d *sim.Device, _ sim.Backup) *sim.Device { d.Empty(); return d },
	"replaced": func(d *sim.Device, _ sim.Backup) *sim.Device {
		d.Destroy()
		next := d.Replace()
		d.Net.PublishCards(next.Card)
		return next
	},
}

func TestPositionsGoOnAboveThoseOfALostFolder(t *testing.T) {
	meanwhile := map[string]func(n *sim.Network, d *sim.Device){
		"at once":          func(*sim.Network, *sim.Device) {},
		"after a new cell": sim.ReplaceHome,
		"after its mailbox moved": func(n *sim.Network, d *sim.Device) {
			old := d.Home()
			sim.AddHomeFor(n, d)
			n.Publish()
			sim.AwaitSettled(n)
			for _, r := range old {
				n.Sever(r, sim.Parties(d.Home())...)
			}
		},
	}
	for how, lose := range breaks {
		for when, change := range meanwhile {
			t.Run(how+" "+when, func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				n.AwaitReceived(sim.Soon, from.Send(to, 100))
				backup := sim.BackUpAndRestart(to)
				sim.AwaitDelivered(n, sim.SendSome(from, to, 180, 100)[179])
				last := to.Endpoint.Inbox(180, 1)[0]
				to.Kill()
				change(n, to)
				n.Cuts = nil
				to = lose(to, backup)
				n.AwaitReceived(2*minute, from.Send(to, 100))
				if err := to.Endpoint.CheckPosition(last.Pos, ""); err != nil || len(to.Endpoint.Inbox(last.Pos, 9)) != 1 {
					t.Errorf("a script at %d gets %v, and the inbox's positions are %v", last.Pos, err, to.Places)
				}
				// Only the backup has earlier mail, which that script may not have seen.
				if err := to.Endpoint.CheckPosition(last.Pos, last.ID); (err != nil) != (how == "restored") {
					t.Errorf("a script with the id gets %v", err)
				}
				if restored := to.Status().Restored; restored != (how != "replaced") {
					t.Errorf("it says that it was restored: %v", restored)
				}
			})
		}
	}
}

func TestAScriptGetsAnErrorWhenLiarsHideTheBound(t *testing.T) {
	for _, count := range []int{3, 8} { // short of the script's position, and past it
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		backup := sim.BackUpAndRestart(to)
		sim.AwaitDelivered(n, sim.SendSome(from, to, 5, 100)[4])
		last := to.Endpoint.Inbox(4, 1)[0]
		to.Kill()
		hiding := true
		for _, r := range to.Home() {
			sim.Meddle(r, func(l host.Link, f wire.Frame) {
				if _, isStamp := f.(*wire.KeptStamp); !isStamp || !hiding {
					l.Send(f)
				}
			})
		}
		n.Lossy = true
		n.Run(sim.Soon)
		to.Restore(backup)
		n.AwaitReceived(minute, sim.SendSome(sim.Bystander(n, from, to), to, count, 100)...)
		for range 2 {
			if err := to.Endpoint.CheckPosition(last.Pos, last.ID); err == nil {
				t.Errorf("a script may go on from %d, and the inbox's positions are %v", last.Pos, to.Places)
			}
			hiding = false
			to.NetworkChanged()
			n.Run(sim.Soon)
		}
	}
}

func TestOneLiarCannotMakeAReplacementUseOldPositions(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, sim.SendSome(from, to, 5, 100)[4])
	liar := to.Home()[0]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if _, isStamp := f.(*wire.DeviceStamps); !isStamp {
			l.Send(f)
		}
	})
	to = breaks["replaced"](to, sim.Backup{})
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	honest := n.Sever(to, sim.Parties(to.Home()[1:])...)
	to.Start()
	n.Run(3 * second)
	honest.Heal()
	n.AwaitReceived(minute, m)
	if got := to.Endpoint.Inbox(5, 9); len(got) != 1 {
		t.Errorf("the inbox's positions are %v", to.Places)
	}
}

func TestAnOrdinaryRestartOrPowerCutIsNoRestore(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Disk.Latency = 50 * time.Millisecond
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 10 * time.Millisecond {
		from.Send(to, 100)
		to.CutPower()
		to.Start()
		n.Run(wait)
	}
	n.Settle()
	if s := to.Status(); s.Restored || s.Copied || s.InboxPos != 40 {
		t.Errorf("its status is %+v", s)
	}
}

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
				// The photo's segments have indexes that run ahead of the clock.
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

// hideOldMail has the relay that is nearest to the device push only the latest message, and deny the rest.
func hideOldMail(n *sim.Network, to *sim.Device, old []*sim.Message) {
	for _, r := range to.Home()[1:] {
		r.Delay = 30 * time.Millisecond
	}
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		switch f := f.(type) {
		case *wire.OldDeliver:
			f.Behind = false
			if slices.Contains(old, n.Segments[f.Segment].Letters[f.Seq].Message) {
				return
			}
		case *wire.Earlier:
			f.Waiting = false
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

// The phone runs for only a few seconds at a time, as one in a pocket does.
func TestNeitherAThiefNorALiarHoldsAReplacementsMailForOverAMinute(t *testing.T) {
	for name, block := range map[string]func(n *sim.Network, from, to *sim.Device){
		"a thief's mail that can't be opened": func(n *sim.Network, from, to *sim.Device) {
			th := sim.Steal(n, from)
			c := th.OpenGarbled(to, wire.Header{Index: 1})
			th.Say(c.Upload(1, 0, nil))
		},
		"a liar that says that mail waits": func(n *sim.Network, _, to *sim.Device) {
			sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
				if answer, ok := f.(*wire.Earlier); ok {
					answer.Waiting = true
				}
				l.Send(f)
			})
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
			for range 3 {
				to.Start()
				n.Run(15 * second)
				to.Kill()
			}
			to.Start()
			if first.Received {
				t.Error("nothing held it back")
			}
			n.AwaitReceived(sim.Soon, first)
			from.Kill()
			from.Start()
			n.AwaitReceived(2*second, from.Send(to, 100))
		})
	}
}

func TestALiarCannotHoldBackOrdinaryMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	for _, r := range to.Home()[1:] {
		r.Delay = 30 * time.Millisecond
	}
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		switch f := f.(type) {
		case *wire.OldDeliver:
			f.Behind = true
		case *wire.Earlier:
			f.Waiting = true
		}
		l.Send(f)
	})
	to.Start()
	n.Run(sim.Soon)
	n.AwaitReceived(second, from.Send(to, 100))
}

func TestMailThatComesAfterTheWaitIsShownAsLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	photo := from.Send(to, 400_000)
	n.AwaitSaved(minute, photo)
	from = breaks["replaced"](from, sim.Backup{})
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	mend := garble(n, photo)
	to.Start()
	n.AwaitReceived(minute+sim.Soon, text)
	mend()
	n.AwaitReceived(5*minute, photo)
	if inbox := to.Endpoint.Inbox(0, 2); inbox[0].Late || !inbox[1].Late {
		t.Errorf("the text is late: %v, and the photo: %v", inbox[0].Late, inbox[1].Late)
	}
}

// Neither the replacement nor the backup knows what the old phone had, and the owners are lost.
func TestOldMailThatARestoredSenderOffersAReplacementIsShownAsLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	old := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, old)
	backup := from.Backup()
	to.Start()
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(minute)
	next := breaks["replaced"](to, sim.Backup{})
	n.AwaitReceived(minute, from.Send(next, 100))
	n.Lossy = true
	sim.DestroyAll(next.Home())
	n.ReplaceCell(next.Home()[0].Cell)
	n.Publish()
	n.PublishCards(from.Card, next.Card)
	from.Restore(backup)
	n.AwaitReceived(minute, old)
	if inbox := next.Endpoint.Inbox(0, 2); inbox[0].Late || !inbox[1].Late {
		t.Errorf("the new message is late: %v, and the old one: %v", inbox[0].Late, inbox[1].Late)
	}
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

// The thief has saved mail held back behind a chain of its own, and meanwhile fakes a jump over it.
func TestAThiefCannotRecallSavedMailThatIsHeldBack(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	saved := sim.SendSome(from, to, 3, 100)
	n.AwaitSaved(sim.Soon, saved...)
	th := sim.Steal(n, from)
	stuck := th.OpenGarbled(to, wire.Header{Index: 1})
	th.Say(stuck.Upload(1, 0, nil), th.Open(to, sim.Successor(n, saved[2], true)).Upload(1, 0, nil))
	to.Restored = true // it can't tell this from a gap
	to.Start()
	n.AwaitReceived(minute, saved...)
}

func TestAReplacementGetsOnlyWhatTheOldPhoneHadNotAcknowledged(t *testing.T) {
	for name, trouble := range map[string]func(n *sim.Network, to *sim.Device){
		"calm":                  func(*sim.Network, *sim.Device) {},
		"with an owner down":    func(_ *sim.Network, to *sim.Device) { to.Home()[0].CutPower() },
		"after an owner's burn": func(n *sim.Network, to *sim.Device) { n.Burn(to.Home()[0]); n.Publish(); sim.AwaitSettled(n) },
		"through a relay that drops acks": func(n *sim.Network, _ *sim.Device) {
			sim.Meddle(n.Devices[0].Home()[0], func(l host.Link, f wire.Frame) {
				if _, isAck := f.(*wire.OldDelivered); !isAck {
					l.Send(f)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			had := sim.SendSome(from, to, wire.MaxSeq+5, 100)
			n.AwaitSaved(minute, had...)
			from.Kill()
			to.Start()
			n.AwaitReceived(minute, had...)
			n.Run(2 * second)
			to.Destroy()
			away := n.Confine(from)
			from.Start()
			waiting := from.Send(to, 100)
			next := breaks["replaced"](to, sim.Backup{})
			n.Run(sim.Soon)
			trouble(n, next)
			away.Heal()
			n.AwaitReceived(2*minute, waiting)
			sim.WantInbox(t, next, waiting)
			sim.AwaitDelivered(n, had[len(had)-1])
		})
	}
}

func TestAThiefAndALiarCannotKeepMailFromAReplacement(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Destroy()
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	n.PublishCards(to.Revoke())
	n.Await("the sender to learn of the revocation", minute, func() bool { return m.Outgoing().Reason != "" })
	n.Run(2 * second)
	from.Kill()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(sim.Soon)
	stolen := m.Letters[0].Segment
	ack := wire.Ack{Segment: stolen.ID, Acked: 1, Token: stolen.Secret.Token(1)}
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		l.Send(f)
		if answer, ok := f.(*wire.Return); ok {
			l.Send(&wire.Return{Ticket: answer.Ticket, Frame: &wire.OldDelivered{Ack: ack}})
		} else if n.ByKey[l.Peer()] != nil {
			l.Send(&wire.OldAcknowledge{Ack: ack})
		}
	})
	n.Run(sim.Soon)
	from.Start()
	n.AwaitReceived(minute, m)
}

func TestTwoCopiesOfADeviceAreFoundWithoutAStorm(t *testing.T) {
	for name, backUp := range map[string]func(*sim.Device) sim.Backup{"at rest": sim.BackUpAndRestart, "while it runs": (*sim.Device).Snapshot} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			twin := to.Copy(backUp(to))
			n.Await("both copies and the operator to be told", minute, func() bool {
				return to.Status().Copied && twin.Status().Copied && to.Home()[0].Status().CopiedDevices == 1
			})
			n.Run(minute)
			hellos := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
				if hello, ok := f.(*wire.Hello); ok && hello.Card != nil {
					return 1
				}
				return 0
			})
			photos := sim.SendSome(from, to, 10, 100_000)
			n.Run(5 * minute)
			if *hellos > 0 || !photos[9].Delivered {
				t.Errorf("they connected %d times, and the last photo is delivered: %v", *hellos, photos[9].Delivered)
			}
			if got := len(to.Inbox) + len(twin.Endpoint.Inbox(0, 99)); got != len(photos) {
				t.Errorf("the two have %d of %d", got, len(photos))
			}
			twin.Destroy()
			n.AwaitReceived(minute+sim.Soon, from.Send(to, 100))
			n.PublishCards(to.Revoke())
			n.Run(sim.Soon)
			if to.Home()[0].Status().CopiedDevices != 0 {
				t.Error("a revoked device still counts as copied")
			}
		})
	}
}

func TestMailFindsTheLivingCopyAmongDeadOnes(t *testing.T) {
	for survivor := range 3 {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		backup := sim.BackUpAndRestart(to)
		copies := []*sim.Device{to, to.Copy(backup), to.Copy(backup)}
		n.Run(minute)
		for i, c := range copies {
			if i != survivor {
				n.Confine(c)
			}
		}
		m := from.Send(to, 100)
		n.Await("the living copy to acknowledge it", minute+sim.Soon, func() bool { return m.Delivered })
	}
}

// Whoever has a recipient's key can derive a segment's secret, and so seal a letter in it.
func TestNothingEntersAnInboxWithoutItsSendersSignature(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	first := from.Send(to, 100)
	n.AwaitReceived(sim.Soon, first)
	real := first.Letters[0]
	forged := real.Sent
	forged.Seq, forged.Body = 2, real.Segment.Cipher.Seal(2, append([]byte{0, 0, 9}, "turn back"...))
	liar := to.Home()[0]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		l.Send(f)
		if l.Peer() == to.Key {
			l.Send(wire.DeliveryOf(real.Segment.ID, &forged))
		}
	})
	n.Run(minute)
	second := from.Send(to, 100)
	n.AwaitReceived(sim.Soon, second)
	sim.WantInbox(t, to, first, second)
}

func cancel(d *sim.Device, m *sim.Message) (err error) {
	answered := false
	d.Do(func() {
		d.Endpoint.Cancel(m.Outgoing().Pos, func(_ endpoint.Outgoing, refusal error) { answered, err = true, refusal })
	})
	d.Net.Await("an answer to the cancellation", sim.Soon, func() bool { return answered })
	return err
}

func TestAMessageThatHasNotLeftCanBeCancelled(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	left := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, left)
	from.Kill()
	away := n.Confine(from)
	from.Start()
	before, photo, after, last := from.Send(to, 100), from.Send(to, 300_000), from.Send(to, 9000), from.Send(to, 100)
	n.Run(second)
	backup := from.Backup()
	for m, want := range map[*sim.Message]error{left: endpoint.ErrLeft, photo: nil, last: nil} {
		if err := cancel(from, m); err != want {
			t.Errorf("cancelling %s: %v", m, err)
		}
	}
	from.CutPower()
	from.Start()
	next := from.Send(to, 100)
	away.Heal()
	to.Start()
	n.AwaitReceived(minute, next)
	sim.WantInbox(t, to, left, before, after, next)
	if s := from.Status(); n.Within(sim.Soon, func() bool { s = from.Status(); return s.Undelivered == 0 }) && s.Unsaved != 0 {
		t.Errorf("its status is %+v", s)
	}

	// The backup still has the old numbers. The ledger fails if one is used for another text.
	to.Unwatched = true
	from.Restore(backup)
	n.Run(sim.Soon)
	if err := cancel(from, last); err != endpoint.ErrLeft {
		t.Errorf("cancelling what may have left before a restore: %v", err)
	}
}
