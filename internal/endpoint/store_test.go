package endpoint

import (
	"testing"

	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/internal/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	wiretest.Fuzz(f,
		func() wire.Layout { return new(counts) },
		func() wire.Layout { return gapRecord{new(Gap)} },
		func() wire.Layout { return new(inConv) },
		func() wire.Layout { return new(message) },
		func() wire.Layout { return new(outConv) },
		func() wire.Layout { return new(sendKey) },
		func() wire.Layout { return new(thread) },
		func() wire.Layout { return new(unfinished) },
	)
}
