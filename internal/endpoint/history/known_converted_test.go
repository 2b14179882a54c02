package history

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownABackupOfTheFirstReleaseReusesNoPositionBeforeItsGap(t *testing.T) {
	known.Bug(t, "A backup of 1.0.0 can use positions again", "which the lost folder had used")
	const lostFolderReached = 300
	rig := envtest.New(t, 1)
	rig.Store.Put(rows.Converted.Key(), []byte{1})
	counts := rows.LoadCounts(rig.Store)
	counts.NextInbox()
	h := New(rig.Env, new(links.Set), counts, rig.Card, Hooks{Skip: func(bound uint64, _ bool) { counts.SkipInbox(bound) }, Changed: func() {}})
	h.Start()
	h.BeforePosition()
	pos := counts.NextInbox()
	rig.Expect(pos > lostFolderReached, "another sender's message takes position %d, which the lost folder had used", pos)
}
