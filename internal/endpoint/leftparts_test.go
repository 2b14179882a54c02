package endpoint_test

import (
	"bytes"
	"testing"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// sayParts uploads the first parts of a body of two, in a new segment, as the first release did.
func sayParts(n *sim.Network, old sim.Thief, to *sim.Device, index uint64, parts ...string) {
	segment := old.Open(to, wire.Header{Index: index})
	for i, text := range parts {
		l := label.OldLabel{Named: true, ID: proof.MessageID{1}, Parts: 2, Part: i, Data: []byte(text)}
		old.Say(segment.Upload(i+1, 0, l.Bytes()))
		n.Run(sim.Soon)
	}
}

func diskHas(d *sim.Device, text string) bool {
	for _, value := range d.Disk.Table() {
		if bytes.Contains(value, []byte(text)) {
			return true
		}
	}
	return false
}

func beginABody(t *testing.T) (n *sim.Network, old sim.Thief, from, to *sim.Device) {
	n, from, to = sim.Script(t, sim.Config{Cells: 2})
	to.Unwatched = true
	old = sim.Steal(n, from)
	sayParts(n, old, to, 1, "The safe house is ")
	if !diskHas(to, "The safe house") {
		t.Fatal("the first part has not come")
	}
	return n, old, from, to
}

func TestADeletedBodyLeavesNoPartOfAnEarlierSealing(t *testing.T) {
	n, old, _, to := beginABody(t)
	sayParts(n, old, to, 2, "The safe house is ", "the mill")
	n.Await("the body", 2*minute, func() bool { _, count := received(to, "The safe house is the mill"); return count == 1 })
	n.On(to, func() { to.Endpoint.Delete(to.Endpoint.Inbox(0, 1)[0].Pos, func(bool) {}) })
	if diskHas(to, "The safe house") {
		t.Error("its first part is still there")
	}
}

func TestKnownTheBeginningOfABodyThatCanNeverEndIsErased(t *testing.T) {
	known.Bug(t, "Half a message from 1.0.0 can stay on a device", "its first part is still there")
	n, _, from, to := beginABody(t)
	n.PublishCards(from.Revoke())
	n.Run(120 * minute)
	if diskHas(to, "The safe house") {
		t.Error("its first part is still there")
	}
}
