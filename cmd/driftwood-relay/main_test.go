package main

import (
	"crypto/rand"
	"net"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/rogpeppe/go-internal/testscript"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"driftwood-relay": main}) }

func TestScripts(t *testing.T) {
	// The cellmates are a port that never answers.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	absent := listener.Addr().String()
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// seat RELAY_FILE ROSTER_FILE signs a roster of one cell that has the relay in it.
			"seat": func(ts *testscript.TestScript, _ bool, args []string) {
				cells, _ := rostertest.Cells(rand.Reader, 1)
				cells[0].Relays[1].Addresses, cells[0].Relays[2].Addresses = []string{absent}, []string{absent}
				ts.Check(toml.Unmarshal([]byte(ts.ReadFile(args[0])), &cells[0].Relays[0]))
				plan := roster.Roster{Issued: time.Now(), Cells: cells, Enrollers: []roster.Key{roster.KeyOf(rostertest.NewKey(rand.Reader))}}
				ts.Check(os.WriteFile(ts.MkAbs(args[1]), rostertest.New(rand.Reader, "test").Sign(plan).Bytes(), 0o600))
			},
			// await FILE PATTERN waits until the file has a match.
			"await": func(ts *testscript.TestScript, _ bool, args []string) {
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
					if text, _ := os.ReadFile(ts.MkAbs(args[0])); regexp.MustCompile(args[1]).Match(text) {
						return
					}
				}
				ts.Fatalf("%s never matched %s", args[0], args[1])
			},
		},
	})
}
