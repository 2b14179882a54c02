// Package members keeps a device's links to the other members of its camp.
//
// Discovery says where members are, and a part of the endpoint says whom it seeks. The Set dials the adverts that match
// (dial.go). Both ends prove the camp's code and then their cards (link.go), and compare their clocks (clocks.go). After that
// the link is the parts', for any frames. It closes by itself once neither end seeks the other.
//
// The code hides names, and gives no authority: a member is whoever its card says.
package members

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Part is a part of the endpoint that speaks to members.
type Part interface {
	// Ready follows a member that has proved its card and said the time. It is called again whenever MayCarry may have changed.
	Ready(*Member)
	// Received takes any frame of a member that is ready, and ignores those of other parts.
	Received(*Member, wire.Frame)
	// Left follows the end of such a member's link, whoever closed it. It is never called from within Close.
	Left(*Member)
}

// Hooks connect a Set to the rest of the endpoint.
type Hooks struct {
	Adopt   func(host.Link) // a caller has proved the code, and is no longer a mere neighbour
	Changed func()          // the device's status may have changed
}

// mostLinks is as many as discovery keeps adverts. The link that has been quiet for longest makes way.
const mostLinks = 512

// A Set is a device's camp. With no code it does nothing at all.
type Set struct {
	env    *env.Env
	cards  *directory.Directory
	relays *links.Set
	hooks  Hooks
	parts  []Part

	code  camp.Code
	roles camp.Roles

	links  []*Member // in any stage, the oldest first
	byLink map[host.Link]*Member
	dialler
	witnesses []reading
	vettings  *recent.Map[string, *vetting]
}

var codeKey = []byte{rows.CampTable}

// New reads the camp's code, if the device is in one.
func New(env *env.Env, cards *directory.Directory, relays *links.Set, hooks Hooks) *Set {
	s := &Set{env: env, cards: cards, relays: relays, hooks: hooks, byLink: make(map[host.Link]*Member)}
	s.sought, s.vettings = make(map[Target]*search), recent.New[string, *vetting](2*mostLinks)
	copy(s.code[:], env.Store.Get(codeKey))
	return s
}

// Use adds a part, before any link opens.
func (s *Set) Use(p Part) { s.parts = append(s.parts, p) }

// Offer adds to the roles that the device advertises.
func (s *Set) Offer(role camp.Roles) { s.setRoles(s.roles | role) }

// Withdraw takes one away.
func (s *Set) Withdraw(role camp.Roles) { s.setRoles(s.roles &^ role) }

// setRoles tells the program, which advertises them. A part may call it before the endpoint is whole.
func (s *Set) setRoles(roles camp.Roles) {
	if roles != s.roles {
		s.roles = roles
		s.env.Host.After(0, func() { s.env.Notify(report.Event{Kind: report.StatusChanged}) })
	}
}

// Roles are those that the device should advertise.
func (s *Set) Roles() camp.Roles { return s.roles }

// Code is zero for a device in no camp.
func (s *Set) Code() camp.Code { return s.code }

// SetCode joins a camp, or with zero leaves it. The links of the last camp close at once, so that a new code shuts a thief out.
// A Sync must follow.
func (s *Set) SetCode(code camp.Code) {
	if code == s.code {
		return
	}
	s.SetAdverts(nil)
	s.CloseAll()
	s.code, s.witnesses = code, nil
	if code.IsZero() {
		s.env.Store.Delete(codeKey)
	} else {
		s.env.Store.Put(codeKey, code[:])
	}
}

// CloseAll ends every link. Those that are sought are dialled again.
func (s *Set) CloseAll() {
	for _, m := range slices.Clone(s.links) {
		m.Close()
	}
}

// All lists the members that are ready, the oldest link first. A name has two while both ends have dialled.
func (s *Set) All() (found []*Member) {
	for _, m := range s.links {
		if m.stage == ready {
			found = append(found, m)
		}
	}
	return found
}

// Find returns the newest link to a name, or nil.
func (s *Set) Find(name string) *Member {
	for _, m := range slices.Backward(s.links) {
		if m.stage == ready && m.Card.Name == name {
			return m
		}
	}
	return nil
}

// Status describes the camp, as far as the Set knows it.
func (s *Set) Status() report.Camp {
	names := make(map[string]bool)
	for _, m := range s.All() {
		names[m.Card.Name] = true
	}
	heard := make(map[camp.Mark]bool) // a device may have several addresses
	for _, p := range s.spots {
		heard[p.mark] = true
	}
	return report.Camp{Joined: !s.code.IsZero(), Members: len(heard), Linked: len(names)}
}

// FollowCard shuts out a member whose key has lost its name, or all of them if this device's has.
func (s *Set) FollowCard(name string) {
	if s.cards.Revoked() {
		s.CloseAll()
	}
	for _, m := range slices.Clone(s.links) {
		if m.Card != nil && m.Card.Name == name {
			m.judgeCard()
		}
	}
}

// FollowRoster judges every card again, and asks the time again, which a roster can move.
func (s *Set) FollowRoster() {
	for _, m := range slices.Clone(s.links) {
		if m.Card != nil {
			m.judgeCard()
		}
	}
	s.tendSoon()
}

// Opened reports whether a link is one that the Set has dialled.
func (s *Set) Opened(link host.Link) bool {
	m := s.byLink[link]
	if m != nil {
		m.opened()
	}
	return m != nil
}

// Closed reports whether a link was a member's.
func (s *Set) Closed(link host.Link) bool {
	m := s.byLink[link]
	if m != nil {
		m.Close()
	}
	return m != nil
}

// Received takes any frame but a roster's from a link that is not to a relay. A caller without the code gets no answer,
// so it cannot even tell that the device is in a camp.
func (s *Set) Received(link host.Link, frame wire.Frame) {
	if m := s.byLink[link]; m != nil {
		m.received(frame)
		return
	}
	f, introduces := frame.(*wire.Introduction)
	if !introduces || s.cards.Revoked() || !s.code.Proves(f.Proof, camp.Dialler, link.Binding()) {
		return
	}
	s.hooks.Adopt(link)
	m := s.add(link, camp.Listener)
	m.introduce()
	m.enter(awaitsCard)
}

func (s *Set) add(link host.Link, side camp.Side) *Member {
	if len(s.links) >= mostLinks {
		slices.MinFunc(s.links, func(a, b *Member) int {
			return cmp.Or(cmp.Compare(a.worth(), b.worth()), cmp.Compare(a.heardAt, b.heardAt))
		}).Close()
	}
	m := &Member{set: s, link: link, side: side, heardAt: s.env.Now()}
	s.links, s.byLink[link] = append(s.links, m), m
	return m
}
