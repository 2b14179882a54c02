package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A device can be backed up while it runs, so its standby may have what it has written since its start.
func TestADeviceThatHearsOfItsStandbySendsNothingThatWasCancelledThere(t *testing.T) {
	w := startCrew(t)
	var pos uint64
	w.On(w.manager, func() {
		w.manager.Endpoint.Send("newcomer", []byte("Come at six"), "", func(o report.Outgoing, err error) { pos = o.Pos; w.Must(err) })
	})
	w.Run(minute)
	w.sleepBesideAStandby(w.manager.Snapshot(), func(standby *sim.Device) {
		w.On(standby, func() { standby.Endpoint.Cancel(pos, func(_ report.Outgoing, err error) { w.Must(err) }) })
	})
	newcomer := w.NewDevice("newcomer", 1)
	newcomer.Unwatched = true
	w.PublishCards(newcomer.Card)
	newcomer.Start()
	w.Never("the text", 5*spread, func() bool { _, count := received(newcomer, "Come at six"); return count > 0 })
}

func TestADeviceThatHearsOfItsStandbyWarnsOfAnUnsentMessageFromThisRun(t *testing.T) {
	w := startCrew(t)
	w.On(w.manager, func() {
		w.Must(w.manager.Endpoint.Unsent().Keep(w.id, report.Unsent{Text: "Come at six", Terms: report.Terms{Key: "six"}}))
		w.manager.Endpoint.Sync(func() {})
	})
	w.Run(minute)
	w.sleepBesideAStandby(w.manager.Snapshot(), func(*sim.Device) {})
	if kept, _ := w.manager.Endpoint.Unsent().Find(w.id, "six"); kept.Refusal != report.ErrMayHaveLeft.Error() {
		t.Errorf("it is %+v", kept)
	}
}
