package endpoint_test

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The simulation fails if a message has lost any of its life at a start. A clock that is only weeks ahead
// is left out, since nothing on the device tells that from weeks switched off.
func TestNoRunOfWrongClocksAndRebootsErasesALongLivedMessage(t *testing.T) {
	skews := []time.Duration{-50 * 365 * day, -60 * day, 0, 50 * 365 * day}
	for _, first := range skews {
		for _, next := range skews {
			for _, last := range skews {
				t.Run(fmt.Sprint(first, next, last), func(t *testing.T) {
					n, from, to := timed(t, label.LongestLife)
					to.Skew = first
					m := from.Send(to, 100)
					sim.AwaitDelivered(n, m)
					for _, to.Skew = range []time.Duration{next, last} {
						to.CutPower()
						to.Start()
						n.Run(5 * second)
					}
				})
			}
		}
	}
}

// If a start dies before its disk has taken anything, the next finds just what it would after that long switched off.
func TestAJumpOfTheClockCostsALifeNothingOnceItsBootHasCommitted(t *testing.T) {
	for _, committed := range []bool{false, true} {
		n, from, to := timed(t, label.LongestLife)
		deliverTimed(n, from, to)
		to.CutPower()
		before := maps.Clone(to.Disk.Table())
		to.Disk.Latency = 2 * second
		to.Start()
		n.Run(time.Millisecond)
		if committed {
			n.Run(minute)
		}
		to.Skew, to.Disk.Failing = 60*day, true // or the kill might keep the open commit
		to.Kill()
		to.Disk.Failing = false
		unchanged := maps.EqualFunc(before, to.Disk.Table(), bytes.Equal)
		to.Start()
		gone := label.LongestLife - to.Endpoint.Inbox(0, 1)[0].Expires.Sub(to.Wall())
		if unchanged == committed || (gone > time.Hour) == committed {
			t.Errorf("committed: %v, but the disk is unchanged: %v, and %v of the life is gone", committed, unchanged, gone)
		}
	}
}

func TestTheClocksOffsetFollowsAClockThatIsSet(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, d.Send(to, 100))
	d.Skew = time.Hour
	if offset := d.Status().ClockOffset; (offset + time.Hour).Abs() > 2*second {
		t.Errorf("the relays seem %v ahead of a clock that is an hour fast", offset)
	}
}
