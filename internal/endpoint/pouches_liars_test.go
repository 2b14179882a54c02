package endpoint_test

import (
	"bytes"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The liar owns only some name that the new phone writes to. What it sends back ends up in all three honest replies.
func TestPouchesTakeNoPassedOnReplyForAnOwnersWord(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	m := o.town.Send(o.member, 100)
	o.AwaitSaved(time.Minute, m)
	stolen := wire.Answer{Kind: wire.Acked, From: o.town.Card.Name, To: o.member.Card.Name, ToKey: o.member.Card.KeyID(), Ref: wire.Ref{ID: m.Letters[0].Ref.ID}, Serial: 1}
	letter.SignAnswer(o.member.Identity.Key, &stolen)
	lie := &wire.Reply{Answers: []wire.KeptAnswer{{Answer: stolen, Counts: true}}, Cards: [][]byte{o.member.Card.Bytes()}, Vouches: []wire.Vouch{{}}}
	sim.Meddle(o.second.Home()[0], func(l host.Link, f wire.Frame) {
		if back, ok := f.(*wire.Return); ok {
			f = &wire.Return{Ticket: back.Ticket, Frame: lie}
		}
		l.Send(f)
	})
	o.courier.Kill()
	o.member.Destroy()
	next := o.member.Replace()
	o.PublishCards(o.member.Revoke(), next.Card)
	next.Send(o.second, 100)
	o.Run(2 * time.Minute)
	for _, d := range []*sim.Device{next, o.town, next} {
		d.Swap(stick)
	}
	o.Run(time.Minute)
	sim.WantInbox(t, next, m)
}

func TestPouchRepliesDatedAheadShutOutNoLaterOnes(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.courier.Swap(stick)
	var altered bytes.Buffer
	w := pouch.NewStickWriter(&altered, o.Bundle)
	_, err := pouch.ReadStick(bytes.NewReader(stick.File), o.Bundle, func(e *pouch.Entry) error {
		e.Replies, e.RepliedAt = pouch.Set{ID: e.Pouch.ID, Copies: e.Pouch.Copies[:1]}, o.Time().AddDate(1, 0, 0)
		w.Add(e)
		return nil
	})
	o.Must(err)
	o.Must(w.Close())
	stick.File = altered.Bytes()
	m := o.town.Send(o.member, 100)
	o.AwaitSaved(time.Minute, m)
	for _, d := range []*sim.Device{o.courier, o.town, o.courier} {
		d.Swap(stick)
	}
	o.AwaitReceived(time.Minute, m)
}

func TestPouchReplayedTakesNoAckOfAFileFromALiveLink(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.town.Kill()
	m := o.member.SendFile(o.town, 3000)
	o.member.Swap(stick)
	o.cut.Heal()
	o.Run(time.Hour) // its polls are rare by then
	o.courier.Swap(stick)
	o.town.Start()
	o.AwaitReceived(time.Minute, m)
	o.Await("the file's ack", 2*time.Second, func() bool { return m.Delivered })
}
