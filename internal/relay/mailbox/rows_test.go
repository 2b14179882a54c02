package mailbox

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
)

func FuzzRows(f *testing.F) {
	wiretest.Fuzz(f, func() []wire.Layout {
		return []wire.Layout{
			new(witnesses), new(floodMark), new(ledger), new(aside), new(indexRow), new(summary), new(answerRow), new(wire.Letter), new(wire.Sighting),
		}
	})
}
