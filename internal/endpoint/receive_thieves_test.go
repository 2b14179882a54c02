package endpoint_test

import (
	"bytes"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A theft is of a phone that has one saved text for a recipient that is off.
type theft struct {
	*sim.Network
	from, to *sim.Device
	saved    *sim.Message
}

// eachTheft tries a pair's first letter, and a later one.
func eachTheft(t *testing.T, test func(*testing.T, theft)) {
	for name, prepare := range map[string]func(*sim.Network, *sim.Device, *sim.Device){
		"first": func(*sim.Network, *sim.Device, *sim.Device) {},
		"later": acquainted,
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			prepare(n, from, to)
			to.Kill()
			saved := from.Send(to, 100)
			n.AwaitSaved(minute, saved)
			n.Run(second)
			to.Unwatched = true
			test(t, theft{n, from, to, saved})
		})
	}
}

// hide makes a relay keep the saved letter from its recipient.
func (th theft) hide() (liar *sim.Relay) {
	liar, hidden := th.to.Home()[0], th.saved.Letters[0].Ref
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		push, isPush := f.(*wire.Deliver)
		notice, isNotice := f.(*wire.Offer)
		if reply, isReply := f.(*wire.Reply); isReply {
			reply.Earlier = nil
		}
		if isPush {
			push.Behind = false
		}
		if (!isPush || letter.RefOf(&push.Letter) != hidden) && (!isNotice || !slices.Contains(notice.Refs, hidden)) {
			l.Send(f)
		}
	})
	return liar
}

// hearFirst starts the recipient, which at first reaches only one relay.
func (th theft) hearFirst(r *sim.Relay) {
	cut := th.Confine(th.to, r)
	th.to.Start()
	th.Run(sim.Soon)
	cut.Heal()
	th.Run(2 * minute)
}

func (th theft) wantSaved(t *testing.T) {
	t.Helper()
	inbox := th.to.Endpoint.Inbox(0, 10)
	if !slices.ContainsFunc(inbox, func(m report.Incoming) bool { return bytes.Equal(m.Body, th.saved.Body()) }) {
		t.Errorf("the saved text never came, and the inbox is %+v", inbox)
	}
}

// forge makes another letter with the saved one's id and date. Without a text it does not open, and with one its id is false.
func (th theft) forge(thief sim.Thief, text string) *wire.Upload {
	real := th.saved.Letters[0]
	if text == "" {
		return thief.Rival(real)
	}
	forged := thief.Write(th.to, wire.Ref{}, []byte(text)).Letter
	forged.ID, forged.Date = real.Ref.ID, real.Ref.Date
	return thief.Sign(forged)
}

// swap makes a relay push a forged letter in place of the saved one.
func (th theft) swap(liar *sim.Relay, forged wire.Letter) {
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if push, ok := f.(*wire.Deliver); ok && push.Letter.ID == forged.ID {
			f = &wire.Deliver{Letter: forged, Card: th.from.Card.Bytes()}
		}
		l.Send(f)
	})
}

func TestAThiefAndALiarCannotSpoilASavedLetter(t *testing.T) {
	for _, text := range []string{"", "turn back"} {
		eachTheft(t, func(t *testing.T, th theft) {
			liar := th.to.Home()[0]
			th.swap(liar, th.forge(sim.Steal(th.Network, th.from), text).Letter)
			th.hearFirst(liar)
			th.wantSaved(t)
		})
	}
}

// The thief's letter names none before it, as if the saved one were delivered, and the liar pushes only that.
func TestAThiefAndALiarCannotSkipASavedLetter(t *testing.T) {
	eachTheft(t, func(t *testing.T, th theft) {
		liar, thief := th.hide(), sim.Steal(th.Network, th.from)
		thief.Say(thief.Write(th.to, wire.Ref{}, []byte("that is all")))
		th.hearFirst(liar)
		th.wantSaved(t)
	})
}

// A report takes no place in the inbox, so nothing is left to compare the true message with.
func TestAThiefCannotMakeASavedLetterLookLikeARepeat(t *testing.T) {
	eachTheft(t, func(t *testing.T, th theft) {
		report := label.Label{Fields: label.Fields{{Kind: label.Unread, Value: wire.Marshal(nil, new(label.Report))}}}
		liar, thief := th.hide(), sim.Steal(th.Network, th.from)
		decoy := thief.Seal(th.to, wire.Letter{Date: wire.DateOf(th.Time())}, report.Bytes()).Letter
		decoy.ID = th.saved.Letters[0].Ref.ID
		thief.Say(thief.Sign(decoy))
		th.hearFirst(liar)
		th.wantSaved(t)
	})
}

// The new owners have the thief's letter before the former ones can hand them the true one.
func TestAThiefCannotSpoilALetterThatMoves(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	th := theft{n, from, to, from.Send(to, 100)}
	n.AwaitSaved(minute, th.saved)
	n.Lossy, to.Unwatched = true, true
	former, thief := to.Home(), sim.Steal(n, from)
	for _, r := range former {
		r.Kill()
	}
	n.RetireCell(former[0].Cell)
	n.Publish()
	n.Run(minute)
	thief.Say(th.forge(thief, "turn back"))
	for _, r := range former {
		r.Start()
	}
	n.Run(minute)
	forgeries := count(&stage{Network: n}, to, func(f *wire.Deliver) bool { return letter.RefOf(&f.Letter) != th.saved.Letters[0].Ref })
	to.Start()
	n.Run(5 * minute)
	th.wantSaved(t)
	if *forgeries == 0 {
		t.Error("the thief's letter never came")
	}
}

// The thief's earlier letter does not open, and his later one does not name the saved mail.
func TestAThiefCannotRecallSavedMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	saved := sim.SendSome(from, to, 3, 100)
	n.AwaitSaved(sim.Soon, saved...)
	th := sim.Steal(n, from)
	early := th.Rival(saved[0].Letters[0]).Letter
	early.Date--
	th.Say(th.Sign(early), th.Rival(saved[1].Letters[0]), th.Seal(to, wire.Letter{Date: wire.DateOf(n.Time())}, unparsable))
	to.Start()
	n.AwaitReceived(minute, saved...)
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
	ack := sim.Steal(n, to).Ack(from.Identity.Name, m.Letters[0].Ref)
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		if reply, ok := f.(*wire.Reply); ok {
			reply.Answers, reply.Cards = []wire.KeptAnswer{{Answer: ack.Answer, Counts: true}}, [][]byte{to.Card.Bytes()}
		}
		l.Send(f)
		if answer, ok := f.(*wire.Return); ok {
			l.Send(&wire.Return{Ticket: answer.Ticket, Frame: &wire.Delivered{Answer: ack.Answer}})
		} else if n.ByKey[l.Peer()] != nil {
			l.Send(ack)
		}
	})
	n.Run(sim.Soon)
	from.Start()
	n.AwaitReceived(minute, m)
}

// Whoever has a recipient's key can open a box, and so seal a letter under it.
func TestNothingEntersAnInboxWithoutItsSendersSignature(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	first := from.Send(to, 100)
	n.AwaitReceived(sim.Soon, first)
	forged := first.Letters[0].Sent
	box, err := letter.OpenBox(&forged, from.Card, to.Identity)
	n.Must(err)
	box.Seal(&forged, letter.Salt{}, (&label.Label{Data: []byte("turn back")}).Bytes())
	liar := to.Home()[0]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		l.Send(f)
		if l.Peer() == to.Key {
			l.Send(&wire.Deliver{Letter: forged, Card: from.Card.Bytes()})
		}
	})
	n.Run(minute)
	second := from.Send(to, 100)
	n.AwaitReceived(sim.Soon, second)
	sim.WantInbox(t, to, first, second)
}

// unparsable is a label in a layout that no version has.
var unparsable = []byte{1 << 6}
