package doctor

import (
	"crypto/rand"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestAMirrorThatIsAlsoTheRecoveryAddressCountsOnce(t *testing.T) {
	const url = "http://mirror.test/r"
	cells, _ := rostertest.Cells(rand.Reader, 1)
	held := rostertest.New(rand.Reader, "tideline", url).Sign(roster.Roster{Version: 1, Cells: cells, Mirrors: []string{url}})
	probes, _ := placesOf(egress.New(egress.Config{}), held, "amina")
	if mirrors := slices.DeleteFunc(probes, func(p Probe) bool { return p.Kind != Mirror }); len(mirrors) != 1 {
		t.Errorf("the mirrors are %+v", mirrors)
	}
}
