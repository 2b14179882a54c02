package sim

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

// The storms must go on meeting protected mail with each fault that its keys could trip over.
func TestStormsUseGrants(t *testing.T) {
	var all, protected, senderBack, recipientBack, senderGone, replaced int
	for seed := *FirstSeed; seed < *FirstSeed+max(*seeds, 60); seed++ {
		n := Random(t, Config{Seed: seed})
		for _, m := range n.Messages {
			all++
			if len(m.Letters) == 0 || m.Letters[0].Sent.Form != wire.Ticked {
				continue
			}
			to := m.Letters[0].To
			for count, met := range map[*int]bool{&protected: true, &senderBack: m.From.Restored, &recipientBack: to.Restored, &senderGone: m.From.Destroyed, &replaced: to.Revoked} {
				if met {
					*count++
				}
			}
		}
	}
	t.Logf("%d of %d messages left protected: %d from a sender and %d to a recipient that went back, %d from one that was destroyed, %d to one that was replaced",
		protected, all, senderBack, recipientBack, senderGone, replaced)
	if min(senderBack, recipientBack, senderGone, replaced) == 0 {
		t.Error("some fault never met protected mail")
	}
}
