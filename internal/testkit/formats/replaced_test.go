package formats

import (
	"errors"
	"os"
	"slices"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/kv"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// A part of the story that 4.0.0 added. Omar loses his place as a manager and then his phone, and Pia loses her keys.

const (
	forTheLostPhone = "Saved for a phone that is then replaced"
	forTheLostKeys  = "Refused for want of its key"
)

// doubtAChange leaves Nuri with a removal that Omar has made after his dismissal, of which he knew nothing.
func (s *site) doubtAChange(b *roster.Bundle) {
	s.join("omar", s.issuePass(b, "omar"))
	ctx, maya, nuri, omar := dt.Context(s), s.device("maya"), s.device("nuri"), s.device("omar")
	s.send(omar, "maya", "Ready", "", device.Delivered)
	awaitManagers := func(d *device.Device, count int) {
		s.await("the list", func() bool { team, _ := d.Teams().Find("south"); return len(team.Managers) == count })
	}
	dt.Must(maya.Teams().Set(ctx, "south@maya", []device.Member{{Name: "nuri"}, {Name: "omar"}, {Name: "rana"}}))
	dt.Must(maya.Teams().Update(ctx, "south", device.TeamUpdate{Appoint: []string{"omar"}}))
	awaitManagers(omar, 2)
	awaitManagers(nuri, 2)
	closeAll(omar)
	dt.Must(maya.Teams().Update(ctx, "south", device.TeamUpdate{Demote: []string{"omar"}}))
	awaitManagers(nuri, 1)
	closeAll(maya)
	omar = s.stranded("omar")
	dt.Must(omar.Teams().Update(ctx, "south", device.TeamUpdate{Remove: []string{"rana"}}))
	closeAll(omar)
	omar = s.deviceThatLoses("omar", isLetter)
	s.await("the doubt", func() bool { return len(dt.Must(nuri.Teams().Find("south")).Doubts) > 0 })
	s.backUp(omar, "omar.backup", device.Secret{})
	closeAll(omar, nuri)
}

// replaceAPhone leaves a text and a file set aside, and the folder of the phone that has taken the name.
func (s *site) replaceAPhone(b *roster.Bundle) {
	rana := s.device("rana")
	s.sendMap(rana, "omar", forTheLostPhone, "")
	closeAll(rana)
	dt.Check(os.RemoveAll(s.path("omar")))
	s.join("omar", s.issuePassWith(b, "omar", desk.Leave{Replace: true}))
	omar := s.device("omar")
	s.await("the gap", func() bool { return len(dt.Must(omar.Gaps())) > 0 })
	closeAll(omar)
}

// refuseALetter leaves one at the relays whose key is only in a backup.
func (s *site) refuseALetter(b *roster.Bundle) {
	s.join("pia", s.issuePass(b, "pia"))
	rana, pia := s.device("rana"), s.device("pia")
	s.send(rana, "pia", "First", "", device.Delivered)
	s.send(rana, "pia", "Second", "", device.Delivered)
	dt.AwaitGrant(dt.Context(s), rana, "pia")
	s.backUp(pia, "pia.backup", device.Secret{})
	closeAll(pia)
	s.send(rana, "pia", forTheLostKeys, "", device.Saved)
	closeAll(rana)
	dt.Check(errors.Join(os.Remove(s.path("pia/mail.db")), os.Remove(s.path("pia/secrets.db"))))
	s.join("pia", s.read("pia.pass"))
	pia = s.device("pia")
	s.await("the refusal", func() bool { return !dt.Must(pia.Receiving(dt.Context(s))) })
	s.send(pia, "pia", "Its refusal has left by now", "", device.Delivered)
	closeAll(pia)
	dt.Check(os.RemoveAll(s.path("pia")))
}

func (s *site) recover(d *device.Device, backup string) {
	dt.Check(device.WithBackup(s.path(backup), func(b *device.Backup) error {
		_, err := d.Recover(dt.Context(s), b, secrets["standby"])
		return err
	}))
}

func TestAStoredDoubtCanBeSettled(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		teams := s.device("nuri").Teams()
		team := dt.Must(teams.Find("south"))
		if len(team.Doubts) != 1 || team.Doubts[0].From != "omar" || !slices.Contains(team.Everyone(), "rana") {
			s.Fatalf("the team is %+v", team)
		}
		if team = dt.Must(teams.Settle(dt.Context(s), "south", team.Doubts[0].ID, true)); slices.Contains(team.Everyone(), "rana") {
			s.Errorf("once that is confirmed, the team is %+v", team)
		}
	})
}

// In these two the sender stays off, so the mail can come only from what the relays have set aside.
func TestANewPhoneRecoversWhatWasSetAside(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		s.runRelays(nil)
		omar := s.device("omar")
		s.recover(omar, "omar.backup")
		s.expectMap(omar, s.awaitText(omar, forTheLostPhone).Pos)
	})
}

func TestARefusedLetterComesToABackupThatHasItsKey(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		s.restoreStandby("pia.backup")
		s.runRelays(nil)
		s.awaitText(s.device("standby"), forTheLostKeys)
	})
}

// Only the stored list of ages can show that, so it must still be understood.
func TestALedgerThatIsPutBackAloneIsNoticed(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		s.write("desk/ledger.db", s.read("earlier-ledger.db"))
		if _, err := desk.ReadBackup(desk.Dir(s.path("desk")), s.roster("newest.roster")); !errors.Is(err, kv.ErrDamaged) {
			s.Errorf("it says %v", err)
		}
	})
}
