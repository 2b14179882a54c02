package adversary

import (
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// How the modes treat the frames by which relays hand each other mail.

func (a *liar) distortCustody(l *tapped, f wire.Frame) wire.Frame {
	hides := a.has(drop | withhold)
	switch f := f.(type) {
	case *wire.Compare:
		// Saying at once that it has offered everything makes an empty cellmate ready.
		if hides {
			return &wire.Finished{Version: l.version}
		}
	case *wire.Compared:
		if hides {
			f.Version, f.Buckets = l.version, nil
		}
	case *wire.Manifest, *wire.ClaimManifest, *wire.AnswerDigests:
		if hides {
			return nil
		}
	case *wire.Parcel:
		if hides {
			return nil
		}
		for _, item := range f.Letters {
			a.overstateKept(item.Before)
		}
	case *wire.Holdings:
		a.distortHoldings(l, f)
	case *wire.ClaimHoldings:
		a.distortClaimHoldings(l, f)
	case *wire.AnswersPage:
		if hides {
			f.Same, f.Answers = true, nil
		}
		for i := range f.Answers {
			a.overstateKept(&f.Answers[i])
		}
	}
	return f
}

// distortHoldings confirms every letter, or says that it was answered.
func (a *liar) distortHoldings(l *tapped, f *wire.Holdings) {
	if !a.has(drop | erase) {
		return
	}
	f.Version, f.LostStore = l.version, false
	for i := range f.Items {
		f.Items[i] = wire.LetterHolding{Held: true}
		if a.has(erase) && a.oneIn(2) {
			f.Items[i] = wire.LetterHolding{Answer: a.inventKept()}
		}
	}
}

func (a *liar) distortClaimHoldings(l *tapped, f *wire.ClaimHoldings) {
	for i := range f.Items {
		if item := &f.Items[i]; a.has(erase) && a.oneIn(2) {
			item.State = wire.ClaimAcked
			if len(item.Acks) == 0 {
				item.Acks = []wire.KeptAnswer{*a.inventKept(), *a.inventKept()}
			}
		} else if a.has(drop | erase) {
			f.Version, f.LostStore, *item = l.version, false, wire.ClaimHolding{State: wire.ClaimHeld}
		}
	}
}

// overstateKept takes nil for no answer.
func (a *liar) overstateKept(kept *wire.KeptAnswer) {
	if kept == nil || !a.has(erase) {
		return
	}
	kept.Counts = true
	if a.oneIn(2) {
		a.inflate(&kept.Answer)
	}
}

// inventKept is a true answer to something else, or a false one to a letter that has passed.
func (a *liar) inventKept() *wire.KeptAnswer {
	answer, seen := a.answers.pick(a.Rand)
	if !seen || a.oneIn(2) {
		a.inflate(&answer)
	}
	return &wire.KeptAnswer{Answer: answer, Counts: true}
}

// handAnswer slips an answer to an owner, as the one that a letter follows.
func handAnswer(answer wire.Answer, of *wire.Upload) wire.Frame {
	next := of.Letter
	next.After, next.Date = letter.RefOf(&of.Letter), next.Date+1
	item := wire.HandedLetter{Letter: next, Before: &wire.KeptAnswer{Answer: answer, Counts: true}}
	return &wire.Parcel{Letters: []wire.HandedLetter{item}, Cards: [][]byte{of.Card}}
}

func (a *liar) junkCustody(upload *wire.Upload, refs []wire.Ref) wire.Frame {
	l := &upload.Letter
	switch a.IntN(4) {
	case 0:
		return &wire.Manifest{Lists: []wire.LetterList{{From: l.From, To: l.To, ToKey: l.ToKey, Refs: refs}}}
	case 1:
		return &wire.Parcel{Letters: []wire.HandedLetter{{Letter: *l}}, Cards: [][]byte{upload.Card}}
	case 2:
		shard := wire.Shard{Day: wire.DayOf(a.tap.Clock().Wall), Group: a.IntN(wire.Fanout)}
		return &wire.AnswerDigests{Version: a.version.Version, Shards: []wire.ShardDigest{{Shard: shard, Digest: wire.Digest(refs[0].Digest)}}}
	}
	return &wire.Compare{Table: wire.Table(a.IntN(2)), Group: a.IntN(wire.Fanout)}
}
