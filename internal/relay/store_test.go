package relay

import (
	"testing"

	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/internal/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	wiretest.Fuzz(f,
		func() wire.Layout { return new(aside) },
		func() wire.Layout { return &convRecord{conv: new(conv)} },
		func() wire.Layout { return new(wire.Header) },
		func() wire.Layout { return new(wire.Letter) },
		func() wire.Layout { return new(wire.Sighting) },
	)
}
