package inbox

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// With no relay in reach every owner is away, and a letter waits only for the one that it names. But a store that is new or
// has gone back does not know all that its name has taken. An owner pushes no letter that it has seen answered, and a
// neighbour or a day-old pouch gives no such assurance. So a carried letter that may be a repeat waits for two owners' replies.

// A Carrier is a Way that is no link to a relay: a neighbour, or an owner's reply to a pouch.
type Carrier struct {
	From  roster.Key         // the owner, or zero for a neighbour
	Reply func(wire.Frame)   // takes what the inbox says; it must not call the inbox
	Lacks []wire.Blob        // the texts that the owner was asked for, and does not have
	Holds map[wire.Blob]bool // the blobs that the owner has whole, though its reply may not have brought them
	// Relayed says that relays have passed on what it brings, and so have checked its sender's key.
	Relayed bool

	closed bool
}

// Close lets go of the letters that only this way has brought.
func (c *Carrier) Close() { c.closed = true }

// Closed implements Way.
func (c *Carrier) Closed() bool { return c.closed }

// Send implements Way.
func (c *Carrier) Send(f wire.Frame) {
	if !c.closed {
		c.Reply(f)
	}
}

// Owner implements Way.
func (c *Carrier) Owner() (roster.Key, bool) { return c.From, c.From != roster.Key{} }

// Account implements Way. Whoever makes a Carrier bounds what it brings.
func (c *Carrier) Account(wire.Frame, links.Use) {}

func isLink(way Way) bool {
	_, carried := way.(*Carrier)
	return !carried
}

func (h *held) wasCarried() bool {
	return slices.ContainsFunc(h.ways, func(c carrier) bool { return !isLink(c.Way) })
}

func (h *held) wasOnlyCarried() bool {
	return !slices.ContainsFunc(h.ways, func(c carrier) bool { return isLink(c.Way) })
}

// cameOnlyNearby reports whether no owner has had a part in bringing a letter, so that its sender's key may have ended unseen.
func (h *held) cameOnlyNearby() bool {
	return !slices.ContainsFunc(h.ways, func(c carrier) bool {
		_, isOwner := c.Owner()
		return isOwner || isLink(c.Way)
	})
}

// wasPassed reports whether a stand-in has brought a letter.
func (h *held) wasPassed() bool {
	return slices.ContainsFunc(h.ways, func(c carrier) bool { return !isLink(c.Way) && c.Way.(*Carrier).Relayed })
}

// noteWay marks nearby mail with the last time that two relays confirmed its sender's card.
func (in *Inbox) noteWay(h *held) {
	if h.cameOnlyNearby() && !h.wasPassed() {
		h.message.Nearby, h.message.ConfirmedMs = true, in.cards.Confirmed(h.from).UnixMilli()
	}
}

// needsOwners reports whether a letter must wait for two owners' replies, however long that takes.
func (in *Inbox) needsOwners(h *held) bool {
	if !h.wasOnlyCarried() || in.countReplies(h) >= 2 {
		return false
	}
	return h.followsUnknown || h.isLegacy || (in.history.mayRepeat(h.letter) && !in.history.canTellIsNew(h))
}

// canTellIsNew spares a wary device a month without nearby mail, for in a camp every sender that has rebooted marks its letters
// again. A sender asks the owners itself before it seals old mail for a new phone. And no other store has had a message that
// was written after the owners greeted this one. Only the second holds after a sender's break. Such a sender may have
// lost the time of writing, so the time in the label, which no sealing can change, must agree. Nor does the first hold for a letter
// that a stand-in brings, since a sender outside a camp asks about only the start of its backlog.
func (h *History) canTellIsNew(one *held) bool {
	return h.wariness == dated && !h.Copied() && ((h.rollbacks == 0 && !one.letter.Break && !one.wasPassed()) || h.wasWrittenSince(one))
}

func (h *History) wasWrittenSince(one *held) bool {
	l := one.letter
	since := h.wariness == dated && l.Written() >= h.waryBefore && l.Date <= h.in.now().Add(timers.DateMargin)
	return since && (!l.Break || one.message.SentMs >= h.waryBefore.Time().UnixMilli())
}

// standsInUntil is the date up to which a letter's wait after a break serves its stretch. One from nearby that no
// owner has answered serves all of it, or in a camp each message of a restored phone would wait for a minute.
func (in *Inbox) standsInUntil(h *held) wire.Date {
	latest, _ := in.unbroken.Get(stretchOf(h.letter))
	if h.cameOnlyNearby() && (latest.until == wire.MaxDate || (h.overruled && in.countReplies(h) == 0)) {
		return wire.MaxDate
	}
	return h.ref.Date
}

func (q *queue) awaitsOwners() bool {
	return slices.ContainsFunc(q.letters, func(h *held) bool { return h.state == awaitsOwners })
}

// AwaitsOwners reports whether any carried letter waits so.
func (in *Inbox) AwaitsOwners() bool {
	for _, q := range in.queues {
		if q.awaitsOwners() {
			return true
		}
	}
	return false
}

// breakBits of a carried question's number count the device's breaks. A reply from before the last one says nothing of
// what the lost store has taken since.
const breakBits = 1<<16 - 1

// Questions lists what a pouch should ask of the device's owners.
func (in *Inbox) Questions() (asks []*wire.Ask) {
	for _, q := range in.sortedQueues() {
		if !q.awaitsOwners() {
			continue
		}
		// Each further question would cost a trip, so they all go at once.
		covered := make(map[*held]int)
		for range q.letters {
			next := in.nextQuestion(q, roster.Key{}, covered)
			if next == nil {
				break
			}
			maps.Copy(covered, next.covers)
			next.frame.Question = next.frame.Question&^breakBits | in.history.breaks&breakBits
			asks = append(asks, next.frame)
		}
	}
	return asks
}

// A carriedReply is kept for a while, since the letters that it is about may have to be brought again.
type carriedReply struct {
	ask   *wire.Ask
	reply *wire.Reply
}

// carriedReplies are the latest that name an id. A question may end in the middle of a letter's ids, so one is not enough.
type carriedReplies = [3]carriedReply

type carriedReplyKey struct {
	from  string
	id    wire.ID
	owner roster.Key
}

// TakeCarriedReply takes an owner's reply to one of the Questions, which may be of an earlier run.
func (in *Inbox) TakeCarriedReply(way *Carrier, ask *wire.Ask, f *wire.Reply) {
	if f.IsForSender() {
		return
	}
	in.takeReply(way, f)
	for _, id := range ask.IDs {
		key := carriedReplyKey{ask.From, id, way.From}
		kept, _ := in.carriedReplies.Get(key)
		in.carriedReplies.Put(key, [...]carriedReply{{ask, f}, kept[0], kept[1]})
	}
	in.Review(ask.From)
}

// useCarriedReplies gives a queue's letters the replies that have been carried for them.
func (in *Inbox) useCarriedReplies(q *queue) {
	if in.carriedReplies.Len() == 0 {
		return
	}
	for _, h := range q.letters {
		for _, owner := range in.env.Home().Relays {
			latest, _ := in.carriedReplies.Get(carriedReplyKey{q.name, h.ref.ID, owner.Key})
			for _, kept := range latest {
				if kept.covers(h, in.history.breaks) && !h.hasReplyFrom(owner.Key) {
					in.noteReply(q, owner.Key, &question{frame: kept.ask, covers: map[*held]int{h: len(h.ids)}}, kept.about(h, owner.Key))
				}
			}
		}
	}
}

// about leaves out the list of earlier mail if the owner has itself carried the letter, for it has then brought all of that too.
// The list is short, so in a backlog it would be full of letters that are here, and call for another question.
func (r carriedReply) about(h *held, owner roster.Key) *wire.Reply {
	reply := *r.reply
	if slices.ContainsFunc(h.ways, func(c carrier) bool { from, _ := c.Owner(); return from == owner && !isLink(c.Way) }) {
		reply.Earlier = nil
	}
	return &reply
}

func (r carriedReply) covers(h *held, breaks uint64) bool {
	unasked := func(id wire.ID) bool { return !slices.Contains(r.ask.IDs, id) }
	return r.ask != nil && r.ask.Question&breakBits == breaks&breakBits && !slices.ContainsFunc(h.ids, unasked)
}

// noteCarrier remembers the carriers that a name's claims are to be answered to.
func (f *Files) noteCarrier(from string, way Way) {
	if isLink(way) {
		return
	}
	ways, _ := f.carriers.Get(from)
	f.carriers.Put(from, append(slices.DeleteFunc(ways, func(old Way) bool { return old == way || old.Closed() }), way))
}
