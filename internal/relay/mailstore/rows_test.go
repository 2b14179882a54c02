package mailstore

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	f.Add(wiretest.Ones)
	f.Fuzz(func(t *testing.T, data []byte) {
		wiretest.RoundTrip(t, data, func() []wire.Layout {
			return []wire.Layout{new(aside), &segmentRow{Segment: new(Segment)}, new(wire.Header), new(wire.OldLetter), new(wire.Sighting)}
		})
	})
}
