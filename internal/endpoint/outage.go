package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/standin"
)

// assembleStandIn builds the part that keeps mail moving while a cell is down.
func (e *Endpoint) assembleStandIn() {
	e.standIn = standin.New(e.env, standin.Parts{Links: e.links, Cards: e.cards, Outbox: e.outbox, Mail: e.nearby, Changed: e.reportStatus})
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
