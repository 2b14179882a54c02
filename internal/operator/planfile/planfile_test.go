package planfile

import (
	"crypto/rand"
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestASettingSpelledTwoWaysIsRefused(t *testing.T) {
	var r roster.Roster
	r.Cells, _ = rostertest.Cells(rand.Reader, 2)
	plan := Of(&r).String()
	for _, edit := range [][2]string{{"[[cell]]", "[[Cell]]"}, {"mirrors =", "Mirrors = []\nmirrors ="}, {"{ name =", `{ NAME = "x", name =`}} {
		if _, err := Parse([]byte(strings.Replace(plan, edit[0], edit[1], 1))); err == nil || !strings.Contains(err.Error(), "also spelled") {
			t.Errorf("with %s: %v", edit[1], err)
		}
	}
	if p, err := Parse([]byte(strings.ReplaceAll(plan, "[[cell]]", "[[Cell]]"))); err != nil || len(p.Cells) != 2 {
		t.Errorf("with capitals throughout: %d cells, %v", len(p.Cells), err)
	}
}
