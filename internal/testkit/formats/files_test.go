package formats

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/relay/daemon"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

func (s *site) expect(d *device.Device, after uint64, bodies ...string) {
	s.Helper()
	// Such a folder may be a backup, so it leaps at the first message that it takes.
	for _, body := range bodies {
		maySkip := strings.HasSuffix(s.Name(), "/1.0.0") && body == halfReceived
		m := dt.Next(s, d, after)
		if string(m.Body) != body || m.From != "amina" || m.Pos != after+1 && !maySkip {
			s.Fatalf("after %d, message %d is %.30q from %s, not %.30q", after, m.Pos, m.Body, m.From, body)
		}
		after = m.Pos
	}
}

// renew returns a roster from the set's signer, under which devices may send again.
func (s *site) renew() []byte {
	root := s.signer("signer")
	return dt.Must(root.Sign(dt.Must(root.Renew(s.terms())))).Bytes()
}

// redeem returns the pass that the set's desk gives for chen's call, on the day of the invitation.
func (s *site) redeem() []byte {
	d, invitation := s.desk(), dt.Must(invite.Parse(string(s.read("chen.invitation"))))
	d.Now = func() time.Time { return invitation.Expires.Add(-time.Minute) }
	b := ops.Client{Dial: s.dial, Patience: dt.Patience}.Newest(dt.Context(s), s.roster("newest.roster"))
	redemptions, _, err := d.Redeem(dt.Context(s), b, [][]byte{s.read("chen.call")})
	redemption := dt.Must(redemptions, err)[0]
	return dt.Must(dt.Must(invite.ParseCall(s.read("chen.call"))).OpenAnswer(invitation.Secret, redemption.Answer)).Pass
}

func TestDevicesListWhatTheyHeld(t *testing.T) {
	eachSite(t, (*site).expectContents)
}

func (s *site) expectContents(set string) {
	if got, want := s.contents(), dt.Must(os.ReadFile(filepath.Join(set, contentsName))); got != string(want) {
		s.Errorf("the devices hold\n%s\nand they held\n%s", got, want)
	}
}

// The sender stays off, so the mail can come only from the relays' disks.
func TestRelaysDeliverWhatTheyHeld(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		s.runRelays(nil)
		bilal := s.device("bilal")
		s.expect(bilal, 1, received, halfReceived, saved)
		if gaps := dt.Must(bilal.Gaps()); len(gaps) > 0 {
			s.Errorf("the recipient misses mail: %+v", gaps)
		}
	})
}

// tables lists the first bytes of a store's keys, and closes it.
func tables(store kv.Backend) string {
	var found []byte
	dt.Check(store.Scan([]byte{1}, nil, func(key, _ []byte) bool { found = append(found, key[0]); return true }))
	dt.Check(store.Close())
	return string(slices.Compact(found))
}

// deviceTables reads the devices' stores, and those of 1.0.0 without converting them.
func (s *site) deviceTables(names ...string) (found string) {
	for _, name := range names {
		rows := new(diskless.Backend)
		if s.hasTeam() {
			s.copyRows(name, rows)
		} else if name == "amina" || name == "bilal" {
			dt.Must(boltfile.Copy(s.path(name+"/mail.db"), rows))
		}
		found += tables(rows)
	}
	return found
}

func (s *site) copyRows(name string, to kv.Backend) {
	parts := dt.Must(devicedir.Folder{Dir: s.path(name), Secret: secrets[name]}.Open())
	loop := live.New(live.Config{})
	store := parts.OpenStore(loop)
	loop.Do(func() {
		store.Scan(nil, []byte{1}, func(key, _ []byte) bool {
			return to.Commit([]kv.Write{{Key: bytes.Clone(key), Value: []byte{1}}}) == nil
		})
	})
	loop.Close()
	dt.Check(store.Close())
}

func (s *site) countRows(relay string, table byte) (rows int) {
	store := dt.Must(pebblekv.Open(s.path(relay+"/data/store"), pebblekv.Options{}))
	dt.Check(store.Scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool { rows++; return true }))
	dt.Check(store.Close())
	return rows
}

// What a set lacks, no later version is held to.
func TestASetHasEveryTableAndCommitsToReplay(t *testing.T) {
	eachSite(t, func(s *site, set string) {
		has := func(what, got, want string) {
			if slices.ContainsFunc([]byte(want), func(table byte) bool { return strings.IndexByte(got, table) < 0 }) {
				s.Errorf("%s have the tables %+q, and not all of %q", what, got, want)
			}
		}
		onDevices, atRelays := "cgijklmopqrstuy", "acfhklsv"
		if s.hasTeam() { // whose devices' stores are converted as they open
			onDevices, atRelays = "CDGHLPRSTXYabdfgikmor\x80\x81", "ABKNPabcdfhklmsv"
		}
		if filepath.Base(set) >= "2.1.0" { // which keeps acks of claims in other tables
			atRelays = "ABEFIKMNPRabcdefhklnosv"
		}
		letters, devices := "l", []string{"amina", "bilal", "farid", "gita"}
		if !hasOldMail(set) {
			devices = append(devices, "hana", "idris", "jamal", "kofi", "lena")
			onDevices = "CDEGIKLPRTXYZabdfgikmnox\x80\x81\x82\x90\x92\x94\x97\x98\x9a\xa9\xb0\xb1\xc0\xc1\xd0\xd1\xd8\xdb\xdc\xdd\xde\xe0\xe1\xe2\xe8\xe9\xea\xeb\xf0"
			atRelays, letters = "ABFIKMNPRafksv\x80\x81\x82\x83\x84\x90", "\x81"
		}
		if filepath.Base(set) >= "4.0.0" {
			devices = append(devices, "maya", "nuri", "omar", "rana", "upgraded/amina")
			onDevices, atRelays = onDevices+"M\x83\x84\x85\x9b\x9c\xaf\xb8\xbc\xdf\xe7", atRelays+"T\x88"
		}
		has("the devices", s.deviceTables(devices...), onDevices)

		store := func(name string) string {
			return tables(dt.Must(pebblekv.Open(s.path(name+"/data/store"), pebblekv.Options{})))
		}
		has("the relays", store("c01-a")+store("c01-b"), atRelays)
		withLog := s.countRows("c01-a", letters[0])
		s.write("c01-c/data/store/commits-a", nil)
		s.write("c01-c/data/store/commits-b", nil)
		if s.countRows("c01-c", letters[0]) >= withLog || s.countRows("c01-c", 'k') == 0 {
			s.Error("a relay should have cards in Pebble, and some letters only in its log")
		}
	})
}

func TestRelaysRememberAHandOver(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		s.runRelays(nil)
		s.awaitHandOver()
	})
}

func TestAnOutboxGoesOnUnderARenewedRoster(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		amina := s.device("amina")
		if _, err := amina.Send(dt.Context(s), "bilal", nil, ""); !errors.Is(err, device.ErrExpired) {
			s.Errorf("a send under the old roster gave %v", err)
		}
		renewed := s.renew()
		s.runRelays(renewed)
		dt.Check(amina.ImportRoster(dt.Context(s), renewed))
		amina.NetworkChanged()
		s.join("chen", s.redeem())
		bilal, chen := s.device("bilal"), s.device("chen")
		dt.Must(chen.WaitStatus(dt.Context(s), func(status device.Status) bool { return status.CanSend }))
		s.send(amina, "bilal", queued, "a key", device.Delivered) // a repeat, which sends nothing new
		s.send(amina, "bilal", "New", "", device.Delivered)
		s.expect(bilal, 1, received, halfReceived, saved, queued, "New")
		s.expect(chen, 0, early)

		dt.Must(s.device("dara").WaitStatus(dt.Context(s), func(status device.Status) bool { return status.Revoked }))
	})
}

func TestRostersStillAdvance(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		for _, step := range [][3]string{
			{"first.roster", "burn.roster", "burn.roster"},
			{"first.roster", "burn.difference", "burn.roster"},
			{"burn.roster", "newest.update", "newest.roster"},
			{"first.roster", "newest.roster", "newest.roster"},
		} {
			if next, err := s.roster(step[0]).Advance(s.read(step[1])); err != nil || !bytes.Equal(next.Bytes(), s.read(step[2])) {
				s.Errorf("%s after %s does not give %s: %v", step[1], step[0], step[2], err)
			}
		}
		r, entry := s.roster("newest.roster").Roster, dt.Must(signer.ParseRelay(s.read("c01-c.relay")))
		if r.Version != roster.Window+1 || r.Cells[0].Relays[2].Key != entry.Key || r.Removed[0].Name != "burned" || r.Issued.Sub(storyTime).Abs() > time.Hour {
			s.Errorf("the newest roster is %+v", r)
		}
		if key := dt.Must(daemon.LoadKey(s.path("c01-c"))); roster.KeyOf(key) != entry.Key || entry.Addresses[0] != addressOf("c01-c") {
			s.Errorf("the relay's entry is %+v", entry)
		}
		if plan, first := dt.Must(signer.ParsePlan(s.read("first.plan"))), s.roster("first.roster").Roster; plan.Cells[0].Relays[2].Key != first.Cells[0].Relays[2].Key || plan.Enrollers[0] != first.Enrollers[0] {
			s.Errorf("the plan is %+v", plan)
		}
	})
}

func TestSignersAndSuccessorsRemember(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		if renewed := dt.Must(s.roster("newest.roster").Advance(s.renew())); renewed.Roster.Version != roster.Window+2 {
			s.Errorf("the signer went on with version %d", renewed.Roster.Version)
		}
		if last := s.signer("old-signer").Last(); last.Sum() != s.roster("burn.roster").Sum() {
			s.Errorf("the old signer's log ends with version %d", last.Roster.Version)
		}
		proposal := dt.Must(signer.ParseProposal(s.read("proposal")))
		if err := errors.Join(proposal.Add(s.read("approval")), proposal.CheckQuorum(nil)); err != nil {
			s.Errorf("the approval does not complete its proposal: %v", err)
		}
		used, rival := dt.Must(signer.LoadSuccessor(s.path("used-successor.key"), passphrase)), dt.Must(signer.Propose(proposal.From, s.charter("rival.key")))
		if err := used.CanApprove(rival); err == nil || !strings.Contains(err.Error(), "already signed") || used.CanApprove(proposal) != nil {
			s.Errorf("a successor has forgotten what it signed: %v", err)
		}
		dt.Check(dt.Must(signer.LoadSuccessor(s.path("successor.key"), passphrase)).Drill(s.roster("newest.roster").Records))
	})
}

func TestTheDeskRemembers(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		d, b := s.desk(), s.roster("newest.roster")
		backup := dt.Must(desk.ReadBackup(desk.Dir(s.path("desk")), b))
		if dara := backup["dara"]; backup["amina"].Holder == nil || dara.Holder != nil || len(dara.Ended) != 1 {
			s.Errorf("as a backup it says %+v", backup)
		}
		s.runRelays(nil)
		enrol := func(file string) ([]desk.Outcome, error) {
			return d.Enrol(dt.Context(s), b, []*card.Request{dt.Must(card.ParseRequest(s.read(file)))}, desk.Leave{})
		}
		if cards := dt.Must(enrol("amina.request")); !bytes.Equal(card.Pass{Card: cards[0].Card, Bundle: b}.Bytes(), s.read("amina.pass")) {
			s.Error("a repeated request gets another pass")
		}
		if _, err := enrol("dara.request"); !errors.Is(err, holder.ErrEnded) {
			s.Errorf("a revoked device's request gave %v", err)
		}
		if invited := dt.Must(desk.Invitations(desk.Dir(s.path("desk")), b)); len(invited) != 1 || invited[0].Name != "chen" || invited[0].State(storyTime) != "open" || invited[0].State(muchLater) != "expired" {
			s.Errorf("the invitations are %+v", invited)
		}
		survey := ops.Unasked(b)
		s.memory().Reconcile(survey)
		if !survey.Relay("burned").WrittenOff {
			s.Error("a write-off is forgotten")
		}
	})
}

func TestAPassAndAnInvitationStillJoin(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		invitation := dt.Must(invite.Parse(string(s.read("chen.invitation"))))
		if !slices.Contains(invitation.Addresses, addressOf("c01-a")) || invitation.Name != "chen" {
			s.Errorf("the invitation is %+v", invitation)
		}
		s.runRelays(nil)
		for name, pass := range map[string][]byte{"emeka": s.read("emeka.pass"), "chen": s.redeem()} {
			dt.Check(device.Join(s.path(name), pass, invitation.Fingerprint))
			if status := dt.Must(s.device(name).Status()); status.Name != name || status.Network != "formats" {
				s.Errorf("%s joined as %+v", name, status)
			}
		}
	})
}
