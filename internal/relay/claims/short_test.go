package claims

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// Each verdict walks these counts in one turn, and a failed disk makes every claim short.
func TestShortClaimsAreCountedByMailboxAndSenderWhateverTheirNumber(t *testing.T) {
	boxes, senders := []*mailbox.Mailbox{{}, {}}, []string{"amina", "bilal", "chen"}
	for _, count := range []int{1200, 12_000} {
		s := shortfall{short: make(map[*mailbox.Mailbox]*shortBox)}
		var all []*claim
		for i := range count {
			c := &claim{box: boxes[i%2], message: []messageState{absent, unopened, waiting, waiting}[i/6%4]}
			c.short, c.Claim = true, wire.Claim{Route: wire.Route{From: senders[i%3]}, Date: wire.Date(i)}
			s.countShort(c, 1)
			all = append(all, c)
		}
		entries, needed := 0, 0
		for _, counts := range s.short {
			entries, needed = entries+len(counts.byRoute), needed+counts.unrefused
		}
		if entries != len(boxes)*len(senders) || needed != count/2 {
			t.Errorf("%d claims take %d entries, and %d count as needed", count, entries, needed)
		}
		for _, c := range all {
			s.countShort(c, -1)
		}
		if len(s.short) > 0 {
			t.Errorf("%d mailboxes are short of no claim", len(s.short))
		}
	}
}
