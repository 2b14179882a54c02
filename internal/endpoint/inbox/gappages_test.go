package inbox

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
)

func TestGapsAreListedAFewAtATime(t *testing.T) {
	r := start(t)
	r.do(func() {
		for i := range 25 {
			r.in.addGap(fmt.Sprint("sender", i), true)
		}
	})
	var all []report.Gap
	for next := uint64(1); next != 0; {
		var some []report.Gap
		if some, next = r.in.GapsFrom(next, 10); len(some) > 10 {
			t.Fatalf("one turn reads %d", len(some))
		}
		all = append(all, some...)
	}
	if len(all) != 25 || !slices.Equal(all, r.in.Gaps()) {
		t.Errorf("they are %+v", all)
	}
}
