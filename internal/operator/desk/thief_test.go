package desk_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// underAThief runs work while the roster leaves out every enroller but the first. Its line is for a desk that last accepted own.
func (s *scene) underAThief(own *roster.Roster, work func(line func(*sim.Job))) {
	ours := s.Bundle.Roster
	s.resign(func(r *roster.Roster) { r.Enrollers = r.Enrollers[:1] })
	work(func(j *sim.Job) { j.Desk.Accepted = own })
	s.resign(func(r *roster.Roster) { r.Enrollers = ours.Enrollers })
}

func TestAnInvitationThatDiesUnderAThiefsRosterStaysDead(t *testing.T) {
	revoke := func(s *scene, line func(*sim.Job)) error { return s.revoke(s.here, line, false) }
	for name, kill := range map[string]func(*scene, func(*sim.Job)) error{
		"revoke": revoke,
		"withdraw": func(s *scene, line func(*sim.Job)) error {
			_, err := s.do(s.here, line, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Withdraw(t.Context(), s.Bundle, []string{s.name}) })
			return err
		},
		"a note": func(s *scene, line func(*sim.Job)) error {
			s.register(s.here)
			s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
			_, err := s.do(s.here, line, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(t.Context(), s.Bundle) })
			return err
		},
	} {
		for when, accepted := range map[string]bool{"of a known desk": true, "of one that came and went": false} {
			t.Run(name+" "+when, func(t *testing.T) {
				s := newScene(t, 1)
				own := s.Bundle.Roster
				north := s.secondDesk()
				if accepted {
					own = s.Bundle.Roster
				}
				s.Must(s.revoke(north, sim.Online, false))
				s.Must(s.withdraw(north))
				made := s.invite(north, time.Hour)
				s.underAThief(own, func(line func(*sim.Job)) { s.Must(kill(s, line)) })
				if r := s.redeem(north, sim.Online, made, s.newPhone()); r.Card != nil || r.Err != nil {
					t.Errorf("the invitation came to %+v", r)
				}
			})
		}
	}
}

func TestAPhoneThatIsEnrolledUnderAThiefsRosterKeepsItsName(t *testing.T) {
	s := newScene(t, 1)
	north, phone := s.secondDesk(), s.newPhone()
	s.Must(s.revoke(north, sim.Online, false))
	s.underAThief(s.Bundle.Roster, func(line func(*sim.Job)) { s.Must(s.replace(s.here, line, phone)) })
	s.wantServed(phone, true)
}

func TestAThiefsSerialIsNotPassed(t *testing.T) {
	s := newScene(t, 1)
	thief, phone := s.secondDesk(), s.newPhone()
	highest := card.Reissue(s.Bundle.Roster.Network, thief.Key, s.first.Card, math.MaxUint64-1)
	thief.Do(func(j *sim.Job) { s.Must(j.PublishCards(t.Context(), s.Bundle, []*card.Card{highest})) })
	s.underAThief(s.Bundle.Roster, func(line func(*sim.Job)) { s.Must(s.replace(s.here, line, phone)) })
	if phone.Card.Serial != s.first.Card.Serial+1 {
		t.Errorf("the new phone has the serial %d", phone.Card.Serial)
	}
}

func TestTheRegisterHasAnInvitationThatAThiefsRosterHides(t *testing.T) {
	s := newScene(t, 1)
	s.name = "newcomer"
	s.invite(s.secondDesk(), time.Hour)
	s.underAThief(s.Bundle.Roster, func(line func(*sim.Job)) {
		s.here.Do(func(j *sim.Job) {
			line(j)
			register, err := j.Desk.Register(t.Context(), s.Bundle)
			if s.Must(err); !slices.Contains(register.Unsure, s.name) {
				t.Errorf("only %v may be invited", register.Unsure)
			}
		})
	})
}

func TestABackupForgetsNoRevocationUnderAThiefsRoster(t *testing.T) {
	for when, accepted := range map[string]bool{"of a known desk": true, "of one that came and went": false} {
		t.Run(when, func(t *testing.T) {
			s := newScene(t, 1)
			own := s.Bundle.Roster
			north := s.secondDesk()
			if accepted {
				own = s.Bundle.Roster
			}
			s.Must(s.revoke(north, sim.Online, false))
			s.register(s.here)
			s.underAThief(own, func(line func(*sim.Job)) {
				_, err := s.do(s.here, line, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(t.Context(), s.Bundle) })
				s.Must(err)
			})
			s.wantNoDeviceAfterDisowning(!accepted)
		})
	}
}

func TestABackupVouchesForNoCardOfAThiefsEnroller(t *testing.T) {
	s := newScene(t, 1)
	own := s.Bundle.Roster
	s.replaced(s.secondDesk())
	s.here.Do(func(j *sim.Job) {
		j.Desk.Accepted = own
		_, err := j.Desk.Register(t.Context(), s.Bundle)
		s.Must(err)
	})
	s.wantNoDeviceAfterDisowning(true)
}

// wantNoDeviceAfterDisowning adopts from the scene's first desk. With asked, the name must be put to the operator.
func (s *scene) wantNoDeviceAfterDisowning(asked bool) {
	s.t.Helper()
	clean := s.NewDesk("clean", rostertest.NewKey(s))
	s.resign(func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(clean.Key)} })
	conflicts, err := s.adopt(clean, s.here)
	s.Must(err)
	if slices.Contains(s.register(clean).Holders, s.name) {
		s.t.Error("the name has a device")
	}
	if slices.ContainsFunc(conflicts, func(c desk.Conflict) bool { return c.Name == s.name }) != asked {
		s.t.Errorf("the operator is asked: %v", !asked)
	}
}
