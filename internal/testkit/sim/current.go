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
	// A liar can have several calls of one number open. Each true one earns one answer that says "current".
	type open struct{ sound, untrue int }
	calls, m := make(map[call]open), new(Meddler)
	m.Hear = func(on host.Link, f wire.Frame) {
		if query, ok := f.(*wire.RollQuery); ok {
			o := calls[call{on, query.Number}]
			if held := r.Machine.Bundle().Roster; held.Version != query.Version || !m.Clock().Wall.Before(held.Expires) {
				o.untrue++
			} else {
				o.sound++
			}
			calls[call{on, query.Number}] = o
		}
	}
	m.Speak = func(on host.Link, f wire.Frame) {
		if answer, ok := f.(*wire.RollAnswer); ok {
			o := calls[call{on, answer.Number}]
			switch {
			case !answer.Current && o.untrue > 0:
				o.untrue--
			case o.sound > 0:
				o.sound--
			case answer.Current:
				r.Net.Failf("P3, P4: %s called a roster current that it does not hold, or that has expired", r)
			}
			if calls[call{on, answer.Number}] = o; o == (open{}) {
				delete(calls, call{on, answer.Number})
			}
		}
		on.Send(f)
	}
	return m.Layer
}
