package desk_test

import (
	"errors"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// loseKeepers destroys and replaces the first few cells that keep the name's card.
func (s *scene) loseKeepers(count int) {
	r := s.Bundle.Roster
	for _, cell := range r.Keepers(s.name)[:count] {
		sim.DestroyAll(s.Cell(r.Cells[cell].Name))
		s.ReplaceCell(r.Cells[cell].Name)
	}
	s.Publish()
}

func (s *scene) revokeAtADeskThatKnowsNothing() {
	fresh := s.NewDesk("fresh", s.Enroller)
	s.Must(s.revoke(fresh, sim.Online, false))
	if ends := s.register(fresh).Endings; len(ends) != 1 || !slices.Contains(ends[0].Keys, s.first.Card.KeyID()) {
		s.t.Errorf("the revocation misses the key: %+v", ends)
	}
}

func TestARevocationEndsTheKeyAfterTwoOfItsKeepersAreLost(t *testing.T) {
	s := newScene(t, 6)
	s.loseKeepers(2)
	s.revokeAtADeskThatKnowsNothing()
}

func TestTheLastDeskStandsInForThreeLostKeepers(t *testing.T) {
	s := newScene(t, 6)
	s.loseKeepers(3)
	if err := s.republish(s.here); !errors.Is(err, desk.ErrOtherDesks) {
		t.Fatalf("republish says %v", err)
	}
	_, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		d.LastDesk = true
		return d.Republish(t.Context(), s.Bundle)
	})
	s.Must(err)
	s.revokeAtADeskThatKnowsNothing()
}

func TestAFirstCardGoesToItsOwnersOnly(t *testing.T) {
	s := newScene(t, 6)
	newcomer, given := s.NewDevice("newcomer", 1), make(map[*sim.Relay]bool)
	watching := func(j *sim.Job) {
		j.Intercept = func(r *sim.Relay, _ []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			given[r] = true
			return nil
		}
	}
	_, err := s.do(s.here, watching, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Enrol(t.Context(), s.Bundle, []*card.Request{newcomer.Identity.Public()}, desk.Leave{})
	})
	if err != nil || len(given) != len(newcomer.Home()) {
		t.Errorf("the desk talked to %d relays: %v", len(given), err)
	}
}
