package formats

import (
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestARelayMissesItsStoreAtItsFirstStartAfterAnUpgrade(t *testing.T) {
	eachSite(t, func(s *site, set string) {
		s.move("data/store", "away")
		s.runUntilAll("answers", func(r ops.RelayState) bool {
			if !hasLostItsStore(r) {
				s.Errorf("%s of %s takes an empty store for its own", r.Name, filepath.Base(set))
			}
			return true
		})
		s.move("away", "data/store")
		s.merge(false)
		s.runUntilAll("has its mail", func(r ops.RelayState) bool { return r.Status.Queued > 0 })
	})
}

func TestAnUpgradeFindsMailWhereverAnOlderReleaseKeptIt(t *testing.T) {
	for _, place := range []string{"stand-in", "stand-in/own", "merge"} {
		t.Run(place, func(t *testing.T) {
			eachSiteWithATeam(t, func(s *site) {
				for _, relay := range relayNames {
					dt.Check(os.MkdirAll(filepath.Dir(s.path(relay+"/"+place)), 0o700))
				}
				s.move("data", place)
				s.runRelays(nil)
				s.expect(s.device("bilal"), 1, received, halfReceived, saved)
				s.awaitAll("answers", func(ops.RelayState) bool { return true }) // two can deliver while the third still converts
				for _, relay := range relayNames {
					if _, err := os.Stat(s.path(relay + "/" + place)); err == nil {
						s.Errorf("the old place of %s is still there", relay)
					}
				}
			})
		})
	}
}
