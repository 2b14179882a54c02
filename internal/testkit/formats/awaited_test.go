package formats

import (
	"os"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/desk"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// Gita's backup has a post of release 2 without its file. Its sender gives it another id when he sends it again.
func TestARecoveryAndItsSenderBringAnOldMessageOnce(t *testing.T) {
	t.Parallel()
	for _, resent := range []string{"to the lost phone", "before the recovery", "after the recovery"} {
		t.Run(resent, func(t *testing.T) {
			t.Parallel()
			s := unpack(t, "testdata/2.1.0")
			s.start = nextDay
			s.runRelays(nil)
			const body = "See " + savedFile
			gita := s.device("gita")
			dt.Check(gita.Attachments().SetFetchLimit(1))
			s.awaitText(gita, body)
			s.backUp(gita, "gita.backup", device.Secret{})
			closeAll(gita)
			resendIf := func(now string, state device.State) {
				if now == resent {
					farid := s.device("farid")
					s.send(farid, "gita", "This follows the posts", "", state)
					closeAll(farid)
				}
			}
			resendIf("to the lost phone", device.Saved)
			dt.Check(os.RemoveAll(s.path("gita")))
			s.join("gita", s.issuePassWith(s.roster("newest.roster"), "gita", desk.Leave{Replace: true}))
			gita = s.device("gita")
			resendIf("before the recovery", device.Delivered)
			s.recover(gita, "gita.backup")
			resendIf("after the recovery", device.Delivered)
			dt.Must(gita.Attachments().Wait(dt.Context(s), s.awaitText(gita, body).Pos))
		})
	}
}
