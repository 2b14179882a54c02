package history

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/testkit/envtest"
)

// No relay shows any stamp, and each phone gets as far as a restore that leaps takes it.
func TestEachPhoneOfANameGoesOnAboveTheOneBefore(t *testing.T) {
	const dated = 1_780_000_000
	for _, serial := range []uint64{1, dated} {
		var used uint64
		for range 5 {
			rig := envtest.New(t, 1)
			own, counts := *rig.Card, rows.LoadCounts(rig.Store)
			own.Serial, serial = serial, holder.After(serial)
			h := New(rig.Env, new(links.Set), counts, &own, Hooks{Skip: func(bound uint64, _ bool) { counts.SkipInbox(bound) }})
			h.Start()
			h.BeforePosition() // for an automatic message, which takes none
			leapt := counts.Inbox()
			h.BeforePosition()
			pos := counts.NextInbox()
			rig.Expect(pos > used && pos == leapt+1, "serial %d starts at %d after a leap to %d, and %d was used", own.Serial, pos, leapt, used)
			used = pos + unshownLeap + 300
		}
	}
}
