package desk_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// burnOneOwner returns a line for a desk that has not accepted that roster.
func (s *scene) burnOneOwner() func(*sim.Job) {
	own := s.Bundle.Roster
	s.Burn(s.home()[0])
	s.Publish()
	s.Await("the replacement to catch up", 2*time.Minute, s.Settled)
	return func(j *sim.Job) { j.Desk.Own = own }
}

// slow has one relay whose first answer comes after two others have ended the wait for it.
type slow struct {
	*sim.Job
	key    roster.Key
	missed bool
}

func (s *slow) Visit(ctx context.Context, b *roster.Bundle, relays []roster.Relay, talk func(int, desk.Ask) error) []error {
	return s.Job.Visit(ctx, b, relays, func(i int, ask desk.Ask) error {
		if relays[i].Key == s.key && !s.missed {
			s.missed = true
			return context.DeadlineExceeded
		}
		return talk(i, ask)
	})
}

func TestAnInvitationWaitsForASlowOwnerThatTheOperatorKnows(t *testing.T) {
	s := newScene(t, 1)
	s.name = "newcomer"
	made, own := s.invite(s.here, time.Hour), s.Bundle.Roster
	unaccepted := s.burnOneOwner()
	known := slices.IndexFunc(s.home(), func(r *sim.Relay) bool { _, _, seated := own.Find(r.Key); return seated })
	r := s.redeem(s.here, func(j *sim.Job) {
		j.Desk = desk.New(j, s.here.Key, &slow{Job: j, key: s.home()[known].Key})
		unaccepted(j)
	}, made, s.newPhone())
	if r.Card == nil {
		t.Errorf("the invitation came to %+v", r)
	}
}

func TestAnInvitationCountsNoOwnerThatTheOperatorDoesNotKnow(t *testing.T) {
	s := newScene(t, 1)
	made := s.invite(s.here, time.Hour)
	r := s.redeem(s.here, s.burnOneOwner(), made, s.newPhone())
	if s.want(r.Served, desk.ErrServed); r.Card == nil {
		t.Error("the new phone gets no pass")
	}
}

func TestTheRegisterCountsNoOwnerThatTheOperatorDoesNotKnow(t *testing.T) {
	s := newScene(t, 1)
	s.Must(s.revoke(s.here, sim.Online, false))
	var register *desk.Register
	_, err := s.do(s.here, s.burnOneOwner(), func(d *desk.Desk) (_ []desk.Outcome, err error) {
		register, err = d.Register(t.Context(), s.Bundle)
		return nil, err
	})
	if s.Must(err); len(register.Unconfirmed) != 1 {
		t.Errorf("the revocation is unconfirmed at %v", register.Unconfirmed)
	}
}

func TestAnEnrollerThatCameAndWentUnacceptedRevivesNoInvitation(t *testing.T) {
	s := newScene(t, 1)
	own, made := s.Bundle.Roster, s.invite(s.here, time.Hour)
	_, err := s.do(s.secondDesk(), sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Withdraw(t.Context(), s.Bundle, []string{s.name}) })
	s.Must(err)
	s.resign(func(r *roster.Roster) { r.Enrollers = r.Enrollers[:1] })
	if r := s.redeem(s.here, func(j *sim.Job) { j.Desk.Own = own }, made, s.newPhone()); r.Card != nil || r.Err == nil {
		t.Errorf("the invitation came to %+v", r)
	}
}
