package live

import (
	"encoding/binary"
	"reflect"
	"runtime"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestAFrameThatIsKeptKeepsNoPadding(t *testing.T) {
	const count, padding = 100, 500_000
	withLength := func(body []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(body))), body...) }
	short := &wire.Roster{Data: []byte("short")}
	body, innerSize, _ := splitFrame(wire.Append(nil, short))
	padded := withLength(append(body, make([]byte, padding)...))
	outer, _, _ := splitFrame(wire.Append(nil, &wire.Return{Frame: short}))
	paddedInside := withLength(append(outer[:len(outer)-innerSize], padded...))
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for want, data := range map[wire.Frame][]byte{short: padded, &wire.Return{Frame: short}: paddedInside} {
		var d decoder
		var frames []wire.Frame
		before := heap()
		for range count {
			var err error
			frames, err = d.decode(frames, data)
			must(t, err)
		}
		if kept := heap() - before; kept > count*padding/2 || !reflect.DeepEqual(frames[count-1], want) {
			t.Errorf("%d frames of type %T keep %d bytes", len(frames), want, kept)
		}
	}
}
