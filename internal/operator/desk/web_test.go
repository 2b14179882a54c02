package desk_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAWebDeviceStaysKnownAsOneWhenItsEnrollerGoes(t *testing.T) {
	for _, retire := range []bool{true, false} {
		s := newScene(t, 1)
		withSite := *s.Bundle
		withSite.Roster = new(s.Bundle.Roster.Clone())
		withSite.Roster.Web.Site = "https://app.example.org"
		phone := s.newPhone()
		var link *invite.Invitation
		s.here.Do(func(j *sim.Job) {
			made, err := j.Desk.InviteWeb(t.Context(), &withSite, []string{s.name}, time.Hour, func(desk.Taken) (bool, error) { return true, nil }, nil)
			s.Must(err)
			link = made[0]
		})
		if web := s.register(s.there).Web; web.Devices != nil || !slices.Equal(web.Invited, []string{s.name}) {
			t.Errorf("once invited: %+v", web)
		}
		s.Must(s.redeem(s.here, sim.Online, link, phone).Err)

		heir := s.changeEnroller(retire)
		_, err := s.adopt(heir, s.here)
		s.Must(err)
		if web := s.register(heir).Web; web.Invited != nil || !slices.Equal(web.Devices, []string{s.name}) {
			t.Errorf("retired %v: %+v", retire, web)
		}
		// Relays need not keep what no listed enroller has signed.
		backup, err := desk.ReadBackup(heir, s.Bundle)
		s.Must(err)
		active := slices.DeleteFunc(backup[s.name].Records, func(c *card.Card) bool { return c.Standing(s.Bundle.Roster) != card.Active })
		if !holder.Read(s.name, active, s.Bundle.Roster).UsesWeb() {
			t.Errorf("retired %v: the new enroller has not signed the mark", retire)
		}
	}
}
