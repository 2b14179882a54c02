package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestASavedMessageNoLongerSaysWhyItWaited(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	from.Unwatched = true
	n.On(from, func() {
		from.Endpoint.Send("newcomer", []byte("Welcome"), "", func(_ endpoint.Outgoing, err error) { n.Must(err) })
	})
	shown := func() endpoint.Outgoing { return from.Endpoint.Outbox(0, 1)[0] }
	n.Await("a reason", minute, func() bool { return shown().Reason != "" })
	n.PublishCards(n.NewDevice("newcomer", 1).Card)
	n.Await("it to be saved", 10*minute, func() bool { return shown().State == report.Saved })
	if reason := shown().Reason; reason != "" {
		t.Errorf("it is saved, and says %q", reason)
	}
}
