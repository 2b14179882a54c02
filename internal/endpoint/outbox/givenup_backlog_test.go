package outbox

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

func TestGivingUpIsToldHoweverMuchMailWaitsBehind(t *testing.T) {
	r := start(t)
	r.write(string(make([]byte, 10_000)))
	r.write(make([]string, mostBeforeReport+1)...)
	r.GiveUp(1, func(_ report.Outgoing, err error) { r.Expect(err == nil, "giving up gave %v", err) })
	r.settle()
	queue := r.streamTo("bilal").queue
	r.Expect(queue[len(queue)-1].row.Fields.Has(label.GivenUp), "no notice follows the backlog")
}
