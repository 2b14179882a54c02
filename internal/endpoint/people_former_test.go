package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) awaitNewSibling(at *sim.Device) report.PersonsDevice {
	isNew := func(d report.PersonsDevice) bool { return d.New }
	w.Await("a new device to be shown", 2*minute, func() bool { return slices.ContainsFunc(at.Status().Devices, isNew) })
	return at.Status().Devices[slices.IndexFunc(at.Status().Devices, isNew)]
}

func TestSheIsToldOfADeviceThatAThiefHasAddedAndRevokedAgain(t *testing.T) {
	for name, c := range map[string]struct{ isPhoneOff, isSilent, hadLaptop bool }{
		"while her phone was off":    {isPhoneOff: true},
		"before she looked":          {},
		"and nobody wrote meanwhile": {isPhoneOff: true, isSilent: true},
		"in her old laptop's slot":   {isPhoneOff: true, hadLaptop: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			if c.hadLaptop {
				w.confirmAndRevokeALaptop(w.a)
			}
			if c.isPhoneOff {
				w.a.Kill()
			}
			spy := w.AddDevice(nameOf(w.a))
			if w.Run(second); !c.isSilent {
				spy.Start()
				w.write(w.outsider, w.a, "secret", report.Terms{})
				w.awaitPost("secret", spy)
			}
			w.Run(minute)
			w.PublishCards(spy.Revoke())
			spy.Destroy()
			w.Run(minute)
			w.a.Start()
			w.Await("her to be told", 62*minute, func() bool { w.Run(minute); return w.a.Status().HadStranger })
			if restartDevice(w.a); !w.a.Status().HadStranger {
				t.Error("a restart has ended the warning")
			}
		})
	}
}

func (w *crew) confirmAndRevokeALaptop(phone *sim.Device) {
	laptop := w.another(phone)
	key := w.awaitNewSibling(phone).Key
	w.On(phone, func() { phone.Endpoint.ConfirmKey(phone.Address(), key, w.Must) })
	w.PublishCards(laptop.Revoke())
	laptop.Destroy()
	w.Run(minute)
}

func TestHerOwnFormerDevicesRaiseNoWarning(t *testing.T) {
	w := startCrew(t)
	w.confirmAndRevokeALaptop(w.a)
	tablet := w.another(w.a)
	next := w.replace(w.b)
	w.Run(62 * time.Minute)
	for _, d := range []*sim.Device{w.a, tablet, next} {
		if d.Status().HadStranger {
			t.Errorf("%s warns", d)
		}
	}
}
