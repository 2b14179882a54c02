// Package wiretest holds the check that every wire.Layout must pass.
package wiretest

import (
	"bytes"
	"testing"

	"tideline.example/driftwood/internal/wire"
)

// Fuzz checks that what a layout reads, it writes in a form that reads back as the same. Each
// function returns a blank value.
func Fuzz(f *testing.F, layouts ...func() wire.Layout) {
	for i, blank := range layouts {
		f.Add(uint8(i), wire.Marshal(nil, blank()))
		f.Add(uint8(i), bytes.Repeat([]byte{1}, 256))
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		blank := layouts[int(which)%len(layouts)]
		first, second := blank(), blank()
		if wire.Unmarshal(data, first) != nil {
			return
		}
		written := wire.Marshal(nil, first)
		if err := wire.Unmarshal(written, second); err != nil || !bytes.Equal(wire.Marshal(nil, second), written) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
