package roll

import (
	"crypto/ed25519"
	"fmt"
	"runtime"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// BenchmarkAMillionDevices is what the roll costs each relay in 100 cells of 10,000. It takes over a minute.
func BenchmarkAMillionDevices(b *testing.B) {
	const cells, inCell = 100, 10_000
	key := func(number int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", number)) }
	tasks := make([]task, cells)
	for cell := range tasks {
		tasks[cell] = task{keys: &cellKeys{loaded: proof.NewRollSigner(key(-1), rememberedDevices)}, call: new(wire.RollQuery)}
		for i := range inCell {
			tasks[cell].call.Askers = append(tasks[cell].call.Askers, wire.Asker{Device: roster.KeyOf(key(cell*inCell + i))})
		}
	}
	round := func() {
		for _, t := range tasks {
			t.tag()
		}
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	before, began := heap(), time.Now()
	round()
	first, keys := time.Since(began), heap()-before
	for b.Loop() {
		round()
	}
	b.ReportMetric(first.Seconds(), "s/first-round")
	b.ReportMetric(keys/1e6, "MB")
}
