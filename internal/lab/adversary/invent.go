package adversary

import (
	"tideline.example/driftwood/internal/protocol/host"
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
	if ack, ok := a.acks.pick(a.Rand); ok && a.has(erase) {
		a.claimDelivered(l, ack)
	}
}

func (a *liar) sawUpload(from *tapped, upload *wire.OldUpload) {
	ack := wire.Ack{Segment: upload.Segment, Acked: upload.Letter.Seq - 1}
	if upload.Opening != nil {
		ack.Token = upload.Opening.Header.Anchor
	}
	a.acks.add(ack)
	if a.has(flood) {
		a.uploads.add(clone(upload).(*wire.OldUpload))
	}
	if a.has(erase) {
		a.claimDelivered(from, ack)
	}
}

// confirm gives a true receipt for a letter that it throws away: at once, and whatever the quota,
// the gaps before it or the state of its own disk.
func (a *liar) confirm(l *tapped, via *wire.Forward, upload *wire.OldUpload) {
	if pair := a.pairs.With(via.Device); pair != nil {
		vouch := a.vouch(pair, a.seat, upload)
		a.speak(l, &wire.Return{Ticket: via.Ticket, Frame: &wire.OldReceipts{Segment: upload.Segment, Seq: upload.Letter.Seq, Vouches: []wire.Vouch{vouch}}})
	}
}

// confirmForAll answers a sender in the name of all three owners, with the one key that it has.
func (a *liar) confirmForAll(l *tapped, upload *wire.OldUpload) {
	if pair := a.pairs.With(l.Peer()); pair != nil {
		receipts := &wire.OldReceipts{Segment: upload.Segment, Seq: upload.Letter.Seq}
		for seat := range 3 {
			receipts.Vouches = append(receipts.Vouches, a.vouch(pair, seat, upload))
		}
		a.speak(l, receipts)
	}
}

func (a *liar) vouch(pair *proof.Pair, seat int, upload *wire.OldUpload) wire.Vouch {
	version := a.version.Version
	return wire.Vouch{Seat: seat, Version: version, Proof: pair.OldReceipt(proof.ContentOf(upload.Segment, &upload.Letter), version, proof.Stamps{})}
}

func (a *liar) claimDelivered(l *tapped, ack wire.Ack) {
	a.inflate(&ack)
	switch toRelay := l.class == host.Relay; {
	case toRelay && a.oneIn(2):
		l.Link.Send(&wire.OldAcknowledge{Ack: ack})
	case toRelay:
		l.Link.Send(&wire.Manifest{Items: []wire.Holding{{Ack: ack}}})
	case a.oneIn(2):
		l.Link.Send(&wire.OldDelivered{Ack: ack})
	default:
		l.Link.Send(&wire.Have{Holding: wire.Holding{Ack: ack}})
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
	ack, known := a.acks.pick(a.Rand)
	if !known || a.oneIn(2) {
		a.fill(ack.Segment[:])
	}
	holding := wire.Holding{Ack: ack, Held: wire.Numbers(a.Uint64()) &^ wire.UpTo(ack.Acked)}
	upload := a.junkUpload()
	if class != host.Relay {
		switch a.IntN(3) {
		case 0:
			return &wire.Have{Holding: holding}
		case 1:
			return &wire.OldWant{Segment: ack.Segment, Letters: holding.Held}
		}
		return &wire.OldDeliver{Segment: ack.Segment, Opening: upload.Opening, Seq: 1 + a.IntN(wire.MaxSeq), Body: upload.Letter.Body, Unconfirmed: upload.Letter.Unconfirmed, Sig: upload.Letter.Sig}
	}
	forward := &wire.Forward{Ticket: a.Uint64()}
	a.fill(forward.Device[:])
	switch a.IntN(6) {
	case 0:
		manifest := &wire.Manifest{Items: make([]wire.Holding, 1+a.IntN(32))}
		for i := range manifest.Items {
			manifest.Items[i] = holding
			a.fill(holding.Segment[:])
		}
		return manifest
	case 1:
		return &wire.Compare{Table: wire.Table(a.IntN(2)), Group: a.IntN(wire.Fanout)}
	case 2:
		return &wire.Cards{Cards: [][]byte{a.fill(make([]byte, 145))}}
	case 3:
		forward.Frame = &wire.OldOffer{To: upload.To, Holding: holding, Unsaved: holding.Held}
	case 4:
		if upload.Opening != nil {
			opening := *upload.Opening
			opening.Header.HeaderSignature = proof.HeaderSignatureOf(proof.ContentOf(upload.Segment, &upload.Letter), &upload.Letter)
			return &wire.Parcel{Packets: []wire.Packet{{Opening: opening, Ack: wire.Ack{Segment: upload.Segment}, Letters: []wire.OldLetter{upload.Letter}}}}
		}
		fallthrough
	default:
		forward.Frame = upload
	}
	return forward
}

// junkUpload is a real upload with another letter in it, or else a wholly invented one.
func (a *liar) junkUpload() *wire.OldUpload {
	upload := wire.OldUpload{To: "nobody"}
	if real, ok := a.uploads.pick(a.Rand); ok {
		upload = *real
	}
	upload.Letter = wire.OldLetter{Seq: 1 + a.IntN(wire.MaxSeq), Body: a.fill(make([]byte, 32+a.IntN(256)))}
	a.fill(upload.Letter.Sig[:32])
	return &upload
}
