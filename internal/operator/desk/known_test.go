package desk_test

import (
	"context"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// isolate cuts an owner from its cellmates, and returns a line that does not reach it either.
func (s *scene) isolate(apart *sim.Relay) func(*sim.Job) {
	s.Sever(apart, s.home()[1], s.home()[2])
	return func(j *sim.Job) { j.Reaches = func(r *sim.Relay) bool { return r != apart } }
}

// rejecting is a firewall that refuses what it does not let through.
type rejecting struct{ *sim.Job }

func (r rejecting) Visit(ctx context.Context, b *roster.Bundle, relays []roster.Relay, talk func(int, desk.Ask) error) []error {
	errs := r.Job.Visit(ctx, b, relays, talk)
	for i := range errs {
		if errs[i] != nil {
			errs[i] = syscall.ECONNREFUSED
		}
	}
	return errs
}

func TestKnownRevokeFailsForAnOwnerBehindAFirewallThatRejects(t *testing.T) {
	known.Bug(t, "A rejecting firewall looks like a stopped relay", "is served: true")
	s := newScene(t, 1)
	line := s.isolate(s.home()[0])
	if s.revoke(s.here, func(j *sim.Job) {
		line(j)
		j.Desk = desk.New(j, s.here.Key, rejecting{j})
	}, false) == nil {
		s.wantServed(s.first, false)
	}
}

func TestKnownARefillKeepsOutAPhoneThatACopyOfTheDeskRevoked(t *testing.T) {
	known.Bug(t, "A refill lacks what a copy of the desk revoked", "is served: true")
	s := newScene(t, 1)
	s.Must(s.revoke(s.there, sim.Online, false))
	for _, r := range s.Seated() {
		r.Destroy()
	}
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Run(sim.Soon)
	s.Must(s.republish(s.here))
	s.wantServed(s.first, false)
}
