package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A deafHost's polls never end.
type deafHost struct{ host.Host }

func (deafHost) Fetch(string, string, func([]byte, error)) {}

// A phone's SyncUntil waits for this.
func TestADeviceBesideASilentMirrorIsCheckedOnceThatHasHadItsTime(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.from.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine { return start(deafHost{h}) }
		s.start(lte, s.from)
		checked := func() bool { return s.from.Status().Checked }
		s.Never("it did not wait for the mirror", 39*second, checked)
		s.Await("the check", 3*minute, checked)
	})
}

// On a slow link polls follow each other in less than that time.
func TestADeviceBesideASilentMirrorStaysChecked(t *testing.T) {
	for _, l := range []link{lte, satellite, thinnest} {
		play(t, sim.Config{Cells: 3}, func(s *stage) {
			s.from.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine { return start(deafHost{h}) }
			s.put(l, s.from)
			s.Never("it waited for the mirror again", 3*minute, func() bool { return !s.from.Status().Checked })
			s.from.Pause()
			s.Run(5 * minute)
			s.from.Resume()
			s.Never("it did not wait for the mirror after a sleep", 39*second, func() bool { return s.from.Status().Checked })
		})
	}
}
