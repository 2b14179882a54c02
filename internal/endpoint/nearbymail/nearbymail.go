// Package nearbymail passes mail straight between two devices: the members of a camp, or the ends of a passage through a
// cell that stands in (package standin).
//
// A sender gives a member its undelivered letters for that name, and takes the answers (send.go). The recipient puts them
// through its inbox like any others (receive.go), and fetches their files from the sender (files.go). Nobody passes on
// another's mail, and nothing here is stored: after any fault the next link starts again from the outbox.
package nearbymail

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Parts are the other parts of the endpoint that an Exchange uses.
type Parts struct {
	Members *members.Set
	Outbox  *outbox.Outbox
	Inbox   *inbox.Inbox
	Cards   *directory.Directory
	Shelf   *shelf.Shelf
	Links   *links.Set
	Changed func() // the device's status may have changed
}

// An Exchange is a members.Part.
type Exchange struct {
	env *env.Env
	Parts

	sessions map[Peer]*session
	// rations are by name, so that a new link does not renew one.
	rations *recent.Map[string, *rations]
}

// rations bound what one member costs. Whatever else it sends is cheap, and the host limits its share of the loop.
type rations struct{ frames, pages pace.Ration }

// A session is the mail on one link, in both directions.
type session struct {
	*Exchange
	member Peer
	name   string
	ration *rations
	sending
	receiving
	fetching
}

// New returns an Exchange that the Set uses.
func New(env *env.Env, parts Parts) *Exchange {
	x := &Exchange{env: env, Parts: parts, sessions: make(map[Peer]*session), rations: recent.New[string, *rations](1024)}
	parts.Members.Use(x)
	return x
}

// FollowCamp follows a start, or a new code.
func (x *Exchange) FollowCamp() {
	for _, name := range x.Outbox.Recipients() {
		x.Members.Seek(members.Target{Name: name}, !x.Members.Code().IsZero())
	}
}

// FollowMail follows any change to what waits for a name.
func (x *Exchange) FollowMail(name string) {
	if x.Members.Code().IsZero() {
		return
	}
	x.Members.Seek(members.Target{Name: name}, x.Outbox.HasMailFor(name))
	if s := x.sessions[neighbour{x.Members.Find(name), x.Members}]; s != nil {
		s.sendSoon()
	}
}

// StartAfresh ends the link to a name, so that both ends let go of all that it has carried unanswered.
func (x *Exchange) StartAfresh(name string) {
	if m := x.Members.Find(name); m != nil {
		m.Close()
	}
}

func (x *Exchange) sessionWith(m Peer) *session {
	s := x.sessions[m]
	if s == nil {
		s = &session{Exchange: x, member: m, name: m.Holder().Name}
		s.way = &inbox.Carrier{Reply: s.reply, Relayed: m.Relayed()}
		known, _ := x.rations.Get(s.name)
		s.ration = cmp.Or(known, new(rations))
		x.rations.Put(s.name, s.ration)
		x.sessions[m] = s
	}
	return s
}

// Serve follows a new link, or any change that may let its mail move.
func (x *Exchange) Serve(m Peer) {
	s := x.sessionWith(m)
	if len(s.line) > 0 {
		s.take()
	}
	s.sendSoon()
}

// Drop follows the end of a link.
func (x *Exchange) Drop(m Peer) {
	s := x.sessions[m]
	if s == nil {
		return
	}
	delete(x.sessions, m)
	s.way.Close()
	x.Inbox.Review(s.name)
	x.FollowMail(s.name)
}

// Take takes a link's frame if it is of mail, and ignores it otherwise.
func (x *Exchange) Take(m Peer, frame wire.Frame) {
	s := x.sessionWith(m)
	switch f := frame.(type) {
	case *wire.Deliver, *wire.Alarm, *wire.ClaimNotice, *wire.Shown:
		s.receive(frame)
	case *wire.Chunks:
		s.takeChunks(f)
	case *wire.Delivered:
		s.takeAnswer(&f.Answer)
	case *wire.Want:
		s.takeWant(f)
	case *wire.Postpone:
		s.takePostpone(f)
	case *wire.Fetch:
		s.serve(f)
	}
}

// AwaitsClocks reports whether mail for a member that is in reach waits only for the clocks.
func (x *Exchange) AwaitsClocks() bool {
	return slices.ContainsFunc(x.Members.All(), func(m *members.Member) bool { return x.Outbox.HasMailFor(m.Card.Name) && !m.MayCarry() })
}
