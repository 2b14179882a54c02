package live

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAPanicOnTheLoopEndsTheProcessThoughItsCallerRecovers(t *testing.T) {
	const inChild, cause = "DRIFTWOOD_TEST_PANIC", "half a turn"
	if os.Getenv(inChild) != "" {
		defer func() { recover() }() // as net/http does around a handler
		new(Host).Do(func() { panic(cause) })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	if said, err := child.CombinedOutput(); err == nil || !strings.Contains(string(said), cause) {
		t.Errorf("the process ended with %v, and said: %s", err, said)
	}
}
