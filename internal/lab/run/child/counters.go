package child

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/run/shape"
)

// Counters are one device's traffic since t = 0. They live in a mapped file, so a crash loses none.
type Counters struct {
	shape.Meter
	SecondOfferBytes atomic.Uint64
}

const countersSize = int(unsafe.Sizeof(Counters{}))

func countersIn(memory []byte) []Counters {
	return unsafe.Slice((*Counters)(unsafe.Pointer(unsafe.SliceData(memory))), len(memory)/countersSize)
}

func mapCounters(path string, devices int) ([]Counters, error) {
	memory, err := proc.Map(path, devices*countersSize)
	return countersIn(memory), err
}

// Counters reads the counters of the pack's devices. A pack that never ran has none.
func (j *PackJob) Counters() ([]Counters, error) {
	data, err := os.ReadFile(j.Files + ".counters")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return countersIn(data), err
}
