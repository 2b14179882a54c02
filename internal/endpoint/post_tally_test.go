package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAPostsTallyLeavesOutOtherMailThatIsNotYetOnDisk(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	other := sim.Bystander(n, from, to)
	sim.AwaitDelivered(n, from.Send(to, 20))
	sim.AwaitDelivered(n, from.Send(other, 20))
	from.Unwatched, to.Unwatched, other.Unwatched = true, true, true
	names, body := []string{to.Identity.Name, other.Identity.Name}, []byte("To the mill")
	e := from.Endpoint
	id, err := e.PostFor(names, body, report.Terms{})
	n.Must(err)
	list := func(name string) {
		e.SendListed(id, []string{name}, len(names), body, report.Terms{}, func(string, report.Outgoing, error) {}, func() {})
	}
	n.On(from, func() { list(names[0]) })
	n.Run(5 * second)
	from.Do(func() {
		for range 5 {
			e.SendWith(names[0], []byte("Between"), report.Terms{}, func(report.Outgoing, error) {})
		}
		list(names[1])
	})
	var tally report.Post
	for range 10_000 {
		n.Run(second / 10_000)
		if tally, _ = e.Index().Post(id); tally.Queued+tally.Saved+tally.Delivered != tally.Recipients {
			t.Fatalf("the tally is %+v", tally)
		}
	}
	if tally.Delivered != 2 {
		t.Errorf("at last the tally is %+v", tally)
	}
}
