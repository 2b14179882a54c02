package live

import (
	"reflect"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

// However a stream is cut up on its way, it gives the same frames and the same verdict.
func FuzzDecoder(f *testing.F) {
	stream := wire.Append(wire.Append(nil, &wire.Roster{Data: make([]byte, 300)}), &wire.Lookup{Name: "amina"})
	f.Add(stream, uint8(0))
	f.Add(slices.Concat(stream, []byte{2, 100, 1}, stream, []byte{0}, stream), uint8(6))
	f.Fuzz(func(t *testing.T, stream []byte, cut uint8) {
		want, wantErr := new(decoder).decode(nil, stream)
		var d decoder
		var got []wire.Frame
		var err error
		for piece := range slices.Chunk(stream, 1+int(cut)) {
			borrowed := slices.Clone(piece)
			got, err = d.decode(got, borrowed)
			clear(borrowed)
			if err != nil {
				break
			}
		}
		if err != wantErr || !reflect.DeepEqual(got, want) {
			t.Fatalf("in pieces: %d frames, %v; whole: %d frames, %v", len(got), err, len(want), wantErr)
		}
	})
}

func TestAFramesBytesCountOnlyOnceItIsHandedOver(t *testing.T) {
	short, long := wire.Append(nil, &wire.Lookup{Name: "amina"}), wire.Append(nil, &wire.Roster{Data: make([]byte, 3000)})
	unknown := []byte{3, 0x7f, 0, 0}
	var d decoder
	frames, err := d.decode(nil, slices.Concat(short, unknown, long))
	if err != nil || len(frames) != 2 {
		t.Fatalf("%d frames and %v", len(frames), err)
	}
	for _, want := range []int{len(short), len(short) + len(unknown) + len(long)} {
		d.handOver()
		if got := d.read.Load(); got != int64(want) {
			t.Errorf("%d bytes count as read, want %d", got, want)
		}
	}
}
