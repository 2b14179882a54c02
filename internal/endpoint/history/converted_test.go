package history

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestAGapInAFolderOfTheFirstReleaseIsARestoreWithNoBound(t *testing.T) {
	rig := envtest.New(t, 1)
	rig.Store.Put(rows.Converted.Key(), []byte{1})
	counts := rows.LoadCounts(rig.Store)
	counts.NextInbox()
	h := New(rig.Env, new(links.Set), counts, rig.Card, Hooks{Skip: func(bound uint64, _ bool) { counts.SkipInbox(bound) }, Changed: func() {}})
	h.Start()
	h.FoundGap()
	rig.Expect(h.Restored() && counts.Inbox() > unshownLeap, "it goes on after %d, and warns: %v", counts.Inbox(), h.Restored())
}

func TestABackupOfTheFirstReleaseReusesNoPositionBeforeItsGap(t *testing.T) {
	const lostFolderReached = 300
	rig := envtest.New(t, 1)
	rig.Store.Put(rows.Converted.Key(), []byte{1})
	counts := rows.LoadCounts(rig.Store)
	counts.NextInbox()
	startAndReceive := func() (*History, uint64) {
		h := New(rig.Env, new(links.Set), counts, rig.Card, Hooks{Skip: func(bound uint64, _ bool) { counts.SkipInbox(bound) }, Changed: func() {}})
		h.Start()
		h.BeforePosition()
		return h, counts.NextInbox()
	}
	_, first := startAndReceive()
	rig.Expect(first > lostFolderReached, "another sender's message takes position %d, which the lost folder had used", first)
	h, second := startAndReceive()
	rig.Expect(second == first+1 && !h.Restored(), "the next start goes on at %d after %d, and warns: %v", second, first, h.Restored())
	h.FoundGap()
	rig.Expect(h.Restored(), "the gap brings no warning")
}
