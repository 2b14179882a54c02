package endpoint_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAnOpenCallForHelpCannotBeCancelled(t *testing.T) {
	w := startWatch(t)
	w.a.Kill()
	cut := w.Confine(w.a)
	w.a.Start()
	w.pressAt(w.a, "hiding at the mill", hideout)
	w.Run(6 * minute) // so that its repeats wait too
	waiting := slices.DeleteFunc(w.a.Endpoint.Outbox(0, 1000), func(o report.Outgoing) bool { return o.State != report.Queued })
	if len(waiting) < 2 {
		t.Fatalf("only %+v wait", waiting)
	}
	for _, o := range waiting {
		var refusal error
		w.On(w.a, func() { w.a.Endpoint.Cancel(o.Pos, func(_ report.Outgoing, err error) { refusal = err }) })
		if w.Run(second); !errors.Is(refusal, report.ErrCallStands) && !errors.Is(refusal, report.ErrLeft) {
			t.Errorf("cancelling %+v gave %v", o, refusal)
		}
	}
	cut.Heal()
	w.Await("a ring", 2*minute, ring(w.first...))
}

// keepsInOutbox reports whether some row of a device's outbox has a text.
func keepsInOutbox(d *sim.Device, text string) bool {
	for key, row := range d.Disk.Table() {
		if key[0] == rows.OutboxTable && bytes.Contains(row, []byte(text)) {
			return true
		}
	}
	return false
}

func TestNoRepeatOfACallKeepsHerWordsOrHerPlace(t *testing.T) {
	w := startWatch(t)
	w.pressAt(w.a, "hiding at the mill", hideout)
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	w.Run(6 * minute)
	if keepsInOutbox(w.a, "the mill") {
		t.Error("a repeat that was delivered is still stored")
	}

	w.second[1].Kill()
	w.Run(6 * minute)
	if !keepsInOutbox(w.a, "the mill") {
		t.Fatal("no repeat waits for the seat that is off")
	}
	if slices.ContainsFunc(w.a.Endpoint.Outbox(0, 1000), func(o report.Outgoing) bool { return o.Automatic && o.Location != nil }) {
		t.Error("the outbox lists her place apart from her conversation")
	}
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, w.a)
	w.Skip(26 * time.Hour)
	w.Await("the waiting repeat to be erased", 2*minute, func() bool { return !keepsInOutbox(w.a, "the mill") })
	w.second[1].Start()
	w.Run(minute)
	w.awaitCall(report.HelpClosed, minute, w.second[1])
}

func TestARepeatDoesNotWaitForARevokedSeatsNextDevice(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "hiding at the mill")
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	w.Run(minute)
	w.second[1].Kill()
	w.Run(6 * minute)
	w.revoke(w.second[1])
	w.Await("the repeat to go", 20*minute, func() bool { return w.a.Status().Undelivered == 0 })
}
