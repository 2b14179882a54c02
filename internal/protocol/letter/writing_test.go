package letter

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestEveryWaitKeepsItsTimingAndNearlyItsTime(t *testing.T) {
	const date = 1 << 50
	for waited := range wire.Date(3 * guessGrain) {
		for _, broke := range []bool{false, true} {
			for _, timing := range []Timing{Timed, Guessed, Untimed} {
				l, backlog, want := &wire.Letter{Date: date, Again: true, Break: broke}, uint64(waited%41), timing
				SetWriting(l, date-waited, timing, backlog)
				l.Form = wire.Boxed
				if timing == Guessed && !broke {
					want = Untimed
				}
				written, got := Writing(l)
				if off := max(written, date-waited) - min(written, date-waited); got != want || (got != Guessed && off > guessGrain+mostNotes) {
					t.Fatalf("a wait of %d with timing %d is read %d off, with timing %d", waited, timing, off, got)
				}
				said, known := Backlog(l)
				if known != (timing == Guessed && backlog > 0 && backlog < mostNotes) || (known && said != backlog) {
					t.Fatalf("a backlog of %d with timing %d is read as %d, %v", backlog, timing, said, known)
				}
			}
		}
	}
}
