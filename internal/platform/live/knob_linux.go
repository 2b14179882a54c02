package live

import (
	"os"
	"strconv"
	"time"
)

func knob0(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var kAhead = knob0("K_AHEAD", 1)

func knob(string, int) int { return kAhead }

var roundGap = time.Duration(knob0("K_GAP", 1500)) * time.Microsecond
