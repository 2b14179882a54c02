package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

const module = "tideline.example/driftwood"

// scratch holds what is built once for all the tests.
var scratch string

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "driftwood-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	runTests(m)
}

// The test cache doesn't see what a child process reads, so the tests look at each source themselves.
var dependOnSources = sync.OnceFunc(func() {
	filepath.WalkDir("..", func(path string, entry fs.DirEntry, _ error) error {
		if entry.Name() == ".git" {
			return filepath.SkipDir
		}
		os.Stat(path)
		return nil
	})
})

// inCheckout runs a tool at the top of the repository, and returns its output.
func inCheckout(t *testing.T, env []string, args ...string) string {
	t.Helper()
	dependOnSources()
	var remarks strings.Builder
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Env, cmd.Stderr = "..", append(os.Environ(), env...), &remarks
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", args, err, out, &remarks)
	}
	return string(out)
}
