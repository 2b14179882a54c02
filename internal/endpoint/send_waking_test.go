package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAPollThatIsLostAtWakingIsRepeated(t *testing.T) {
	for _, withFile := range []bool{false, true} {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			from, to := s.Devices[0], s.Devices[1]
			to.Kill()
			send := from.Send
			if withFile {
				send = from.SendFile
			}
			m := send(to, 2000)
			s.AwaitSaved(minute, m)
			s.Run(5 * minute)
			s.Skip(10 * time.Hour)
			s.Run(2 * minute)
			to.Start()
			s.awaitShown(report.Delivered, 2*minute, m)
		})
	}
}
