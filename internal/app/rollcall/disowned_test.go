package rollcall_test

import (
	"slices"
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

// disownDesk makes every card void, and adopts all devices but some.
func (d *desk) disownDesk(except ...*sim.Device) {
	d.ChangeEnroller(false)
	d.Publish()
	sim.AwaitSettled(d.Network)
	for _, device := range d.Devices {
		if !slices.Contains(except, device) {
			d.adopt(device)
		}
	}
}

func (d *desk) adopt(device *sim.Device) {
	device.Card = card.Reissue(sim.NetworkName, d.Enroller, device.Card, device.Card.Serial)
	d.PublishCards(device.Card)
}

func TestAReportStandsOnlyWhileAListedEnrollerVouchesForItsSeat(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	d.reportSafe(d.seats[2])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.disownDesk(d.seats[2])
	d.awaitRows(rollcall.Reached, d.seats[:2]...)
	d.adopt(d.seats[2])
	d.Run(10 * time.Minute)
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
}
