package ways

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	wiretest.Fuzz(f, func() []wire.Layout {
		return []wire.Layout{new(stored), new(heldDeal), new(earlyDeals), new(dealers), new(reply)}
	})
}
