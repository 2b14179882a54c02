package pace

import (
	"testing"
	"time"
)

func TestAWindowLeavesInBurstsOnlyWhereItCouldOverflowTheBuffer(t *testing.T) {
	const text, textsAWindow = 400, 21
	for _, c := range []struct {
		timeout      time.Duration
		rate, bursts int
	}{
		{2400 * time.Millisecond, 2500, 6},
		{2400 * time.Millisecond, 100_000, 1},
		{300 * time.Millisecond, 20_000, 1},
	} {
		w := Window{LinkTrip: c.timeout * 3 / 4}
		var turns Turns[int]
		w.Fit(c.rate, c.timeout)
		turns.Add(new(Turn[int]), text)
		var now time.Duration
		bursts := 0
		for ; w.Open(); bursts++ {
			now = max(now, w.HeldUntil())
			serveAll(&turns, &w, now, func(int) (bool, bool) { return true, false }, func(size int) { w.Launch(size, now) })
		}
		if bursts != c.bursts || now > c.timeout || w.Flying() != text*textsAWindow {
			t.Errorf("%+v: %d bytes left in %d bursts and %v", c, w.Flying(), bursts, now)
		}
	}
}
