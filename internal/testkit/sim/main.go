package sim

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	FirstSeed = flag.Uint64("seed", 1, "the first seed")
	story     = flag.Bool("story", false, "print what happens")
	frames    = flag.Bool("frames", false, "print what happens, and every frame")
)

// skipping is for a run under the race detector, which has nothing to find in one goroutine.
var skipping = os.Getenv("SKIP_SIMULATIONS") != ""

// MaySkip ends a test that starts a simulation, if SKIP_SIMULATIONS is set. New calls it. So must a test that adds up what its subtests find.
func MaySkip(t *testing.T) {
	if skipping {
		t.Skip("SKIP_SIMULATIONS is set")
	}
}

// Traced applies the flags -story and -frames.
func Traced(config Config) Config {
	if *story || *frames {
		config.Trace, config.Frames = os.Stdout, *frames
	}
	return config
}

// Main is the TestMain of a package of simulations. A simulation is one goroutine that makes much garbage, and
// runs fastest in a process of its own on one core. So when all the tests are asked for, each gets one.
func Main(m *testing.M) {
	flag.Parse()
	narrowed := testing.CoverMode() != "" || skipping
	var passOn []string
	flag.Visit(func(f *flag.Flag) {
		switch f.Name {
		case "test.timeout", "test.count", "test.short", "test.v", "seed", "seeds":
			passOn = append(passOn, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		case "test.paniconexit0", "test.testlogfile":
		default:
			narrowed = true
		}
	})
	if narrowed {
		m.Run()
	} else if !eachInAProcess(passOn) {
		os.Exit(1)
	}
}

func eachInAProcess(flags []string) (passed bool) {
	list, err := worker("-test.list=^(Test|Fuzz|Example)").Output()
	names := strings.Fields(string(list))
	if err != nil || len(names) == 0 {
		fmt.Printf("listing the tests gave %q, %v\n", list, err)
		return false
	}
	var failed atomic.Bool
	var running sync.WaitGroup
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	if flag.Lookup("workers") != nil {
		const mostWorkers = 8 // for each of several storms that run at once
		flags = append(flags, fmt.Sprint("-workers=", min(cap(slots), mostWorkers)))
	}
	for _, name := range names {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			output, err := worker(append([]string{"-test.run=^" + name + "$"}, flags...)...).CombinedOutput()
			if err != nil {
				failed.Store(true)
				fmt.Printf("%s%s: %v\n", output, name, err)
			} else if testing.Verbose() {
				os.Stdout.Write(output)
			}
		})
	}
	running.Wait()
	return !failed.Load()
}

// worker is this program, on one core.
func worker(args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	return cmd
}
