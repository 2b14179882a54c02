package cli

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestOutputReplacesNothingThatHoldsMore(t *testing.T) {
	r := roster.Roster{Issued: rostertest.Epoch}
	r.Cells, _ = rostertest.Cells(rand.Reader, 1)
	file := string(rostertest.New(rand.Reader, "tideline").Sign(r).Bytes())
	path := filepath.Join(t.TempDir(), "out")
	anything := Output{Path: path, Kind: "note", Is: func([]byte) bool { return true }}
	for _, c := range []struct {
		out      Output
		old      string
		replaced bool
	}{
		{RosterOutput(path), file, true},
		{RosterOutput(path), file + "\nThe safe's code is 4711.\n", false},
		{anything, "root/log\x00\x00" + file, false},
		{anything, file + "-----BEGIN AGE ENCRYPTED FILE-----\n", false},
	} {
		if err := os.WriteFile(path, []byte(c.old), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.out.Write([]byte("new")); (err == nil) != c.replaced {
			t.Errorf("over %q: %v", c.old, err)
		}
	}
}
