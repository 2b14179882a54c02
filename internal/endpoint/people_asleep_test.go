package endpoint_test

import (
	"slices"
	"strconv"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Her phone takes a message while its sender is off, or after its backup. A device that joins later has no claim to it.
func TestANewDeviceGetsNoMailWhoseAckWaitsAtTheRelays(t *testing.T) {
	for name, restores := range map[string]bool{"asleep": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.a.Kill()
			w.awaitState(w.outsider, w.write(w.outsider, w.a, "old secret", report.Terms{}).Pos, report.Saved)
			backup := sim.BackUpAndRestart(w.outsider)
			if !restores {
				w.outsider.Kill()
			}
			w.a.Start()
			w.awaitPost("old secret", w.a)
			w.Run(10 * minute)
			laptop := w.another(w.a)
			if restores {
				w.outsider.Restore(backup)
			}
			w.outsider.Start()
			w.write(w.outsider, w.a, "new", report.Terms{})
			w.Run(minute)
			w.expectConversation(laptop, w.outsider, "new")
		})
	}
}

// The sender finds her laptop while her phone's cell is down, and so cannot learn whether the phone has taken an old message.
func TestANewDeviceGetsNoMailWhoseAckIsOutOfReach(t *testing.T) {
	for name, taken := range map[string]bool{"taken": true, "untaken": false} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			phones := []*sim.Device{w.a, w.b, w.c}
			phone := phones[slices.IndexFunc(phones, func(d *sim.Device) bool {
				placed := w.Bundle.Roster.Home
				return placed(nameOf(d)) != placed(nameOf(d)+"--2") && placed(nameOf(d)) != placed(nameOf(w.outsider))
			})]
			phone.Kill()
			w.awaitState(w.outsider, w.write(w.outsider, phone, "old secret", report.Terms{}).Pos, report.Saved)
			w.outsider.Kill()
			if taken {
				phone.Start()
				w.awaitPost("old secret", phone)
			}
			w.Run(10 * minute)
			laptop := w.another(phone)
			for _, r := range phone.Home() {
				r.Kill()
			}
			w.outsider.Start()
			w.write(laptop, w.outsider, "hello", report.Terms{})
			w.Run(minute)
			w.write(w.outsider, phone, "new", report.Terms{})
			w.expectConversation(laptop, w.outsider, "hello", "new")

			w.outsider.Kill()
			w.outsider.Start()
			w.Run(minute)
			for _, r := range phone.Home() {
				r.Start()
			}
			w.Run(5 * minute)
			if taken {
				w.expectConversation(laptop, w.outsider, "hello", "new")
			} else if in := w.awaitPost("old secret", laptop); !in.OrderUnknown {
				t.Errorf("it follows later mail as %+v", in)
			}
		})
	}
}

func TestANewDeviceGetsHundredsOfUntakenMessagesInOrder(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	var want []string
	for i := range 300 {
		want = append(want, strconv.Itoa(i))
		w.write(w.outsider, w.a, want[i], report.Terms{})
	}
	w.Run(10 * minute)
	laptop := w.another(w.a)
	w.write(laptop, w.outsider, "hello", report.Terms{})
	w.Run(minute)
	var got []string
	for _, in := range laptop.Endpoint.Inbox(0, 2*len(want)) {
		if !in.OrderUnknown && !in.Late {
			got = append(got, string(in.Body))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("these are unmarked: %q", got)
	}
}
