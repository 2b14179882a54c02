package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The lab's switches would slow a real network, or let a watcher link a device's hellos.
func TestOnlyTheLabSetsItsSwitches(t *testing.T) {
	t.Parallel()
	sets, inLab := regexp.MustCompile(`(scale\.\w+|trust\.ParseStored) (=|[-+*]=) |&scale\.|live\.ShareSessions`), 0
	for path := range strings.FieldsSeq(inCheckout(t, nil, "go", "list", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}} {{end}}`, "./...")) {
		source, err := os.ReadFile(path)
		switch {
		case err != nil:
			t.Fatal(err)
		case !sets.Match(source):
		case strings.Contains(filepath.ToSlash(path), "/internal/lab/"):
			inLab++
		default:
			t.Errorf("%s sets a switch of the lab", path)
		}
	}
	if inLab == 0 {
		t.Error("the pattern finds no switch, even in the lab")
	}
}
