package live

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestATextSharesItsRecordWithNoChunksThatFollow(t *testing.T) {
	text := wire.Append(nil, &wire.Deliver{Letter: wire.Letter{Seal: make([]byte, 100)}})
	chunk := wire.Append(nil, &wire.Chunks{Data: make([]byte, wire.ChunkSize)})
	if got := recordEnd(slices.Concat(text, chunk)); got != len(text) {
		t.Errorf("the first record has %d bytes, want %d", got, len(text))
	}
}

func TestALongLetterSharesItsRecordWithNoOtherFrame(t *testing.T) {
	letter := func(size int) []byte {
		return wire.Append(nil, &wire.Deliver{Letter: wire.Letter{Seal: make([]byte, size)}})
	}
	text, part := letter(100), letter(wire.MaxPart)
	var got []int
	for rest := slices.Concat(text, text, part, part, text); len(rest) > 0; rest = rest[got[len(got)-1]:] {
		got = append(got, recordEnd(rest))
	}
	if want := []int{2 * len(text), len(part), len(part), len(text)}; !slices.Equal(got, want) {
		t.Errorf("records of %v bytes, want %v", got, want)
	}
}
