package pouches

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A courier calls each relay on a link of its own, which lasts only while there are pouches for it. So they hold up
// none of the courier's own mail, and end none of its sessions.

const (
	callsAtOnce = 24
	// postsAtOnce is for one relay, and a little under what that allows.
	postsAtOnce = 48
	postBacklog = 128 << 10
)

// An errand is the posting of one copy of a pouch. None of it is stored.
type errand struct {
	dueAt    time.Duration
	underWay bool
	refusals int  // in a row, for want of room
	tried    bool // its relay has answered, could not be reached, or has no seat
}

func (b *bag) startErrands(at time.Duration) {
	for i := range b.errands {
		b.errands[i] = errand{dueAt: at}
	}
}

// awaitsReplies reports whether more are about to come. A member needs them together, but one relay must not hold up the others'.
func (b *bag) awaitsReplies(now time.Duration) bool {
	return b.roundEnds != 0 && (len(b.replies.copies) < 2 || now < b.roundEnds)
}

func (b *bag) isBeingPosted() bool {
	return slices.ContainsFunc(b.errands[:], func(e errand) bool { return e.underWay })
}

// A Post gives the pouches that a device carries to their relays.
type Post struct {
	*Service
	calls    []*call
	unposted int           // the bags with an errand that has not been tried
	movedAt  time.Duration // when an errand last made progress
}

// A call is a link to one relay.
type call struct {
	relay   roster.Key
	link    host.Link
	pipe    *pouch.Pipe // nil until the link has opened
	posts   []job       // that await their replies
	heardAt time.Duration
	moved   int  // bytes, since they last counted as progress
	wanted  bool // at the last review
}

// A job names an errand, whose bag may since have been given another pouch.
type job struct {
	bag   *bag
	id    pouch.ID
	place int
}

// errand returns nil if the pouch is gone.
func (p job) errand() *errand {
	if p.bag.pouch.id != p.id || p.place >= len(p.bag.pouch.copies) {
		return nil
	}
	return &p.bag.errands[p.place]
}

// isOnDuty reports whether the device is one that posts, and is online.
func (x *Post) isOnDuty() bool {
	return (x.isCourier() || x.swap.posts()) && len(x.bags.all) > 0 && x.Links.Connected() && !x.Cards.Revoked()
}

// review starts the errands that are due. None starts until the device has looked for a newer roster, which may burn its relay.
func (x *Post) review() {
	now, onDuty := x.env.Now(), x.isOnDuty()
	mayPost := onDuty && x.Fresh.Vouched() && x.Fresh.Searched() && x.env.Keeper.Newest() == x.env.Keeper.Bundle()
	for _, c := range slices.Clone(x.calls) {
		c.wanted = len(c.posts) > 0
		if now > c.heardAt+timers.PostSilence {
			x.fail(c)
		}
	}
	x.unposted = 0
	for _, b := range x.bags.all {
		if !onDuty {
			b.notBefore = 0
		}
		x.reviewBag(b, onDuty, mayPost)
	}
	for _, c := range slices.Clone(x.calls) {
		if c.wanted {
			x.reviewIn(timers.PouchLook)
		} else {
			x.hangUp(c)
		}
	}
	x.tellMembers()
}

func (x *Post) reviewBag(b *bag, onDuty, mayPost bool) {
	untried, inRound := false, false
	for place, one := range b.pouch.copies {
		e := &b.errands[place]
		if _, _, seated := x.env.Roster().Find(one.relay); !seated {
			e.tried = e.tried || mayPost
		} else if mayPost && !e.underWay && x.env.Now() >= e.dueAt {
			x.start(job{b, b.pouch.id, place}, one)
			inRound = true
		}
		inRound = inRound || e.underWay || (onDuty && e.refusals > 0)
		if onDuty && !e.underWay && (!e.tried || e.dueAt > 0) {
			x.reviewIn(max(e.dueAt-x.env.Now(), timers.PouchLook))
		}
		untried = untried || !e.tried
	}
	if !inRound {
		b.untold = b.untold || (b.roundEnds != 0 && len(b.replies.copies) < 2) // its member may have been told to wait for them
		b.roundEnds = 0
	} else if b.roundEnds == 0 {
		b.roundEnds = x.env.Now() + timers.PostSilence
	}
	switch {
	case untried && (onDuty || b.postedAt.IsZero()):
		x.unposted++
	case !untried && b.postedAt.IsZero():
		b.postedAt, b.untold = x.env.Keeper.Now(), true
		x.bags.save(b)
	}
}

func (x *Post) callTo(relay roster.Key) *call {
	c := lists.Find(x.calls, func(c *call) bool { return c.relay == relay })
	if c == nil && len(x.calls) < callsAtOnce {
		cell, seat, _ := x.env.Roster().Find(relay)
		route := host.Route{Key: relay, Addresses: x.env.Roster().Cells[cell].Relays[seat].Addresses, Limit: timers.PostDial}
		c = &call{relay: relay, link: x.Links.Dialer().Dial(route), heardAt: x.env.Now()}
		x.calls = append(x.calls, c)
	}
	return c
}

func (x *Post) start(p job, one listed) {
	c := x.callTo(one.relay)
	if c == nil {
		return
	}
	c.wanted = true
	// Replies are told apart by their ids, which a member could copy from another's pouch.
	clashes := slices.ContainsFunc(c.posts, func(other job) bool { return other.id == p.id })
	if c.pipe == nil || len(c.posts) >= postsAtOnce || c.pipe.Backlog() > postBacklog || clashes {
		return
	}
	set := x.bags.read(p.bag, &p.bag.pouch, one)
	if len(set.Copies) == 0 {
		*p.errand() = errand{dueAt: x.env.Now() + timers.Repost, tried: true}
		return
	}
	p.errand().underWay, c.posts = true, append(c.posts, p)
	p.bag.notBefore = x.env.Now() + timers.NextPouch
	c.pipe.Send(&pouch.Packet{Kind: pouch.Carry, Set: set})
}

func (x *Post) hangUp(c *call) {
	c.link.Close()
	x.env.Keeper.Forget(c.link)
	x.calls = lists.Without(x.calls, c)
}

// fail ends a call, and puts off all that is due for its relay.
func (x *Post) fail(c *call) {
	x.hangUp(c)
	for _, b := range x.bags.all {
		for place, one := range b.pouch.copies {
			if e := &b.errands[place]; one.relay == c.relay && e.dueAt <= x.env.Now() {
				*e = errand{dueAt: x.env.Now() + timers.PostFailed, tried: true}
			}
		}
	}
	x.Review()
}

// FollowRoster hangs up on the relays that a new roster has burned.
func (x *Post) FollowRoster() {
	for _, c := range slices.Clone(x.calls) {
		if _, _, seated := x.env.Roster().Find(c.relay); !seated {
			x.fail(c)
		}
	}
}

func (x *Post) callOn(link host.Link) *call {
	return lists.Find(x.calls, func(c *call) bool { return c.link == link })
}

// Has reports whether a link is one of the Post's.
func (x *Post) Has(link host.Link) bool { return x.callOn(link) != nil }

// Opened implements host.Machine, for the links that it Has.
func (x *Post) Opened(link host.Link) {
	c := x.callOn(link)
	x.env.Keeper.Greet(link)
	link.Allow(host.Device)
	link.Send(&wire.Courier{Card: x.Cards.Own().Bytes()})
	c.pipe, c.heardAt = pouch.NewPipe(link.Send, x.env.Now), x.env.Now()
	x.Review()
}

// Closed implements host.Machine.
func (x *Post) Closed(link host.Link, _ error) { x.fail(x.callOn(link)) }

// Received implements host.Machine. A relay that says anything out of turn loses the link, so it can't fill it.
func (x *Post) Received(link host.Link, frame wire.Frame) {
	c := x.callOn(link)
	f, isPiece := frame.(*wire.PouchPiece)
	if !isPiece {
		x.fail(c)
		return
	}
	hadRoom := c.pipe.Backlog() <= postBacklog
	packet, useful := c.pipe.Take(f)
	if !useful || (packet != nil && !x.takeAnswer(c, packet)) {
		x.fail(c)
		return
	}
	c.heardAt = x.env.Now()
	x.noteBytes(c, len(f.Data)+f.Confirmed)
	if packet != nil || (!hadRoom && c.pipe.Backlog() <= postBacklog) {
		x.Review()
	}
}

// noteBytes counts a steady flow as progress, since a full pouch takes a thin link many minutes. It does so only for a pouch
// that lacks its replies, or one slow relay could keep a swap from ending.
func (x *Post) noteBytes(c *call, bytes int) {
	const stride = 16 << 10
	if c.moved += bytes; c.moved < stride {
		return
	}
	c.moved = 0
	if slices.ContainsFunc(c.posts, func(p job) bool {
		return p.errand() != nil && p.errand().refusals == 0 && p.bag.lacksReplies(x.env.Roster())
	}) {
		x.movedAt = x.env.Now()
	}
}

// takeAnswer reports whether the packet was awaited.
func (x *Post) takeAnswer(c *call, packet *pouch.Packet) bool {
	at := slices.IndexFunc(c.posts, func(p job) bool { return p.id == packet.ID })
	if at < 0 || slices.ContainsFunc(packet.Copies, func(one pouch.Copy) bool { return one.Relay != c.relay }) {
		return false
	}
	b, e := c.posts[at].bag, c.posts[at].errand()
	c.posts = slices.Delete(c.posts, at, at+1)
	// Replies to a pouch that has been replaced are kept too, or a member who never stops writing would get none.
	if len(packet.Copies) > 0 && x.bags.bySlot[b.slot] == b && (e != nil || b.replies.id != b.pouch.id) {
		x.bags.addReplies(b, packet.Set, x.env.Keeper.Now())
	}
	switch {
	case e == nil:
	case packet.Kind == pouch.NoRoom:
		e.dueAt, e.underWay = x.env.Now()+pace.Backoff(timers.PostBusy, e.refusals, timers.Repost), false
		e.refusals++
	default:
		*e, x.movedAt = errand{dueAt: x.env.Now() + timers.Repost, tried: true}, x.env.Now()
	}
	return true
}

// isStalled reports whether a swap should stop waiting: no relay has replied for a while, and no long packet is under way.
// A relay could draw one out for ever, so that wait has an end too.
func (x *Post) isStalled(since time.Duration) bool {
	patience := timers.SwapPatience
	if slices.ContainsFunc(x.calls, func(c *call) bool { return c.pipe != nil && c.pipe.Backlog()+c.pipe.Buffered() > 0 }) {
		patience = timers.Repost
	}
	return x.env.Now() > max(since, x.movedAt)+patience
}
