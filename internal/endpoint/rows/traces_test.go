package rows_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/live"
)

func TestTracesLevelOffAndOutlastHalfAYear(t *testing.T) {
	const daily, days, traceDays = 40, 900, 180
	loop := live.New(live.Config{})
	store := diskless.NewStore(loop)
	defer store.Close()
	defer loop.Close()
	keyOf := func(day, i int) []byte { return rows.SendKey(fmt.Sprint(day, " ", i)) }
	for day := range days {
		loop.Do(func() {
			for i := range daily {
				now := time.Unix(0, 0).AddDate(50, 0, day)
				rows.Trace{}.Put(store, keyOf(day, i), now, now, nil)
				if day >= traceDays && store.Get(keyOf(day-traceDays, i)) == nil {
					t.Errorf("on day %d a trace has gone early", day)
				}
			}
		})
	}
	count := 0
	loop.Do(func() { store.Scan([]byte{rows.SendKeysTable}, nil, func(_, _ []byte) bool { count++; return true }) })
	if count > daily*traceDays*3/2 {
		t.Errorf("%d traces are kept, and half a year makes %d", count, daily*traceDays)
	}
}
