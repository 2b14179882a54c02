package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/known"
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

func TestKnownARestoredSenderGivesANewDeviceNoOldMailThatAnotherHasTaken(t *testing.T) {
	known.Bug(t, "A restored sender can give a new device old mail", "the tablet has")
	w := startCrew(t)
	w.a.Destroy()
	w.write(w.outsider, w.a, "old", report.Terms{})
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
	w.ByCommand = true
	w.outsider.Restore(backup)
	w.Run(10 * minute)
	if got := conversationAt(tablet, nameOf(w.outsider)); len(got) != 1 {
		t.Errorf("the tablet has %+v", got)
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
