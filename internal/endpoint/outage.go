package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/standin"
)

// assembleStandIn builds the part that keeps mail moving while a cell is down.
func (e *Endpoint) assembleStandIn() {
	e.standIn = standin.New(e.env, standin.Parts{Links: e.links, Cards: e.cards, Outbox: e.outbox, Mail: e.nearby, Changed: e.followOutages})
}

// wasHomeless marks a store whose cell has been down.
const wasHomeless rows.Rewind = 'o'

func (e *Endpoint) followOutages() {
	if store := e.env.Store; e.standIn.Homeless() && store.Get(wasHomeless.Key()) == nil && store.Take(64) {
		store.Put(wasHomeless.Key(), []byte{1})
	}
	e.reportStatus()
}

// meetsSenders reports whether a lost store may have given acks that only their senders have.
func (e *Endpoint) meetsSenders() bool {
	return !e.Camp().IsZero() || e.env.Store.Get(wasHomeless.Key()) != nil
}

// homeDownCause is for a device whose own cell is down.
func (e *Endpoint) homeDownCause() string {
	switch {
	case e.inbox.AwaitsOwners():
		return report.HomeDownWaitCause
	case !e.standIn.Listening() && e.standIn.Owners() == 0:
		return report.HomeDownAloneCause
	}
	return report.HomeDownCause
}
