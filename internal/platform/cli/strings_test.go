package cli

import (
	"path/filepath"
	"slices"
	"testing"
)

type namingCommand struct {
	Dir    string
	Out    string   `type:"path"`
	Attach []string `type:"path" sep:"none"`
	Files  []string `arg:""`
}

func (*namingCommand) Run() error { return nil }

func TestAFileNameKeepsItsBytes(t *testing.T) {
	const name = "d\x82p\x93t, nord.csv" // code page 850
	var c namingCommand
	status := Run("test", "", &c, []string{"--dir", name, "--out=" + name, "--attach", name, "--attach", "-", name})
	whole, _ := filepath.Abs(name)
	if status != Done || c.Dir != name || c.Out != whole || !slices.Equal(c.Attach, []string{whole, "-"}) || !slices.Equal(c.Files, []string{name}) {
		t.Errorf("it ends with %d, and has %q", status, c)
	}
}
