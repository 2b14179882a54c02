package desk_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// rename reports whether the desk signed anything.
func (s *scene) rename(d *sim.Desk, displayName string) bool {
	outcomes, err := s.do(d, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.SetDisplayNames(s.t.Context(), s.Bundle, map[string]string{s.name: displayName})
	})
	s.Must(err)
	return outcomes[0].Card != nil
}

// platesOfANewPhone replaces the phone, and returns the display names that the desk sealed for the new one.
func (s *scene) platesOfANewPhone(d *sim.Desk) (texts []string) {
	phone := s.newPhone()
	s.Must(s.replace(d, func(j *sim.Job) {
		j.Gave = func(record *card.Card) {
			var plate nameplate.Plate
			if record.Terms().SealedTo == phone.Card.KeyID() && wire.Unmarshal(nameplate.Open(record, phone.Identity), &plate) == nil {
				texts = append(texts, plate.Text)
			}
		}
	}, phone))
	return slices.Compact(texts)
}

func TestARestoredDeskBringsBackNoWithdrawnDisplayName(t *testing.T) {
	s := newScene(t, 1)
	s.rename(s.here, "Head of Security")
	backup := s.here.Copy("backup")
	s.rename(s.here, "")
	if texts := s.platesOfANewPhone(backup); len(texts) > 0 {
		t.Errorf("the new phone is called %q", texts)
	}
}

func TestANewPhoneCarriesTheWithdrawalOfItsDisplayName(t *testing.T) {
	s := newScene(t, 1)
	s.rename(s.here, "Head of Security")
	s.rename(s.here, "")
	if texts := s.platesOfANewPhone(s.here); !slices.Equal(texts, []string{""}) {
		t.Errorf("the new phone has the plates %q", texts)
	}
}

func TestCopiesOfADeskSignADisplayNameOnce(t *testing.T) {
	s := newScene(t, 1)
	signed := []bool{s.rename(s.here, "Amina"), s.rename(s.there, "Amina"), s.rename(s.here, "Amina"), s.rename(s.there, "Other"), s.rename(s.here, "Amina")}
	if !slices.Equal(signed, []bool{true, false, false, true, true}) {
		t.Errorf("the desks signed: %v", signed)
	}
}

func TestDisplayNamesLeaveRoomForARevocation(t *testing.T) {
	s := newScene(t, 1)
	var plates []*card.Card
	for i := range 1500 {
		plate := nameplate.Sign(sim.NetworkName, s.Enroller, s.name, fmt.Sprint("Amina ", i), s.Time())
		draft, err := (&nameplate.Contents{Plate: plate}).Record(s.first.Card, [32]byte{1})
		s.Must(err)
		plates = append(plates, card.Reissue(sim.NetworkName, s.Enroller, draft, 0))
	}
	s.PublishCards(plates...)
	s.Run(sim.Soon)
	s.Must(s.revoke(s.here, sim.Online, false))
	s.wantServed(s.first, false)
}

func TestARestoredDeskCallsNoUsedInvitationWithdrawn(t *testing.T) {
	for want, join := range map[string]func(*scene) *sim.Desk{
		"maybe used": func(s *scene) *sim.Desk {
			made := s.invite(s.here, time.Hour)
			backup := s.here.Copy("backup")
			s.Must(s.redeem(s.here, sim.Online, made, s.newPhone()).Err)
			return backup
		},
		"withdrawn": func(s *scene) *sim.Desk {
			s.invite(s.here, time.Hour)
			s.replaced(s.here)
			return s.here
		},
	} {
		s := newScene(t, 1)
		d := join(s)
		s.Must(s.withdraw(d))
		invited, err := desk.Invitations(d, s.Bundle)
		s.Must(err)
		if got := invited[0].State(s.Time()); got != want {
			t.Errorf("the invitation is %s, and should be %s", got, want)
		}
	}
}
