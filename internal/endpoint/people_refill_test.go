package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
)

// The slots in use stay the same, and the thief's device says nothing.
func TestASlotThatIsEmptiedAndFilledUnheardIsAnnouncedToItsSibling(t *testing.T) {
	for name, isFirst := range map[string]bool{"first": true, "further": false} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			stays, gone := w.a, w.known(w.a, w.outsider)
			w.On(stays, func() { stays.Endpoint.ConfirmKey(w.a.Address(), gone.Status().Key, w.Must) })
			if isFirst {
				stays, gone = gone, stays
			}
			w.PublishCards(gone.Revoke())
			gone.Destroy()
			w.Run(10 * minute)
			spy := w.AddDevice(w.a.Identity.Name)
			w.Run(minute)
			w.write(w.outsider, w.a, "secret", report.Terms{})
			w.Await("its owner to be warned", 3*minute, func() bool {
				return slices.ContainsFunc(stays.Status().Devices, func(d report.PersonsDevice) bool { return d.New && d.Name == spy.Identity.Name })
			})
		})
	}
}
