package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The first release sent a large body in parts, and such mail may still wait at relays.
func TestARecipientRestoredBetweenPartsShowsNoHalfOfABody(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Unwatched = true
	backup := to.Backup()
	old := sim.Steal(n, from)
	segment := old.Open(to, wire.Header{Index: 1})
	send := func(seq int, id byte, part int, text string) {
		l := label.OldLabel{Named: true, ID: proof.MessageID{id}, Parts: 2, Part: part, Data: []byte(text)}
		old.Say(segment.Upload(seq, 0, l.Bytes()))
		n.Run(sim.Soon)
	}
	send(1, 1, 0, "Do not ")
	to.Restore(backup)
	send(2, 1, 1, "take the north road")
	send(3, 2, 0, "Take the ")
	send(4, 2, 1, "south road")
	n.Await("the second body", minute, func() bool { _, count := received(to, "Take the south road"); return count == 1 })
	if inbox := to.Endpoint.Inbox(0, 9); len(inbox) != 1 || len(to.Gaps()) == 0 {
		t.Errorf("the inbox is %+v, and the gaps are %v", inbox, to.Gaps())
	}
}
