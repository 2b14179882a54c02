package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A sender's entry relay can put other questions to the honest owners under the sender's number, and alter their
// replies. The thief of the old phone gives it any ack that it needs.
func TestAnEntryRelayThatAltersQuestionsKeepsNoMailFromAReplacement(t *testing.T) {
	type lie struct {
		asks func(wire.Ask) *wire.Ask
		says func(reply *wire.Reply, stolen []wire.KeptAnswer, card []byte) []wire.Frame
	}
	truly := func(ask wire.Ask) *wire.Ask { return &ask }
	adding := func(reply *wire.Reply, stolen []wire.KeptAnswer, card []byte) []wire.Frame {
		return []wire.Frame{&wire.Reply{Question: reply.Question, Answers: stolen, Cards: [][]byte{card}, Vouches: reply.Vouches}}
	}
	for name, lie := range map[string]lie{
		"it adds the thief's acks to each reply": {truly, adding},
		"it asks about nothing, and adds them":   {func(ask wire.Ask) *wire.Ask { ask.IDs = nil; return &ask }, adding},
		"it passes them on as fresh": {truly, func(_ *wire.Reply, stolen []wire.KeptAnswer, _ []byte) []wire.Frame {
			return []wire.Frame{&wire.Delivered{Answer: stolen[0].Answer}, &wire.Delivered{Answer: stolen[1].Answer}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for seat := range 3 {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				to.Destroy()
				messages := sim.SendSome(from, to, 2, 100)
				n.AwaitSaved(sim.Soon, messages...)
				n.PublishCards(to.Revoke())
				n.Await("the sender to learn of the revocation", minute, func() bool { return messages[0].Outgoing().Reason != "" })
				n.Run(2 * second)
				from.Kill()
				next := to.Replace()
				n.PublishCards(next.Card)
				var stolen []wire.KeptAnswer
				for i, m := range messages {
					l := &m.Letters[0].Sent
					ack := wire.Answer{From: l.From, To: l.To, ToKey: l.ToKey, Ref: wire.Ref{ID: l.ID}, Serial: wire.Serial(1 + i), Day: wire.DayOf(n.Time())}
					letter.SignAnswer(to.Identity.Key, &ack)
					stolen = append(stolen, wire.KeptAnswer{Answer: ack, Counts: true})
				}
				lies := 0
				sim.Meddle(from.Home()[seat], func(l host.Link, f wire.Frame) {
					frames := []wire.Frame{f}
					switch f := f.(type) {
					case *wire.Forward:
						if ask, ok := f.Frame.(*wire.Ask); ok {
							frames[0] = &wire.Forward{Ticket: f.Ticket, Device: f.Device, Frame: lie.asks(*ask)}
						}
					case *wire.Reply:
						if l.Peer() == from.Key {
							frames, lies = slices.Concat(lie.says(f, stolen, to.Card.Bytes()), frames), lies+1
						}
					}
					for _, f := range frames {
						l.Send(f)
					}
				})
				// The liar is the only way at first, so the question goes through it.
				only := n.Confine(from, from.Home()[seat])
				from.Start()
				n.Await("a lie", minute, func() bool { return lies > 0 })
				n.Run(sim.Soon)
				only.Heal()
				n.AwaitReceived(2*minute, messages...)
				sim.WantInbox(t, next, messages...)
			}
		})
	}
}
