package desk_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// newDutyScene has a named person whose calls go to security, and a second duty address, north. There is a backup of here from then.
func newDutyScene(t *testing.T, cells int) *scene {
	s := newScene(t, cells)
	s.addDevice(s.here, "security", s.Devices[0].Identity.Name)
	s.addDevice(s.here, "north", s.Devices[0].Identity.Name)
	s.rename(s.here, "Amina")
	s.Must(s.setDuty(s.here, sim.Online, "security", desk.Everyone))
	s.there = s.here.Copy("backup")
	s.Run(2 * time.Second)
	return s
}

func (s *scene) setDuty(d *sim.Desk, line func(*sim.Job), duty, people string) error {
	_, err := s.do(d, line, func(d *desk.Desk) ([]desk.Outcome, error) {
		register, err := d.PartialRegister(s.t.Context(), s.Bundle)
		s.Must(err)
		return d.SetDuty(s.t.Context(), s.Bundle, []string{duty}, []string{people}, register)
	})
	return err
}

// wantPlate checks what the relays would tell a device.
func (s *scene) wantPlate(device *sim.Device, want string) {
	s.t.Helper()
	s.Run(sim.Soon)
	contents := s.Told(device.Identity)
	if got := fmt.Sprint(contents.Text, contents.Profile.Duty); got != want {
		s.t.Errorf("%s is told %q, want %q", device, got, want)
	}
}

func (s *scene) inherit(d, from *sim.Desk) (succession *desk.Succession) {
	var papers *desk.Papers
	var err error
	if from != nil {
		papers, err = desk.ReadPapers(from, s.Bundle)
		s.Must(err)
	}
	d.Do(func(j *sim.Job) { succession, err = j.Desk.Inherit(s.t.Context(), s.Bundle, papers) })
	s.Must(err)
	s.Must(desk.Failures(succession.Outcomes))
	return succession
}

func (s *scene) checkDropping() (err error) {
	next := s.Bundle.Roster.Clone()
	next.RetiredEnrollers = nil
	s.Finish(s.NewJob(roster.Key{1}, func(j *sim.Job) { err = desk.CheckEnrollers(s.t.Context(), j, s.Bundle, s.Bundle.Roster, &next) }))
	return err
}

func TestARestoredDeskSignsTodaysDutyAddresses(t *testing.T) {
	s := newDutyScene(t, 2)
	s.Must(s.setDuty(s.here, sim.Online, "north", desk.Everyone))
	s.rename(s.there.Copy("one"), "Amina Yusuf")
	s.wantPlate(s.first, "Amina Yusuf[north]")
	s.wantPlate(s.addDevice(s.there.Copy("two"), s.name, ""), "[north]")
	s.wantPlate(s.replaced(s.there), "[north]")
}

func TestADeskThatLacksHerOwnDutyAddressesSignsNoneOverThem(t *testing.T) {
	s := newDutyScene(t, 1)
	s.Must(s.setDuty(s.here, sim.Online, "north", s.name))
	_, err := s.do(s.there, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.SetDisplayNames(t.Context(), s.Bundle, map[string]string{s.name: "Amina Yusuf"})
	})
	if !strings.Contains(fmt.Sprint(err), "duty --for") {
		t.Errorf("names came to %v", err)
	}
	s.Must(s.setDuty(s.there, sim.Online, "security", desk.Everyone))
	s.wantPlate(s.first, "Amina[north]")
}

func TestASettingOfAnEnrollerThatAThiefAddedIsNotSignedAgain(t *testing.T) {
	s := newDutyScene(t, 1)
	own, thief := s.Bundle.Roster, s.NewDesk("thief", rostertest.NewKey(s.Network))
	s.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(thief.Key)) })
	s.Publish()
	s.Run(sim.Soon)
	_ = s.setDuty(thief, sim.Online, "north", desk.Everyone) // he cannot read her display name
	phone := s.newPhone()
	s.Must(s.replace(s.here, func(j *sim.Job) { j.Desk.Accepted = own }, phone))
	s.wantPlate(phone, "Amina[security]")
}

func TestStatusWarnsUntilEveryCellsDevicesAreTold(t *testing.T) {
	s := newDutyScene(t, 4)
	r := s.Bundle.Roster
	silent := slices.IndexFunc(r.Cells, func(c roster.Cell) bool {
		return !slices.ContainsFunc([]string{s.name, "north"}, func(name string) bool { return r.Cells[r.Home(name)].Name == c.Name })
	})
	_ = s.setDuty(s.here, func(j *sim.Job) {
		j.Reaches = func(relay *sim.Relay) bool { return relay.Cell != r.Cells[silent].Name }
	}, "north", desk.Everyone)
	s.wantPlate(s.first, "Amina[north]")
	if warning := s.owes(s.here); !strings.Contains(warning, "NOT been told") {
		t.Errorf("status says: %s", warning)
	}
	s.Must(s.setDuty(s.here, sim.Online, "north", desk.Everyone))
	if warning := s.owes(s.here); warning != "" {
		t.Errorf("status says: %s", warning)
	}
}

func TestStatusWarnsOfADutyAddressWithNoDevice(t *testing.T) {
	s := newDutyScene(t, 1)
	s.name = "security"
	s.Must(s.revoke(s.here, sim.Online, false))
	if warning := s.owes(s.here); !strings.Contains(warning, "security, which has NO working device") {
		t.Errorf("status says: %s", warning)
	}
}

func TestTheNextDeskTakesOverAllThatABackupHas(t *testing.T) {
	for _, retire := range []bool{true, false} {
		s := newDutyScene(t, 2)
		seat := s.addDevice(s.here, "north", s.name)
		s.Must(s.setDuty(s.here, sim.Online, "north", s.name))
		s.here.Do(func(j *sim.Job) {
			s.Must(j.Desk.NoteEmployees(s.Bundle, []desk.Employee{{Name: s.name, ID: "7", Synced: true}}))
		})
		next := s.changeEnroller(retire)
		_, err := s.adopt(next, s.here)
		s.Must(err)
		s.inherit(next, s.here)
		s.Must(s.checkDropping())
		s.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil })
		s.Publish()
		s.wantPlate(s.first, "Amina[north]")
		s.wantPlate(s.Devices[0], "[security]")
		if staff, err := desk.Employees(next, s.Bundle); err != nil || len(staff) != 1 || staff[0].ID != "7" || s.owes(next) != "" {
			t.Errorf("the staff are %+v, and status says %q: %v", staff, s.owes(next), err)
		}
		s.Must(s.revokePerson(next, sim.Online, false))
		s.wantWorking(false, seat)
	}
}

func TestAnEnrollerIsNotDroppedWhileAHelpButtonRestsOnIt(t *testing.T) {
	s := newDutyScene(t, 1)
	next := s.changeEnroller(true)
	_, err := s.adopt(next, s.NewDesk("empty", s.Enroller))
	s.Must(err)
	if left := s.inherit(next, nil).NoButton; !slices.Equal(left, []string{s.name}) || s.checkDropping() == nil || !strings.Contains(s.owes(next), "help button") {
		t.Fatalf("%q are left, and status says %q", left, s.owes(next))
	}
	s.rename(next, "Amina")
	s.Must(s.checkDropping())
	s.wantPlate(s.first, "Amina[security]")
}

func TestAnOldBackupBringsBackNoDisplayNameAfterADisowning(t *testing.T) {
	s := newDutyScene(t, 1)
	s.rename(s.here, "")
	s.Must(s.setDuty(s.here, sim.Online, "north", desk.Everyone))
	next := s.changeEnroller(false)
	_, err := s.adopt(next, s.there)
	s.Must(err)
	if left := s.inherit(next, s.there); !left.SettingsInDoubt || !slices.Equal(left.Unnamed, []string{s.name}) || !s.register(next).NameInDoubt[s.name] {
		t.Errorf("it says %+v", left)
	}
	s.wantPlate(s.first, "[security]")
}

func TestALeaversNameIsNotGivenOutAgain(t *testing.T) {
	s := newScene(t, 1)
	s.name = "grace"
	s.invite(s.here, time.Hour)
	s.Must(s.revokePerson(s.here, sim.Online, false))
	s.there.Do(func(j *sim.Job) {
		made, err := j.Desk.Invite(t.Context(), s.Bundle, []string{s.name}, time.Hour, func(desk.Taken) (bool, error) { return false, nil })
		if err != nil || made[0] != nil {
			t.Errorf("an old list invites her at another desk: %v", err)
		}
	})
	s.here.Do(func(j *sim.Job) {
		s.Must(j.Desk.NoteEmployees(s.Bundle, []desk.Employee{{Name: s.name, ID: "3", Synced: true, Left: true}}))
	})
	if s.invite(s.here, time.Hour) != nil {
		t.Error("she is invited with --replace")
	}
	s.want(s.replace(s.here, sim.Online, s.newPhone()), desk.ErrLeft)
}

func TestADutyDeviceThatNoBackupHasStaysItsDispatchersAfterADisowning(t *testing.T) {
	s := newDutyScene(t, 1)
	seat := s.addDevice(s.here, "north", s.name)
	next := s.changeEnroller(false)
	_, err := s.adopt(next, s.there)
	s.Must(err)
	outcomes, err := s.do(next, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		outcomes, _, err := d.Adopt(t.Context(), s.Bundle, nil, holder.Trust{Holders: map[wire.KeyID]bool{seat.Card.KeyID(): true}})
		return outcomes, err
	})
	s.Must(err)
	s.inherit(next, nil)
	if seats := s.register(next).Seats; seats[seat.Card.Name] != s.name {
		t.Errorf("after %+v, the seats are %q", outcomes, seats)
	}
}

func TestADutyAddressIsKnownByAnyOfItsDevices(t *testing.T) {
	s := newScene(t, 2)
	r, of := s.Bundle.Roster, "security"
	for r.Home(of) == r.Home(of+"--2") {
		of += "x"
	}
	s.addDevice(s.here, of, s.name)
	s.addDevice(s.here, of, s.name)
	s.there.Do(func(j *sim.Job) {
		j.Reaches = func(relay *sim.Relay) bool { return relay.Cell != r.Cells[r.Home(of)].Name }
		if register, err := j.Desk.PartialRegister(t.Context(), s.Bundle); err != nil || !slices.Equal(register.Duty, []string{of}) {
			t.Errorf("the duty addresses are %q: %v", register.Duty, err)
		}
	})
}

func TestTheSettingsNameIsNobodyToRevoke(t *testing.T) {
	s := newDutyScene(t, 1)
	s.name = "driftwood--settings"
	s.want(s.revokePerson(s.here, sim.Online, false), desk.ErrUnknown)
	s.wantWarning(s.here, "")
}
