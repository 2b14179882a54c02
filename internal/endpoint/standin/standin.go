// Package standin keeps mail moving while a cell is down.
//
// Relays say which cells are (outages.go). A device whose own cell is down listens at two relays of the next cell in line for
// its name (listen.go). A device with mail for it calls it there, through its own relay (call.go). The two then have a
// passage (passage.go), on which package nearbymail runs as it does between the members of a camp. So mail is delivered but never
// saved, the sender keeps it until two owners count its acks, and a store that is new or went back waits for its owners.
//
// Every frame has a tag under a key that only the two devices share. A relay on the way can drop frames, and nothing more.
// Nothing here is stored.
package standin

import (
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/nearbymail"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Parts are the other parts of the endpoint that a Service uses.
type Parts struct {
	Links   *links.Set
	Cards   *directory.Directory
	Outbox  *outbox.Outbox
	Mail    *nearbymail.Exchange
	Changed func() // the device's status may have changed
}

// A Service does nothing until a relay says that some cell is down.
type Service struct {
	env *env.Env
	Parts
	pairs     *proof.Pairs // with other devices
	passages  map[passageKey]*passage
	opened    int // passages, so far
	reviewing host.Alarm

	outages
	listening
	calling
	sending
}

// A passageKey names a device's one passage to a name, or from it.
type passageKey struct {
	name   string
	called bool // this device is the recipient
}

// New returns a Service.
func New(env *env.Env, parts Parts) *Service {
	s := &Service{env: env, Parts: parts, passages: make(map[passageKey]*passage), listening: newListening()}
	s.callers = make(map[string]*caller)
	return s
}

// allPassages lists them in the order in which they opened.
func (s *Service) allPassages() []*passage {
	return slices.SortedFunc(maps.Values(s.passages), func(a, b *passage) int { return cmp.Compare(a.number, b.number) })
}

// pairWith returns nil for a key that is not sound.
func (s *Service) pairWith(p *party) *proof.Pair {
	if s.pairs == nil {
		s.pairs = proof.NewPairs(s.env.Identity.Key, 256)
	}
	return s.pairs.With(p.card.Key)
}

// Received takes a relay's frame if it is of an outage, and ignores it otherwise.
func (s *Service) Received(p *links.Path, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Outages:
		s.takeOutages(p, f)
	case *wire.Passing:
		use := links.Unchecked // the relay cannot check a tag, so it may not be to blame
		if s.takePassing(p, f) {
			use = links.Needed
		}
		p.Account(f, use)
	}
}

func (s *Service) takePassing(from *links.Path, f *wire.Passing) (wanted bool) {
	key := passageKey{f.Route.From, true}
	if f.Back {
		key = passageKey{f.Route.To, false}
	}
	p := s.passages[key]
	switch {
	case f.Kind == wire.Call && !f.Back:
		return s.takeCall(from, f)
	case f.Kind == wire.Accept && f.Back:
		return s.takeAccept(from, f)
	case p != nil && p.call == f.Call && p.path == from && (p.called || p.via == f.Via):
		return p.take(f)
	case f.Kind == wire.Data && !f.Back:
		return s.takeFirst(from, f)
	}
	return false
}

// Review follows a change to the links, to the roster, or to what the time allows.
func (s *Service) Review() {
	if len(s.words)+len(s.down)+len(s.standIns)+len(s.passages) > 0 || s.Homeless() {
		s.reviewing.NoLater(s.env.Host, s.env.Now(), s.review)
	}
}

func (s *Service) review() {
	listened := s.Listening()
	s.reviewOutages()
	s.reviewStandIns()
	if s.Listening() != listened {
		s.Changed()
	}
	for _, p := range s.allPassages() {
		if p.isBroken() {
			p.Close()
		} else if s.mayPass != s.Outbox.MayLeave() {
			s.Mail.Serve(p)
			p.sendSoon()
		}
	}
	s.mayPass = s.Outbox.MayLeave()
	s.reviewCallers()
}

// FollowCard ends the passages of a key that has lost its name.
func (s *Service) FollowCard(name string) {
	if name == s.env.Identity.Name {
		s.Review()
	}
	for _, called := range []bool{false, true} {
		if p := s.passages[passageKey{name, called}]; p != nil && p.isBroken() {
			p.Close()
		}
	}
}

// StartAfresh ends the passage to a name, so that both ends let go of all that it has carried unanswered.
func (s *Service) StartAfresh(name string) {
	if p := s.passages[passageKey{name, false}]; p != nil {
		p.Close()
	}
}

func (s *Service) newNonce() (nonce wire.PassageNonce) {
	s.env.Host.Random(nonce[:])
	return nonce
}

// window is the most that this device lets be on its way to it in one passage.
func (s *Service) window() int {
	if s.Links.Budget().ThinForMail() {
		return leastWindow
	}
	return wire.MaxWindow
}
