package proof

import (
	"bytes"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func FuzzRoll(f *testing.F) {
	tags := []wire.Tag{{1, 2, 3, 4, 5}, {6, 7, 8, 9}, {10, 11, 12, 13}}
	f.Add(SumRoll(tags, false), false)
	f.Add(SumRoll(tags, true), true)
	f.Fuzz(func(t *testing.T, shown []byte, itemised bool) {
		if all := !slices.Contains(CheckRoll(tags, itemised, shown), false); all != bytes.Equal(shown, SumRoll(tags, itemised)) {
			t.Fatalf("%x proves every tag: %v", shown, all)
		}
	})
}
