package desk_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/testkit/sim"
)

// notedWipe returns a scene whose first desk has noted an order to wipe a phone that it does not know.
func notedWipe(t *testing.T) (*scene, *sim.Device) {
	s := newScene(t, 1)
	lost := s.replaced(s.there)
	s.want(s.revoke(s.here, offline, true), desk.ErrNoted)
	return s, lost
}

func (s *scene) toldToWipe(d *sim.Desk, phone *sim.Device) bool {
	return slices.ContainsFunc(s.register(d).Endings, func(e desk.Ending) bool {
		return e.Wipe && slices.Contains(e.Keys, phone.Identity.KeyID())
	})
}

func (s *scene) wantSaid(err error, words string) {
	s.t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("got %v, want %q", err, words)
	}
}

func TestANameIsNotGivenOutWhileItsOrderToWipeIsOpen(t *testing.T) {
	s, lost := notedWipe(t)
	next := s.newPhone()
	s.wantSaid(s.replace(s.here, sim.Online, next), "revoke --wipe again")
	s.here.Do(func(j *sim.Job) {
		_, err := j.Desk.Invite(t.Context(), s.Bundle, []string{s.name}, time.Hour, func(desk.Taken) (bool, error) { return true, nil })
		s.wantSaid(err, "revoke --wipe again")
	})
	s.Must(s.revoke(s.here, sim.Online, true))
	s.Must(s.replace(s.here, sim.Online, next))
	if !s.toldToWipe(s.there, lost) || s.toldToWipe(s.there, next) || s.owes(s.here) != "" {
		t.Errorf("the ends are %+v, and the desk says %q", s.register(s.there).Endings, s.owes(s.here))
	}
}

func TestAnOrderToWipeStaysOpenWhateverElseEndsThePhone(t *testing.T) {
	for name, end := range map[string]func(*scene){
		"another desk revokes it": func(s *scene) { s.Must(s.revoke(s.there, sim.Online, false)) },
		"this desk revokes it":    func(s *scene) { s.Must(s.revoke(s.here, sim.Online, false)) },
		"after a second note": func(s *scene) {
			s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
			s.Must(s.revoke(s.there, sim.Online, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, lost := notedWipe(t)
			end(s)
			s.wantSaid(s.republish(s.here), "revoke --wipe again")
			if owed := s.owes(s.here); !strings.Contains(owed, "order to wipe") {
				t.Errorf("the desk says %q", owed)
			}
			_, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(t.Context(), s.Bundle, s.name) })
			s.Must(err)
			if s.toldToWipe(s.there, lost) || s.owes(s.here) != "" {
				t.Errorf("after --keep it is wiped, or the desk says %q", s.owes(s.here))
			}
		})
	}
}

func TestAdoptTakesOverAnOpenOrderToWipe(t *testing.T) {
	s, _ := notedWipe(t)
	next := s.changeEnroller(true)
	_, err := s.adopt(next, s.here)
	s.wantSaid(err, "revoke --wipe again")
	s.wantSaid(s.replace(next, sim.Online, s.newPhone()), "revoke --wipe again")
}
