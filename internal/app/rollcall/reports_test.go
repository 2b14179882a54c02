package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
)

func TestSeatsFindOutThatTheirReportsDiffer(t *testing.T) {
	for name, seat := range map[string]int{"the table's seat": 0, "another": 2} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.start(0)
			d.awaitRows(rollcall.Reached, d.seats...)
			d.reportSafe(d.seats[1])
			d.awaitRows(rollcall.ReportedSafe, d.seats...)
			d.On(d.seats[seat], d.seats[seat].RollCalls.LoseReports)
			d.Run(2 * time.Minute)
			d.awaitRows(rollcall.ReportedSafe, d.seats...)
		})
	}
}
