package formats

import (
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownARelayMissesItsStoreAtItsFirstStartAfterAnUpgrade(t *testing.T) {
	known.Bug(t, "A relay of 1.0.0 does not miss its store at the upgrade", "takes an empty store for its own")
	eachSite(t, func(s *site, set string) {
		s.move("data/store", "away")
		s.runUntilAll("answers", func(r ops.RelayState) bool {
			if !hasLostItsStore(r) {
				s.Errorf("%s of %s takes an empty store for its own", r.Name, filepath.Base(set))
			}
			return true
		})
	})
}
