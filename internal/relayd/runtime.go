package relayd

import (
	"os"
	"runtime/debug"
)

// TuneRuntime sets up a process that is one relay. The runtime's own variables overrule it.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(100)
	}
}
