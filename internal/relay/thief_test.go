package relay_test

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// garbled is a truly signed letter that does not open.
func garbled(th sim.Thief, to *sim.Device, after wire.Ref, size int) *wire.Upload {
	l := th.Write(to, after, make([]byte, size)).Letter
	l.Seal[0]++
	return th.Sign(l)
}

// forged is a letter with true tags and a false signature.
func forged(th sim.Thief, to *sim.Device, after wire.Ref) *wire.Upload {
	f := th.Write(to, after, nil)
	f.Letter.Sig[0]++
	th.Tag(f)
	return f
}

func refOf(f *wire.Upload) wire.Ref { return letter.RefOf(&f.Letter) }

func heard[F wire.Frame](th sim.Thief) (frames []F) {
	for _, frame := range th.Heard {
		if f, ok := frame.(F); ok {
			frames = append(frames, f)
		}
	}
	return frames
}

func queuedAtHome(d *sim.Device) (letters int64) {
	for _, r := range d.Home() {
		letters += r.Status().Queued
	}
	return letters
}

// recalls are ways in which the thief of a sender might try to keep a saved letter from being taken.
var recalls = map[string]func(sim.Thief, *sim.Device, *sim.Letter){
	"by a rival that is refused": func(th sim.Thief, _ *sim.Device, l *sim.Letter) { th.Say(th.Rival(l)) },
	"by an earlier letter with its id": func(th sim.Thief, to *sim.Device, l *sim.Letter) {
		early := th.Write(to, wire.Ref{}, []byte("a decoy")).Letter
		early.ID, early.Date = l.Ref.ID, 1
		th.Say(th.Sign(early))
	},
	"by acknowledging it with the sender's key": func(th sim.Thief, to *sim.Device, l *sim.Letter) {
		ack := th.Ack(l.Sent.From, l.Ref)
		ack.Answer.To, ack.Answer.ToKey = l.Sent.To, l.Sent.ToKey
		next := garbled(th, to, l.Ref, 10)
		next.Before = &ack.Answer
		th.Say(ack, next)
	},
	"by disputing it": func(th sim.Thief, _ *sim.Device, l *sim.Letter) {
		th.Say(&wire.Dispute{From: l.Sent.From, To: l.Sent.To, ToKey: l.Sent.ToKey, Ref: l.Ref})
		th.Say(&wire.Dispute{From: l.Sent.From, To: l.Sent.To, ToKey: l.Sent.ToKey, Ref: l.Ref, OfAnswer: true})
	},
	"by a successor with a false signature": func(th sim.Thief, to *sim.Device, l *sim.Letter) { th.Say(forged(th, to, l.Ref)) },
	"by crowding it out with letters that no phone can take": func(th sim.Thief, to *sim.Device, _ *sim.Letter) {
		for i := range 12 {
			unknown := th.Write(to, wire.Ref{}, make([]byte, wire.MaxPart)).Letter
			unknown.Form, unknown.Date = 7, wire.Date(1+i)
			th.Link.Send(th.Sign(unknown))
		}
		th.Say()
	},
}

func TestAThiefCannotRecallSavedMail(t *testing.T) {
	for name, recall := range recalls {
		for _, lead := range []string{"pushes", "is silent"} {
			t.Run(name+" while the lead "+lead, func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				n.AwaitReceived(sim.Soon, from.Send(to, 100))
				n.Run(second)
				to.Kill()
				saved := sim.SendSome(from, to, 3, 1000)
				n.AwaitSaved(sim.Soon, saved...)
				th := sim.Steal(n, from)
				recall(th, to, saved[0].Letters[0])
				recall(th, to, saved[2].Letters[0])
				if lead == "is silent" {
					// The phone tells every relay that it is a standby, and so has only notices to go by.
					to.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
						if prefer, ok := f.(*wire.Prefer); ok {
							f = &wire.Prefer{Rank: 2, RetryTimeout: prefer.RetryTimeout}
						}
						l.Send(f)
					}}).Layer
				}
				to.Start()
				limit := minute
				if lead == "is silent" {
					limit = 2 * minute
				}
				n.AwaitReceived(limit, saved...)
			})
		}
	}
}

// A phone holds only so many letters that it cannot take yet.
func TestAThiefCannotFillAPhoneWithLettersThatWaitForGood(t *testing.T) {
	for name, follows := range map[string]bool{"of an unknown form": false, "behind one of an unknown form": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			saved := sim.SendSome(from, to, 3, 100)
			n.AwaitSaved(sim.Soon, saved...)
			th := sim.Steal(n, from)
			var first wire.Ref
			for i := range 2048 {
				l := th.Write(to, first, nil).Letter
				l.Date = wire.Date(1 + i)
				if first.IsZero() {
					l.Form = 7
				}
				f := th.Sign(l)
				if follows && i%10 == 0 {
					first = refOf(f)
				} else if i%10 == 9 {
					first = wire.Ref{}
				}
				th.Link.Send(f)
			}
			n.Await("the owners to take them", minute, func() bool { return queuedAtHome(to) == 3*2051 })
			to.Start()
			n.AwaitReceived(2*minute, saved...)
		})
	}
}

// Each pattern makes the phone wait once. In it s is a sound letter, g a garbled one and u one of an unknown form. A
// capital starts a chain, and a small one names the letter before it.
func TestTheWaitsThatAThiefCausesDoNotAddUp(t *testing.T) {
	for _, pattern := range []string{"Gs", "gs", "UsS", "US", "Gsgs"} {
		t.Run(pattern, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			saved := sim.SendSome(from, to, 3, 100)
			n.AwaitSaved(sim.Soon, saved...)
			th := sim.Steal(n, from)
			var after wire.Ref
			for i, kind := range strings.Repeat(pattern, 100) {
				if unicode.IsUpper(kind) {
					after = wire.Ref{}
				}
				text := label.Label{Data: []byte("written by a thief")}
				l := th.Seal(to, wire.Letter{Date: wire.Date(1 + i), After: after}, text.Bytes()).Letter
				switch unicode.ToLower(kind) {
				case 'g':
					l.Seal[0]++
				case 'u':
					l.Form = 7
				}
				f := th.Sign(l)
				th.Say(f)
				after = refOf(f)
			}
			next := from.Replace()
			n.PublishCards(next.Card)
			n.Run(sim.Soon)
			saved = append(saved, sim.SaveAndVanish(n, next, to, 1)...)
			to.Start()
			n.AwaitReceived(70*second, saved...)
		})
	}
}

// Letters that a phone keeps postponing are not pushed on its later links.
func TestAThiefsStuckLettersDoNotKeepItsReplacementsFromBeingPushed(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	th := sim.Steal(n, from)
	for i := range 100 {
		l := th.Write(to, wire.Ref{}, make([]byte, wire.MaxPart)).Letter
		l.Form, l.Date = 7, wire.Date(1+i)
		if i == 0 {
			l.Date = wire.DateOf(n.Time().Add(365 * day))
		}
		th.Say(th.Sign(l))
	}
	n.Run(minute)
	to.Kill()
	next := from.Replace()
	n.PublishCards(next.Card)
	n.Run(sim.Soon)
	m := sim.SaveAndVanish(n, next, to, 1)[0]
	to.Start()
	n.AwaitReceived(2*minute, m)
}

// An answer gives back only as much of the reserve as it has freed.
func TestTheReserveIsNoWayRoundAQuota(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{SenderBytes: 1000}})
	sender, recipient := sim.Steal(n, from), sim.Steal(n, to)
	for i := range 100 {
		f := sender.Write(to, wire.Ref{}, make([]byte, 1000))
		sender.Say(f)
		if i%3 == 0 {
			recipient.Say(recipient.Ack(f.Letter.From, refOf(f)))
		}
	}
	if queued := to.Home()[0].Status().Queued; queued == 0 || queued > 8 {
		t.Errorf("%d letters of 1,000 bytes wait under a quota of 1,000 bytes", queued)
	}
}

func TestManyLettersOfTheLargestSizeAreHandedOn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	th := sim.Steal(n, from)
	for range 256 {
		th.Say(th.Seal(to, wire.Letter{Date: wire.DateOf(n.Time())}, make([]byte, wire.MaxSeal-32)))
	}
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if queued := to.Home()[0].Status().Queued; queued != 256 {
		t.Errorf("the replacement has %d letters of 256", queued)
	}
}

func TestALetterIsHandedOnWithTheOldAckThatItNeeds(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sender, recipient := sim.Steal(n, from), sim.Steal(n, to)
	first := sender.Write(to, wire.Ref{}, nil)
	old := recipient.Ack(first.Letter.From, refOf(first)).Answer
	old.Day -= 100
	letter.SignAnswer(to.Identity.Key, &old)
	recipient.Say(recipient.Ack(to.Card.Name, wire.Ref{}))
	second := sender.Write(to, refOf(first), nil)
	second.Before = &old
	sender.Say(second)
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if queued := to.Home()[0].Status().Queued; queued != 1 {
		t.Errorf("the replacement has %d letters, not one", queued)
	}
}

// Nothing stops a device from redeeming two invitations with one key.
func TestOneKeyUnderTwoNamesDoesNotHoldUpAHandOff(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	other := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != from && d.Home()[0] == from.Home()[0] })]
	n.Confine(to)
	n.Confine(other)
	n.AwaitSaved(sim.Soon, from.Send(to, 100))

	identity := *from.Identity
	identity.Name = "twin"
	from.Identity, from.Card = &identity, card.Issue(sim.NetworkName, n.Enroller, identity.Public(), 1)
	th := sim.Steal(n, from)
	th.Say(th.Write(other, wire.Ref{}, nil))
	n.RetireCell(to.Home()[0].Cell)
	n.Publish()
	sim.AwaitSettled(n)
	for _, r := range to.Home() {
		r.Kill()
		r.Start()
	}
	sim.AwaitSettled(n)
	if queued := to.Home()[0].Status().Queued; queued != 2 {
		t.Errorf("%d letters wait, not two", queued)
	}
}

func TestMailThatCannotBeOpenedGivesUpItsRoom(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	away, th := n.Confine(to), sim.Steal(n, from)
	th.Say(garbled(th, to, wire.Ref{}, 100))
	n.Await("the owners to take it", sim.Soon, func() bool { return queuedAtHome(to) == 3 })
	away.Heal()
	n.Await("the garbled letter to go", 10*minute, func() bool { return queuedAtHome(to) == 0 })
}

// Such mail outlasts its sender's revocation. A letter of an unknown form is never answered.
func TestMailThatCannotBeTakenCostsLittleToKeepRefusing(t *testing.T) {
	for _, form := range []wire.Form{wire.Boxed, 7} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		th := sim.Steal(n, from)
		for range 200 {
			l := garbled(th, to, wire.Ref{}, wire.MaxPart).Letter
			l.Form = form
			th.Say(th.Sign(l))
		}
		n.PublishCards(from.Revoke())
		n.Run(10 * minute)
		pushed := sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
			if deliver, ok := f.(*wire.Deliver); ok && receiver == to.Node {
				return len(deliver.Letter.Seal)
			}
			return 0
		})
		to.NetworkChanged()
		n.AwaitReceived(sim.Soon, sim.Bystander(n, from, to).Send(to, 100))
		n.Run(30 * minute)
		if *pushed > 100<<10 {
			t.Errorf("form %d: %d bytes were pushed in half an hour", form, *pushed)
		}
	}
}
