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
				own, north := s.Bundle.Roster, s.secondDesk()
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
