package formats

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// The part of the story that 2.0.0 added. Farid manages a team with Gita, and has a passphrase.

var secrets = map[string]device.Secret{
	"farid": {Passphrase: passphrase.Text}, "standby": {Passphrase: passphrase.Text},
	"maya": {Key: []byte("a key from Maya's key store")}, "nuri": {Key: []byte("a key from Nuri's key store")},
}

var place = device.Location{Latitude: 33.5138, Longitude: -0.25}

// Each file holds its own name, many times over.
const fetchedFile, savedFile, queuedFile = "fetched.txt", "saved.txt", "queued.txt"

func contentsOf(file string) string { return strings.Repeat(file, 500) }

func (s *site) post(from *device.Device, file string, state device.State) {
	stored := dt.Must(from.Attachments().Store(dt.Context(s), device.About{Name: file}, strings.NewReader(contentsOf(file))))
	defer stored.Close()
	sent := dt.Must(from.Teams().Post(dt.Context(s), "north", []byte("See "+file), device.Terms{Location: &place, Attachments: []device.File{stored.File}}))
	dt.Must(from.Wait(dt.Context(s), sent.Pos, state))
}

// shareFilesInATeam leaves one file with Gita, and one at the relays.
func (s *site) shareFilesInATeam(b *roster.Bundle) (farid *device.Device) {
	ctx := dt.Context(s)
	s.join("farid", s.issuePass(b, "farid"))
	s.join("gita", s.issuePass(b, "gita"))
	dt.Check(device.Protect(s.path("farid"), device.Secret{}, secrets["farid"]))
	farid, gita := s.device("farid"), s.device("gita")
	brief := dt.Must(gita.SendWith(ctx, "farid", []byte("Gone in a day"), device.Terms{ExpiresIn: 24 * time.Hour}))
	dt.Must(gita.Wait(ctx, brief.Pos, device.Delivered))
	dt.Must(farid.Teams().Set(ctx, "north", []device.Member{{Name: "gita", DisplayName: "गीता"}}))
	s.post(farid, fetchedFile, device.Delivered)
	dt.Check(gita.Close())
	s.post(farid, savedFile, device.Saved)
	return farid
}

func (s *site) writeOffline(farid *device.Device) {
	s.post(farid, queuedFile, device.Queued)
	dt.Must(farid.Conversations().SetDraft(dt.Context(s), "north@farid", device.Draft{Text: "Not sent yet"}))
	var backup bytes.Buffer
	dt.Check(farid.Folder().Backup(&backup, device.Secret{}, device.Secret{}))
	s.write("farid.backup", backup.Bytes())
	dt.Check(farid.Close())
}

func (s *site) hasTeam() bool {
	_, err := os.Stat(s.path("farid"))
	return err == nil
}

func eachSiteWithATeam(t *testing.T, check func(*site)) {
	eachSite(t, func(s *site, _ string) {
		if !s.hasTeam() {
			s.Skip("this release had no teams")
		}
		check(s)
	})
}

// expectFiles waits for all of Gita's posts.
func (s *site) expectFiles(gita *device.Device, files ...string) {
	var pos uint64
	for _, file := range files {
		pos = dt.Next(s, gita, pos).Pos
		m := dt.Must(gita.Attachments().Wait(dt.Context(s), pos))
		contents := dt.Must(io.ReadAll(dt.Must(gita.Attachments().Open(pos, 0))))
		if string(m.Body) != "See "+file || m.Team != "north@farid" || *m.Location != place || m.Attachments[0].Name != file || string(contents) != contentsOf(file) {
			s.Errorf("the post of %s is %+v", file, m)
		}
	}
}

func TestRelaysDeliverTheFilesThatTheyHeld(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		s.runRelays(nil)
		gita := s.device("gita")
		s.expectFiles(gita, fetchedFile, savedFile)
		if team := dt.Must(gita.Teams().Find("north")); team.State != device.Accepted || team.Members[0].DisplayName != "गीता" {
			s.Errorf("the team is %+v", team)
		}
	})
}

func TestALockedFolderAndItsBackupGoOn(t *testing.T) {
	for _, name := range []string{"farid", "standby"} {
		t.Run(name, func(t *testing.T) {
			eachSiteWithATeam(t, func(s *site) {
				s.restoreStandby("farid.backup")
				if device.CheckSecret(s.path(name), device.Secret{}) == nil {
					s.Error("the folder opens without its passphrase")
				}
				renewed := s.renew()
				s.runRelays(renewed)
				farid := s.device(name)
				dt.Check(farid.ImportRoster(dt.Context(s), renewed))
				gita := s.device("gita")
				s.expectFiles(gita, fetchedFile, savedFile, queuedFile)
				sent := dt.Must(farid.Outbox(0, 9))
				for _, m := range dt.Must(gita.Inbox(0, 9)) {
					if !slices.ContainsFunc(sent, func(o device.Outgoing) bool { return o.ID == m.ID }) {
						s.Errorf("the post %q has another id than its sender shows", m.Body)
					}
				}
				if team := dt.Must(farid.Conversations().Find("north@farid")); team.Draft.Text != "Not sent yet" {
					s.Errorf("the conversation is %+v", team)
				}
				if left := dt.Must(farid.Inbox(0, 9)); len(left) > 0 {
					s.Errorf("mail has outlived its day: %+v", left)
				}
			})
		})
	}
}

// Gita erases her copy, so she has to check the old list's signature when it comes again.
func TestAStoredTeamGetsASecondManager(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		ctx, renewed := dt.Context(s), s.renew()
		s.runRelays(renewed)
		farid, gita := s.device("farid"), s.device("gita")
		dt.Check(farid.ImportRoster(ctx, renewed))
		s.expectFiles(gita, fetchedFile, savedFile, queuedFile)
		last := dt.Must(gita.Status()).InboxPos
		dt.Must(gita.Teams().Leave(ctx, "north"))
		dt.Must(gita.Teams().Accept(ctx, "north"))
		dt.Must(farid.Teams().Update(ctx, "north", device.TeamUpdate{Add: []device.Member{{Name: "gita"}}, Appoint: []string{"gita"}}))
		dt.Must(farid.Send(ctx, "gita", []byte("This follows the list"), ""))
		dt.Next(s, gita, last)
		if team := dt.Must(gita.Teams().Find("north@farid")); len(team.Managers) != 2 || team.Members[0].DisplayName != "गीता" {
			s.Errorf("the team is %+v", team)
		}
	})
}
