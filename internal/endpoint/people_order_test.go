package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

func TestATextThatHerOtherDeviceHasOvertakenIsMarkedLate(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	cut := w.Confine(w.a)
	w.write(w.a, w.outsider, "take the north road", report.Terms{})
	w.Run(20 * second)
	w.write(laptop, w.outsider, "no, it is mined", report.Terms{})
	correction := w.awaitPost("no, it is mined", w.outsider)
	cut.Heal()
	order := w.awaitPost("take the north road", w.outsider)
	w.write(w.a, w.outsider, "so stay", report.Terms{})
	if next := w.awaitPost("so stay", w.outsider); !order.Late || correction.Late || next.Late || next.OrderUnknown {
		t.Errorf("they come as %+v, %+v and %+v", correction, order, next)
	}
}

func TestHerTimersHoldForWhatSheWritesOnAnotherDevice(t *testing.T) {
	for name, joinsFirst := range map[string]bool{"it joins afterwards": false, "it has joined": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			laptop := w.AddDevice(nameOf(w.a))
			start := func() { w.Run(second); laptop.Start(); w.Run(minute) }
			if joinsFirst {
				start()
			}
			w.Must(w.setTimer(w.a, w.outsider.Address(), time.Hour))
			w.Must(w.setTimer(w.a, w.id, 2*time.Hour)) // she is no manager
			if w.Run(minute); !joinsFirst {
				start()
			}
			text, post := w.write(laptop, w.outsider, "text", report.Terms{}), w.write(laptop, nil, "post", report.Terms{})
			if text.ExpiresIn != time.Hour || post.ExpiresIn != 2*time.Hour {
				t.Errorf("her text lives for %v, and her post for %v", text.ExpiresIn, post.ExpiresIn)
			}
		})
	}
}
