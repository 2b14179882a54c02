package expiry

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/envtest"
)

// A reboot with a wall clock that can't be trusted goes on from the stored clock.
func TestNoMoreThanALifeIsLeftByTheStoredClock(t *testing.T) {
	rig := envtest.New(t, 1)
	s := New(rig.Env, func(byte, uint64) {})
	entry := key(s.Begin(time.Hour), rows.InboxTable, 1)
	rig.Store.Put(entry, entryOf(unshown, s.Now().UnixMilli()))
	rig.Run(3 * time.Second) // a slow commit
	s.run(entry, rig.Store.Get(entry))
	var stored clock
	record.Get(rig.Store, clockRow, &stored)
	left := time.UnixMilli(endOf(entry) + s.delayOf(rig.Store.Get(entry))).Sub(stored.now)
	rig.Expect(left <= time.Hour+time.Millisecond, "%v is left of an hour", left)
}
