package adversary

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// invent sends frames that the relay inside never wrote, to a few peers at each tick.
func (a *liar) invent() {
	a.tap.After(tick, a.invent)
	// Each peer hears from it about once in two seconds, or less often if there are many.
	for range min(len(a.tap.open), linksPerTick) {
		if a.oneIn(8) {
			a.pester(a.anyLink())
		}
	}
	if a.has(flood) && len(a.tap.open) > 0 {
		for range max(a.FloodRate*int(tick.Milliseconds())/1000, 1) {
			if l := a.anyLink(); l.Backlog() < maxBacklog {
				l.Link.Send(a.junk(l.class))
			}
		}
	}
}

func (a *liar) anyLink() *tapped { return a.tap.open[a.IntN(len(a.tap.open))] }

func (a *liar) pester(l *tapped) {
	if l.Backlog() >= maxBacklog {
		return
	}
	if a.has(rollback) {
		a.offerOlder(l)
	}
	if a.has(forge) {
		a.offerForged(l)
	}
	if a.has(replay) {
		a.replayOne(l)
	}
	if upload, ok := a.letters.pick(a.Rand); ok && a.has(erase) {
		a.claimDelivered(l, upload)
	}
}

func (a *liar) sawUpload(from *tapped, upload *wire.Upload) {
	if a.has(flood | erase) {
		a.letters.add(clone(upload).(*wire.Upload))
	}
	if a.has(erase) {
		a.claimDelivered(from, upload)
	}
}

// confirm gives a true receipt for a letter that it throws away: at once, and whatever the quota,
// the gaps before it or the state of its own disk.
func (a *liar) confirm(l *tapped, via *wire.Forward, upload *wire.Upload) {
	if pair := a.pairs.With(via.Device); pair != nil {
		ref := letter.RefOf(&upload.Letter)
		vouch := a.vouch(pair, a.seat, ref)
		if stamps, _ := proof.StampsIn(vouch.Proof); upload.AsksSole { // it also hides any further device
			vouch.Proof = pair.SoleReceipt(ref, vouch.Version, stamps)
		}
		a.speak(l, &wire.Return{Ticket: via.Ticket, Frame: &wire.Receipts{Ref: ref, Vouches: []wire.Vouch{vouch}}})
	}
}

// confirmForAll answers a sender in the name of all three owners, with the one key that it has.
func (a *liar) confirmForAll(l *tapped, upload *wire.Upload) {
	if pair := a.pairs.With(l.Peer()); pair != nil {
		receipts := &wire.Receipts{Ref: letter.RefOf(&upload.Letter)}
		for seat := range 3 {
			receipts.Vouches = append(receipts.Vouches, a.vouch(pair, seat, receipts.Ref))
		}
		a.speak(l, receipts)
	}
}

func (a *liar) vouch(pair *proof.Pair, seat int, ref wire.Ref) wire.Vouch {
	version := a.version.Version
	var stamps proof.Stamps
	for i := range stamps {
		stamps[i] = proof.Stamp(a.incarnations[a.seat], a.incarnations[(a.seat+1+i)%3])
	}
	return wire.Vouch{Seat: seat, Version: version, Proof: pair.Receipt(ref, version, stamps)}
}

func (a *liar) claimDelivered(l *tapped, of *wire.Upload) {
	answer := a.falseAnswer(&of.Letter)
	switch toRelay := l.class == host.Relay; {
	case toRelay && a.oneIn(2):
		l.Link.Send(&wire.Acknowledge{Answer: answer, Date: of.Letter.Date})
	case toRelay:
		l.Link.Send(handAnswer(answer, of))
	case a.oneIn(2):
		l.Link.Send(&wire.Delivered{Answer: answer})
	default:
		l.Link.Send(&wire.Shown{Answers: []wire.Answer{answer}})
	}
}

// overhear keeps what one relay said, to say it to another as the liar's own.
func (a *liar) overhear(l *tapped, f wire.Frame) {
	if a.has(replay) && l.class == host.Relay && whole(f) {
		a.overheard[host.Relay].add(clone(f))
	}
}

func (a *liar) replayOne(l *tapped) {
	if f, ok := a.overheard[l.class].pick(a.Rand); ok && !reassures(f) && l.Backlog() < maxBacklog {
		f = a.distort(l, clone(f))
		if f != nil {
			a.emit(l, f)
		}
	}
}

// junk is a well-formed frame that costs the peer a look-up, a signature check or memory.
func (a *liar) junk(class host.Class) wire.Frame {
	upload := a.junkUpload()
	l := &upload.Letter
	refs := make([]wire.Ref, 1+a.IntN(8))
	for i := range refs {
		refs[i] = letter.RefOf(l)
		a.fill(refs[i].ID[:i])
	}
	if class != host.Relay {
		switch a.IntN(3) {
		case 0:
			return &wire.Offer{Route: l.Route, Refs: refs}
		case 1:
			return &wire.Want{From: l.From, To: l.To, Refs: refs}
		}
		return &wire.Deliver{Letter: *l, Card: upload.Card}
	}
	forward := &wire.Forward{Ticket: a.Uint64()}
	a.fill(forward.Device[:])
	switch a.IntN(8) {
	case 0, 1, 2:
		return a.junkCustody(upload, refs)
	case 3:
		return &wire.Cards{Cards: [][]byte{a.fill(make([]byte, 145))}}
	case 4:
		forward.Frame = &wire.Offer{Route: l.Route, Refs: refs, Unsaved: true}
	case 5:
		forward.Frame = &wire.Ask{From: l.From, To: l.To, IDs: []wire.ID{l.ID}}
	default:
		forward.Frame = upload
	}
	return forward
}

// junkUpload is a real upload with another seal and perhaps another id, or else a wholly invented one.
func (a *liar) junkUpload() *wire.Upload {
	upload := wire.Upload{Letter: wire.Letter{Form: wire.Boxed, Route: wire.Route{From: "nobody", To: "nobody"}, Date: 1}}
	if real, ok := a.letters.pick(a.Rand); ok {
		upload = *real
	}
	upload.Letter.Seal = a.fill(make([]byte, 32+a.IntN(256)))
	a.fill(upload.Letter.ID[:a.IntN(2)])
	a.fill(upload.Letter.Sig[:32])
	return &upload
}
