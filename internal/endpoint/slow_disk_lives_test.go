package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

func TestALifeDoesNotRunWhileTheDiskHasYetToTakeTheDelivery(t *testing.T) {
	const life = 10 * second
	for _, end := range []string{"recipient", "sender"} {
		t.Run(end, func(t *testing.T) {
			n, from, to := timed(t, life)
			deliverTimed(n, from, to)
			n.Run(minute)
			to.Kill()
			from.Unwatched = false
			n.AwaitSaved(minute, from.Send(to, 100))
			from.Unwatched = true
			slow, expires := to, func() (at time.Time) {
				for _, m := range to.Endpoint.Inbox(0, 9) {
					at = m.Expires
				}
				return at
			}
			if end == "sender" {
				slow, expires = from, func() (at time.Time) {
					for _, m := range from.Endpoint.Outbox(0, 9) {
						if m.State == report.Delivered {
							at = m.Expires
						}
					}
					return at
				}
			}
			to.Start()
			slow.Disk.Latency, n.Steady = 2*life, true // a stall could outlast the wait below
			n.Await("the delivery to be shown", 3*minute, func() bool { return !expires().IsZero() })
			if left := expires().Sub(slow.Wall()); left < life-second {
				t.Errorf("it shows %v left", left)
			}
			n.Never("the message went early", life-second, func() bool { return expires().IsZero() })
			n.Await("the message to go", 2*second, func() bool { return expires().IsZero() })
		})
	}
}

func TestALifeThatWasNeverShownRunsFromTheNextStart(t *testing.T) {
	const life = 10 * second
	n, from, to := timed(t, life)
	n.Run(minute)
	to.Disk.Latency = 3 * second
	from.Send(to, 100)
	to.Unwatched = true
	stored := to.Stored
	to.Stored = func(key string, value []byte) {
		if stored != nil {
			stored(key, value)
		}
		if key[0] == rows.ExpiryTable {
			to.Disk.Failing = true // so that nothing written after the message outlasts the power cut
		}
	}
	n.Await("the message to be written", minute, func() bool { return to.Disk.Failing })
	to.CutPower()
	to.Stored, to.Disk.Failing, to.Disk.Latency = stored, false, time.Millisecond
	from.Unwatched = true
	n.Run(2 * life)
	to.Start()
	held := func() bool { return len(to.Endpoint.Inbox(0, 9)) == 1 }
	n.Never("the message went early", life-second, func() bool { return !held() })
	to.Kill()
	n.Run(2 * second)
	if to.Start(); held() {
		t.Error("its life has begun twice")
	}
}
