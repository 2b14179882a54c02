package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	f.Add(wiretest.Ones)
	f.Fuzz(func(t *testing.T, row []byte) {
		wiretest.RoundTrip(t, row, func() []wire.Layout {
			return []wire.Layout{gapRecord{new(report.Gap)}, new(correspondent), new(serials), new(past), new(survey), new(skipped), new(keptRow), new(storedWait)}
		})
	})
}
