package live

import (
	"encoding/binary"
	"runtime"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestAFrameThatIsKeptKeepsNoPadding(t *testing.T) {
	const count, padding = 100, 500_000
	body, _, _ := splitFrame(wire.Append(nil, &wire.Roster{Data: []byte("short")}))
	body = append(body, make([]byte, padding)...)
	padded := append(binary.AppendUvarint(nil, uint64(len(body))), body...)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var d decoder
	var frames []wire.Frame
	before := heap()
	for range count {
		var err error
		frames, err = d.decode(frames, padded)
		must(t, err)
	}
	if kept := heap() - before; kept > count*padding/2 || string(frames[count-1].(*wire.Roster).Data) != "short" {
		t.Errorf("%d frames keep %d bytes", len(frames), kept)
	}
}
