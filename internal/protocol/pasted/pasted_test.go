package pasted

import (
	"slices"
	"testing"
)

func TestAPrefixIsFoundHoweverAMessengerHasBrokenIt(t *testing.T) {
	for _, prefix := range []string{"DRIFTWOOD-\n> BRIDGES:", "driftwood\u2011bridges :", "DRIFT\u200bWOOD\\-BRIDGES%3a", "DRIFTWOOD-BRIDGES："} {
		if got := Finder("DRIFTWOOD-BRIDGES:")("Use " + prefix + "abc"); !slices.Equal(got, []string{"ABC"}) {
			t.Errorf("%q gives %q", prefix, got)
		}
		if got := Finder("DRIFTWOOD:")(prefix + "abc"); len(got) > 0 {
			t.Errorf("%q passes for another prefix", prefix)
		}
	}
}
