package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestANewDeviceSoonGetsWhatHerPhoneTookBeforeItKnewOfThatDevice(t *testing.T) {
	for name, isAsleep := range map[string]bool{"her phone is on": false, "her phone wakes later": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.write(w.outsider, w.a, "before its card", report.Terms{})
			w.awaitPost("before its card", w.a)
			w.Run(minute)
			laptop := w.AddDevice(nameOf(w.a))
			w.Run(10 * second)
			w.write(w.outsider, w.a, "early", report.Terms{})
			w.awaitPost("early", w.a)
			if w.Run(minute); isAsleep {
				w.a.Kill()
			}
			laptop.Start()
			w.Run(minute)
			w.a.Start()
			w.Run(10 * second)
			if got := conversationAt(laptop, nameOf(w.outsider)); len(got) != 1 {
				t.Errorf("the laptop has %+v", got)
			}
		})
	}
}

func TestARestoredSenderGivesANewDeviceNoOldMailThatAnotherHasTaken(t *testing.T) {
	for name, then := range map[string]func(*crew, *sim.Device){
		"that one is on":      func(*crew, *sim.Device) {},
		"that one is lost":    func(_ *crew, laptop *sim.Device) { laptop.Destroy() },
		"that one is revoked": func(w *crew, laptop *sim.Device) { laptop.Destroy(); w.PublishCards(laptop.Revoke()) },
	} {
		t.Run(name, func(t *testing.T) { restoreASenderOfOldMail(t, then) })
	}
}

func restoreASenderOfOldMail(t *testing.T, then func(w *crew, laptop *sim.Device)) {
	w := startCrew(t)
	w.a.Destroy()
	old := w.write(w.outsider, w.a, "old", report.Terms{})
	w.Run(2 * second)
	backup := w.outsider.Backup()
	laptop := w.AddDevice(nameOf(w.a))
	w.Run(second)
	laptop.Start()
	w.Await("the laptop to have it", 5*minute, func() bool { return len(conversationAt(laptop, nameOf(w.outsider))) == 1 })
	w.Run(minute)
	w.outsider.Kill()
	tablet := w.AddDevice(nameOf(w.a))
	w.Run(10 * second)
	tablet.Start()
	w.Run(10 * second)
	w.write(tablet, w.outsider, "hello", report.Terms{}) // so he meets this one first
	w.Run(10 * second)
	then(w, laptop)
	w.ByCommand = true
	w.outsider.Restore(backup)
	w.Run(10 * minute)
	if got := conversationAt(tablet, nameOf(w.outsider)); len(got) != 1 {
		t.Errorf("the tablet has %+v", got)
	}
	if now, _ := w.outsider.Endpoint.Outgoing(old.Pos); now.State != report.Delivered {
		t.Errorf("he is shown that it is %s", now.State)
	}
}

func TestASenderFindsHerLaptopAgainAfterItsEnrollerIsDisowned(t *testing.T) {
	w := startCrew(t)
	laptop := w.AddDevice(nameOf(w.a))
	w.Run(second)
	laptop.Start()
	w.Run(minute)
	w.write(w.outsider, w.a, "before", report.Terms{})
	w.awaitPost("before", w.a, laptop)
	w.Run(minute)
	w.ChangeEnroller(false)
	w.Publish()
	sim.AwaitSettled(w.Network)
	w.Run(minute)
	for _, d := range w.Devices {
		d.Card = card.Reissue(sim.NetworkName, w.Enroller, d.Card, 1)
		w.PublishCards(d.Card)
	}
	w.Run(minute)
	w.write(w.outsider, w.a, "after", report.Terms{})
	w.Run(10 * minute)
	if got := conversationAt(laptop, nameOf(w.outsider)); len(got) != 2 {
		t.Errorf("the laptop has %+v", got)
	}
}
