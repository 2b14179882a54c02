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

// The text needs nothing but a link, so it could leave beside the greeting whose answer shows the standby.
func TestADeviceThatWakesSendsNothingThatItsStandbyHasCancelled(t *testing.T) {
	t.Run("it has had a link in this run", func(t *testing.T) { wakeAfterACancel(t, func(*sim.Device) {}) })
	t.Run("it started with none", func(t *testing.T) { wakeAfterACancel(t, restartDevice) })
}

func wakeAfterACancel(t *testing.T, withNoLink func(*sim.Device)) {
	w := startCrew(t)
	asleep := w.Confine(w.manager)
	withNoLink(w.manager)
	w.Await("the links to be lost", spread, func() bool { return len(w.manager.Status().Connected) == 0 })
	var pos uint64
	w.On(w.manager, func() {
		w.manager.Endpoint.Send(w.a.Identity.Name, []byte("Come at six"), "", func(o report.Outgoing, err error) { pos = o.Pos; w.Must(err) })
	})
	w.Run(minute)
	standby := w.manager.Copy(w.manager.Snapshot())
	w.On(standby, func() { standby.Endpoint.Cancel(pos, func(_ report.Outgoing, err error) { w.Must(err) }) })
	w.Run(minute)
	standby.Kill()
	asleep.Heal()
	w.Never("the text", spread, func() bool { _, count := received(w.a, "Come at six"); return count > 0 })
	if !w.manager.Status().Restored {
		t.Error("the device has not heard of its copy")
	}
}
