package desk_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// wantWarning checks that status says something, or with "" that it says nothing.
func (s *scene) wantWarning(d *sim.Desk, want string) {
	s.t.Helper()
	s.Run(sim.Soon)
	if got := s.owes(d); !strings.Contains(got, want) || want == "" && got != "" {
		s.t.Errorf("status at %s says %q, want %q", d, got, want)
	}
}

func (s *scene) listDuty(d *sim.Desk) {
	d.Do(func(j *sim.Job) {
		_, err := j.Desk.Unstaffed(s.t.Context(), s.Bundle)
		s.Must(err)
	})
}

func TestRevokingBeforeAdoptingEndsHerDutyDevice(t *testing.T) {
	s := newScene(t, 2)
	hers, his := s.addDevice(s.here, "security", s.name), s.addDevice(s.here, "security", s.Devices[0].Identity.Name)
	next := s.changeEnroller(false)
	s.Must(s.revokePerson(next, sim.Online, false))
	_, err := s.adopt(next, s.here)
	s.Must(err)
	s.inherit(next, s.here)
	if holders := strings.Join(s.register(next).Holders, " ") + " "; strings.Contains(holders, hers.Card.Name+" ") || !strings.Contains(holders, his.Card.Name) {
		t.Errorf("the holders are %s", holders)
	}
}

// newUndatedScene has two copies of a desk of 5.0.0, which neither dated nor marked her own duty addresses. There is the older.
func newUndatedScene(t *testing.T) *scene {
	s := newDutyScene(t, 1)
	s.there.Ledger["duty/"+s.name] = wire.Marshal(nil, &nameplate.Profile{Duty: []string{"south"}})
	s.here.Ledger["duty/"+s.name] = wire.Marshal(nil, &nameplate.Profile{Duty: []string{"north"}})
	s.Must(s.republish(s.here))
	s.rename(s.here, "Amina")
	return s
}

func TestABackupWithUndatedDutyAddressesSignsNoneOverNewerOnes(t *testing.T) {
	s := newUndatedScene(t)
	s.Must(s.republish(s.there))
	if err := s.tryRenaming(s.there); err == nil {
		t.Error("it has signed a nameplate")
	}
	s.wantPlate(s.first, "Amina[north]")
	s.Must(s.tryRenaming(s.here))
	s.wantPlate(s.first, "Amina Yusuf[north]")
}

func TestRepublishTellsOtherDesksWhoHasDutyAddressesOfHerOwn(t *testing.T) {
	s := newDutyScene(t, 1)
	s.here.Ledger["duty/"+s.name] = wire.Marshal(nil, &nameplate.Profile{Duty: []string{"north"}})
	s.Must(s.republish(s.here))
	if err := s.tryRenaming(s.there); err == nil {
		t.Error("another desk has signed everyone's over hers")
	}
}

func (s *scene) tryRenaming(d *sim.Desk) error {
	_, err := s.do(d, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.SetDisplayNames(s.t.Context(), s.Bundle, map[string]string{s.name: "Amina Yusuf"})
	})
	return err
}

func TestStatusSeesThatAnotherDeskRevokedTheLastDutyDevice(t *testing.T) {
	s := newDutyScene(t, 2)
	s.wantWarning(s.here, "")
	s.name = "security"
	s.Must(s.revoke(s.there, sim.Online, false))
	s.wantWarning(s.here, "security, which has NO working device")
	s.addDevice(s.there, "security", s.Devices[0].Identity.Name)
	s.listDuty(s.here)
	s.wantWarning(s.here, "")
}

func TestStatusSeesThatAnotherDeskRevokedTheDirectorysDevice(t *testing.T) {
	s := newScene(t, 2)
	_, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		register, err := d.PartialRegister(t.Context(), s.Bundle)
		s.Must(err)
		return d.SetDirectory(t.Context(), s.Bundle, s.name, register)
	})
	s.Must(err)
	s.there = s.here.Copy("backup")
	s.Run(sim.Soon)
	if warning := s.owes(s.here); warning != "" {
		t.Fatal("before the revocation: ", warning)
	}
	s.Must(s.revoke(s.there, sim.Online, false))
	s.wantWarning(s.here, "has no working device")
}

func TestAProbeTellsAStrangerNothingOfAPersonsRevocation(t *testing.T) {
	s := newScene(t, 1)
	s.Must(s.revoke(s.here, sim.Online, false))
	s.Finish(s.NewJob(roster.Key{1}, func(j *sim.Job) {
		s.Must(errors.Join(j.Visit(t.Context(), s.Bundle, s.Bundle.Roster.Cells[0].Relays[:], func(_ int, ask desk.Ask) error {
			answer, err := ask(nil, &wire.RecordsRequest{Probe: [][]byte{s.first.Card.Bytes()}, OnDuty: true})
			if err == nil && len(answer.Cards) != 1 {
				t.Error("a relay holds her card back")
			}
			return err
		})...))
	}))
}

func TestStatusForgetsTheDutyAddressOfSomeoneWhoHasLeft(t *testing.T) {
	for _, isElsewhere := range []bool{false, true} {
		s := newDutyScene(t, 1)
		s.Must(s.setDuty(s.here, sim.Online, "north", s.name))
		her := s.name
		s.name = "north"
		s.Must(s.revoke(s.here, sim.Online, false))
		s.wantWarning(s.here, "north, which has NO working device")
		if s.name = her; isElsewhere {
			s.Must(s.revokePerson(s.there, sim.Online, false))
			s.listDuty(s.here)
		} else {
			s.Must(s.revokePerson(s.here, sim.Online, false))
		}
		s.wantWarning(s.here, "")
	}
}

func TestDutyIsDoneOnceEachDeskHasToldThoseItNamed(t *testing.T) {
	s := newDutyScene(t, 1)
	her := s.name
	s.name = s.Devices[0].Identity.Name
	s.rename(s.there, "Omar")
	if s.setDuty(s.here, sim.Online, "north", desk.Everyone) == nil {
		t.Error("it succeeds before he is told")
	}
	s.wantWarning(s.here, "NOT been told")
	s.Must(errors.Join(s.setDuty(s.there, sim.Online, "north", desk.Everyone), s.setDuty(s.here, sim.Online, "north", desk.Everyone)))
	s.wantPlate(s.first, "Amina[north]")
	s.wantPlate(s.Devices[0], "Omar[north]")
	s.wantWarning(s.here, "")
	s.wantWarning(s.there, "")

	// Everyone's addresses on her nameplate do not show that she has her own.
	if s.setDuty(s.there, sim.Online, "security", her) == nil || s.setDuty(s.there, sim.Online, "north", desk.Everyone) == nil {
		t.Error("it succeeds before she is told her own")
	}
	s.wantWarning(s.there, "NOT been told")
}

func TestAReportOfATheftIsShownBesideTheSeatsNextCard(t *testing.T) {
	s := newDutyScene(t, 2)
	stolen, since := s.addDevice(s.here, "security", ""), s.Time().Add(-240*time.Hour)
	_, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		revoked, err := d.Revoke(t.Context(), s.Bundle, []string{stolen.Card.Name}, false)
		return revoked, errors.Join(err, d.ReportTheft(t.Context(), s.Bundle, revoked, since))
	})
	s.Must(err)
	next := s.addDevice(s.there, "security", "")
	s.Run(sim.Soon)
	var records []*card.Card
	s.Finish(s.NewJob(roster.KeyOf(s.Enroller), func(j *sim.Job) {
		s.Must(errors.Join(j.Visit(t.Context(), s.Bundle, s.Bundle.Roster.Cells[0].Relays[:1], func(_ int, ask desk.Ask) error {
			answer, err := ask(nil, &wire.RecordsRequest{Names: []string{next.Card.Name}})
			for _, data := range answer.Cards {
				record, _ := card.Parse(data)
				records = append(records, record)
			}
			return err
		})...))
	}))
	all := holder.Judge(records, s.Bundle.Roster)
	shown := holder.Judge(all.Summary(wire.KeyID{}), s.Bundle.Roster)
	if key := stolen.Card.KeyID(); !shown.Holds(next.Card.KeyID()) || !shown.WasStolenBy(key, s.Time()) || shown.WasStolenBy(key, since.Add(-time.Hour)) || shown.WasStolenBy(next.Card.KeyID(), s.Time()) {
		t.Errorf("a device is shown %+v", shown.Records())
	}
}
