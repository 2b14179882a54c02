package sim

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// watchRoll checks that a relay calls a roster current only if, when it was asked, it held that very one, and its
// clock had not passed the expiry. A device counts receipts and sends mail on that word alone (rules 6 and 7).
func (r *Relay) watchRoll() host.Layer {
	type call struct {
		on     host.Link
		number uint64
	}
	untrue, m := make(map[call]bool), new(Meddler)
	m.Hear = func(on host.Link, f wire.Frame) {
		if query, ok := f.(*wire.RollQuery); ok {
			if held := r.Machine.Bundle().Roster; held.Version != query.Version || !m.Clock().Wall.Before(held.Expires) {
				untrue[call{on, query.Number}] = true
			}
		}
	}
	m.Speak = func(on host.Link, f wire.Frame) {
		if answer, ok := f.(*wire.RollAnswer); ok {
			if answer.Current && untrue[call{on, answer.Number}] {
				r.Net.Failf("P3, P4: %s called a roster current that it does not hold, or that has expired", r)
			}
			delete(untrue, call{on, answer.Number})
		}
		on.Send(f)
	}
	return m.Layer
}
