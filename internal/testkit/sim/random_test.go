package sim

import (
	"bytes"
	"flag"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
)

var (
	seeds   = flag.Uint64("seeds", 60, "how many seeds to run")
	workers = flag.Int("workers", 1, "how many processes share the seeds")
)

func TestMain(m *testing.M) { Main(m) }

func TestRandom(t *testing.T) { runSeeds(t, Random) }

func TestHarsh(t *testing.T) { runSeeds(t, Harsh) }

func TestKeepers(t *testing.T) { runSeeds(t, Keepers) }

func TestFickle(t *testing.T) { runSeeds(t, Fickle) }

func TestMoving(t *testing.T) { runSeeds(t, Moving) }

func TestOutages(t *testing.T) { runSeeds(t, Outages) }

func TestJourneys(t *testing.T) { runSeeds(t, Journeys) }

func TestHouseholds(t *testing.T) { runSeeds(t, Households) }

func TestWatches(t *testing.T) { runSeeds(t, Watches) }

func runSeeds(t *testing.T, scenario func(*testing.T, Config) *Network) {
	name := strings.TrimPrefix(t.Name(), "Test")
	if *workers > 1 {
		shareSeeds(t)
		return
	}
	debug.SetGCPercent(800)
	for seed := *FirstSeed; seed < *FirstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
				}
				if t.Failed() {
					t.Logf("replay: go test ./internal/testkit/sim -run %s -seed %d -seeds 1 -story -v", name, seed)
				}
			}()
			scenario(t, Traced(Config{Seed: seed}))
		})
	}
}

// shareSeeds gives batches to processes, each with a deadline in case a seed never ends.
func shareSeeds(t *testing.T) {
	const most = 250
	batch := max(min(most, *seeds/uint64(*workers)), 1)
	starts, end := make(chan uint64), *FirstSeed+*seeds
	var running sync.WaitGroup
	for range *workers {
		running.Go(func() {
			for start := range starts {
				share := worker("-test.run=^"+t.Name()+"$", "-test.timeout=45m", fmt.Sprint("-seed=", start), fmt.Sprint("-seeds=", min(batch, end-start)))
				if output, err := share.CombinedOutput(); err != nil {
					t.Errorf("seeds from %d: %v\n%s", start, err, output)
				}
			}
		})
	}
	for start := *FirstSeed; start < end; start += batch {
		starts <- start
	}
	close(starts)
	running.Wait()
	t.Logf("ran seeds %d to %d", *FirstSeed, end-1)
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := make(map[uint64]bool)
	for seed := range uint64(12) {
		var first, second bytes.Buffer
		digest := Random(t, Config{Seed: seed, Trace: &first, Frames: seed < 2}).Digest()
		if Random(t, Config{Seed: seed, Trace: &second, Frames: seed < 2}).Digest() != digest || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
		digests[digest] = true
	}
	if len(digests) != 12 {
		t.Error("different seeds gave the same run")
	}
}
