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
	e := entry{ms: s.Begin(time.Hour), table: rows.InboxTable, pos: 1, begun: s.Now()}
	s.put(e)
	rig.Run(3 * time.Second) // a slow commit
	s.run(e)
	var stored clock
	record.Get(rig.Store, clockRow, &stored)
	left := parseEntry(e.key(), rig.Store.Get(e.key())).end(stored.now).Sub(stored.now)
	rig.Expect(left <= time.Hour+time.Millisecond, "%v is left of an hour", left)
}
