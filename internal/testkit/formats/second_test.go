package formats

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// The part of the story that 5.0.0 added has a network of its own, in the folder "second". A duty desk changes whom every
// device listens to, and relays keep roll keys only for another cell's devices.

const (
	toMany   = "Curfew at eight"
	young    = "Its relays stopped while it was on its way"
	covered  = "Its text is taken, and its file is not"
	crowdOf  = 32                    // which is the fewest that get letters to many
	appsSite = "https://example.com" // which package httptest has a certificate for
)

func (s *site) second() *site {
	return &site{T: s.T, dir: s.path("second"), start: s.start, began: s.began, relays: []string{"c01-a", "c01-b", "c01-c", "c02-a", "c02-b", "c02-c"}}
}

func eachSecondSite(t *testing.T, check func(*site)) {
	eachSiteSince(t, "5.0.0", func(s *site) { check(s.second()) })
}

func (s *site) tellSecondStory() {
	s = s.second()
	b := s.signTwoCells()
	stop := s.runRelays(b.Bytes())
	s.enrolPeople(b)
	s.syncStaff(b)
	s.subscribe(b)
	s.acceptATeam()
	s.blockAStranger()
	s.shareARollCall()
	s.callTheDesk()
	s.leaveCopies()
	s.writeToMany(b)
	s.leaveACover()
	time.Sleep(2 * timers.QueueRest) // so that the waiting mail gets its summaries
	s.leaveYoungMail(stop)
	s.publishTheApp()
	s.runTheApp()
}

func (s *site) signTwoCells() *roster.Bundle {
	enroller := rostertest.NewKey(rand.Reader)
	dt.Check(durable.MkdirAll(s.path("desk")))
	dt.Check(keyfile.Create(desk.KeyPath(s.path("desk")), keyfile.Enroller, enroller, passphrase))
	dt.Must(signer.Init(s.path("signer"), "second", s.charter("successor.key"), passphrase))
	plan := signer.Plan{Enrollers: []roster.Key{roster.KeyOf(enroller)}, Site: appsSite, PushServices: []string{pushService}}
	for cell := range slices.Chunk(s.relays, 3) {
		plan.Cells = append(plan.Cells, signer.PlanCell{Name: cell[0][:3], Relays: []roster.Relay{s.newRelay(cell[0]), s.newRelay(cell[1]), s.newRelay(cell[2])}})
	}
	root := s.signer("signer")
	defer root.Close()
	b := dt.Must(root.Sign(dt.Must(root.Plan(plan, s.terms()))))
	s.write("newest.roster", b.Bytes())
	return b
}

// accept joins by an invitation, whose call it carries to the desk.
func (s *site) accept(b *roster.Bundle, invitation *invite.Invitation) {
	call := invite.NewCall(invitation.Secret, dt.Must(device.Init(s.path(invitation.Name), invitation.Name)))
	redemptions, _, err := s.desk().Redeem(dt.Context(s), b, [][]byte{call.Bytes()})
	s.join(invitation.Name, dt.Must(call.OpenAnswer(invitation.Secret, dt.Must(redemptions, err)[0].Answer)).Pass)
}

// connect returns once all three of a device's relays know what it reads, and it may send.
func (s *site) connect(name string) *device.Device {
	d := s.device(name)
	dt.Must(d.WaitStatus(dt.Context(s), func(status device.Status) bool { return status.CanSend && len(status.Connected) == 3 }))
	return d
}

// writeToMany leaves the letters at the relays, and the folders of two of their recipients.
func (s *site) writeToMany(b *roster.Bundle) {
	var crowd []string
	var devices []*device.Device
	for i := range crowdOf {
		name := fmt.Sprint("crowd", i)
		s.join(name, s.issuePass(b, name))
		crowd, devices = append(crowd, name), append(devices, s.connect(name))
	}
	tariq := s.connect("tariq")
	send := func(text string, state device.State) {
		for result, err := range tariq.SendToList(dt.Context(s), crowd, []byte(text), device.Terms{}, true, state) {
			dt.Must(result, err)
		}
	}
	send("This one is taken", device.Delivered)
	closeAll(devices...)
	send(toMany, device.Saved)
	closeAll(tariq)
	for _, name := range crowd[2:] {
		for _, ending := range []string{"", ".request", ".pass"} {
			dt.Check(os.RemoveAll(s.path(name + ending)))
		}
	}
}

// leaveACover has Yusuf take a message but not its file, after his backup.
func (s *site) leaveACover() {
	tariq, yusuf := s.connect("tariq"), s.connect("yusuf")
	dt.Check(yusuf.Attachments().SetFetchLimit(1000))
	s.backUp(yusuf, "yusuf.backup", device.Secret{})
	s.sendMap(tariq, "yusuf", covered, "")
	s.send(tariq, "yusuf", "Its ack has left by now", "", device.Delivered)
	closeAll(tariq, yusuf)
}

// leaveYoungMail stops the relays while a connected device has not answered a letter yet.
func (s *site) leaveYoungMail(stopRelays func()) {
	tariq, zara := s.connect("tariq"), s.deviceThatLoses("zara", isLetter)
	dt.Must(zara.WaitStatus(dt.Context(s), func(status device.Status) bool { return status.CanSend && len(status.Connected) == 3 }))
	s.send(tariq, "zara", young, "", device.Saved)
	stopRelays()
	closeAll(tariq, zara)
}

// The sender stays off in each of these, so the mail can come only from the relays' disks.
func TestRelaysDeliverLettersToManyAndYoungLetters(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		s.start = muchLater
		s.runRelays(nil)
		for name, text := range map[string]string{"crowd0": toMany, "crowd1": toMany, "zara": young} {
			d := s.device(name)
			if m := s.awaitText(d, text); m.From != "tariq" || m.MayRepeat || len(dt.Must(d.Gaps())) > 0 {
				s.Errorf("%s has %+v", name, m)
			}
		}
	})
}

func TestAStoredCoverGivesARestoredPhoneItsFile(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		s.restoreStandby("yusuf.backup")
		s.runRelays(nil)
		yusuf := s.device("standby")
		dt.Check(yusuf.Attachments().SetFetchLimit(0))
		s.expectMap(yusuf, s.awaitText(yusuf, covered).Pos)
	})
}

// What a set lacks, no later version is held to.
func TestTheSecondNetworkHasTheTablesOfItsRelease(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		var onDevices, atRelays []byte
		for _, name := range []string{"sana", sanasLaptop, "tariq", "duty", secondSeat, "staff"} {
			onDevices = append(onDevices, s.tablesOf(name)...)
		}
		var summaries, shared int
		for _, name := range s.relays {
			store := dt.Must(pebblekv.Open(s.path(name+"/data/store"), pebblekv.Options{}))
			dt.Check(store.Scan([]byte{1}, nil, func(key, value []byte) bool {
				if key[0] == node.SummaryTable && len(key) > 1 && len(value) > 1 {
					summaries++
				}
				if l := new(wire.Letter); key[0] == node.LetterBodyTable && wire.Unmarshal(value, l) == nil && l.Form == wire.Shared {
					shared++
				}
				return true
			}))
			atRelays = append(atRelays, tables(store)...)
		}
		for _, table := range []byte("V\xc3\xc4\xc5\xc7\xc9\xca\xcb\xcc\xcd\xce\xcf\xd2\xd3\xd4") {
			if !slices.Contains(onDevices, table) {
				s.Errorf("no device has the table %#x", table)
			}
		}
		for _, table := range []byte{node.RollKeyTable, node.WakeTable, node.ReaderTable, node.YoungTable, node.ClaimTable + 1} {
			if !slices.Contains(atRelays, table) {
				s.Errorf("no relay has the table %#x", table)
			}
		}
		if summaries == 0 || shared < 2*crowdOf {
			s.Errorf("the relays have %d summaries, and %d letters to many", summaries, shared)
		}
	})
}
