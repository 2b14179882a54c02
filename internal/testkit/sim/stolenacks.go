package sim

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An accomplice is a lying owner that works with the thief of a replaced phone. It says that the old phone took whatever
// it is asked about, so that neither the sender nor the new phone may believe one owner.
type accomplice struct {
	relay *Relay
	asked map[uint64]question
}

type question struct {
	*wire.Ask
	by roster.Key
}

func (a *accomplice) hear(l host.Link, f wire.Frame) {
	by := l.Peer()
	if forward, ok := f.(*wire.Forward); ok {
		by, f = forward.Device, forward.Frame
	}
	if ask, ok := f.(*wire.Ask); ok {
		a.asked[ask.Question] = question{ask, by}
	}
}

func (a *accomplice) addStolenAcks(reply *wire.Reply) {
	r, n := a.relay, a.relay.Net
	q, asked := a.asked[reply.Question]
	// A device with an old roster may count a burned liar and this one as two owners, which is beyond the fault model.
	secondLiar := slices.ContainsFunc(n.Relays, func(other *Relay) bool { return other != r && other.Cell == r.Cell && !other.Honest() })
	replaced := slices.IndexFunc(n.Devices, func(d *Device) bool { return asked && d.Identity.Name == q.To && d != n.Bearers[q.To] })
	// The old phone itself would believe its own signature.
	if replaced < 0 || secondLiar || q.by == n.Devices[replaced].Key {
		return
	}
	old := n.Devices[replaced]
	reply.Answers, reply.Cards = nil, [][]byte{old.Card.Bytes()}
	for _, id := range q.IDs {
		ack := wire.Answer{From: q.From, To: q.To, ToKey: old.Card.KeyID(), Ref: wire.Ref{ID: id}, Day: wire.DayOf(n.Time())}
		if n.claims[id] != nil {
			ack.Kind = wire.FileCame
		}
		letter.SignAnswer(old.Identity.Key, &ack)
		reply.Answers = append(reply.Answers, wire.KeptAnswer{Answer: ack, Counts: true})
	}
	for i := range reply.Vouches {
		reply.Vouches[i].Proof = proof.NewPairs(r.key, 1).With(q.by).Reply(q.Ask, reply)
	}
}
