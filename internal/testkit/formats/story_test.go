package formats

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/daemon"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// The mail of the story. Every set has it, so a later story may add to it but not change it.
const (
	received = "Road north is open"
	saved    = "Meet at the ferry, Zoë"
	queued   = "Written while no relay ran"
	early    = "Written before you were enrolled"
)

// A device holds the start of this message, and relays the rest.
var halfReceived = strings.Repeat("0123456789", 1000)

// tellStory runs a network until it has stored something of every kind.
func tellStory(t *testing.T) *site {
	s := newSite(t, storyTime)
	enroller := rostertest.NewKey(rand.Reader)
	dt.Check(durable.MkdirAll(s.path("desk")))
	dt.Check(keyfile.Create(desk.KeyPath(s.path("desk")), keyfile.Enroller, enroller, passphrase))
	s.signBurnAndSucceed(roster.KeyOf(enroller))
	newest := s.roster("newest.roster")

	stop := s.runRelays(newest.Bytes(), "burned")
	s.awaitHandOver()
	s.enrol(newest)
	amina := s.exchangeAndRestore()
	s.gainSecrecy(newest)
	s.pitchCamp(newest)
	s.write("earlier-ledger.db", s.read("desk/ledger.db"))
	s.putOffFiles(newest)
	s.giveUpAText(newest)
	s.doubtAChange(newest)
	s.leaveMarks()
	s.replaceAPhone(newest)
	s.refuseALetter(newest)
	stop()
	dt.Check(os.RemoveAll(s.path("burned")))
	stop = s.runRelays(nil) // a restart moves a store's log into its tables, and what follows stays in the log
	amina.NetworkChanged()
	s.callTheRoll()
	s.fillPouches()
	s.leaveMailAtRelays(amina)
	farid := s.shareFilesInATeam(newest)
	dt.Check(desk.Failures(dt.Must(s.desk().Revoke(dt.Context(t), newest, []string{"dara"}, false))))
	stop()
	s.send(amina, "bilal", queued, "a key", device.Queued)
	s.send(amina, "chen", early, "", device.Queued)
	dt.Check(amina.Close())
	s.writeOffline(farid)
	s.dispatchOffline()
	s.dealBridges()
	s.upgradeFolders()
	s.tellSecondStory()

	survey := ops.Unasked(newest)
	survey.Relay("burned").WrittenOff = true
	s.memory().Reconcile(survey)
	return s
}

func (s *site) memory() *ops.Memory {
	return &ops.Memory{Dir: s.path("desk/removed"), Failed: func(err error) { s.Error(err) }}
}

func (s *site) newRelay(name string) roster.Relay {
	return dt.Must(daemon.Init(s.path(name), name, []string{addressOf(name)}))
}

func (s *site) charter(keyFile string) signer.Charter {
	return signer.Charter{Successors: []roster.Commitment{dt.Must(signer.Keygen(s.path(keyFile), passphrase)).Fingerprint()}}
}

// signBurnAndSucceed signs a first roster, burns a relay, and replaces the root.
func (s *site) signBurnAndSucceed(enroller roster.Key) {
	dt.Must(signer.Init(s.path("old-signer"), "formats", s.charter("used-successor.key"), passphrase))
	old := s.signer("old-signer")
	plan := signer.Plan{Enrollers: []roster.Key{enroller}, Cells: []signer.PlanCell{
		{Name: "c01", Relays: []roster.Relay{s.newRelay("c01-a"), s.newRelay("c01-b"), s.newRelay("burned")}},
	}}
	s.write("first.plan", []byte(plan.String()))
	s.write("first.roster", dt.Must(old.Sign(dt.Must(old.Plan(plan, s.terms())))).Bytes())
	replacement := s.newRelay("c01-c")
	s.write("c01-c.relay", dt.Must(toml.Marshal(replacement)))
	burn := dt.Must(old.Sign(dt.Must(old.Burn([]string{"burned"}, []roster.Relay{replacement}, s.terms()))))
	s.write("burn.roster", burn.Bytes())
	s.write("burn.difference", burn.Difference(s.roster("first.roster").Base()))

	proposal := dt.Must(signer.Propose(burn, s.charter("successor.key")))
	dt.Check(proposal.Save(s.path("signer"), passphrase))
	s.write("proposal", proposal.Bytes())
	s.write("approval", dt.Must(dt.Must(signer.LoadSuccessor(s.path("used-successor.key"), passphrase)).Approve(proposal)))
	dt.Check(proposal.Add(s.read("approval")))
	next := dt.Must(proposal.Complete(s.path("signer")))
	newest := dt.Must(next.Sign(dt.Must(next.Renew(s.terms()))))
	s.write("newest.roster", newest.Bytes())
	s.write("newest.update", newest.Update(burn.Roster.Version))
	old.Close()
	next.Close()
}

// enrol leaves amina, bilal and dara joined, chen invited, and emeka with a pass that is not used yet.
func (s *site) enrol(b *roster.Bundle) {
	for _, name := range []string{"amina", "bilal", "dara"} {
		s.join(name, s.issuePass(b, name))
	}
	s.issuePass(b, "emeka")
	invitation := dt.Must(s.desk().Invite(dt.Context(s), b, []string{"chen"}, 24*time.Hour, nil))[0]
	s.write("chen.invitation", []byte(invitation.Text()))
	s.write("chen.call", invite.NewCall(invitation.Secret, dt.Must(device.Init(s.path("chen"), "chen"))).Bytes())
}

func (s *site) issuePass(b *roster.Bundle, name string) []byte {
	return s.issuePassWith(b, name, desk.Leave{})
}

func (s *site) issuePassWith(b *roster.Bundle, name string, leave desk.Leave) []byte {
	s.write(name+".request", dt.Must(device.Init(s.path(name), name)))
	request := dt.Must(card.ParseRequest(s.read(name + ".request")))
	pass := card.Pass{Card: dt.Must(s.desk().Enrol(dt.Context(s), b, []*card.Request{request}, leave))[0].Card, Bundle: b}
	s.write(name+".pass", pass.Bytes())
	return pass.Bytes()
}

func (s *site) join(name string, pass []byte) {
	dt.Check(devicedir.Folder{Dir: s.path(name), Clock: s.clock}.Join(dt.Must(card.ParsePass(pass))))
}

// exchangeAndRestore leaves each inbox with mail, amina's with a gap, and bilal's with a deletion.
func (s *site) exchangeAndRestore() (amina *device.Device) {
	backup := s.TempDir()
	dt.Check(os.CopyFS(backup, os.DirFS(s.path("amina"))))
	amina, bilal := s.device("amina"), s.device("bilal")
	s.send(bilal, "amina", "Lost with the restore", "", device.Delivered)
	dt.Check(amina.Close())
	dt.Check(os.RemoveAll(s.path("amina")))
	dt.Check(os.CopyFS(s.path("amina"), os.DirFS(backup)))

	dt.Check(bilal.Close()) // so that the gap is a whole run
	amina, bilal = s.device("amina"), s.device("bilal")
	s.send(bilal, "amina", "After the restore", "", device.Delivered)
	s.send(amina, "bilal", "Read and deleted", "", device.Delivered)
	s.send(amina, "bilal", received, "", device.Delivered)
	dt.Check(bilal.Delete(dt.Context(s), 1))
	dt.Check(bilal.Close())
	return amina
}

func (s *site) leaveMailAtRelays(amina *device.Device) {
	s.send(amina, "bilal", halfReceived, "", device.Saved)
	s.send(amina, "bilal", saved, "", device.Saved)
	s.send(amina, "dara", "For a phone that is then revoked", "", device.Saved)
	arrived := make(chan struct{})
	noteArrived := sync.OnceFunc(func() { close(arrived) })
	bilal := s.deviceThatLoses("bilal", func(frame wire.Frame) bool {
		_, bulk := frame.(*wire.Chunks)
		if bulk {
			noteArrived()
		}
		return bulk
	})
	s.awaitClose("a chunk", arrived)
	dt.Check(bilal.Close())
}
