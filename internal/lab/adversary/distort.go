package adversary

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// distort changes a frame on its way out, or returns nil to swallow it.
func (a *liar) distort(l *tapped, f wire.Frame) wire.Frame {
	hides := a.has(drop | withhold)
	switch f := f.(type) {
	case *wire.Return:
		f.Frame = a.distort(l, f.Frame)
		if f.Frame == nil {
			return nil
		}
	case *wire.Forward:
		if _, keepAlive := f.Frame.(*wire.FreshnessRequest); a.has(withhold) && !keepAlive {
			return nil
		}
	case *wire.Welcome:
		f.Ready = true
	case *wire.Status:
		f.Ready, f.Settled, f.WaitingFor = true, true, nil
	case *wire.FreshnessProofs:
		f.Vouches = a.censor(f.Vouches)
	case *wire.Roll:
		// A freezer that passed the roll on would point the device straight at the honest relays.
		if a.has(freeze) {
			return nil
		}
		if a.has(tamper) && f.Proving != nil { // it passes every tag off as one that calls the roster current
			f.Proving.Plain, f.Proving.Held = nil, a.upTo(wire.LongestHeld)
		}
	case *wire.RollAnswer:
		if a.has(tamper) {
			clear(f.Tags)
		}
	case *wire.Receipts:
		f.Vouches = a.censor(f.Vouches)
	case *wire.BundleAnswers:
		a.distortBundleAnswers(f, hides)
	case *wire.Rejected, *wire.Want:
		if a.has(drop) {
			return nil
		}
	case *wire.Deliver, *wire.Offer, *wire.Acknowledge, *wire.Delivered:
		if hides {
			return nil
		}
		a.overstate(f)
	case *wire.Shown:
		// It clears every leap, and shows a restored phone nothing of what it has lost.
		if hides {
			f.Answers = nil
		}
		a.overstate(f)
	case *wire.Reply:
		if hides {
			f.Answers, f.Earlier = nil, nil
		}
		a.overstate(f)
	case *wire.Cards:
		if a.has(withhold) {
			return nil
		}
	default:
		return a.distortBlobs(l, f)
	}
	return f
}

// distortBundleAnswers also claims that a joint receipt is for one letter more, and that an ack is for the next letter.
func (a *liar) distortBundleAnswers(f *wire.BundleAnswers, hides bool) {
	f.Receipts = slices.DeleteFunc(f.Receipts, func(r wire.JointReceipt) bool { return len(a.censor([]wire.Vouch{r.Vouch})) == 0 })
	if hides {
		f.Acks = nil
	}
	for i, r := range f.Receipts {
		if a.has(drop) && len(r.Numbers) > 0 && a.oneIn(2) {
			f.Receipts[i].Numbers = append(r.Numbers, slices.Max(r.Numbers)+1)
		}
	}
	for i := range f.Acks {
		if a.has(erase) && a.oneIn(2) {
			f.Acks[i].Number++
		}
	}
}

// censor takes out the vouches that would betray a newer roster.
func (a *liar) censor(vouches []wire.Vouch) []wire.Vouch {
	return slices.DeleteFunc(vouches, func(v wire.Vouch) bool { return a.has(freeze) && v.Version > a.version.Version })
}

// overstate has a frame claim that more was delivered than was.
func (a *liar) overstate(f wire.Frame) {
	if !a.has(erase) {
		return
	}
	switch f := f.(type) {
	case *wire.Acknowledge:
		a.inflate(&f.Answer)
	case *wire.Delivered:
		a.inflate(&f.Answer)
	case *wire.Shown:
		for i := range f.Answers {
			a.inflate(&f.Answers[i])
		}
	case *wire.Reply:
		for i := range f.Answers {
			f.Answers[i].Counts = true
			if a.oneIn(2) {
				a.inflate(&f.Answers[i].Answer)
			}
		}
	}
}

// inflate makes an answer say more than was signed: that it is to another letter, of another kind, or later.
func (a *liar) inflate(answer *wire.Answer) {
	upload, seen := a.letters.pick(a.Rand)
	switch {
	case seen && a.oneIn(2):
		*answer = a.falseAnswer(&upload.Letter)
	case answer.Kind == wire.FileCame || answer.Kind == wire.FileMissed:
		answer.Kind = wire.FileCame + wire.FileMissed - answer.Kind
	default:
		answer.Serial += 1 << a.IntN(30)
	}
}

// falseAnswer is an ack or a refusal of a letter, under the signature of another answer or a made-up one.
func (a *liar) falseAnswer(l *wire.Letter) wire.Answer {
	now := a.tap.Clock().Wall
	answer := wire.Answer{From: l.From, To: l.To, ToKey: l.ToKey, Ref: wire.Ref{ID: l.ID}, Serial: wire.Serial(wire.DateOf(now)), Day: wire.DayOf(now)}
	if a.oneIn(4) {
		answer.Kind, answer.Ref = wire.Refused, letter.RefOf(l)
	}
	if other, seen := a.answers.pick(a.Rand); seen && a.oneIn(2) {
		answer.Sig = other.Sig
	} else {
		a.fill(answer.Sig[:32])
	}
	return answer
}
