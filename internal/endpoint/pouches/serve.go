package pouches

import (
	"crypto/hmac"
	"crypto/sha256"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/roster"
)

// serving is the courier's side of a member's link.
type serving struct {
	collects bool // the member has asked for its replies, so it is sent any that come later too
	slot     pouch.Slot
	pouches  pace.Ration
}

// slotOf can be worked out only with this device's key, so a stick does not show whose pouches it has.
func (x *Service) slotOf(member roster.Key) pouch.Slot {
	mac := hmac.New(sha256.New, x.env.Identity.Key.Seed())
	mac.Write(append([]byte("driftwood/3 pouch slot\x00"), member[:]...))
	return pouch.Slot(mac.Sum(nil))
}

func (x *Service) fromMember(p *peer, packet *pouch.Packet) {
	switch b := x.bags.bySlot[p.slot]; {
	case packet.Kind == pouch.Collect && !p.collects:
		p.collects, p.slot = true, x.slotOf(p.Card.Key)
		x.sendReplies(p)
	case !p.collects:
	case packet.Kind == pouch.Carry:
		x.carry(p, packet.Set)
	case packet.Kind == pouch.Taken && b != nil && b.replies.id == packet.ID && len(b.replies.copies) >= 2 && !b.untold:
		x.bags.empty(b, &b.replies)
		x.bags.save(b)
		x.Review()
	}
}

func (x *Service) carry(p *peer, set pouch.Set) {
	const gap, burst = time.Second / 2, 8 // a member that is faster only wears out the courier's disk
	answer := &pouch.Packet{Kind: pouch.Kept, Set: pouch.Set{ID: set.ID}}
	if !p.pouches.Take(x.env.Now(), gap, burst) || x.bags.keep(p.slot, set, fromMember) == nil {
		answer.Kind = pouch.NoRoom
		p.pipe.Send(answer)
		return
	}
	x.Review()
	x.env.Store.Sync(func() { p.pipe.Send(answer) })
}

func (x *Service) sendReplies(p *peer) {
	packet := &pouch.Packet{Kind: pouch.Replies}
	if b := x.bags.bySlot[p.slot]; b != nil {
		packet.Set, b.untold = x.bags.read(b, &b.replies, b.replies.copies...), false
		if b.postedAt.IsZero() || b.awaitsReplies(x.env.Now()) {
			packet.Unposted = b.pouch.id
		}
	}
	p.pipe.Send(packet)
}

// tellMembers sends those who are in reach the replies that have come, and reports whether there were any.
func (x *Service) tellMembers() (told bool) {
	for _, p := range x.peers {
		if b := x.bags.bySlot[p.slot]; p.collects && b != nil && b.untold && !b.awaitsReplies(x.env.Now()) && p.pipe.Backlog() == 0 {
			x.sendReplies(p)
			told = true
		}
	}
	return told
}
