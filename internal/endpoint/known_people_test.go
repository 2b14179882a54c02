package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownANewDeviceSoonGetsWhatHerPhoneTookBeforeItKnewOfThatDevice(t *testing.T) {
	known.Bug(t, "A new device can wait a week for its first mail", "the laptop lacks it")
	w := startCrew(t)
	laptop := w.AddDevice(nameOf(w.a))
	w.Run(10 * second)
	w.write(w.outsider, w.a, "early", report.Terms{})
	w.awaitPost("early", w.a)
	laptop.Start()
	w.Run(10 * minute)
	if len(conversationAt(laptop, nameOf(w.outsider))) == 0 {
		t.Error("the laptop lacks it")
	}
}
