package desk_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
)

// interrupt runs a command at here, and the whole of another at there just before its nth use of the ledger. It is false if there was no such use.
func (s *scene) interrupt(n int, first, second func(*desk.Desk)) (interrupted bool) {
	isOver, hasEnded := false, false
	s.Finish(s.here.Job(func(j *sim.Job) {
		j.Using = func() {
			if n--; n == 0 {
				for interrupted = true; !isOver; {
					j.Sleep(10 * time.Millisecond)
				}
			}
		}
		first(j.Desk)
		hasEnded = true
	}), s.there.Job(func(j *sim.Job) {
		for !interrupted && !hasEnded {
			j.Sleep(10 * time.Millisecond)
		}
		second(j.Desk)
		isOver = true
	}))
	return interrupted
}

func TestNoFurtherDeviceOutlastsARevocationAtAnyMomentOfItsEnrolment(t *testing.T) {
	for n, more := 1, true; more; n++ {
		s := newScene(t, 1)
		laptop := s.NewDevice(address.Name(s.name, 2), 1)
		more = s.interrupt(n, func(d *desk.Desk) {
			_, _ = d.EnrolInto(t.Context(), s.Bundle, laptop.Identity.Public())
		}, func(d *desk.Desk) {
			_, err := sim.Only(d.RevokePeople(t.Context(), s.Bundle, []string{s.name}, false))
			s.Must(err)
		})
		s.Must(s.republish(s.here))
		if slices.Contains(s.register(s.there).Holders, laptop.Identity.Name) {
			t.Errorf("revoked before use %d of the ledger, she keeps her laptop", n)
		}
	}
}

func TestADeviceThatJoinsWhileDutyAddressesChangeGetsTheNewOnes(t *testing.T) {
	for n, more := 1, true; more; n++ {
		s := newDutyScene(t, 1)
		newcomer := s.NewDevice("newcomer", 1)
		more = s.interrupt(n, func(d *desk.Desk) {
			_, err := sim.Only(d.Enrol(t.Context(), s.Bundle, []*card.Request{newcomer.Identity.Public()}, desk.Leave{}))
			s.Must(err)
		}, func(d *desk.Desk) {
			register, err := d.Register(t.Context(), s.Bundle)
			s.Must(err)
			_, err = d.SetDuty(t.Context(), s.Bundle, []string{"north"}, []string{desk.Everyone}, register)
			s.Must(err)
		})
		s.wantPlate(newcomer, "[north]")
	}
}
