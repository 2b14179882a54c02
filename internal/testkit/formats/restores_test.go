package formats

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// A part of the story that 4.0.0 added. Maya writes to Nuri, who fetches no file unasked, and each has an earlier backup.

const (
	sentOnce     = "Leave at six"
	cancelled    = "Leave now"
	resentMap    = "This map was sent again after a restore"
	forwardedMap = "One file in two messages"
	mapFile      = "map.txt"
)

var givenUp = strings.Repeat("Too long for this link. ", 2000)

func (s *site) backUp(d *device.Device, file string, present device.Secret) {
	var backup bytes.Buffer
	dt.Check(d.Folder().Backup(&backup, present, secrets["standby"]))
	s.write(file, backup.Bytes())
}

// restoreInPlace gives a folder the store of one of backUp's files.
func (s *site) restoreInPlace(name, file string) {
	dt.Check(os.Remove(s.path(name + "/mail.db")))
	s.restore(name, file)
}

// sendMap sends one stored file under each of some keys.
func (s *site) sendMap(from *device.Device, to, body string, keys ...string) {
	stored := dt.Must(from.Attachments().Store(dt.Context(s), device.About{Name: mapFile}, strings.NewReader(contentsOf(mapFile))))
	defer stored.Close()
	for _, key := range keys {
		sent := dt.Must(from.SendWith(dt.Context(s), to, []byte(body), device.Terms{Key: key, Attachments: []device.File{stored.File}}))
		dt.Must(from.Wait(dt.Context(s), sent.Pos, device.Saved))
	}
}

// putOffFiles leaves Nuri with a file that two messages wait for, and one that has a stand-in.
func (s *site) putOffFiles(b *roster.Bundle) {
	s.join("maya", s.issuePass(b, "maya"))
	s.join("nuri", s.issuePass(b, "nuri"))
	maya, nuri := s.device("maya"), s.device("nuri")
	dt.Check(nuri.Attachments().SetFetchLimit(1000))
	s.send(nuri, "maya", "Send the maps", "", device.Delivered)
	s.backUp(maya, "maya.backup", secrets["maya"])
	s.sendMap(maya, "nuri", resentMap, "a map")
	s.awaitText(nuri, resentMap)
	closeAll(maya)
	s.restoreInPlace("maya", "maya.backup")
	maya = s.device("maya")
	s.sendMap(maya, "nuri", resentMap, "a map")
	s.sendMap(maya, "nuri", forwardedMap, "one", "another")
	s.send(maya, "nuri", "That is all", "", device.Delivered)
	closeAll(maya, nuri)
}

// leaveMarks has Maya cancel a text and use a key, after both backups. Nuri's folder then gets a key that its backup lacks.
func (s *site) leaveMarks() {
	maya, nuri := s.stranded("maya"), s.device("nuri")
	order := s.send(maya, "nuri", cancelled, "", device.Queued)
	s.backUp(maya, "maya.backup", secrets["maya"])
	s.backUp(nuri, "nuri.backup", secrets["nuri"])
	dt.Check(nuri.Folder().Protect(secrets["nuri"], secrets["nuri"]))
	dt.Must(maya.Cancel(dt.Context(s), order.Pos))
	closeAll(maya)
	maya = s.device("maya")
	s.send(maya, "nuri", sentOnce, "an order", device.Delivered)
	s.send(maya, "nuri", "Its marks have left by now", "", device.Delivered)
	closeAll(maya, nuri)
}

// giveUpAText leaves Nuri with the notice. The text's letter is saved, and none of its body.
func (s *site) giveUpAText(b *roster.Bundle) {
	s.join("rana", s.issuePass(b, "rana"))
	saved := make(chan struct{})
	noteSaved := sync.OnceFunc(func() { close(saved) })
	rana := s.deviceThatLoses("rana", func(frame wire.Frame) bool {
		if receipts, is := frame.(*wire.Receipts); is && !receipts.Ref.IsKeyLetter() {
			noteSaved()
		}
		_, lost := frame.(*wire.Staged)
		return lost
	})
	long := s.send(rana, "nuri", givenUp, "", device.Queued)
	s.awaitClose("the letter's receipts", saved)
	dt.Must(rana.GiveUp(dt.Context(s), long.Pos))
	nuri := s.device("nuri")
	s.send(rana, "nuri", "Never mind", "", device.Delivered)
	closeAll(rana, nuri)
}

func (s *site) count(d *device.Device, body string) int {
	return len(slices.DeleteFunc(dt.Must(d.Inbox(0, 100)), func(m device.Incoming) bool { return string(m.Body) != body }))
}

func (s *site) expectMap(d *device.Device, pos uint64) {
	dt.Must(d.Attachments().Wait(dt.Context(s), pos))
	if string(dt.Must(io.ReadAll(dt.Must(d.Attachments().Open(pos, 0))))) != contentsOf(mapFile) {
		s.Errorf("the file of message %d has changed", pos)
	}
}

func TestFilesThatWerePutOffWaitUntilTheLimitIsLifted(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		s.runRelays(nil)
		nuri := s.device("nuri")
		s.send(s.device("maya"), "nuri", "New", "", device.Delivered)
		maps := slices.DeleteFunc(dt.Must(nuri.Inbox(0, 100)), func(m device.Incoming) bool { return len(m.Attachments) == 0 })
		if len(maps) != 3 || slices.ContainsFunc(maps, func(m device.Incoming) bool { return m.Attachments[0].Bytes > 0 }) {
			s.Fatalf("under its stored limit it has %+v", maps)
		}
		dt.Check(nuri.Attachments().SetFetchLimit(0))
		for _, m := range maps {
			s.expectMap(nuri, m.Pos)
		}
		if gaps := dt.Must(nuri.Gaps()); len(gaps) > 0 || s.count(nuri, givenUp) > 0 {
			s.Errorf("a text that was given up has come, or has left the gaps %+v", gaps)
		}
	})
}

// Nuri's own store knows the repeat by its gist. A restored one has only the mark at its relays.
func TestARestoredSenderSendsNothingThatWasCancelledOrShown(t *testing.T) {
	for recipient, shown := range map[string]int{"whole": 1, "restored": 0} {
		t.Run(recipient, func(t *testing.T) {
			eachSiteSince(t, "4.0.0", func(s *site) {
				s.restoreInPlace("maya", "maya.backup")
				if recipient == "restored" {
					s.restoreInPlace("nuri", "nuri.backup")
				}
				s.runRelays(nil)
				maya, nuri := s.device("maya"), s.device("nuri")
				s.send(maya, "nuri", sentOnce, "an order", device.Delivered)
				if s.count(nuri, sentOnce) != shown || s.count(nuri, cancelled) > 0 {
					s.Errorf("the inbox is %+v", dt.Must(nuri.Inbox(0, 100)))
				}
			})
		})
	}
}

// The sender stays off, so nobody can seal the message again.
func TestAStoreThatIsLostTakesItsKeysFromTheSecondFile(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		dt.Check(os.Remove(s.path("idris/mail.db")))
		s.join("idris", s.read("idris.pass"))
		s.runRelays(nil)
		s.awaitText(s.device("idris"), protectedSaved)
	})
}

func TestACourierAndALenderGoOnUnasked(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		s.runRelays(nil)
		if lent := s.device("kofi").Lending(); lent.Cap != dailyCap {
			s.Errorf("it lends %+v", lent)
		}
		s.awaitText(s.device("hana"), fromTheCamp)
	})
}

// upgradeFolders keeps two folders of 3.0.0 as this release has converted them, since only those have spans of delivered mail.
func (s *site) upgradeFolders() {
	old := unpack(s.T, filepath.Join("testdata", "3.0.0"))
	old.start = nextDay
	old.contents()
	dt.Check(errors.Join(
		os.CopyFS(s.path("upgraded/amina"), os.DirFS(old.path("amina"))), os.CopyFS(s.path("upgraded/bilal"), os.DirFS(old.path("bilal")))))
}

func TestFoldersThatWereUpgradedListWhatTheyHeld(t *testing.T) {
	eachSiteSince(t, "4.0.0", func(s *site) {
		s.dir = s.path("upgraded")
		s.expectContents(filepath.Join("testdata", "3.0.0"))
	})
}
