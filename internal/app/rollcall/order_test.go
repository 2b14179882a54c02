package rollcall_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (s *scene) write(text string) {
	s.caller.Endpoint.Send(s.her.Identity.Name, []byte(text), "", func(_ report.Outgoing, err error) { s.Must(err) })
}

func TestNoTextOvertakesAQuestionOrAnEnd(t *testing.T) {
	s := newScene(t)
	names := []string{s.her.Identity.Name}
	for i := range 1000 {
		names = append(names, fmt.Sprint("absent", i))
	}
	s.On(s.caller, func() {
		id, err := s.caller.RollCalls.Start(rollcall.Question{Text: "Go north", To: names})
		s.Must(err)
		s.write("No, go south")
		s.Must(s.caller.RollCalls.Close(id, "Go home"))
		s.write("No, stay")
	})
	s.Run(time.Minute)
	s.wantInbox(s.her, "Go north", "No, go south", "Go home", "No, stay")
}

func TestCallsKeepTheirOrderThroughAReboot(t *testing.T) {
	s := newScene(t)
	away := s.cutOff(s.caller)
	s.start(0)
	orders := []string{"1", "2", "3", "4", "5", "6"}
	s.On(s.caller, func() {
		for _, text := range orders {
			_, err := s.caller.RollCalls.Start(rollcall.Question{Text: text, To: []string{s.her.Identity.Name}})
			s.Must(err)
		}
		s.Must(s.caller.RollCalls.Close(s.id, "Stand down"))
	})
	s.Run(time.Second)
	s.caller.CutPower()
	away.Heal()
	s.caller.Start()
	s.wantInbox(s.her, append(orders, "Stand down")...)
}

// The text makes the question enter the outbox with guessed times.
func TestGuessedTimesArePutRightAtBothEnds(t *testing.T) {
	for _, skew := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			s := newScene(t)
			s.caller.CutPower()
			s.Skip(3 * time.Hour)
			away := s.Confine(s.caller)
			s.caller.Skew = skew
			s.caller.Start()
			s.start(10 * time.Minute)
			s.On(s.caller, func() { s.write("Hurry") })
			s.Run(4 * time.Minute)
			away.Heal()
			s.Run(5 * time.Minute)
			s.wantInbox(s.her, "Are you safe?", "Hurry")
			s.wantPhase(rollcall.Open)
			s.Run(2 * time.Minute)
			s.wantPhase(rollcall.Expired)
		})
	}
}

func (s *scene) wantPhase(want rollcall.Phase) {
	s.T.Helper()
	if his, hers := s.at(s.caller), s.at(s.her); his.Phase != want || hers.Phase != want || hers.ID == "" {
		s.Failf("it is not %v at both ends: %+v and %+v", want, his, hers)
	}
}

func TestARenewalMakesNoStaleOrderFresh(t *testing.T) {
	for _, rebootsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint(rebootsAgain), func(t *testing.T) {
			s := newScene(t)
			s.Run(time.Minute)
			away := s.cutOff(s.caller)
			s.start(10 * time.Minute)
			s.Run(time.Minute)
			s.Renew()
			s.Publish()
			s.Run(10 * time.Minute)
			if rebootsAgain {
				s.cutOff(s.caller).Heal()
			}
			away.Heal()
			s.Run(2 * time.Minute)
			s.wantPhase(rollcall.Expired)
		})
	}
}

// The caller's clock stood still while it was off, for longer than the call is valid.
func TestARebootedCallersQuestionReachesItsCamp(t *testing.T) {
	s := newScene(t)
	camp := s.NewCamp(s.caller, s.her)
	s.Run(time.Minute)
	camp.Isolate(s.caller, s.her)
	s.caller.CutPower()
	s.Run(30 * time.Minute)
	s.caller.Skew = -30 * time.Minute
	s.caller.Start()
	s.start(10 * time.Minute)
	s.Run(2 * time.Minute)
	s.wantPhase(rollcall.Open)
	s.Run(9 * time.Minute)
	s.wantPhase(rollcall.Expired)
}

func TestACallExpiresAfterANewRoot(t *testing.T) {
	s := newScene(t)
	s.Run(time.Minute)
	s.Succeed()
	s.Publish()
	s.Run(5 * time.Second)
	s.start(time.Minute)
	s.Run(5 * time.Second)
	s.wantPhase(rollcall.Open)
	s.Run(time.Minute)
	s.wantPhase(rollcall.Expired)
}

func TestADeviceThatIsFoundLateGetsAQuestionInItsPlaceAmongHerTexts(t *testing.T) {
	s := newScene(t)
	away := s.cutOff(s.caller)
	s.On(s.caller, func() { s.write("Stay where you are") })
	s.start(0)
	s.On(s.caller, func() { s.write("No, go south") })
	laptop := s.AddDevice(s.her.Identity.Name)
	s.Run(time.Second)
	laptop.Start()
	s.Run(sim.Soon)
	away.Heal()
	s.Run(2 * time.Minute)
	s.wantInbox(laptop, "Stay where you are", "Are you safe?", "No, go south")
}

func TestARestoredCallersStandDownComesBeforeTheTextThatFindsADevice(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitOwed()
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "Stand down")) })
	s.Run(time.Minute)
	backup := s.caller.Backup()
	s.On(s.caller, func() { s.write("In the lost store") })
	s.Run(time.Minute)
	s.ByCommand = true
	s.caller.Restore(backup)
	s.Run(2 * time.Minute)
	s.her.Kill() // or her phone would tell of her laptop
	laptop := s.AddDevice(s.her.Identity.Name)
	s.Run(time.Second)
	laptop.Start()
	s.Run(sim.Soon)
	s.On(s.caller, func() { s.write("Go north") })
	s.Run(time.Minute)
	s.wantInbox(laptop, "Stand down", "Go north")
}
