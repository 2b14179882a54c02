package relay_test

import (
	"errors"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestRelaysThatLackACardAskAnotherCell(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 3})
	newcomer := n.NewDevice("newcomer", 1)
	n.PublishCardsVia(slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return slices.Contains(from.Home(), r) }), newcomer.Card)
	n.Run(second / 2)
	answers := map[string]error{}
	for _, name := range []string{"newcomer", "nobody"} {
		from.Do(func() { from.Endpoint.Lookup(name, func(err error) { answers[name] = err }) })
	}
	n.Await("both answers", sim.Soon, func() bool { return len(answers) == 2 })
	if answers["newcomer"] != nil || !errors.Is(answers["nobody"], report.ErrUnknownName) {
		t.Errorf("the answers are %v", answers)
	}
}
