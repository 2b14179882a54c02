package relink

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const runner = `
	const [runtime, code, memory] = process.argv.slice(1), fs = require("fs");
	require(runtime);
	const go = new Go(), instance = new WebAssembly.Instance(new WebAssembly.Module(fs.readFileSync(code)), go.importObject);
	if (memory) new Uint8Array(instance.exports.mem.buffer).set(fs.readFileSync(memory));
	go.run(instance);`

func output(t *testing.T, program string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, args...)
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%.2000s", program, err, out)
	}
	return strings.TrimSpace(string(out))
}

func TestAProgramDoesTheSameInPiecesOfAnyLength(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil && os.Getenv("CI") == "" {
		t.Skip("this test needs node on PATH")
	}
	dir := t.TempDir()
	linked, codeFile, memoryFile := filepath.Join(dir, "linked"), filepath.Join(dir, "code"), filepath.Join(dir, "memory")
	runtime := filepath.Join(output(t, "go", "env", "GOROOT"), "lib", "wasm", "wasm_exec.js")
	output(t, "go", "build", "-o", linked, "./testdata/busy")
	want := output(t, "node", "-e", runner, runtime, linked)
	if !strings.Contains(want, "line") || !strings.Contains(want, "done") {
		t.Fatalf("as Go links it, it prints:\n%s", want)
	}
	module, _ := os.ReadFile(linked)
	for _, length := range []int{0, 100, pieceLength} {
		code, memory, err := relink(module, length)
		if err != nil {
			t.Fatal(err)
		}
		os.WriteFile(codeFile, code, 0o600)
		os.WriteFile(memoryFile, memory, 0o600)
		if got := output(t, "node", "-e", runner, runtime, codeFile, memoryFile); got != want {
			t.Errorf("in pieces of %d it prints:\n%.2000s\nin place of:\n%s", length, got, want)
		}
	}
	if _, _, err := Program(module[:len(module)/2]); err == nil {
		t.Error("half of a program is taken")
	}
}
