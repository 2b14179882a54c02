package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownANewDeviceGetsNoMailWhoseAckIsOutOfReach(t *testing.T) {
	known.Bug(t, "A new device can get mail that her phone had taken", "old secret")
	w := startCrew(t)
	var phone *sim.Device
	for _, phone = range []*sim.Device{w.a, w.b, w.c} {
		phone.Kill()
		w.awaitState(w.outsider, w.write(w.outsider, phone, "old secret", report.Terms{}).Pos, report.Saved)
		w.outsider.Kill()
		phone.Start()
		w.awaitPost("old secret", phone)
		w.Run(10 * minute)
		laptop := w.another(phone)
		if home := phone.Home()[0]; home != laptop.Home()[0] && home != w.outsider.Home()[0] {
			for _, r := range phone.Home() {
				r.Kill()
			}
			w.outsider.Start()
			w.write(laptop, w.outsider, "hello", report.Terms{})
			w.Run(minute)
			w.expectConversation(laptop, w.outsider, "hello")
			return
		}
		w.outsider.Start()
	}
	t.Fatal("no phone has a cell of its own")
}
