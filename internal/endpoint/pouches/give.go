package pouches

import (
	"crypto/sha256"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A step is how far a member has come with one courier.
type step uint8

const (
	unasked    step = iota
	collecting      // it has asked for its replies
	watching        // for news to pack
	sealing
	handing // until the courier says that it has the pouch
)

// giving is the member's side of a link to a courier.
type giving struct {
	step      step
	replies   []*pouch.Packet // the first is being opened
	pending   *packing        // while handing
	packed    packed
	notBefore time.Duration
	refusals  int // in a row, for want of room
}

// packed describes the last pouch that was made for a courier.
type packed struct {
	edition edition
	gist    [sha256.Size]byte
	at      time.Duration
}

// An edition is cheap to work out, and changes whenever a pouch may have to.
type edition struct {
	roster, sent          uint64
	undelivered, unpacked int
	answers               wire.Serial
	mayCarry, asks, held  bool
}

func (x *Service) edition(p *peer) edition {
	_, undelivered := x.Outbox.Waiting()
	return edition{
		roster: x.env.Keeper.Bundle().Rank(), sent: x.Outbox.Last(), undelivered: undelivered, unpacked: x.unpacked,
		answers: x.Inbox.History().Greeting(roster.Key{}).Serial, mayCarry: p.MayCarry(), asks: x.Inbox.AwaitsOwners(), held: x.awaitsMarks(),
	}
}

// awaitsMarks reports whether the outbox holds mail back for a little, since it may have been cancelled.
func (x *Service) awaitsMarks() bool {
	return slices.ContainsFunc(x.Outbox.Recipients(), x.Outbox.AwaitsMarks)
}

func (x *Service) reviewGiving() {
	wait := x.shortSince + timers.BeforePouches - x.env.Now()
	x.Members.Seek(members.Target{Role: camp.Courier}, x.short && wait <= 0)
	if !x.short {
		return
	}
	if wait > 0 {
		x.reviewIn(wait)
		return
	}
	if left, _ := x.log.untilOverdue(); left > 0 {
		x.reviewIn(left)
	}
	for _, p := range x.peers {
		if p.Roles()&camp.Courier == 0 || p.Closed() {
			continue
		}
		x.reviewIn(timers.PouchLook)
		switch {
		case p.step == unasked:
			p.step = collecting
			p.pipe.Send(&pouch.Packet{Kind: pouch.Collect})
		case p.step == watching && len(p.replies) == 0 && x.env.Now() >= p.notBefore:
			x.packNews(p)
		}
	}
}

// packNews makes a new pouch, if it would differ from the one that the courier has.
func (x *Service) packNews(p *peer) {
	if x.env.Now() > p.packed.at+timers.PouchRenewal {
		p.packed = packed{}
	}
	current := x.edition(p)
	if current == p.packed.edition {
		return
	}
	p.step, p.packed.edition = sealing, current
	x.gather(p.MayCarry, func(next *packing) {
		gist := next.gist()
		if gist == p.packed.gist || p.Closed() {
			x.watch(p, 0)
			return
		}
		p.packed.gist, p.packed.at = gist, x.env.Now()
		next.seal(p.MayCarry, func(err error) {
			if err != nil {
				x.env.Log.Debug("a pouch was not made", "error", err)
				p.packed = packed{}
				x.watch(p, timers.PouchLook)
				return
			}
			p.step, p.pending = handing, next
			p.pipe.Send(&pouch.Packet{Kind: pouch.Carry, Set: next.set})
		})
	})
}

// sendPiece ends the link if the roster expires while letters are being handed over. No relay can open a part of a pouch.
func (p *peer) sendPiece(f wire.Frame) {
	if p.step == handing && p.pending.hasMail() && !p.MayCarry() {
		p.Close()
	}
	p.Send(f)
}

// watch also slows down as pouches go without replies, since each repeats all that the last had.
func (x *Service) watch(p *peer, pause time.Duration) {
	pause = max(pause, min(time.Duration(len(x.log.stubs))*timers.PouchLook/8, timers.SlowestPacking))
	p.step, p.pending, p.notBefore = watching, nil, x.env.Now()+pause
}

func (x *Service) fromCourier(p *peer, packet *pouch.Packet) {
	awaited := p.step == handing && packet.ID == p.pending.set.ID
	switch {
	case packet.Kind == pouch.Kept && awaited:
		p.pending.noteGiven(p.Card.Key)
		p.refusals = 0
		x.watch(p, 0)
	case packet.Kind == pouch.NoRoom && awaited:
		x.log.noteTrouble(courierFull)
		p.packed = packed{}
		x.watch(p, pace.Backoff(timers.PostBusy, p.refusals, timers.Repost)) // the courier may be making room
		p.refusals++
	case packet.Kind == pouch.Replies && len(p.replies) > 0:
		p.replies = append(p.replies[:1], packet)
	case packet.Kind == pouch.Replies && p.step != unasked:
		x.takeReplies(p, packet)
	default:
		return
	}
	x.Review()
}

// takeReplies warns if the courier has no good replies to the pouch that it took, and no longer means to post it.
func (x *Service) takeReplies(p *peer, packet *pouch.Packet) {
	x.checkIDs(packet.Unposted, packet.ID)
	owed, held := x.log.lastWith(p.Card.Key), x.log.find(packet.Unposted)
	p.replies = []*pouch.Packet{packet}
	x.unpack(packet.Set, func(int) {
		if x.log.awaits(owed) && (held == nil || held.number < owed.number) {
			x.log.noteTrouble(tooFewReplies)
		}
		if len(packet.Copies) > 0 {
			p.pipe.Send(&pouch.Packet{Kind: pouch.Taken, Set: pouch.Set{ID: packet.ID}})
		}
		p.replies, p.notBefore = p.replies[1:], 0
		if p.step == collecting {
			p.step = watching
		}
		if len(p.replies) > 0 {
			x.takeReplies(p, p.replies[0])
		}
		x.Review()
	})
}
