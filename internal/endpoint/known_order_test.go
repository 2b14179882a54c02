package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// untilASeedFails is for a fault that only some seeds show.
func untilASeedFails(t *testing.T, scenario func()) {
	first := *sim.FirstSeed
	defer func() { *sim.FirstSeed = first }()
	for ; *sim.FirstSeed < first+60 && !t.Failed(); *sim.FirstSeed++ {
		scenario()
	}
}
