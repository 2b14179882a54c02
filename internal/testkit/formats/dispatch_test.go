package formats

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/desk"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// A part of the story that 3.0.0 added. Hana is a dispatcher, whose mail to Idris has forward secrecy.

const (
	hanasName       = "Hana Haddād"
	protectedTaken  = "Its key is erased"
	protectedSaved  = "Its key waits in a tree"
	protectedQueued = "Its key comes from a stored grant"
	question        = "Flooding. Are you safe?"
	callForHelp     = "Two injured"
	unsentText      = "Kept until she says so"
	unsentFile      = "unsent.txt"
)

// gainSecrecy leaves Hana with a grant, and Idris with a used key tree and a backup from before he had it.
func (s *site) gainSecrecy(b *roster.Bundle) {
	s.join("hana", s.issuePass(b, "hana"))
	s.join("idris", s.issuePass(b, "idris"))
	dt.Check(desk.Failures(dt.Must(s.desk().SetDisplayNames(dt.Context(s), b, map[string]string{"hana": hanasName}))))
	hana, idris := s.device("hana"), s.device("idris")
	var backup bytes.Buffer
	dt.Check(idris.Folder().Backup(&backup, device.Secret{}, secrets["standby"]))
	s.write("idris.backup", backup.Bytes())
	s.send(hana, "idris", "First", "", device.Delivered)
	s.send(hana, "idris", "Second", "", device.Delivered)
	dt.AwaitGrant(dt.Context(s), hana, "idris")
	s.send(hana, "idris", protectedTaken, "", device.Delivered)
	closeAll(hana, idris)
}

// callTheRoll leaves a roll call with one answer, one owed and one question at the relays, and protected mail there too.
func (s *site) callTheRoll() {
	ctx, hana, idris, kofi := dt.Context(s), s.device("hana"), s.device("idris"), s.device("kofi")
	call := dt.Must(hana.RollCalls().Start(ctx, device.Question{Text: question, To: []string{"idris", "kofi", "emeka"}}))
	s.answer(idris, device.Answer{State: device.Help, Text: callForHelp, Location: &place})
	s.awaitOne(hana, call.ID, device.Help)
	s.awaitOne(hana, call.ID, device.Reached)
	s.await("the answer's ack", func() bool { return dt.Must(idris.RollCalls().Find(call.ID)).Delivery == device.Delivered })
	closeAll(idris, kofi)
	s.send(hana, "idris", protectedSaved, "", device.Saved)
	closeAll(hana)
}

func (s *site) answer(d *device.Device, answer device.Answer) {
	s.await("the question", func() bool { return len(dt.Must(d.RollCalls().List())) > 0 })
	dt.Must(d.RollCalls().Answer(dt.Context(s), dt.Must(d.RollCalls().List())[0].ID, answer))
}

func (s *site) awaitOne(caller *device.Device, id string, state device.PersonState) {
	s.await("a row that is "+state.String(), func() bool { return dt.Must(caller.RollCalls().Find(id)).Counts[state] == 1 })
}

func (s *site) dispatchOffline() {
	ctx, hana := dt.Context(s), s.device("hana")
	s.send(hana, "idris", protectedQueued, "", device.Queued)
	stored := dt.Must(hana.Attachments().Store(ctx, device.About{Name: unsentFile}, strings.NewReader(longContents)))
	dt.Check(hana.Unsent().Keep(ctx, "idris", device.UnsentMessage{Text: unsentText, Terms: device.Terms{Key: "unsent", Attachments: []device.File{stored.File}}}))
	dt.Check(stored.Close())
	closeAll(hana)
}

// A file of this size lies in mail.bulk, and not in the store's own rows.
var longContents = strings.Repeat(contentsOf(unsentFile), 8)

// awaitText returns the message with that body, which must be in the inbox once.
func (s *site) awaitText(d *device.Device, body string) device.Incoming {
	s.Helper()
	var found []device.Incoming
	s.await(body, func() bool {
		found = slices.DeleteFunc(dt.Must(d.Inbox(0, 100)), func(m device.Incoming) bool { return string(m.Body) != body })
		return len(found) > 0
	})
	if len(found) > 1 {
		s.Errorf("%q came %d times", body, len(found))
	}
	return found[0]
}

// The sender stays off, so nobody can seal the message again.
func TestProtectedMailOpensForItsFolderAndForABackup(t *testing.T) {
	for _, name := range []string{"idris", "standby"} {
		t.Run(name, func(t *testing.T) {
			eachNewSite(t, func(s *site) {
				s.restoreStandby("idris.backup")
				s.runRelays(nil)
				idris := s.device(name)
				s.awaitText(idris, protectedSaved)
				if c := dt.Must(idris.Conversations().Find("hana")); !c.Protected.Receiving {
					s.Errorf("the conversation is %+v", c)
				}
			})
		})
	}
}

func TestAStoredGrantProtectsQueuedAndUnsentMail(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = nextDay
		hana, idris := s.device("hana"), s.device("idris")
		if c := dt.Must(hana.Conversations().Find("idris")); !c.Protected.Sending || c.Unsent != 1 {
			s.Errorf("the sender's conversation is %+v", c)
		}
		if c := dt.Must(idris.Conversations().Find("hana")); c.DeskName != hanasName {
			s.Errorf("the recipient's conversation is %+v", c)
		}
		s.runRelays(nil)
		hana.NetworkChanged()
		idris.NetworkChanged()
		dt.Must(hana.Unsent().Send(dt.Context(s), "idris", "unsent"))
		var last uint64
		for _, body := range []string{protectedTaken, protectedSaved, protectedQueued, unsentText} {
			m := s.awaitText(idris, body)
			if m.Pos <= last {
				s.Errorf("%q is out of order", body)
			}
			last = m.Pos
		}
		dt.Must(idris.Attachments().Wait(dt.Context(s), last))
		if string(dt.Must(io.ReadAll(dt.Must(idris.Attachments().Open(last, 0))))) != longContents {
			s.Error("the unsent message's file has changed")
		}
		if !dt.Must(idris.Conversations().Find("hana")).Protected.Receiving {
			s.Error("the mail came without protection")
		}
	})
}

func TestAnOpenRollCallGoesOn(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = nextDay
		hana, kofi := s.device("hana"), s.device("kofi")
		call := dt.Must(hana.RollCalls().List())[0]
		if !call.Mine || call.Text != question || call.Phase != device.RollCallOpen || call.Asked != 3 || call.Counts[device.NotReached] != 1 {
			s.Errorf("the roll call is %+v", call)
		}
		first := dt.Must(hana.RollCalls().People(call.ID, device.Selection{}))[0]
		if first.Name != "idris" || first.State != device.Help || first.Answer.Text != callForHelp || *first.Answer.Location != place {
			s.Errorf("its first row is %+v", first)
		}
		if asked := dt.Must(kofi.RollCalls().Find(call.ID)); !asked.Owed || asked.Caller != "hana" || asked.Text != question {
			s.Errorf("someone who was asked has %+v", asked)
		}
		if answered := dt.Must(s.device("idris").RollCalls().Find(call.ID)); answered.Owed || answered.Answers[0].Text != callForHelp {
			s.Errorf("someone who answered has %+v", answered)
		}
		s.runRelays(nil)
		hana.NetworkChanged()
		kofi.NetworkChanged()
		s.answer(kofi, device.Answer{State: device.Safe})
		s.awaitOne(hana, call.ID, device.Safe)
	})
}

// The backup is from before any mail, so only the relays' acks can tell it what its name has had.
func TestStoredAcksShowARestoredDeviceItsGap(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = nextDay
		s.restoreStandby("idris.backup")
		s.runRelays(nil)
		idris := s.device("standby")
		s.await("the gap", func() bool { return len(dt.Must(idris.Gaps())) > 0 })
		if gap := dt.Must(idris.Gaps())[0]; gap.From != "hana" || gap.Unsure {
			s.Errorf("the gap is %+v", gap)
		}
	})
}
