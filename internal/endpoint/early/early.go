// Package early gets a device's first letters to their owners while its first link is still being made (rule 29).
//
// A letter that has left can no longer be cancelled, and another copy of the store may have cancelled it already. So none leaves
// blindly. The device greets its home relays by datagram, and the letters follow only if two answer that all is clear, since one may lie.
package early

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// mostLetters go in datagrams, or on a narrow link one.
	mostLetters = 2
	// afterDials lets the dials' packets go first, which the host sends from other goroutines.
	afterDials = 5 * time.Millisecond
	// patience is how long after a start new mail goes this way.
	patience = 15 * time.Second
)

// Parts are the other parts of the endpoint that a Sender uses.
type Parts struct {
	Links    *links.Set
	Outbox   *outbox.Outbox
	Greeting func(owner roster.Key) *wire.Greeting
	// Allowed reports whether the device's time, its past and its ways let it send a letter in a datagram.
	Allowed func() bool
}

// A Sender greets at most once for each start or change of network, and only if it has mail.
type Sender struct {
	env *env.Env
	Parts
	until time.Duration // zero once it has greeted
	asked []host.Timer
	due   host.Alarm
}

// New returns a Sender that does nothing until it begins.
func New(env *env.Env, parts Parts) *Sender { return &Sender{env: env, Parts: parts} }

// Begin follows the first dials of a run, or on a new network.
func (s *Sender) Begin() {
	s.stop()
	s.until = s.env.Now() + patience
	for _, name := range s.Outbox.Recipients() {
		s.FollowMail(name)
	}
}

// FollowMail follows any change to what waits for a name.
func (s *Sender) FollowMail(name string) {
	if s.env.Now() < s.until && !s.Links.Connected() && s.Outbox.HasEarlyLetter(name) {
		s.until = 0
		s.env.After(&s.due, afterDials, s.greet)
	}
}

func (s *Sender) stop() {
	s.due.Stop()
	for _, asked := range s.asked {
		asked.Stop()
	}
	s.asked = nil
}

// mayUse reports whether a relay is still an owner (P3), and a datagram to it would still gain time.
func (s *Sender) mayUse(relay roster.Relay) bool {
	isOwner := slices.ContainsFunc(s.env.Home().Relays[:], func(r roster.Relay) bool { return r.Key == relay.Key })
	return isOwner && !s.Links.Connected() && s.Allowed()
}

func (s *Sender) greet() {
	if s.Links.Connected() || !s.Allowed() {
		return
	}
	owners, askedAt := s.env.Home().Relays, s.env.Now()
	var cleared []roster.Key
	first := s.env.Chance.IntN(len(owners))
	for i := range owners {
		relay := owners[(first+i)%len(owners)]
		g := s.Greeting(relay.Key)
		greeting := &probe.Early{Name: s.env.Identity.Name, Version: s.env.Roster().Version, Serial: g.Serial, Leaps: g.Leaps}
		asked := s.send(relay, greeting, func(answer probe.EarlyAnswer) {
			if !answer.Clear || slices.Contains(cleared, relay.Key) {
				return
			}
			if cleared = append(cleared, relay.Key); len(cleared) == 2 {
				s.stop()
				s.sendLetters(relay, askedAt, answer.Now)
			}
		})
		if asked != nil {
			s.asked = append(s.asked, asked)
		}
	}
}

// sendLetters follows the second owner's answer, which bore that owner's time.
func (s *Sender) sendLetters(relay roster.Relay, askedAt time.Duration, greeted wire.Date) {
	mayGo := func() bool { return s.Outbox.StillClear(askedAt) && s.mayUse(relay) }
	if !mayGo() {
		return
	}
	most := 1
	if !s.Links.Narrow() { // on which mail that left with Hello would hold up the mail that waits for the device
		most = mostLetters
		s.Outbox.TakeClearance(askedAt)
	}
	s.Outbox.SendEarly(most, func(f *wire.Upload) bool {
		if !mayGo() {
			return false
		}
		sent := s.send(relay, &probe.Early{Upload: f, Greeted: greeted}, func(probe.EarlyAnswer) {})
		if sent != nil {
			s.env.Host.After(patience, sent.Stop)
		}
		return sent != nil
	})
}

// send returns nil if nothing has left.
func (s *Sender) send(to roster.Relay, e *probe.Early, answered func(probe.EarlyAnswer)) host.Timer {
	pair := s.env.Pairs.With(to.Key)
	if pair == nil {
		return nil
	}
	e.Tag = pair.EarlyTag(e.Tagged())
	datagram, read := e.Seal(to.Key, s.env.Host.Random)
	if datagram == nil {
		return nil
	}
	s.Links.Budget().Owe(len(datagram))
	return s.Links.Dialer().Probe(probe.Address(to, 0), datagram, func(sealed []byte) {
		if answer, ok := read(sealed); ok {
			answered(answer)
		}
	})
}
