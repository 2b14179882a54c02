package desk_test

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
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

func TestRevokeFailsForAnOwnerBehindAFirewallThatRejects(t *testing.T) {
	s := newScene(t, 1)
	line := s.isolate(s.home()[0])
	s.want(s.revoke(s.here, func(j *sim.Job) {
		line(j)
		j.Desk = desk.New(j, s.here.Key, rejecting{j})
	}, false), desk.ErrServed)
	s.wantServed(s.first, true)
}

func TestALostPhoneIsRevokedAndReplacedWhileAnOwnerIsStopped(t *testing.T) {
	s := newScene(t, 1)
	down, next := s.home()[0], s.newPhone()
	down.Kill()
	s.want(s.revoke(s.here, sim.Online, false), desk.ErrServed)
	outcomes, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Enrol(t.Context(), s.Bundle, []*card.Request{next.Identity.Public()}, desk.Leave{Replace: true})
	})
	s.want(err, desk.ErrServed)
	for _, r := range s.home()[1:] {
		if s.Serves(r, s.first.Card) || !s.Serves(r, outcomes[0].Card) {
			t.Errorf("%s serves the old phone, or not the new one", r)
		}
	}
	down.Start()
	s.Run(sim.Soon)
	s.wantServed(s.first, false)
	s.Must(s.republish(s.here))
}

func TestAnOwnerThatTheOperatorDoesNotKnowConfirmsNothing(t *testing.T) {
	s := newScene(t, 1)
	own := s.Bundle.Roster
	s.Burn(s.home()[0])
	s.Publish()
	s.Await("the replacement to catch up", 2*time.Minute, s.Settled)
	s.want(s.revoke(s.here, func(j *sim.Job) { j.Desk.Own = own }, false), desk.ErrServed)
	s.wantServed(s.first, false)
}

func TestAReplacementFailsWhileAnOwnerMayServeTheOldPhone(t *testing.T) {
	s := newScene(t, 1)
	line, next := s.isolate(s.home()[0]), s.newPhone()
	replace := func(line func(*sim.Job), again bool) ([]desk.Outcome, error) {
		return s.do(s.here, line, func(d *desk.Desk) ([]desk.Outcome, error) {
			return d.Enrol(t.Context(), s.Bundle, []*card.Request{next.Identity.Public()}, desk.Leave{Replace: true, Again: again})
		})
	}
	for _, again := range []bool{false, true} {
		outcomes, err := replace(line, again)
		s.want(err, desk.ErrServed)
		if outcomes[0].Card == nil {
			t.Error("the new phone gets no pass")
		}
	}
	s.wantServed(s.first, true)
	_, err := replace(sim.Online, true)
	s.Must(err)
	s.wantServed(s.first, false)
}

func TestAnInvitationSaysThatAnOwnerMayServeTheOldPhone(t *testing.T) {
	s := newScene(t, 1)
	made := s.invite(s.here, time.Hour)
	r := s.redeem(s.here, s.isolate(s.home()[0]), made, s.newPhone())
	if s.want(r.Served, desk.ErrServed); r.Card == nil {
		t.Error("the new phone gets no pass")
	}
}

func TestNobodyJoinsOnTheWordOfUnknownRelays(t *testing.T) {
	s := newScene(t, 1)
	own, taken := s.Bundle.Roster, s.name
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Await("the new cell to catch up", 2*time.Minute, s.Settled)
	for _, s.name = range []string{taken, "newcomer"} {
		r := s.redeem(s.here, func(j *sim.Job) { j.Desk.Own = own }, s.invite(s.here, time.Hour), s.newPhone())
		if r.Card != nil || r.Err == nil || r.Refusal != invite.Granted {
			t.Errorf("%s came to %+v", s.name, r)
		}
	}
}

func TestARosterThatDropsAnEnrollerRevivesNoInvitationThatItWithdrew(t *testing.T) {
	s := newScene(t, 1)
	north := s.secondDesk()
	own, made := s.Bundle.Roster, s.invite(s.here, time.Hour)
	_, err := s.do(north, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Withdraw(t.Context(), s.Bundle, []string{s.name}) })
	s.Must(err)
	s.resign(func(r *roster.Roster) { r.Enrollers = r.Enrollers[:1] })
	if r := s.redeem(s.here, func(j *sim.Job) { j.Desk.Own = own }, made, s.newPhone()); r.Card != nil || r.Err == nil {
		t.Errorf("the invitation came to %+v", r)
	}
}

// secondDesk returns the desk of another enroller.
func (s *scene) secondDesk() *sim.Desk {
	d := s.NewDesk("north", rostertest.NewKey(s))
	s.resign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(d.Key)) })
	return d
}

func (s *scene) resign(edit func(*roster.Roster)) {
	s.Sign(edit)
	s.Publish()
	s.Run(sim.Soon)
}

func (s *scene) loseTheCell() {
	sim.DestroyAll(s.Seated())
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Run(sim.Soon)
}

func (s *scene) republishLast(d *sim.Desk) error {
	_, err := s.do(d, func(j *sim.Job) { j.Desk.LastDesk = true }, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(s.t.Context(), s.Bundle) })
	return err
}

func TestARefillKeepsOutAPhoneThatACopyOfTheDeskRevoked(t *testing.T) {
	s := newScene(t, 1)
	s.Must(s.revoke(s.there, sim.Online, false))
	s.loseTheCell()
	s.want(s.republish(s.here), desk.ErrOtherDesks)
	s.wantServed(s.first, false)
	s.Must(s.republishLast(s.there))
	s.wantServed(s.first, false)
	s.wantServed(s.Devices[0], true)
}

func TestARefillOutlastsARestartBetweenTwoDesks(t *testing.T) {
	s := newScene(t, 1)
	north := s.secondDesk()
	s.Must(s.revoke(north, sim.Online, false))
	s.loseTheCell()
	s.want(s.republish(north), desk.ErrOtherDesks)
	for _, r := range s.Seated() {
		r.CutPower()
	}
	for _, r := range s.Seated() {
		r.Start()
	}
	s.Run(sim.Soon)
	s.want(s.republish(s.here), desk.ErrOtherDesks)
	s.Must(s.republishLast(s.here))
	s.wantServed(s.first, false)
	s.wantServed(s.Devices[0], true)
}

func TestARefillWaitsForEveryDesk(t *testing.T) {
	s := newScene(t, 1)
	north := s.secondDesk()
	s.Must(s.revoke(north, sim.Online, false))
	s.loseTheCell()
	s.want(s.republish(s.here), desk.ErrOtherDesks)
	s.wantServed(s.first, false)
	s.want(s.republish(north), desk.ErrOtherDesks)
	s.wantServed(s.Devices[0], false)
	s.Must(s.republishLast(north))
	s.wantServed(s.first, false)
	s.wantServed(s.Devices[0], true)
}

func TestARefillWaitsForTheOperatorsWordOnARetiredDesk(t *testing.T) {
	s := newScene(t, 1)
	north := s.secondDesk()
	s.Must(s.revoke(north, sim.Online, false))
	s.resign(func(r *roster.Roster) { r.Enrollers, r.RetiredEnrollers = r.Enrollers[:1], r.Enrollers[1:] })
	s.loseTheCell()
	s.want(s.republish(s.here), desk.ErrOtherDesks)
	_, err := s.do(north, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.HandIn(t.Context(), s.Bundle) })
	s.Must(err)
	s.wantServed(s.Devices[0], false)
	s.Must(s.republishLast(s.here))
	s.wantServed(s.first, false)
	s.wantServed(s.Devices[0], true)
}

func TestAdoptFinishesANoteAgainstAnotherDesksInvitation(t *testing.T) {
	s := newScene(t, 1)
	north := s.secondDesk()
	made := s.invite(north, time.Hour)
	s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
	s.resign(func(r *roster.Roster) { r.Enrollers, r.RetiredEnrollers = r.Enrollers[1:], r.Enrollers[:1] })
	_, err := s.adopt(north, s.here)
	s.Must(err)
	if r := s.redeem(north, sim.Online, made, s.newPhone()); r.Refusal != invite.Withdrawn {
		t.Errorf("the invitation came to %+v", r)
	}
}

func TestALateRevocationSaysThatItWithdrawsNewerInvitations(t *testing.T) {
	s := newScene(t, 1)
	s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
	s.invite(s.there, time.Hour)
	outcomes, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(t.Context(), s.Bundle) })
	s.Must(err)
	if outcomes = slices.DeleteFunc(outcomes, func(o desk.Outcome) bool { return !o.Withdrew }); len(outcomes) != 1 || outcomes[0].Name != s.name {
		t.Errorf("it tells of %+v", outcomes)
	}
}

func TestTheLedgerKeepsNoRosterThatRelaysHaveNotShown(t *testing.T) {
	s := newScene(t, 1)
	s.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(rostertest.NewKey(s))) })
	kept := func() bool {
		for _, row := range s.here.Ledger {
			if bytes.Equal(row, s.Bundle.Bytes()) {
				return true
			}
		}
		return false
	}
	if s.want(s.revoke(s.here, offline, false), desk.ErrNoted); kept() {
		t.Error("the ledger has a roster that may yet be discarded")
	}
	s.Publish()
	if s.Must(s.republish(s.here)); !kept() {
		t.Error("the ledger lacks the live roster")
	}
}

func TestADeskWithAnEmptyLedgerFailsUnlessItsRefillWorks(t *testing.T) {
	s := newScene(t, 1)
	s.loseTheCell()
	for _, r := range s.Seated() {
		r.Kill()
		if s.republishLast(s.NewDesk("empty", s.Enroller)) == nil {
			t.Errorf("republish succeeded once %s was down", r)
		}
	}
}
