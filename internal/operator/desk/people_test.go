package desk_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// inviteInto offers the next slot of an address. With a dispatcher, it is a duty address.
func (s *scene) inviteInto(d *sim.Desk, line func(*sim.Job), of, dispatcher string) (made *invite.Invitation, err error) {
	d.Do(func(j *sim.Job) {
		line(j)
		made, err = j.AddDevice(s.t.Context(), s.Bundle, of, dispatcher != "", dispatcher)
	})
	return made, err
}

// use returns the device that an invitation has enrolled, or nil.
func (s *scene) use(d *sim.Desk, made *invite.Invitation) *sim.Device {
	device := s.NewDevice(made.Name, 2)
	if device.Card = s.redeem(d, sim.Online, made, device).Card; device.Card == nil {
		return nil
	}
	return device
}

func (s *scene) addDevice(d *sim.Desk, of, dispatcher string) *sim.Device {
	made, err := s.inviteInto(d, sim.Online, of, dispatcher)
	s.Must(err)
	return s.use(d, made)
}

func (s *scene) revokePerson(d *sim.Desk, line func(*sim.Job), wipe bool) error {
	_, err := s.do(d, line, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.RevokePeople(s.t.Context(), s.Bundle, []string{s.name}, wipe)
	})
	return err
}

func (s *scene) wantWorking(want bool, devices ...*sim.Device) {
	s.t.Helper()
	s.Run(sim.Soon)
	for _, device := range devices {
		home := s.Cell(s.Bundle.Roster.Cells[s.Bundle.Roster.Home(device.Card.Name)].Name)
		if s.Serves(home[0], device.Card) != want {
			s.t.Errorf("%s is served: %v", device, !want)
		}
	}
}

func TestAnyDeskRevokesAllThatAPersonHas(t *testing.T) {
	s := newScene(t, 2)
	laptop, seat := s.addDevice(s.here, s.name, ""), s.addDevice(s.here, "security", s.name)
	open, err := s.inviteInto(s.here, sim.Online, s.name, "")
	s.Must(err)
	s.Must(s.revokePerson(s.there, sim.Online, false))
	s.wantWorking(false, s.first, laptop, seat)
	if s.use(s.here, open) != nil {
		t.Error("her invitation has outlasted her")
	}
}

func TestARevocationFindsASlotBeyondAnUnusedOne(t *testing.T) {
	s := newScene(t, 1)
	hidden := s.NewDevice(address.Name(s.name, 7), 1)
	hidden.Card.SetTerms(card.Terms{Role: card.Role{JoinedMs: 1}})
	hidden.Card = card.Reissue(sim.NetworkName, s.Enroller, hidden.Card, 1)
	s.PublishCards(hidden.Card)
	s.wantWorking(true, hidden)
	s.Must(s.revokePerson(s.here, sim.Online, false))
	s.wantWorking(false, hidden)
}

func TestRepublishFinishesAPersonsRevocation(t *testing.T) {
	s := newScene(t, 1)
	laptop := s.addDevice(s.there, s.name, "")
	s.want(s.revokePerson(s.here, offline, false), desk.ErrNoted)
	s.Must(s.republish(s.here))
	s.wantWorking(false, s.first, laptop)
	if warning := s.owes(s.here); warning != "" {
		t.Errorf("status says: %s", warning)
	}
}

func TestADeviceThatJoinedAfterTheOrderIsPutToTheOperator(t *testing.T) {
	s := newScene(t, 1)
	s.want(s.revokePerson(s.here, offline, true), desk.ErrNoted)
	s.Run(2 * time.Second)
	laptop := s.addDevice(s.there, s.name, "")
	s.want(s.republish(s.here), desk.ErrNewDevice)
	if warning := s.owes(s.here); !strings.Contains(warning, s.name) {
		t.Errorf("status says: %s", warning)
	}
	_, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Republish(t.Context(), s.Bundle, laptop.Card.Name)
	})
	s.Must(errors.Join(err, s.republish(s.here)))
	s.wantWorking(true, laptop)
}

func TestWithdrawEndsTheInvitationsForHerOtherDevices(t *testing.T) {
	s := newScene(t, 1)
	laptop, err := s.inviteInto(s.here, sim.Online, s.name, "")
	s.Must(err)
	seat, err := s.inviteInto(s.here, sim.Online, "security", s.name)
	s.Must(err)
	_, err = s.do(s.there, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.WithdrawPeople(t.Context(), s.Bundle, []string{s.name})
	})
	s.Must(err)
	if s.use(s.here, laptop) != nil || s.use(s.here, seat) != nil {
		t.Error("a withdrawn invitation has enrolled a device")
	}
	s.wantWorking(true, s.first)
}

func TestNoInvitationIsHandedOutForSomeoneWhoIsRevokedMeanwhile(t *testing.T) {
	s := newScene(t, 1)
	var vacancy *desk.Vacancy
	var err error
	s.here.Do(func(j *sim.Job) { vacancy, err = j.Desk.Vacancy(t.Context(), s.Bundle, s.name) })
	s.Must(errors.Join(err, s.revokePerson(s.there, sim.Online, false)))
	s.here.Do(func(j *sim.Job) {
		_, err = j.Desk.InviteInto(t.Context(), s.Bundle, vacancy, desk.Offer{Life: time.Hour})
	})
	s.want(err, desk.ErrNoFirstDevice)
}

func TestAFurtherDevicesUnpublishedCardDiesWithHer(t *testing.T) {
	s := newScene(t, 1)
	laptop := s.NewDevice(address.Name(s.name, 2), 1)
	losingCards := func(j *sim.Job) {
		j.Intercept = func(_ *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if slices.ContainsFunc(sim.RecordsIn(give...), (*card.Card).HasKey) {
				return new(wire.Records)
			}
			return nil
		}
	}
	enrol := func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.EnrolInto(t.Context(), s.Bundle, laptop.Identity.Public())
	}
	_, err := s.do(s.here, losingCards, enrol)
	s.want(err, desk.ErrNotStored)
	s.Must(errors.Join(s.revokePerson(s.there, sim.Online, false), s.republish(s.here)))
	if holders := s.register(s.there).Holders; slices.Contains(holders, laptop.Identity.Name) {
		t.Errorf("the holders are %q", holders)
	}
}

func TestASeatsInvitationIsOneDispatchers(t *testing.T) {
	s := newScene(t, 1)
	other := s.Devices[0].Identity.Name
	hers, err := s.inviteInto(s.here, sim.Online, "security", s.name)
	s.Must(err)
	if _, err := s.inviteInto(s.here, sim.Online, "security", other); err == nil {
		t.Fatal("her open invitation has gone to another dispatcher")
	}
	his := s.addDevice(s.there, "security", other)
	if s.use(s.here, hers) != nil {
		t.Error("her invitation has outlasted another desk's for the seat")
	}
	s.Must(s.revokePerson(s.here, sim.Online, true))
	s.wantWorking(true, his)
	if seats := s.register(s.here).Seats; seats["security"] != other {
		t.Errorf("the seats are %q", seats)
	}
}

func TestAFurtherDevicesPassNamesTheRelaysThatLackItsCard(t *testing.T) {
	s := newScene(t, 4)
	made, err := s.inviteInto(s.here, sim.Online, s.name, "")
	s.Must(err)
	r := s.Bundle.Roster
	far := s.Cell(r.Cells[r.CellsInLine(made.Name)[3]].Name)[0]
	got := s.redeem(s.here, func(j *sim.Job) { j.Reaches = func(relay *sim.Relay) bool { return relay != far } }, made, s.NewDevice(made.Name, 1))
	if got.Card == nil || !slices.Equal(got.Unaware, []string{far.Name}) {
		t.Errorf("the redemption is %+v", got)
	}
}

func TestTheNextDeskFinishesARetiredOnesRevocationOfAPerson(t *testing.T) {
	s := newScene(t, 1)
	laptop := s.addDevice(s.there, s.name, "")
	s.want(s.revokePerson(s.here, offline, false), desk.ErrNoted)
	next := s.changeEnroller(true)
	_, err := s.adopt(next, s.here)
	s.Must(err)
	s.Must(desk.Failures(s.inherit(next, s.here).Revocations))
	s.wantWorking(false, s.first, laptop)
}
