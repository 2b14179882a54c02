package rows

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	f.Add(wiretest.Ones)
	f.Fuzz(func(t *testing.T, row []byte) {
		wiretest.RoundTrip(t, row, func() []wire.Layout {
			return []wire.Layout{new(Counts), new(Message), new(Trace)}
		})
	})
}
