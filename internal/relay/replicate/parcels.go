package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/timers"
)

// What a round sends, once it knows where the peer differs.

func (c *courier) sendManifest(rd *round) {
	var manifest wire.Manifest
	var offered []owed
	for size := int64(0); len(rd.segments) > 0 && len(offered) < manifestItems && size < manifestBytes; rd.segments = rd.segments[1:] {
		if summary, ok := c.mail.Peek(rd.segments[0]); ok && !summary.Lost && (summary.Shared || !rd.listed || rd.retrying) {
			manifest.Items = append(manifest.Items, summary.Holding)
			offered = append(offered, owed{summary.Segment, summary.Held})
			size += summary.Bytes
		}
	}
	if len(offered) == 0 {
		return
	}
	c.ask(rd, &manifest, func(answer wire.Frame) {
		rd.owed = append(rd.owed, c.stillOwed(rd, offered, manifest.Items, answer)...)
	})
}

// stillOwed reads a peer's answer against what it was offered, and what this relay held then.
func (c *courier) stillOwed(rd *round, offered []owed, held []wire.Holding, answer wire.Frame) (rest []owed) {
	theirs, ok := answer.(*wire.Holdings)
	if !ok || len(theirs.Items) != len(offered) {
		rd.behind = true
		return nil
	}
	rd.noteVersion(theirs.Version)
	for i, o := range offered {
		has := theirs.Items[i]
		c.mail.CompareAck(o.segment, has.Ack)
		own, stored := c.mail.Peek(o.segment)
		rd.onLostStore = rd.onLostStore || theirs.LostStore && (own.Held != 0 || c.mail.Pinned(o.segment))
		// An ack that the peer cannot prove confirms nothing.
		proven := min(has.Acked, own.Acked)
		o.letters &= own.Held &^ has.Held
		if stored && (o.letters != 0 || proven < held[i].Acked) {
			rest = append(rest, o)
		}
	}
	return rest
}

func (c *courier) sendParcel(rd *round) {
	var parcel wire.Parcel
	var offered []owed
	var held []wire.Holding
	var segments []*mailstore.Segment
	var audits []audit
	for size := 0; len(rd.owed) > 0 && len(offered) < manifestItems && size < parcelBytes; rd.owed = rd.owed[1:] {
		o := rd.owed[0]
		seg := c.mail.Segment(o.segment)
		if seg == nil || seg.Stream().Mailbox().Lost() {
			continue
		}
		o.letters &= seg.Held()
		sender := seg.Stream().Sender()
		offered, held, segments = append(offered, o), append(held, seg.Holding()), append(segments, seg)
		parcel.Packets = append(parcel.Packets, wire.Packet{Opening: wire.Opening{Card: sender.Bytes()}, Ack: seg.Ack()})
		if rd.retrying {
			audits = append(audits, audit{sender: sender})
		}
		size += o.letters.Len() * seg.LetterSize()
	}
	rd.busy = true
	c.node.Host.Background(func() {
		// Sizes in memory are only averages, and a frame that is too large closes the link.
		filled := 0
		for size := 0; filled < len(offered) && size < 2*parcelBytes; filled++ {
			segments[filled].Fill(&parcel.Packets[filled], offered[filled].letters)
			size += packetSize(&parcel.Packets[filled])
		}
		parcel.Packets, audits = parcel.Packets[:filled], audits[:min(filled, len(audits))]
		for i := range audits {
			audits[i].check(&parcel.Packets[i])
		}
	}, func() {
		for i, a := range audits {
			segments[i].DropForged(parcel.Packets[i].Letters, a.falseLetters, a.falseHeader)
		}
		rd.busy = false
		if c.round != rd {
			return
		}
		if filled := len(parcel.Packets); filled < len(offered) {
			offered, rd.owed = offered[:filled], slices.Concat(offered[filled:], rd.owed)
		}
		for _, packet := range parcel.Packets {
			c.node.Counters.HandedOn += uint64(len(packet.Letters))
		}
		c.ask(rd, &parcel, func(answer wire.Frame) {
			for _, o := range c.stillOwed(rd, offered, held, answer) {
				rd.lacking = append(rd.lacking, o.segment)
			}
		})
		// Without a pause, reading and its garbage would take both cores of a small relay from live mail.
		rd.busy = true
		c.node.Host.After(timers.Breather, func() {
			rd.busy = false
			c.advance()
		})
	})
}

// An audit checks the signatures of a packet that a peer has refused. An owner takes an upload on
// its tag alone, so a sender can have it store a false signature. That letter could never be
// handed on, and the relay would never be settled.
type audit struct {
	sender       *card.Card
	falseHeader  bool
	falseLetters wire.Numbers
}

// check runs off the loop.
func (a *audit) check(packet *wire.Packet) {
	id := packet.Ack.Segment
	a.falseHeader = !proof.CheckHeader(id, &packet.Opening.Header, a.sender)
	for _, l := range packet.Letters {
		if !proof.CheckLetter(a.sender.Key, id, proof.ContentOf(id, &l), &l) {
			a.falseLetters |= wire.Only(l.Seq)
		}
	}
}
