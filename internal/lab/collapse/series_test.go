package collapse

import (
	"strings"
	"testing"

	"tideline.example/driftwood/internal/lab/run/tally"
)

// squeezed is a run of 100 devices in which texts are late from 10 s to the given time, and some devices never get the roster.
func squeezed(lateUntil int, missing int64) *Series {
	s := &Series{Options: Options{Cells: 100, Fleet: 100, Lead: 5, Seconds: 100, Burn: 20, Squeeze: Span{10, 30}}}
	var prompt int64
	for t := -s.Lead; t <= s.Seconds; t++ {
		if t < 10 || t > lateUntil {
			prompt += 10
		}
		s.Counts = append(s.Counts, tally.Counts{tally.Sent: int64(10 * (t + s.Lead + 1)), tally.Prompt: prompt, tally.SecondRoster: 100 - missing})
	}
	return s
}

func TestTheVerdictNeedsCalmAndEveryDevice(t *testing.T) {
	for _, c := range []struct {
		series *Series
		good   bool
		says   string
	}{
		{squeezed(45, 0), true, "until calm: 25 s"},
		{squeezed(95, 0), false, "COLLAPSED at the end: 50%"},
		{squeezed(45, 3), false, "missed promise 3: 3"},
	} {
		if text, good := c.series.Verdict(); good != c.good || !strings.Contains(text, c.says) {
			t.Errorf("want %v and %q, got %v:\n%s", c.good, c.says, good, text)
		}
	}
}
