package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A phone was off for days, and starts with its clock reset. A file's text comes before the clock is put right.
func TestAnAwaitedFileNeitherGivesUpNorIsChargedTheTimeThatAPhoneWasOff(t *testing.T) {
	n, from, to := timed(t, time.Hour)
	deliverTimed(n, from, to)
	n.Life = nil
	to.CutPower()
	n.Skip(timers.LostAfter + time.Hour)
	n.Run(minute)
	sim.Radio(from, 128, second/5)
	from.SendFile(to, 10*sim.PhotoSize)
	n.Run(10 * second)
	from.Kill()
	to.Skew = -20 * 365 * day
	to.Start()
	n.Await("the file's text", minute, func() bool { return len(to.Endpoint.Inbox(0, 9)) == 2 })
	to.Skew = 0
	n.Await("the timed message to go", minute+sim.Soon, func() bool { return len(to.Endpoint.Inbox(0, 9)) == 1 })
	to.Kill()
	to.Start()
	n.Run(5 * minute)
	if file := to.Endpoint.Inbox(0, 9)[0].Attachments[0]; file.State != report.Pending {
		t.Errorf("the file is %+v", file)
	}
}
