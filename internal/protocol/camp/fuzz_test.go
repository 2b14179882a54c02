package camp

import (
	"errors"
	"testing"
)

func FuzzParse(f *testing.F) {
	f.Add("Join us: " + Code{1}.Line() + "\r\n")
	f.Fuzz(func(t *testing.T, message string) {
		code, err := Parse(message)
		if errors.Is(err, ErrBadCode) {
			return
		}
		if again, _ := Parse(code.Line()); err != nil || code.IsZero() || again != code {
			t.Errorf("it gives %v (%v), which reads back as %v", code, err, again)
		}
	})
}
