package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestHerRowHasTheLatestWordsFromEitherDevice(t *testing.T) {
	for state, help := range map[string]bool{"help": true, "safe": false} {
		t.Run(state, func(t *testing.T) {
			s := newScene(t)
			laptop := s.withLaptop()
			for i, on := range []*sim.Device{s.her, laptop, s.her} {
				place := []string{"at the clinic", "at the bridge", "at the school"}[i]
				s.On(on, func() { s.Must(on.RollCalls.Answer(s.id, help, place, nil)) })
				s.Await("her answer to come", time.Minute, func() bool { return len(s.row().Answers) > i })
				if shown := s.row().Answer; shown.Text != place || shown.Device != on.Identity.Name {
					t.Errorf("she is %s, and her row has %+v", place, shown)
				}
				s.Run(time.Minute)
			}
		})
	}
}
