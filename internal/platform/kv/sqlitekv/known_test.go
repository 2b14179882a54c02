package sqlitekv

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAStoreThatTheLastReleaseHasUsedSinceIsSound(t *testing.T) {
	known.Bug(t, "Going back to 2.0.0 is taken for damage", "reports damage")
	dir, _ := filled(t, 0)
	ageless := optionsIn(dir, nil)
	ageless.AgesPath = ""
	db, err := Open(storeIn(dir), ageless)
	must(t, err)
	must(t, errors.Join(db.Commit([]kv.Write{{Key: []byte("count"), Value: []byte("later")}}), db.Close()))
	if _, damage := repaired(t, dir); damage.Unnamed {
		t.Error("it reports damage")
	}
}
