package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestMain(m *testing.M) {
	workFactor = 4
	testscript.Main(m, map[string]func(){"driftwood-root": main})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup:               writeNetwork,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// keep NAME puts the last output in a variable.
			"keep": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
			},
			// edit FILE OLD NEW OUT writes a changed copy.
			"edit": func(ts *testscript.TestScript, _ bool, args []string) {
				text := ts.ReadFile(args[0])
				if !strings.Contains(text, args[1]) {
					ts.Fatalf("%s does not hold %q", args[0], args[1])
				}
				ts.Check(os.WriteFile(ts.MkAbs(args[3]), []byte(strings.Replace(text, args[1], args[2], 1)), 0o600))
			},
			// status N ARGS runs the program and wants that exit status.
			"status": func(ts *testscript.TestScript, _ bool, args []string) {
				if err := ts.Exec("driftwood-root", args[1:]...); fmt.Sprint(err) != "exit status "+args[0] {
					ts.Fatalf("got %v, want exit status %s", err, args[0])
				}
			},
		},
	})
}

// writeNetwork gives each script a passphrase file pw, a plan of one cell with the relays a, b
// and c, and the files a.relay to g.relay, whose keys are in $KEY_a to $KEY_g.
func writeNetwork(env *testscript.Env) error {
	files := map[string]string{"pw": "correct horse\n"}
	enroller := roster.KeyOf(rostertest.NewKey(rand.Reader))
	env.Setenv("GORACE", "atexit_sleep_ms=0") // or every command sleeps a second under -race
	plan := fmt.Sprintf("enrollers = [%q]\n\n[[cell]]\nname = \"c01\"\nrelays = [\n", enroller)
	for i, name := range strings.Split("abcdefg", "") {
		relay, _ := rostertest.NewRelay(rand.Reader, name)
		fields := fmt.Sprintf("name = %q, key = %q, addresses = [%q]", name, relay.Key, relay.Addresses[0])
		env.Setenv("KEY_"+name, relay.Key.String())
		files[name+".relay"] = strings.ReplaceAll(fields, ", ", "\n")
		if i < 3 {
			plan += "  { " + fields + " },\n"
		}
	}
	files["plan.toml"] = plan + "]\n"
	for name, text := range files {
		if err := os.WriteFile(env.WorkDir+"/"+name, []byte(text), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func TestSignerLinksNoNetwork(t *testing.T) {
	for _, system := range []string{"linux", "darwin", "windows"} {
		list := exec.Command("go", "list", "-deps", ".")
		list.Env = append(os.Environ(), "GOOS="+system)
		out, err := list.Output()
		packages := strings.Fields(string(out))
		if err != nil || !slices.Contains(packages, "crypto/ed25519") {
			t.Fatalf("go list for %s: %v", system, err)
		}
		for _, banned := range []string{"net", "os/exec"} {
			if slices.Contains(packages, banned) {
				t.Errorf("on %s the signer links %s", system, banned)
			}
		}
	}
}
