package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Owners take letters and answers on their signers' tags, and check a signature only when they must.

func TestAnUploadIsTakenOnItsTagOrElseOnItsSignature(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	th := sim.Steal(n, from)
	first := th.Write(to, wire.Ref{}, nil)
	for name, c := range map[string]struct {
		spoil func(*wire.Upload)
		want  wire.Reason
	}{
		"no tags":                     {func(f *wire.Upload) { f.Tags = wire.Tags{} }, wire.None},
		"a false signature, tagged":   {func(f *wire.Upload) { f.Letter.Sig[0]++; th.Tag(f) }, wire.None},
		"a false signature, untagged": {func(f *wire.Upload) { f.Letter.Sig[0]++ }, wire.BadProof},
		"the form of converted mail":  {func(f *wire.Upload) { f.Letter.Form = wire.Converted; th.Tag(f) }, wire.BadProof},
		"another's name":              {func(f *wire.Upload) { f.Letter.From = to.Card.Name; *f = *th.Sign(f.Letter) }, wire.BadCard},
		"an after that nobody has":    {func(f *wire.Upload) { *f = *th.Write(to, refOf(first), nil) }, wire.Gap},
		"a false ack of its after": {func(f *wire.Upload) {
			*f = *th.Write(to, refOf(first), nil)
			f.Before = &wire.Answer{From: f.Letter.From, To: f.Letter.To, ToKey: f.Letter.ToKey, Ref: wire.Ref{ID: first.Letter.ID}}
		}, wire.BadProof},
	} {
		f := th.Write(to, wire.Ref{}, nil)
		c.spoil(f)
		th.Heard, f.All = nil, true
		th.Say(f)
		receipts, refusals := heard[*wire.Receipts](th), heard[*wire.Rejected](th)
		other := slices.ContainsFunc(refusals, func(r *wire.Rejected) bool { return r.Reason != c.want })
		if other || len(receipts)+len(refusals) != 3 || (len(receipts) > 0) != (c.want == wire.None) {
			t.Errorf("with %s: %d receipts, and %d refusals of which one is for another reason: %v", name, len(receipts), len(refusals), other)
		}
	}
}

func TestAFalseSignatureHarmsOnlyItsSendersLaterMail(t *testing.T) {
	for _, foundBy := range []string{"the recipient", "a new owner"} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		away := n.Confine(to)
		owed := append(sim.SendSome(from, to, 2, 100), sim.Bystander(n, from, to).Send(to, 100))
		n.AwaitSaved(sim.Soon, owed...)
		th := sim.Steal(n, from)
		first := forged(th, to, owed[1].Letters[0].Ref)
		th.Say(first, th.Write(to, refOf(first), nil))
		if foundBy == "a new owner" {
			sim.ReplaceHome(n, to)
		}
		away.Heal()
		n.AwaitReceived(minute, owed...)
		n.Await("the owners to drop the rest", minute, func() bool { return queuedAtHome(to) == 0 })
	}
}

func TestASenderCanDisputeAFalseAck(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	th := sim.Steal(n, to)
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	n.Lossy = true // the recipient's own key has its mail deleted
	ack := th.Ack(from.Card.Name, m.Letters[0].Ref)
	ack.Answer.Sig[0]++
	th.Say(ack)
	n.Await("the letter to be back with every owner", 10*minute, func() bool { return queuedAtHome(to) == 3 })
	if m.Delivered {
		t.Error("the sender believed it")
	}
}

func TestACellmatePassesOnAnAckOnlyWithItsTagOrItsSignature(t *testing.T) {
	for name, c := range map[string]struct {
		spoil   func(*wire.Acknowledge)
		deletes bool
	}{
		"as it was":             {func(*wire.Acknowledge) {}, true},
		"without tags":          {func(f *wire.Acknowledge) { f.Tags = wire.Tags{} }, true},
		"with another's serial": {func(f *wire.Acknowledge) { f.Answer.Serial++ }, false},
	} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sender, phone := sim.Steal(n, from), sim.Steal(n, to)
		f := sender.Write(to, wire.Ref{}, nil)
		sender.Say(f)
		liar, honest := to.Home()[1], to.Home()[2]
		liar.Destroy()
		ack := phone.Ack(f.Letter.From, refOf(f))
		c.spoil(ack)
		sim.DialAs(n, liar.Key, honest).Say(ack)
		if deleted := honest.Status().Queued == 0; deleted != c.deletes {
			t.Errorf("an ack %s deleted the letter: %v", name, deleted)
		}
	}
}

// Each false signature must be checked singly. The replacement used to be sent all of them twice, by both its cellmates.
func TestABurnHandsOnFewOfAStolenPhonesFalseSignatures(t *testing.T) {
	const letters = 12_000
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	th := sim.Steal(n, from)
	for range letters / 500 {
		var uploads []wire.Frame
		for range 500 {
			uploads = append(uploads, forged(th, to, wire.Ref{}))
		}
		th.Say(uploads...)
	}
	n.Await("the owners to store them", minute, func() bool { return queuedAtHome(to) == 3*letters })
	handed := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if parcel, ok := f.(*wire.Parcel); ok {
			return len(parcel.Letters)
		}
		return 0
	})
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if *handed > letters || queuedAtHome(to) > 0 {
		t.Errorf("%d were handed on, and %d are left", *handed, queuedAtHome(to))
	}
}
