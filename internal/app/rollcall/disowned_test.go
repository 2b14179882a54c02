package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
)

// disown makes every card void that a device has stored, and has the new desk adopt every phone.
func (s *scene) disown() {
	s.Run(time.Minute)
	s.ChangeEnroller(false)
	s.Publish()
	sim.AwaitSettled(s.Network)
	for _, d := range s.Devices {
		d.Card = card.Reissue(sim.NetworkName, s.Enroller, d.Card, 1)
		s.PublishCards(d.Card)
	}
	s.Run(time.Minute)
}

func TestAPhoneThatIsRevokedAfterADisowningIsNotSafe(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.disown()
	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Revoked, rollcall.NoDoubt)
}

func TestACallForHelpReachesACallerWhoseNewPhoneFollowsADisowning(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.disown()
	s.replaceCaller()
	s.Await("her call for help", 10*time.Minute, func() bool { return s.row().State == rollcall.Help })
}
