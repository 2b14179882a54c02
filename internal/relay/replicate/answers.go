package replicate

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
)

// The other end of a courier's round. Each answer is one of its link's chores.

// AnswerCompare says where this relay's table differs. Like the other answers it is sent to a
// stranger too, but empty, since the stranger may be a relay with a newer roster.
func (r *Replicator) AnswerCompare(c *mesh.Contact, f *wire.Compare) {
	r.mesh.Enqueue(c, 0, func(done func()) {
		answer := new(wire.Compared)
		version := r.node.Version()
		finish := func(digests []wire.Digest) {
			answer.Version = version
			if hashtree.Combine(digests) != f.Digest {
				answer.Buckets = slices.Clone(digests)
			}
			r.mesh.AnswerOnDisk(c, answer)
			done()
		}
		switch {
		case !c.MayHandIn():
			r.mesh.AnswerOnDisk(c, answer)
			done()
		case f.Group == wire.WholeTable:
			hashtree.Survey(r.node.Host, r.table(f.Table), finish)
		default:
			finish(r.table(f.Table).Hash(f.Group).Buckets)
		}
	})
}

// AnswerManifest says what this relay holds of the offered segments.
func (r *Replicator) AnswerManifest(c *mesh.Contact, f *wire.Manifest) {
	r.mesh.Enqueue(c, len(f.Items)*64, func(done func()) {
		answer := &wire.Holdings{Version: r.node.Version()}
		for _, offered := range f.Items {
			if c.MayHandIn() {
				r.mail.CompareAck(offered.Segment, offered.Ack)
				r.mail.TakeWord(c.Link().Peer(), offered.Ack)
			}
			answer.Items = append(answer.Items, r.holding(offered.Ack))
		}
		r.answerHoldings(c, answer)
		done()
	})
}

func (r *Replicator) answerHoldings(c *mesh.Contact, answer *wire.Holdings) {
	answer.LostStore = r.stamps.Lost()
	if !c.MayHandIn() {
		answer = new(wire.Holdings)
	}
	r.mesh.AnswerOnDisk(c, answer)
}

// holding confirms only mail that this relay owns, since what is set aside may be deleted. A trimmed segment's
// ack is shown only to a peer that is behind. One that has it may need to hand the segment back, for the
// sake of the letters that follow.
func (r *Replicator) holding(offered wire.Ack) wire.Holding {
	if summary, ok := r.mail.Peek(offered.Segment); ok && summary.Owned {
		return summary.Holding
	}
	if kept := r.mail.KeptAck(offered.Segment); kept.Acked > offered.Acked {
		return wire.Holding{Ack: kept.Ack}
	}
	return wire.Holding{Ack: wire.Ack{Segment: offered.Segment}}
}

// An unpacked packet is one on its way through the checks.
type unpacked struct {
	*wire.Packet
	sender       *card.Card // nil once the packet is found useless
	cardVerified bool
	headerKnown  bool
}

func packetSize(packet *wire.Packet) int {
	size := len(packet.Opening.Card) + len(packet.Opening.Header.Box) + 256
	for _, l := range packet.Letters {
		size += len(l.Body) + mailstore.LetterOverhead
	}
	return size
}

// TakeParcel checks a parcel off the loop, stores what is good, and says what the relay then holds.
func (r *Replicator) TakeParcel(c *mesh.Contact, f *wire.Parcel) {
	size := 0
	for i := range f.Packets {
		size += packetSize(&f.Packets[i])
	}
	r.mesh.Enqueue(c, size, func(done func()) {
		var packets []unpacked
		for i := 0; i < len(f.Packets) && c.MayHandIn(); i++ {
			packets = append(packets, r.unpack(&f.Packets[i]))
		}
		wide := r.cards.EveryEnroller()
		r.node.Host.Background(func() {
			onMostCores(len(packets), func(i int) {
				p := &packets[i]
				if p.sender != nil && !p.cardVerified && p.sender.Verify(wide) != nil {
					p.sender = nil
				}
				p.checkSignatures()
			})
		}, func() {
			answer := &wire.Holdings{Version: r.node.Version()}
			leeway := r.Leeway(c)
			for _, p := range packets {
				r.takePacket(p, leeway)
				r.mail.TakeWord(c.Link().Peer(), p.Ack)
				answer.Items = append(answer.Items, r.holding(p.Ack))
			}
			r.answerHoldings(c, answer)
			done()
		})
	})
}

// unpack leaves out whatever need not be checked.
func (r *Replicator) unpack(packet *wire.Packet) unpacked {
	p := unpacked{Packet: packet}
	if seg := r.mail.Segment(packet.Ack.Segment); seg != nil {
		p.sender, p.cardVerified, p.headerKnown = seg.Stream().Sender(), true, true
		p.Letters = slices.DeleteFunc(p.Letters, func(l wire.OldLetter) bool { return seg.Covered().Has(l.Seq) })
	} else if r.node.Owns(packet.Opening.Header.To) {
		p.sender, p.cardVerified = r.cards.Parse(packet.Opening.Card)
	}
	return p
}

// checkSignatures runs off the loop, and keeps the letters before the first bad one.
func (p *unpacked) checkSignatures() {
	if p.sender == nil {
		return
	}
	p.Letters = proof.GoodLetters(p.sender.Key, p.Ack.Segment, p.Letters)
	if !p.headerKnown && !p.checkHeader() {
		p.sender = nil
	}
}

// checkHeader spares a signature if the header signature is the first of the good letters, as it mostly is.
func (p *unpacked) checkHeader() bool {
	id, header := p.Ack.Segment, &p.Opening.Header
	if len(p.Letters) > 0 && header.HeaderSignature == proof.HeaderSignatureOf(proof.ContentOf(id, &p.Letters[0]), &p.Letters[0]) {
		return proof.SegmentID(p.sender.Name, p.sender.Key, header) == id
	}
	return proof.CheckHeader(id, header, p.sender)
}

// onMostCores shares out checks that touch nothing in common. It runs off the loop.
func onMostCores(count int, check func(i int)) {
	var checks errgroup.Group
	checks.SetLimit(max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())*3/4, 1))
	for i := range count {
		checks.Go(func() error { check(i); return nil })
	}
	checks.Wait()
}

// takePacket does not ask whether the sender is revoked or its enroller disowned: that stops
// uploads, not the custody of saved mail.
func (r *Replicator) takePacket(p unpacked, leeway int64) {
	if p.sender == nil {
		return
	}
	seg := r.mail.Segment(p.Ack.Segment)
	if seg == nil {
		if p.headerKnown {
			return // it was dropped meanwhile, so this header was never checked
		}
		r.cards.Learn(p.sender)
		seg = r.mail.Draft(p.Ack.Segment, &p.Opening.Header, p.sender)
		defer seg.Release()
	}
	if seg.Stream().Mailbox().Owned() {
		seg.AddPacket(p.Packet, leeway)
	}
}
