package desk_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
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
	s.Must(s.republishLast(s.here))
	s.revokeAtADeskThatKnowsNothing()
}

func TestAFirstCardGoesToItsKeepersOnly(t *testing.T) {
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
	if err != nil || len(given) != roster.KeepingCells*len(newcomer.Home()) {
		t.Errorf("the desk talked to %d relays: %v", len(given), err)
	}
}

func (s *scene) enrol(d *sim.Desk, line func(*sim.Job), phone *sim.Device) error {
	_, err := s.do(d, line, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Enrol(s.t.Context(), s.Bundle, []*card.Request{phone.Identity.Public()}, desk.Leave{})
	})
	return err
}

func TestANameOutlivesAHomeCellThatWasCutOffWhenItWasEnrolled(t *testing.T) {
	for way, enrol := range map[string]func(*scene, func(*sim.Job)) error{
		"by a request": func(s *scene, line func(*sim.Job)) error { return s.enrol(s.there, line, s.first) },
		"by an invitation": func(s *scene, line func(*sim.Job)) error {
			return s.redeem(s.there, line, s.invite(s.there, time.Hour), s.first).Err
		},
	} {
		t.Run(way, func(t *testing.T) {
			s := newScene(t, 4)
			s.name, s.first = "stranded", s.NewDevice("stranded", 1)
			s.want(enrol(s, func(j *sim.Job) { j.Reaches = func(r *sim.Relay) bool { return slices.Contains(s.home(), r) } }), desk.ErrNotStored)

			s.name, s.first = "newcomer", s.NewDevice("newcomer", 1)
			for _, r := range s.home() {
				s.Sever(r, sim.OtherCells(s.Network, r)...)
			}
			s.Must(enrol(s, sim.Online))
			s.loseKeepers(1)
			s.revokeAtADeskThatKnowsNothing()
		})
	}
}

// stopLastKeeper switches off that cell of a newcomer, and returns its relays.
func (s *scene) stopLastKeeper() (down []*sim.Relay) {
	s.name, s.first = "newcomer", s.NewDevice("newcomer", 1)
	keepers := s.Bundle.Roster.Keepers(s.name)
	down = s.Cell(s.Bundle.Roster.Cells[keepers[len(keepers)-1]].Name)
	for _, r := range down {
		r.Kill()
	}
	return down
}

// Another cell stands in for the keeper. If there is none, the pass waits.
func TestANameOutlivesAllItsKeepersButOneThatWasDown(t *testing.T) {
	for _, cells := range []int{2, 3, 4, 6} {
		s := newScene(t, cells)
		down := s.stopLastKeeper()
		restart := func() {
			for _, r := range down {
				r.Start()
			}
			s.Run(sim.Soon)
		}
		if cells <= roster.KeepingCells {
			s.want(s.enrol(s.there, sim.Online, s.first), desk.ErrNotStored)
			restart()
		}
		s.Must(s.enrol(s.there, sim.Online, s.first))
		s.loseKeepers(min(cells, roster.KeepingCells) - 1)
		restart()
		s.revokeAtADeskThatKnowsNothing()
	}
}

func TestTheLastDeskStandsInForLostKeepersThatAreRetired(t *testing.T) {
	for replaced := range roster.KeepingCells {
		s := newScene(t, 5)
		r := s.Bundle.Roster
		for i, cell := range r.Keepers(s.name) {
			sim.DestroyAll(s.Cell(r.Cells[cell].Name))
			if i < replaced {
				s.ReplaceCell(r.Cells[cell].Name)
			} else {
				s.RetireCell(r.Cells[cell].Name)
			}
		}
		s.Publish()
		s.Run(time.Minute)
		if s.Survey().LackingCards() == nil {
			t.Errorf("with %d replaced, status does not warn", replaced)
		}
		s.Must(s.republishLast(s.here))
		s.revokeAtADeskThatKnowsNothing()
		s.Await("the warning to end", time.Minute, func() bool { return s.Survey().LackingCards() == nil })
	}
}

// The new cell hears enough to know who is revoked, but none of the name's other keepers.
func TestTheLastDeskDoesNotStandInForKeepersThatAreOnlyCutOff(t *testing.T) {
	s := newScene(t, 6)
	s.loseKeepers(1)
	for _, cell := range s.Bundle.Roster.Keepers(s.name)[1:] {
		for _, r := range s.Cell(s.Bundle.Roster.Cells[cell].Name) {
			s.Sever(r, sim.OtherCells(s.Network, r)...)
		}
	}
	s.Run(5 * time.Minute)
	if s.republishLast(s.NewDesk("empty", s.Enroller)) == nil || !s.home()[0].Status().LacksCards {
		t.Error("an empty ledger stood in for the keepers")
	}
}

func TestAnEnrollerIsNotDroppedTogetherWithTheCellOfItsDevices(t *testing.T) {
	s := newScene(t, 1)
	s.changeEnroller(true)
	for i := 0; len(s.Bundle.Roster.Cells) == 1; i++ {
		trial := roster.Roster{Cells: []roster.Cell{{Name: "c1"}, {Name: fmt.Sprint("empty", i)}}}
		if !slices.ContainsFunc(s.Devices, func(d *sim.Device) bool { return trial.Home(d.Identity.Name) == 1 }) {
			s.AddCell(trial.Cells[1].Name)
		}
	}
	s.Publish()
	s.Run(sim.Soon)
	next := rostertest.Next(s.Bundle, s.Time())
	next.Cells, next.RetiredEnrollers = next.Cells[1:], nil
	s.here.Do(func(j *sim.Job) {
		if desk.CheckEnrollers(t.Context(), j, s.Bundle, s.Bundle.Roster, &next) == nil {
			t.Error("an enroller that nobody has adopted from may be dropped")
		}
	})
}

func TestAnInvitationIsUnfinishedUntilItsDeviceGetsItsPass(t *testing.T) {
	s := newScene(t, roster.KeepingCells)
	down := s.stopLastKeeper()
	made := s.invite(s.there, time.Hour)
	expect := func(state string, inSheet bool) {
		t.Helper()
		_, err := s.do(s.there, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
			again, err := d.Invite(t.Context(), s.Bundle, []string{s.name}, time.Hour, func(desk.Taken) (bool, error) { return false, nil })
			if err == nil && inSheet != (again[0] != nil && again[0].Secret == made.Secret) {
				t.Errorf("while it is %s, the list gives %v", state, again[0])
			}
			return nil, err
		})
		s.Must(err)
		records, err := desk.Invitations(s.there, s.Bundle)
		if s.Must(err); records[0].State(s.Time()) != state {
			t.Errorf("it is %s, not %s", records[0].State(s.Time()), state)
		}
	}
	for range 2 {
		s.want(s.redeem(s.there, sim.Online, made, s.first).Err, desk.ErrNotStored)
		expect("unfinished", true)
	}
	for _, r := range down {
		r.Start()
	}
	s.Run(sim.Soon)
	s.Must(s.redeem(s.there, sim.Online, made, s.first).Err)
	expect("used", false)
}

// missingACell is a line that reaches all but one cell, which is not needed to enrol a name.
func (s *scene) missingACell(name string) func(*sim.Job) {
	r := s.Bundle.Roster
	needed := append(r.Keepers(name), r.Home(s.name))
	unaware := slices.IndexFunc(r.Cells, func(cell roster.Cell) bool {
		return !slices.ContainsFunc(needed, func(at int) bool { return r.Cells[at].Name == cell.Name })
	})
	return func(j *sim.Job) {
		j.Reaches = func(relay *sim.Relay) bool { return relay.Cell != r.Cells[unaware].Name }
	}
}

func TestAFurtherDeviceJoinsOnlyOnceACellThatLacksItsCardWouldKnowThatItIsCutOff(t *testing.T) {
	s := newScene(t, 6)
	partly := s.missingACell(s.name + "--2")
	made, err := s.inviteInto(s.here, sim.Online, s.name, "")
	s.Must(err)
	laptop, began := s.NewDevice(made.Name, 2), s.Elapsed()
	var last *desk.Redemption
	for last = s.redeem(s.here, partly, made, laptop); last.Err != nil && s.Elapsed() < began+3*time.Minute; last = s.redeem(s.here, partly, made, laptop) {
		s.Run(10 * time.Second)
	}
	if took := s.Elapsed() - began; last.Answer == nil || last.Again || took < wire.ApartWithin {
		t.Errorf("after %v the call has come to %+v", took, last)
	}
}

func TestANewPhoneBesideHerLaptopWaitsForThatCellToo(t *testing.T) {
	s := newScene(t, 6)
	s.addDevice(s.here, s.name, "")
	next := s.NewDevice(s.name, 3)
	began := s.Elapsed()
	_, err := s.do(s.here, s.missingACell(s.name), func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Enrol(t.Context(), s.Bundle, []*card.Request{next.Identity.Public()}, desk.Leave{Replace: true})
	})
	if took := s.Elapsed() - began; err != nil || took < wire.ApartWithin {
		t.Errorf("it ended after %v: %v", took, err)
	}
}
