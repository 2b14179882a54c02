package desk_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/testkit/sim"
)

// These need the operator's word on a roster, a relay or a device.

func TestRelaysThatTheOperatorDoesNotKnowConfirmNothing(t *testing.T) {
	s := newScene(t, 1)
	own := s.Bundle.Roster
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Await("the new cell to catch up", 2*time.Minute, s.Settled)
	s.want(s.revoke(s.here, func(j *sim.Job) { j.Desk.Own = own }, false), desk.ErrNoted)
	s.wantServed(s.first, false) // they are told all the same
	if s.owes(s.here) == "" {
		t.Error("the desk owes nothing")
	}
	s.Must(s.republish(s.here))
	if owed := s.owes(s.here); owed != "" {
		t.Error(owed)
	}
}

func TestADeskDoesNotStandInForRemovedRelaysThatAreAwaited(t *testing.T) {
	s := newScene(t, 1)
	s.Must(s.revoke(s.there, sim.Online, false))
	s.moveApart()
	awaiting := func(j *sim.Job) { j.Desk.Awaited = func(context.Context) []string { return []string{"old"} } }
	if _, err := s.do(s.here, awaiting, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(t.Context(), s.Bundle) }); err == nil {
		t.Error("republish succeeded")
	}
	s.wantServed(s.first, false)
}

func TestKeepingADeviceSettlesANote(t *testing.T) {
	s := newScene(t, 1)
	keep := func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(t.Context(), s.Bundle, s.name) }
	if _, err := s.do(s.here, sim.Online, keep); err == nil {
		t.Error("a name was kept that nobody had revoked")
	}
	s.want(s.revoke(s.here, offline, true), desk.ErrNoted)
	next := s.replaced(s.there)
	_, err := s.do(s.here, sim.Online, keep)
	s.Must(err)
	s.wantServed(next, true)
	if owed := s.owes(s.here); owed != "" {
		t.Error(owed)
	}
}

func TestARetiredDeskHandsInWhatItOwes(t *testing.T) {
	s := newScene(t, 1)
	stolen, current := s.dated(0), s.dated(100)
	old, id := s.firstRelease(current.Card), stolen.Identity.KeyID()
	old.Ledger["ended/"+string(id[:])] = []byte(s.name)
	s.PublishCards(current.Card)
	next := s.changeEnroller(true)
	if s.owes(old) == "" {
		t.Error("the retired desk owes nothing")
	}
	_, err := s.do(old, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.HandIn(t.Context(), s.Bundle) })
	s.Must(err)
	if s.replace(next, sim.Online, stolen) == nil || s.owes(old) != "" {
		t.Errorf("the stolen phone got a pass, or the retired desk still says %q", s.owes(old))
	}
}

func TestANameThatAwaitsAdoptionIsInTheRegisterAndCanBeRevoked(t *testing.T) {
	s := newScene(t, 1)
	next := s.changeEnroller(false)
	if register := s.register(next); !slices.Contains(register.Unsure, s.name) {
		t.Fatalf("the register has %+v", register)
	}
	s.Must(s.revoke(next, sim.Online, false))
	_, err := s.adopt(next, s.here)
	s.Must(err)
	s.wantServed(s.first, false)
}

func TestTheInvitationsOfARetiredDeskAreNotOpen(t *testing.T) {
	s := newScene(t, 1)
	s.here.Do(func(j *sim.Job) { s.Must(j.Desk.Remember(s.Bundle)) })
	s.invite(s.here, time.Hour)
	s.changeEnroller(true)
	if invited, err := desk.Invitations(s.here, s.Bundle); err != nil || invited[0].State(s.Time()) == "open" {
		t.Errorf("the desk has %+v, %v", invited[0], err)
	}
}

func TestAnotherDesksInvitationIsInTheRegisterUntilItIsDead(t *testing.T) {
	s := newScene(t, 1)
	s.name = "newcomer"
	for _, kill := range []func() error{func() error { return s.withdraw(s.here) }, func() error { return s.revoke(s.here, sim.Online, false) }} {
		made := s.invite(s.there, time.Hour)
		if !slices.Contains(s.register(s.here).Unsure, s.name) {
			t.Error("the invited name is missing")
		}
		s.Must(kill())
		if slices.Contains(s.register(s.here).Unsure, s.name) || s.redeem(s.there, sim.Online, made, s.newPhone()).Card != nil {
			t.Error("the invitation lives on")
		}
	}
}
