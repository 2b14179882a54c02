// Package pouches moves a device's mail by courier or by stick, while it can't reach its home relays.
//
// As a member, a device packs all that is outstanding into a pouch (pack.go), keeps the keys to its replies (log.go), and
// hands it to any courier that it meets (give.go). It opens the replies that come back, and acts on them (unpack.go).
//
// As a courier, it keeps one pouch for each member (bags.go, serve.go), and gives them to their relays (post.go).
// A swap with a stick is a short turn at both (stick.go).
package pouches

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/fresh"
	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Parts are the other parts of the endpoint that a Service uses.
type Parts struct {
	Members *members.Set
	Outbox  *outbox.Outbox
	People  *people.Set
	Inbox   *inbox.Inbox
	Cards   *directory.Directory
	Shelf   *shelf.Shelf
	Index   *index.Index
	Links   *links.Set
	Fresh   *fresh.Monitor
	Ways    func() report.Ways
	Changed func()          // the device's status may have changed
	Dated   func(time.Time) // two relays' replies show that this time has come
	Signers func() []string // whose changes to teams wait for word of their keys
	Vouched func()          // two relays have said who holds a name
}

// A Service is all that a device does with pouches. It is a members.Part.
type Service struct {
	env *env.Env
	Parts

	log        *log
	bags       *bags
	post       *Post
	swap       *Swap      // or nil
	unstored   *packing   // of the last swap, until its caller says that the stick has it
	unstoredOn roster.Key // that stick

	peers      []*peer
	ways       []*inbox.Carrier // of the last replies, which keep their letters in the inbox's queues
	unpacked   int              // how often replies have been opened in this run
	nextSupply host.Alarm       // of the blobs in the last replies

	short      bool // of two home relays
	shortSince time.Duration
	next       host.Alarm
}

// A peer is a member's link. Either end of it may be the other's courier.
type peer struct {
	*members.Member
	pipe *pouch.Pipe
	giving
	serving
}

// New reads what the device carries, and what it has sent.
func New(env *env.Env, parts Parts) *Service {
	x := &Service{env: env, Parts: parts, log: loadLog(env), bags: loadBags(env)}
	x.post = &Post{Service: x}
	parts.Members.Use(x)
	parts.Inbox.Files().WhyAwaited = x.whyAwaited
	parts.Inbox.Files().ComesByPouch = func() bool { return len(x.log.stubs) > 0 }
	return x
}

func (x *Service) reliesOnPouches() bool { return len(x.log.stubs) > 0 && !x.Links.Connected() }

func (x *Service) whyAwaited(b wire.Blob) string {
	if x.reliesOnPouches() && b.Size > pouch.MaxBlob {
		return report.TooLargeToCarry
	}
	return ""
}

// Post is the machine for a courier's links to relays.
func (x *Service) Post() *Post { return x.post }

func (x *Service) isCourier() bool { return x.Members.Roles()&camp.Courier != 0 }

// SetCourier says whether the device carries the members' pouches. What it has stays, for a later run.
func (x *Service) SetCourier(on bool) {
	if on {
		x.Members.Offer(camp.Courier)
	} else {
		x.Members.Withdraw(camp.Courier)
	}
	x.Review()
}

// Review follows a change to the links, the roster or the camp. It costs nothing for a device outside a camp.
func (x *Service) Review() {
	if !x.Members.Code().IsZero() || x.swap != nil || len(x.bags.all)+len(x.log.stubs) > 0 {
		x.reviewIn(0)
	}
}

func (x *Service) reviewIn(wait time.Duration) {
	x.next.NoLater(x.env.Host, x.env.Now()+wait, x.review)
}

// review is where every wait in this package moves on.
func (x *Service) review() {
	if short := len(x.Inbox.Owners()) < 2; short != x.short {
		x.short, x.shortSince = short, x.env.Now()
	}
	if !x.short {
		x.log.rest()
		x.packAfresh()
	}
	x.log.forgetOld()
	x.bags.dropOld()
	if x.log.isDropped() {
		x.Outbox.TakeBackNotes(func(wire.ID) bool { return false })
	}
	if len(x.bags.all)+len(x.log.stubs) > 0 {
		x.reviewIn(time.Hour)
	}
	x.reviewGiving()
	x.post.review()
	if x.swap != nil {
		x.swap.review()
	}
	x.Changed()
}

// WentBack gives up all replies that are under way. They may be from before the lost store's last acks, and would
// then pass off its mail as new.
func (x *Service) WentBack() {
	x.log.forget(func(*stub) bool { return true })
	x.closeWays()
	x.packAfresh()
}

func (x *Service) packAfresh() {
	for _, p := range x.peers {
		p.packed = packed{}
	}
}

func (x *Service) closeWays() {
	for _, way := range x.ways {
		way.Close()
	}
	x.ways = nil
}

func (x *Service) peerOn(m *members.Member) *peer {
	return lists.Find(x.peers, func(p *peer) bool { return p.Member == m })
}

// Ready implements members.Part.
func (x *Service) Ready(m *members.Member) {
	if x.peerOn(m) == nil {
		p := &peer{Member: m}
		p.pipe, x.peers = pouch.NewPipe(p.sendPiece, x.env.Now), append(x.peers, p)
	}
	if m.Roles()&camp.Courier != 0 {
		x.Review()
	}
}

// Left implements members.Part.
func (x *Service) Left(m *members.Member) { x.peers = lists.Without(x.peers, x.peerOn(m)) }

// Received implements members.Part.
func (x *Service) Received(m *members.Member, frame wire.Frame) {
	const mostBacklog = 16 * pouch.MaxSize // only a peer that confirms nothing gets there
	f, isPiece := frame.(*wire.PouchPiece)
	if !isPiece {
		return
	}
	p := x.peerOn(m)
	if (!x.isCourier() && p.step == unasked) || p.pipe.Backlog() > mostBacklog {
		m.Close()
		return
	}
	packet, _ := p.pipe.Take(f)
	if packet != nil {
		x.fromCourier(p, packet)
	}
	if packet != nil && x.isCourier() {
		x.fromMember(p, packet)
	}
}

// Status describes both sides.
func (x *Service) Status() report.Pouches {
	status := report.Pouches{
		Courier: x.isCourier(), Carrying: len(x.bags.all), Bytes: x.bags.bytes, Unposted: x.post.unposted,
		GivenAt: x.log.givenAt, RepliedAt: x.log.repliedAt, Warning: x.log.warning(),
	}
	if status.Warning != "" && len(x.Inbox.Owners()) >= 2 {
		status.Warning = ""
	}
	if status.Warning == "" && !status.Courier && x.swap == nil && status.Unposted > 0 {
		status.Warning = "this device has members' mail that it has not posted, and is no longer a courier: make it one again, or their mail waits for another"
	}
	if status.Warning != "" || !x.reliesOnPouches() {
		return status
	}
	if from := x.Inbox.AwaitsBodyOver(pouch.MaxBlob); from != "" {
		status.Warning = "a long text from " + from + " comes by courier in parts, of up to 768 KiB a trip, and that sender's later mail waits for it"
	}
	return status
}
