package staff

import (
	"fmt"
	"strings"
	"testing"
)

func TestASmallFileThatMakesAHugeTableIsRefused(t *testing.T) {
	var names strings.Builder
	for n := range 1100 {
		fmt.Fprintf(&names, "user%d\n", n)
	}
	for want, list := range map[string]string{
		"delete the columns": "name" + strings.Repeat(",other", 16000) + "\n" + names.String(),
		"line 2 is longer":   "name,team\namina" + strings.Repeat(",", 2<<20),
	} {
		if _, err := Read([]byte(list), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("it says %.200v, and not %q", err, want)
		}
	}
}

func TestAListOfBadRowsNamesOnlyTheFirstThousand(t *testing.T) {
	_, err := Read([]byte("name\n"+strings.Repeat("amina\n", 10_000)), "")
	if lines := strings.Count(fmt.Sprint(err), "\n"); lines != 1000 {
		t.Errorf("it names %d rows", lines)
	}
}
